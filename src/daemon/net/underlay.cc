#include "daemon/net/underlay.h"

#include <algorithm>
#include <utility>

namespace tallymesh {
namespace {

constexpr size_t kAlwaysFits = 512;
// A limit is believed after so many answers to the largest size, and none to any larger. Even where half of all probes
// fail, chance does that once in a thousand times.
constexpr int kConfirmations = 5;

constexpr int kSpellSeconds = 5;
constexpr int kMostSeconds = kSpellSeconds / 2 + 1;
constexpr int kMemorySeconds = 600;
constexpr Duration kLongQueue = 20ms;
constexpr Duration kDrift = 50us;  // each second, so that a way that has become longer is not a queue for ever
constexpr int kSteadySeconds = 2;  // after the one or two in which a round trip settles: fewer than a spell in all
constexpr Duration kSteadyWithin = 5ms;
constexpr double kMoreLoad = 1.25;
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
  follow_way(second);
  ++seconds_;
  if (!does_badly(second)) return bad_seconds_.clear();
  bad_seconds_.push_back(second);
  if (bad_seconds_.size() == kSpellSeconds) judge_spell();
}

void RateWatch::judge_spell() {
  Spell spell{.least_round_trip = least_round_trip_};
  int queued = 0;
  int lossy = 0;
  int waited = 0;
  for (const Second& second : std::exchange(bad_seconds_, {})) {
    spell.carried_bps += second.sent_bps * (1 - second.repaired_share) / kSpellSeconds;
    spell.repaired_share += second.repaired_share / kSpellSeconds;
    spell.round_trip += second.round_trip / kSpellSeconds;
    queued += has_long_queue(second);
    lossy += second.repaired_share > kManyRepairs;
    waited += second.waited_in_kernel;
  }
  const bool is_full = waited >= kMostSeconds || (queued >= kMostSeconds && lossy + waited > 1);
  const Memory memory{spell, seconds_ + kMemorySeconds};
  if (is_full) full_ = memory;
  if (lossy >= kMostSeconds) loss_ = memory;
  if (queued >= kMostSeconds) delay_ = memory;
}

std::optional<RateWatch::Spell> RateWatch::recall(const Memory& memory) const {
  return seconds_ < memory.until ? std::optional(memory.spell) : std::nullopt;
}

std::optional<double> RateWatch::full_at_bps() const {
  return recall(full_) ? std::optional(full_.spell.carried_bps) : std::nullopt;
}

// A queue grows, swings or overflows. A round trip that just stays longer, at a load that the link has carried with no
// queue, is that of a longer way.
void RateWatch::follow_way(const Second& second) {
  least_round_trip_ = std::min(least_round_trip_ + kDrift, second.round_trip);
  const bool is_steady = std::chrono::abs(second.round_trip - steady_round_trip_) <= kSteadyWithin &&
                         !second.waited_in_kernel && second.repaired_share <= kManyRepairs;
  steady_seconds_ = is_steady ? std::min(steady_seconds_ + 1, kSteadySeconds) : 0;
  if (!is_steady) steady_round_trip_ = second.round_trip;
  if (!has_long_queue(second)) {
    most_unqueued_bps_ = std::max(most_unqueued_bps_, second.sent_bps);
  } else if (steady_seconds_ == kSteadySeconds &&
             second.sent_bps <= std::max(kLeastBps, kMoreLoad * most_unqueued_bps_)) {
    least_round_trip_ = second.round_trip;
  }
}

bool RateWatch::has_long_queue(const Second& second) const {
  return second.round_trip > least_round_trip_ + kLongQueue;
}

// A queue lengthens the round trip for both ends, so only the one that sends more may speak.
bool RateWatch::does_badly(const Second& second) const {
  if (second.sent_bps < std::max(kLeastBps, second.received_bps / 2)) return false;
  if (second.capacity_bps == 0) return has_long_queue(second) || second.repaired_share > kManyRepairs;
  return second.sent_bps * (1 - second.repaired_share) < kNearCapacity * second.capacity_bps &&
         (has_long_queue(second) || second.waited_in_kernel || second.repaired_share > kManyRepairs);
}

}  // namespace tallymesh
