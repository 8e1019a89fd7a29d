#include "link/queue.h"

#include "wire/packet.h"

namespace tallymesh::link {
namespace {

constexpr Duration kParcelSpan = 5ms;  // frames due this close together share a datagram
// Of the queue, for origins that hold less than their share of it. On a thin link, one packet from each of many
// ingresses fills any room, so ongoing flows have some of their own.
constexpr double kHeadroom = 1.3;
constexpr double kOngoingHeadroom = 1.6;
constexpr double kUrgentShare = 0.05;
constexpr double kUrgentBytesPerSecond = 32 << 10;

// A queue that overflows holds kQueueTime at full capacity, which raises the level by 20 ms. Asking for half of that
// leaves room for jitter and repair.
constexpr double kDrainRate = 0.75;
constexpr double kFullLevel = (1 - kDrainRate) * seconds(limits::kQueueTime) / 2;
constexpr Duration kSpellMemory = limits::kLongestInterval + limits::kTraceAge;

}  // namespace

Queue::Queue(uint64_t capacity_bps, size_t content_bytes, BufferPool& pool)
    : bytes_per_second_(static_cast<double>(capacity_bps) / 8),
      content_bytes_(content_bytes),
      pool_(&pool),
      urgent_(kUrgentBytesPerSecond + kUrgentShare * bytes_per_second_,
              kUrgentBytesPerSecond + kUrgentShare * bytes_per_second_) {}

bool Queue::push(Instant now, Origin origin, Bytes frame, size_t data_bytes) {
  const size_t size = wire::kFrameOverhead + frame.size();
  std::optional<Instant> due = now;
  if (bytes_per_second_ > 0 && (data_bytes > 0 || !urgent_.take(now, size))) {
    due = admit(now, origin, data_bytes > 0 ? data_bytes : size);
    if (!due) return false;
  }
  // A marker keeps its place: one that overtook the queue would show the egress gaps that are not there.
  const bool is_packet = !frame.empty() && frame[0] == static_cast<uint8_t>(wire::FrameKind::kPacket);
  const bool waits = *due > now || (is_packet && !waiting_.empty());
  // A report rides with the data that is about to leave, rather than in a datagram of its own.
  const bool rides = !waits && !waiting_.empty() && waiting_.front().due <= now + 2 * kParcelSpan &&
                     waiting_.front().body().size() + size <= content_bytes_;
  Parcel& parcel = rides   ? waiting_.front()
                   : waits ? parcel_for(waiting_, *due, size)
                           : parcel_for(ready_, Instant::max(), size);
  wire::put_frame(parcel.bytes, frame);
  parcel.data_bytes += data_bytes;
  if (data_bytes == 0) parcel.control_bytes += size;
  bytes_ += size;
  return true;
}

// When the packet may leave, if there is room for it.
std::optional<Instant> Queue::admit(Instant now, Origin origin, uint32_t bytes) {
  const double time = seconds(now.time_since_epoch());
  const double wait = std::max(0.0, backlog(now));
  const bool is_contended = wait > seconds(limits::kQueueTime) / 4;
  if (is_contended) release_shares(time);
  if (is_full(now) &&
      (wait >= (origin.ongoing ? kOngoingHeadroom : kHeadroom) * seconds(limits::kQueueTime) || has_its_share(origin)))
    return std::nullopt;
  busy_until_ = time + wait + bytes / bytes_per_second_;
  if (is_contended) {
    shares_.push_back({busy_until_, origin, bytes});
    if ((queued_by_origin_[origin.key()] += bytes) == bytes) total_weight_ += origin.weight();
  }
  return wait < seconds(kParcelSpan) ? now : now + Duration(static_cast<int64_t>(wait * 1e6));
}

// The share is drawn anew for each packet: were it sharp, the flow that comes first in every batch would take it all.
bool Queue::has_its_share(Origin origin) {
  const auto held = queued_by_origin_.find(origin.key());
  const double whole =
      std::uniform_real_distribution(1.0, 1.6)(dice_) * seconds(limits::kQueueTime) * bytes_per_second_;
  return held != queued_by_origin_.end() &&
         static_cast<double>(held->second * total_weight_) >= whole * origin.weight();
}

void Queue::release_shares(double now) {
  for (; !shares_.empty() && shares_.front().until <= now; shares_.pop_front()) {
    const Share& share = shares_.front();
    if ((queued_by_origin_[share.origin.key()] -= share.bytes) > 0) continue;
    queued_by_origin_.erase(share.origin.key());
    total_weight_ -= share.origin.weight();
  }
}

Parcel& Queue::parcel_for(std::deque<Parcel>& line, Instant due, size_t frame_bytes) {
  if (line.empty() || line.back().body().size() + frame_bytes > content_bytes_ || due - line.back().due > kParcelSpan) {
    line.push_back({pool_->take(), wire::Content::kFrames, due});
  }
  return line.back();
}

std::optional<Parcel> Queue::pop(Instant now) {
  if (ready_.empty() && (waiting_.empty() || waiting_.front().due > now)) return std::nullopt;
  std::deque<Parcel>& line = ready_.empty() ? waiting_ : ready_;
  Parcel parcel = std::move(line.front());
  line.pop_front();
  bytes_ -= parcel.body().size();
  return parcel;
}

void FullnessMeter::add(Instant now, size_t data_bytes) {
  if (bytes_per_second_ == 0) return;
  level_ = std::max(0.0, level_ - kDrainRate * seconds(now - drained_));
  const double arrived = static_cast<double>(data_bytes) / bytes_per_second_;
  level_ = std::min(level_, seconds(limits::kQueueTime) / 2) + arrived;  // capped, to forget a long overload soon
  drained_ = now;
  if (level_ < kFullLevel) return;
  if (spells_.empty() || now - spells_.back().second > limits::kQueueTime) spells_.emplace_back(now, now);
  spells_.back().second = std::max(spells_.back().second, now + Duration(static_cast<int64_t>(arrived * 1e6)));
  if (now - spells_.front().second > kSpellMemory) spells_.pop_front();
}

bool FullnessMeter::was_full(Instant from, Instant to) const {
  return std::ranges::any_of(spells_, [&](const auto& spell) { return spell.first <= to && spell.second >= from; });
}

}  // namespace tallymesh::link
