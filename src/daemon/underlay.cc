#include "daemon/underlay.h"

#include <algorithm>

namespace tallymesh {
namespace {

constexpr size_t kAlwaysFits = 512;
// A limit is believed after so many answers to the largest size, and none to any larger. Even where half of all probes
// fail, chance does that once in a thousand times.
constexpr int kConfirmations = 5;

constexpr int kFullSeconds = 5;
constexpr int kMemorySeconds = 600;
constexpr Duration kLongQueue = 20ms;
constexpr Duration kDrift = 50us;  // each second, so that a way that has become longer is not a queue for ever
constexpr double kManyRepairs = 0.01;
constexpr double kNearCapacity = 0.9;  // beyond this, the router's own shaping is what fills the link
constexpr double kLeastBps = 1e6;

}  // namespace

std::vector<size_t> SizeSearch::next_round() {
  if (is_sure_) return {};
  if (++rounds_ == 1 || limit()) return {wanted_};
  std::vector<size_t> sizes{std::max(largest_, kAlwaysFits)};
  for (size_t step = 1; sizes[0] + step < wanted_; step *= 2) sizes.push_back(sizes[0] + step);
  sizes.push_back(wanted_);
  return sizes;
}

void SizeSearch::on_answer(size_t size) {
  if (size == wanted_) {
    *this = SizeSearch(wanted_);
    is_sure_ = true;
  } else if (!is_sure_ && size >= largest_ && size < wanted_) {
    confirmations_ = std::exchange(largest_, size) == size ? confirmations_ + 1 : 0;
  }
}

std::optional<size_t> SizeSearch::limit() const {
  return confirmations_ >= kConfirmations && rounds_ > 2 * kConfirmations ? std::optional(largest_) : std::nullopt;
}

void RateWatch::on_second(const Second& second) {
  least_round_trip_ = std::min(least_round_trip_ + kDrift, second.round_trip);
  quiet_for_ = std::max(0, quiet_for_ - 1);
  if (!seems_full(second)) {
    carried_bits_ = full_seconds_ = 0;
    return;
  }
  carried_bits_ += second.sent_bps * (1 - second.repaired_share);
  if (++full_seconds_ < kFullSeconds) return;
  full_at_bps_ = carried_bits_ / full_seconds_;
  quiet_for_ = kMemorySeconds;
}

// A queue lengthens the round trip for both ends, so only the one that sends more may speak.
bool RateWatch::seems_full(const Second& second) const {
  if (second.sent_bps < std::max(kLeastBps, second.received_bps / 2)) return false;
  const bool has_long_queue = second.round_trip > least_round_trip_ + kLongQueue;
  if (second.capacity_bps == 0) return has_long_queue;
  return second.sent_bps * (1 - second.repaired_share) < kNearCapacity * second.capacity_bps &&
         (has_long_queue || second.waited_in_kernel || second.repaired_share > kManyRepairs);
}

}  // namespace tallymesh
