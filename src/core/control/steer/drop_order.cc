#include "control/steer/drop_order.h"

#include "base/limits.h"

namespace tallymesh::steer {
namespace {

// A dropper of 2% of 200 packets a second completes a series in 1.5 s on average. See journal/decisions/doubts.md.
constexpr int kDropsInASeries = 3;
constexpr Duration kLongestGap = 4s;  // between two of them

// Whether the two nearest eligible packets on that side were lost too, as far as the report shows. One of a lower rank
// that arrived does not count, as it may have been spared for that.
bool is_beside_a_burst(auto loss, auto end) {
  int lost = 0;
  for (auto at = std::next(loss); at != end && lost < 2; ++at) {
    if (!at->is_drop_eligible) continue;
    const bool has_arrived = at->fate == count::Outcome::Fate::kArrived;
    if (has_arrived && at->rank >= loss->rank) return false;
    lost += !has_arrived;
  }
  return lost > 0;
}

}  // namespace

std::optional<Claims::Doubt> DropOrder::on_outcomes(
    const Route& route, std::span<const count::Outcome> outcomes,
    const std::function<bool(const count::Outcome&)>& was_in_a_long_line) {
  std::optional<Claims::Doubt> doubt;
  for (auto loss = outcomes.begin(); loss != outcomes.end(); ++loss) {
    if (loss->dropped_at == 0 || loss->is_drop_eligible) continue;
    if (is_beside_a_burst(loss, outcomes.end()) || is_beside_a_burst(std::reverse_iterator(loss + 1), outcomes.rend()))
      continue;
    if (was_in_a_long_line(*loss) && add(route, *loss)) doubt = {loss->dropped_at, {loss->customer}};
  }
  return doubt;
}

// Returns whether this drop completes a series.
bool DropOrder::add(const Route& route, const count::Outcome& loss) {
  Series& series = series_[{route.back(), route[loss.dropped_at]}];
  const Duration gap = wire::between(series.last, loss.time);
  if (series.drops > 0 && gap < limits::kQueueTime) return false;  // one overflow
  series = {gap > kLongestGap ? 1 : series.drops + 1, loss.time};
  if (series.drops < kDropsInASeries) return false;
  series.drops = 0;
  return true;
}

void DropOrder::forget_old() {
  const wire::HeaderTime now = wire::header_time(clock_.packet_time());
  series_.erase_if(
      [&](const auto& entry) { return std::chrono::abs(wire::between(entry.second.last, now)) > 2 * kLongestGap; });
}

}  // namespace tallymesh::steer
