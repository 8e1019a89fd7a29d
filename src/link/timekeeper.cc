#include "link/timekeeper.h"

namespace tallymesh::link {
namespace {

constexpr Duration kCloseEnough = 30ms;  // delays bias the samples: chasing every one would drag the whole mesh
constexpr Duration kSlewPerPeriod = 5ms;
constexpr Duration kFarOff = 300ms;
constexpr int kPeriodsBeforeStep = 4;
constexpr int kPeriodsBeforeClosing = 3;

// With our own clock as one of the votes.
Duration median(std::vector<Duration> offsets) {
  offsets.emplace_back(0);
  std::ranges::sort(offsets);
  return (offsets[(offsets.size() - 1) / 2] + offsets[offsets.size() / 2]) / 2;
}

}  // namespace

std::vector<Duration> Timekeeper::offsets() const {
  std::vector<Duration> offsets;
  for (const auto& link : links_.all()) {
    if (const auto offset = link->clock_offset()) offsets.push_back(*offset);
  }
  return offsets;
}

bool Timekeeper::adopt() {
  const std::vector<Duration> all = offsets();
  const Duration target = all.size() == 1 && links_.all().size() == 1 ? all.front() : median(all);
  const bool is_wrong = std::chrono::abs(target) > kFarOff && (all.size() > 1 || links_.all().size() == 1);
  if (is_wrong) clock_.adjust(target);
  return is_wrong;
}

// Not on one sample, which may have waited in a socket during a stall.
void Timekeeper::close_links_that_disagree() {
  for (const auto& link : links_.all()) {
    if (link->state() < State::kHeld || !link->clock_offset() || link->clocks_agree()) {
      periods_apart_.erase(link->neighbor());
    } else if (++periods_apart_[link->neighbor()] == kPeriodsBeforeClosing) {
      on_disagreement_(link->neighbor(), link->clock_offset().value_or(0s));
      if (link->state() == State::kUp) link->close("its clock is too far from ours");
    }
  }
}

Timekeeper::Change Timekeeper::poll() {
  if (!period_.due(clock_.now())) return Change::kNone;
  const std::vector<Duration> all = offsets();
  close_links_that_disagree();
  const Duration target = median(all);
  const auto is_far = [&](Duration offset) { return (target < 0s ? -offset : offset) > kFarOff; };
  const size_t far = std::ranges::count_if(all, is_far);
  // Faulty neighbours alone can neither step nor drag a clock, unless it has no others.
  const auto outvote = [&](size_t votes) { return votes == all.size() || votes > self_.certificate.max_compromised; };
  // Or unless it has been apart from most of them ever since it booted, when it would have taken their word anyway.
  const size_t never_agreed = std::ranges::count_if(links_.all(), [](const auto& link) {
    return link->state() == State::kHeld && link->failures() == 0 && link->clock_offset() && !link->clocks_agree();
  });
  periods_far_off_ = is_far(2 * target) && (outvote(far) || 2 * never_agreed > all.size()) ? periods_far_off_ + 1 : 0;
  if (periods_far_off_ >= kPeriodsBeforeStep || (periods_far_off_ > 0 && periods_since_step_ < kPeriodsToSettle)) {
    periods_since_step_ = 0;
    // Where the votes are even, the median is half way. The side that is ahead goes all the way, so that they meet.
    const bool is_tied = 2 * far == all.size() + 1;
    clock_.adjust(is_tied && target < 0s ? std::max(2 * target, std::ranges::min(all)) : target);
    return Change::kStepped;
  }
  if (periods_since_step_ < kPeriodsToSettle && ++periods_since_step_ == kPeriodsToSettle) return Change::kSettled;
  const size_t agreeing = std::ranges::count_if(all, [&](Duration offset) { return (offset < 0s) == (target < 0s); });
  if (std::chrono::abs(target) > kCloseEnough && outvote(agreeing)) {
    clock_.adjust(std::clamp(target, -kSlewPerPeriod, kSlewPerPeriod));
  }
  return Change::kNone;
}

}  // namespace tallymesh::link
