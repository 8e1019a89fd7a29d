#include "boundary/overload.h"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

namespace tallymesh::link {
namespace {

constexpr Duration kLongestAftermath = 2min;  // of a shortage that this router has seen for itself
constexpr int kPatienceFactor = 4;            // the next wait may be so much longer than any before it

// The largest value that more than f of them reach.
template <typename T>
T reached_by_more_than(size_t f, std::vector<T> values) {
  const auto nth = values.begin() + static_cast<ptrdiff_t>(f);
  std::ranges::nth_element(values, nth, std::greater());
  return *nth;
}

}  // namespace

void Overload::on_poll(uint64_t packets_offered, bool shares_core) {
  if (is_input_stale()) paused_at_ = clock_.now();
  if (input_wait() > limits::kStalledAnswer) stalls_.add(clock_.now(), input_wait());
  if (input_wait() > limits::kLate && has(kLagging | kShortage)) note_standstill();
  const Duration lag = std::min(clock_.now() - std::exchange(polled_, clock_.now()), limits::kLongestLag);
  control_queue_.add(clock_.now(), lag);
  if (lag > kLeastJitter) usual_turns_.add(clock_.now(), lag);
  const Duration longest_wait = std::max(control_queue_.at(clock_.now()), answers_.at(clock_.now()));
  patience_ = longest_wait > limits::kBearableLag ? kEndless : kPatienceFactor * longest_wait;
  // Each falls in the waits that are longer than its limit, and rises in the others.
  const auto follow = [&](double& level, Duration limit, Duration rise_time) {
    const double change = seconds(lag) / seconds(lag > limit ? -limits::kSheddingTime : rise_time);
    level = std::clamp(level + change, 0.0, limits::kLagInHand);
  };
  follow(ease_, limits::kEasyLag, limits::kSheddingTime);
  if (ease_ < 1) lagged_at_ = clock_.now();
  // Links go on failing and returning for as long as a shortage lasts anywhere. But faulty routers can keep up a
  // storm too, so that alone does not prolong it for ever.
  if (has(kStorm) && std::max(shortage_at_, lagged_at_) >= clock_.now() - limits::kSlownessHalfLife &&
      std::max(saw_stalls_at_, lagged_at_) >= clock_.now() - kLongestAftermath) {
    shortage_at_ = clock_.now();
  }
  // Long waits that fill under half of its time, with no shortage around it, are of others' making and may never end.
  const bool is_starved = shares_core && admitted_ < 1 && has(kLagging | kShortage);
  // A lag while no customer sent anything, as in a cold start, is no reason to turn their first packets away.
  follow(admitted_,
         std::exchange(offered_, packets_offered) == packets_offered ? Duration::max() : limits::kBearableLag,
         is_starved ? limits::kReadmittingTime : limits::kSheddingTime);
  if (admitted_ < 1) shed_at_ = clock_.now();
}

void Overload::note_standstill() {
  standstills_[clock_.now()] = polled_;
  standstills_.erase(standstills_.begin(), standstills_.lower_bound(clock_.now() - limits::kAccountMemory));
}

bool Overload::stood_still(Instant from, Instant to) const {
  const auto first = standstills_.lower_bound(from);
  return first != standstills_.end() && first->second <= to;
}

size_t Overload::count_in(Neighbors& recent, RouterId neighbor) const {
  recent[neighbor] = clock_.now();
  std::erase_if(recent, [&](const auto& one) { return one.second < clock_.now() - limits::kSlownessHalfLife; });
  return recent.size();
}

// More than f of them are correct, so the faulty ones gain nothing from a mishap or two nearby.
void Overload::on_stalled_neighbor(RouterId neighbor, size_t f) {
  if (count_in(stalled_, neighbor) > 2 * std::max<size_t>(f, 1))
    shortage_at_ = saw_stalls_at_ = witnessed_at_ = clock_.now();
}

bool Overload::has_stalled(RouterId neighbor) const {
  const auto last = stalled_.find(neighbor);
  return last != stalled_.end() && last->second >= clock_.now() - limits::kSlownessHalfLife;
}

// One of them is correct. It is not passed on, so the word goes no further than one link, and cannot keep itself up.
void Overload::on_witness(RouterId neighbor, size_t f) {
  if (count_in(witnesses_, neighbor) > std::max<size_t>(f, 1)) shortage_at_ = saw_stalls_at_ = told_at_ = clock_.now();
}

void Overload::on_stall(RouterId neighbor, Duration length, size_t f) {
  if (length <= limits::kStalledAnswer) return;
  neighbors_stalls_[neighbor].add(clock_.now(), length);
  if (neighbors_stalls_.size() <= f) return;
  std::vector<Duration> lengths;
  std::vector<Instant> times;
  for (const auto& [_, stalls] : neighbors_stalls_) {
    lengths.push_back(stalls.longest.at(clock_.now()));
    times.push_back(stalls.last);
  }
  stalls_.longest.add(clock_.now(), reached_by_more_than(f, std::move(lengths)));
  stalls_.last = std::max(stalls_.last, reached_by_more_than(f, std::move(times)));
}

Duration Overload::longest_stall(RouterId neighbor) const {
  if (!is_shortage_wide()) return 0s;
  const auto its = neighbors_stalls_.find(neighbor);
  return std::max(longest_stall(), its == neighbors_stalls_.end() ? 0s : its->second.longest.at(clock_.now()));
}

void Overload::on_news(size_t routers) {
  if (!news_.take(clock_.now(), limits::weight_of_news(routers))) storm_at_ = clock_.now();
}

}  // namespace tallymesh::link
