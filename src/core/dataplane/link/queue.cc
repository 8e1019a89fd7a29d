#include "dataplane/link/queue.h"

#include "base/invariant.h"
#include "base/prefetch.h"
#include "wire/packet.h"

namespace tallymesh::link {
namespace {

// Two ends that answer each other's datagrams each send one so often anyway.
constexpr Duration kGatheringTime = 2 * limits::kAckDelay;
constexpr Duration kLongestWaitOfProbe = 2 * limits::kLongestWait;  // two such queues are within any segment's time

// Anyone can send reports, in any name. So even the thinnest link keeps most of itself for data.
TokenBucket urgent_bytes_for(double capacity) {
  const double per_second = std::min(limits::urgent_bytes_per_second(capacity), limits::kControlShare * capacity);
  return {per_second, per_second};
}

}  // namespace

Queue::Queue(uint64_t capacity_bps, size_t content_bytes, BufferPool& pool, crypto::Random& random,
             std::function<void(const FairQueue::Waiting&)> on_overflow)
    : bytes_per_second_(static_cast<double>(capacity_bps) / 8),
      content_bytes_(content_bytes),
      pool_(&pool),
      on_overflow_(std::move(on_overflow)),
      urgent_(urgent_bytes_for(bytes_per_second_)),
      lines_(random.secret()) {}

void Queue::push(Instant now, const Origin& origin, Bytes frame, size_t data_bytes) {
  const size_t size = wire::framed_size(frame, origin.metadata);
  bytes_ += size;
  if (bytes_per_second_ == 0) return commit(frame, data_bytes, origin.metadata, size);
  offered_ += size;
  serve_lines(now);
  const bool is_urgent = data_bytes == 0 && urgent_.take(now, size);
  const size_t load = is_urgent || origin.is_kept ? 0 : size;
  // A probe keeps its place: one that overtook the queue would show the egress gaps that are not there.
  const bool waits = is_urgent ? wire::is_packet(frame) && lines_.has_line(origin) : credit_ <= 0;
  waits ? hold(now, origin, frame, data_bytes, load) : commit(frame, data_bytes, origin.metadata, size);
}

void Queue::hold(Instant now, const Origin& origin, Bytes frame, size_t data_bytes, size_t load) {
  FairQueue::Waiting& waiting = lines_.add(now, origin, frame, load);
  waiting.data_bytes = data_bytes;
  waiting.sent_before = sent_;
  waiting.stale_after = sent_ + static_cast<uint64_t>(bytes_in(limits::kLongestWait));
  lines_.set_wide(bytes_in(limits::kQueueTarget) > 2 * limits::kLeastStanding);
  if (is_thin()) lines_.count_offer(origin, load);
  if (load > 0) make_room(load);
}

std::optional<DatagramBuffer> Queue::pop(Instant now, bool is_ack_due) {
  if (bytes_per_second_ > 0) {
    serve_lines(now);
    if (has_backlog()) {
      if (!is_ack_due && waits_for_data(now)) return std::nullopt;
      fill_last_buffer(now, is_ack_due && is_thin());
      if (!ready_.empty()) gathers_until_ = now + kGatheringTime;
    }
    // Credit that a poll finds unused is forfeit. What builds up until the next is for the batch that comes with it.
    credit_ = std::min(credit_, bytes_in(limits::kQueueBurst));
    measure_load(now);
  }
  if (ready_.empty()) return std::nullopt;
  DatagramBuffer buffer = ready_.pop_front();
  bytes_ -= last_buffer_bytes_ = buffer.body().size();
  return buffer;
}

void Queue::charge(size_t bytes) {
  if (bytes_per_second_ == 0) return;
  // Repairs do not wait their turn. Were all that they overdraw owed, a wire that has healed would stay idle for
  // seconds.
  const double most_owed = bytes_in(limits::kLongestWait) + static_cast<double>(content_bytes_);
  credit_ = std::max(credit_ - static_cast<double>(bytes), -most_owed);
  sent_ += bytes;
  offered_ += bytes;
}

void Queue::set_rate(double bytes_per_second) {
  INVARIANT(bytes_per_second > 0 || lines_.empty());
  if (std::exchange(bytes_per_second_, bytes_per_second) == bytes_per_second) return;
  urgent_.resize_as(urgent_bytes_for(bytes_per_second));
  if (bytes_per_second == 0) credit_ = load_ = 0;
}

void Queue::recertify(Instant now, uint64_t capacity_bps) {
  while (serve(now, SIZE_MAX)) continue;
  set_rate(static_cast<double>(capacity_bps) / 8);
  credit_ = 0;
}

// A thin link that is full may never be out of debt.
double Queue::spare_bytes(Instant now) {
  earn(now);
  return credit_ + (is_thin() ? depth() : bytes_in(limits::kQueueTime / 4));
}

bool Queue::is_idle(Instant now) {
  earn(now);
  return lines_.empty() && credit_ >= 0;
}

// A turn may send what the link could have carried since the last. Were that as little for a router that lags, its
// links would run at a fraction of their capacity, and its queues drop the rest.
inline void Queue::earn(Instant now) {
  const Duration longest_turn = is_lagging_ ? limits::kLongestLag : limits::kQueueTime / 2;
  if (now != credited_) credit_ += bytes_in(now - std::exchange(credited_, now));
  credit_ = std::min(credit_, bytes_in(longest_turn));
}

inline void Queue::serve_lines(Instant now) {
  earn(now);
  while (credit_ > 0 && has_backlog() && serve(now, SIZE_MAX)) continue;
  if (credit_ > 0) lines_.forgive();
}

// On credit: else a full link would send a datagram, with its headers, for each small frame. A burst's first is no
// longer on a thin link than on others, as the far end can vouch for an overflow only when the second has come.
void Queue::fill_last_buffer(Instant now, bool may_begin_one) {
  const bool is_first = now > gathers_until_ + kGatheringTime;
  const double most_owed = (is_first ? bytes_in(limits::kQueueTime) : depth()) / 2;
  while ((may_begin_one || !ready_.empty()) && credit_ > -most_owed) {
    const size_t used = ready_.empty() ? 0 : ready_.back().body().size();  // a train's pieces are always full
    if (used >= content_bytes_ || !serve(now, content_bytes_ - used)) return;
  }
}

// A report is smaller than the headers of a datagram of its own.
bool Queue::waits_for_data(Instant now) const {
  return is_thin() && ready_.size() == 1 && ready_[0].data_bytes == 0 && now < gathers_until_;
}

// Sends or drops the next frame, if it fits that room.
bool Queue::serve(Instant now, size_t room) {
  const auto [next, codel, is_last] = lines_.serve(room, sent_);
  if (!next) return false;
  // In what the link has sent since, and not in time: a stall of this router is no congestion.
  const auto waited = static_cast<double>(sent_ - next->sent_before);
  if (next->load > 0) {
    const bool is_slow = !is_last && waited > std::max<double>(bytes_in(limits::kQueueTarget), limits::kLeastStanding);
    const bool signals = next->origin.traffic_class != wire::Class::kExpedited && codel->signals(now, is_slow);
    next->origin.metadata.is_congested |= signals && next->origin.ecn_capable;
    // Not this one, which may be a victim's in a line that an impostor has filled.
    if (const auto* other = signals && !next->origin.ecn_capable ? lines_.drop() : nullptr) drop(*other);
  }
  // To drop a probe may look like an attack on the whole route. But one that left any later would be too late to
  // count, and no overflow report would explain it.
  const bool is_hopeless =
      waited > bytes_in(kLongestWaitOfProbe) && !next->origin.is_kept && wire::is_packet(next->frame);
  if (next->load > 0 ? next->stale_after < sent_ : is_hopeless) {
    drop(*next);
    return true;
  }
  commit(next->frame, next->data_bytes, next->origin.metadata, wire::framed_size(next->frame, next->origin.metadata));
  return true;
}

void Queue::drop(const FairQueue::Waiting& waiting) {
  INVARIANT(!waiting.origin.is_kept);  // or its segment would be called lossy
  bytes_ -= wire::framed_size(waiting.frame, waiting.origin.metadata);
  on_overflow_(waiting);
}

// One frame for another, whatever their sizes: else a large one would cost many small ones, or the other way round.
void Queue::make_room(size_t newest_load) {
  if (backlog() - static_cast<double>(newest_load) < depth()) return;
  while (const FairQueue::Waiting* dropped = lines_.drop()) {
    drop(*dropped);
    if (backlog() < 1.5 * depth()) return;
  }
}

// `size` is with its marks. Room that stays unused costs no time, and a buffer that grows is copied.
void Queue::commit(Bytes frame, size_t data_bytes, const wire::FrameMetadata& metadata, size_t size) {
  if (bytes_per_second_ > 0) credit_ -= static_cast<double>(size);
  sent_ += size;
  if (ready_.empty() || ready_.back().body().size() + size > buffer_bytes_) {
    ready_.push_back({pool_->take(std::min(ready_.empty() ? 2 * last_buffer_bytes_ : SIZE_MAX, buffer_bytes_))});
    prefetch_room(ready_.back().bytes.data());
  }
  DatagramBuffer& buffer = ready_.back();
  pool_->grow(buffer.bytes, buffer.body().size() + size);
  wire::put_frame(buffer.bytes, frame, metadata);
  prefetch_room(std::to_address(buffer.bytes.end()), size);
  buffer.packets += wire::is_packet(frame);
  buffer.data_bytes += data_bytes;
  if (data_bytes == 0) buffer.control_bytes += size;
}

// A moving average, in which each byte fades with the time constant kLoadMemory.
void Queue::measure_load(Instant now) {
  const double elapsed = seconds(now - std::exchange(measured_, now)) / seconds(limits::kLoadMemory);
  load_ = (load_ + static_cast<double>(std::exchange(offered_, 0)) / bytes_in(limits::kLoadMemory)) / (1 + elapsed);
}

}  // namespace tallymesh::link
