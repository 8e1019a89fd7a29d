#include "steer/buckets.h"

#include <cassert>

namespace tallymesh::steer {

void Buckets::measure(Instant now, Duration elapsed) {
  for (Bucket& bucket : buckets_) {
    const double bps = 8 * static_cast<double>(std::exchange(bucket.bytes, 0)) / seconds(elapsed);
    if (bps > 0) bucket.last_used = now;
    if (now - bucket.last_used > limits::kPriceLife) {
      bucket.bps = 0;
      bucket.rounds = 0;
      continue;
    }
    const double weight =
        std::max(1.0 / ++bucket.rounds, seconds(elapsed) / seconds(elapsed + limits::kSteeringMemory));
    bucket.bps += weight * (bps - bucket.bps);
    // It runs down no faster than it ran up, so the moment after a move, when nothing is known, does not end it.
    bucket.starved += bucket.loss.at(now) >= limits::kHeavyLoss ? elapsed : -elapsed / 2;
    bucket.starved = std::clamp(bucket.starved, Duration{}, 2 * limits::kStarvation);
  }
}

void Buckets::divide() {
  assert(can_divide());
  for (Bucket& bucket : buckets_) {
    bucket.bps /= limits::kFanOut;
    bucket.rounds = 0;
    bucket.candidate.clear();
  }
  const std::vector<Bucket> parents = buckets_;
  while (buckets_.size() < limits::kFanOut * parents.size()) buckets_.insert(end(), parents.begin(), parents.end());
}

void Buckets::split(size_t index) {
  assert(!can_divide());
  Bucket& whole = buckets_[index];
  whole.is_split = true;
  whole.bps /= limits::kSplitWays;
  for (size_t next = 1; next < limits::kSplitWays; ++next) {
    Bucket& other = part(index, next);
    other.bps += whole.bps;
    other.last_used = whole.last_used;
    other.rounds = whole.rounds;
  }
}

void Buckets::try_to_join(Instant now, size_t index, double small_bps) {
  Bucket& whole = buckets_[index];
  double bps = 0;
  bool is_settled = whole.starved == Duration{};
  for (size_t next = 0; next < limits::kSplitWays; ++next) {
    const Bucket& other = part(index, next);
    bps += other.bps;
    is_settled &= other.route == whole.route && other.loss.at(now) < limits::kFullLoss;
  }
  if (is_settled || bps <= small_bps) whole.is_split = false;
}

}  // namespace tallymesh::steer
