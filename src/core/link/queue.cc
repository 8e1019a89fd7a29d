#include "link/queue.h"

#include "wire/packet.h"

namespace tallymesh::link {
namespace {

// A backlog as short as one batch is not worth being fair about, so it goes straight into parcels.
constexpr double kLongestCommitted = seconds(limits::kQueueTime) / 4;
constexpr double kLongestBacklog = 1.6 * seconds(limits::kQueueTime);
constexpr double kUrgentShare = 0.05;
constexpr double kUrgentBytesPerSecond = 32 << 10;

Duration from_seconds(double time) { return Duration(static_cast<int64_t>(time * 1e6)); }

}  // namespace

Queue::Queue(uint64_t capacity_bps, size_t content_bytes, BufferPool& pool,
             std::function<void(const FairLines::Waiting&)> on_overflow)
    : bytes_per_second_(static_cast<double>(capacity_bps) / 8),
      content_bytes_(content_bytes),
      pool_(&pool),
      on_overflow_(std::move(on_overflow)),
      urgent_(kUrgentBytesPerSecond + kUrgentShare * bytes_per_second_,
              kUrgentBytesPerSecond + kUrgentShare * bytes_per_second_) {}

void Queue::push(Instant now, Origin origin, Bytes frame, size_t data_bytes) {
  const size_t size = wire::kFrameOverhead + frame.size();
  bytes_ += size;
  if (bytes_per_second_ == 0) return commit(now, frame, data_bytes, 0);
  serve_lines(now);
  const size_t load = data_bytes > 0 || urgent_.take(now, size) ? data_bytes : size;
  // Long batches come unevenly, and a wait in the lines costs a copy: so it takes two of them to begin one.
  const double longest = lines_.empty() ? std::max(kLongestCommitted, seconds(2 * span_)) : kLongestCommitted;
  const bool waits = load > 0 ? committed(now) > longest : wire::is_packet(frame) && lines_.has_line(origin);
  if (!waits) return commit(now, frame, data_bytes, load);
  lines_.add(now, origin, frame, data_bytes, load);
  if (load > 0) make_room(now, load);
}

void Queue::serve_lines(Instant now) {
  while (!lines_.empty() && committed(now) <= kLongestCommitted) {
    // The link went on working between two calls, so the frame's time may lie in the past.
    const Instant then = now + from_seconds(std::min(0.0, committed(now)));
    const FairLines::Waiting& next = lines_.serve(now);
    commit(then, next.frame, next.data_bytes, next.load);
  }
  if (committed(now) < 0) lines_.forgive();
}

// One frame for another, whatever their sizes: else a large one would cost many small ones, or the other way round.
void Queue::make_room(Instant now, size_t newest_load) {
  if (backlog(now) - time_for(newest_load) < seconds(limits::kQueueTime)) return;
  const auto reserve = static_cast<uint64_t>(seconds(limits::kOngoingReserve) * bytes_per_second_);
  while (const FairLines::Waiting* dropped = lines_.drop(reserve)) {
    bytes_ -= wire::kFrameOverhead + dropped->frame.size();
    on_overflow_(*dropped);
    if (backlog(now) < kLongestBacklog) return;
  }
}

void Queue::commit(Instant now, Bytes frame, size_t data_bytes, size_t load) {
  const size_t size = wire::kFrameOverhead + frame.size();
  Instant due = now;
  if (load > 0) {
    const double wait = std::max(0.0, committed(now));
    busy_until_ = seconds(now.time_since_epoch()) + wait + time_for(load);
    if (wait >= seconds(span_)) due += from_seconds(wait);
  }
  // A marker keeps its place: one that overtook the queue would show the egress gaps that are not there.
  const bool waits = due > now || (wire::is_packet(frame) && !waiting_.empty());
  // A report rides with the data that is about to leave, rather than in a datagram of its own.
  const bool rides = !waits && !waiting_.empty() && waiting_.front().due <= now + 2 * span_ &&
                     waiting_.front().body().size() + size <= content_bytes_;
  Parcel& parcel = rides   ? waiting_.front()
                   : waits ? parcel_for(waiting_, due, size)
                           : parcel_for(ready_, Instant::max(), size);
  wire::put_frame(parcel.bytes, frame);
  parcel.packets += wire::is_packet(frame);
  parcel.data_bytes += data_bytes;
  if (data_bytes == 0) parcel.control_bytes += size;
}

Parcel& Queue::parcel_for(std::deque<Parcel>& line, Instant due, size_t frame_bytes) {
  if (line.empty() || line.back().body().size() + frame_bytes > content_bytes_ || due - line.back().due > span_) {
    line.push_back({pool_->take(), wire::Content::kFrames, due});
  }
  return line.back();
}

std::optional<Parcel> Queue::pop(Instant now) {
  if (now > popped_) span_ = std::clamp(now - popped_, kShortestSpan, limits::kQueueTime / 4);
  popped_ = now;
  if (!lines_.empty()) serve_lines(now);
  if (ready_.empty() && (waiting_.empty() || waiting_.front().due > now)) return std::nullopt;
  std::deque<Parcel>& line = ready_.empty() ? waiting_ : ready_;
  Parcel parcel = std::move(line.front());
  line.pop_front();
  bytes_ -= parcel.body().size();
  return parcel;
}

}  // namespace tallymesh::link
