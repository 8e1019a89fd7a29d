#include "steer/drop_order.h"

#include "base/limits.h"

namespace tallymesh::steer {
namespace {

// A dropper of 2% of 200 packets a second completes a series in 1.5 s on average. See journal/doubts.md.
constexpr int kDropsInASeries = 3;
constexpr Duration kLongestGap = 3s;  // between two of them

// Whether the eligible packets on either side of it arrived.
bool is_out_of_turn(std::span<const tally::Outcome> outcomes, std::span<const tally::Outcome>::iterator loss) {
  const auto is_eligible = [](const tally::Outcome& one) { return one.is_drop_eligible; };
  const auto next = std::find_if(loss, outcomes.end(), is_eligible);
  const auto previous = std::find_if(std::reverse_iterator(loss), outcomes.rend(), is_eligible);
  constexpr auto kArrived = tally::Outcome::Fate::kArrived;
  return next != outcomes.end() && next->fate == kArrived &&
         (previous == outcomes.rend() || previous->fate == kArrived);
}

}  // namespace

std::optional<Claims::Doubt> DropOrder::on_outcomes(
    const Route& route, std::span<const tally::Outcome> outcomes,
    const std::function<bool(const tally::Outcome&)>& was_in_a_long_line) {
  std::optional<Claims::Doubt> doubt;
  for (auto loss = outcomes.begin(); loss != outcomes.end(); ++loss) {
    if (loss->dropped_at == 0 || !is_out_of_turn(outcomes, loss)) continue;
    if (was_in_a_long_line(*loss) && add(route, *loss)) doubt = {loss->dropped_at, {loss->customer}};
  }
  return doubt;
}

// Returns whether this drop completes a series.
bool DropOrder::add(const Route& route, const tally::Outcome& loss) {
  Series& series = series_[{route.back(), route[loss.dropped_at]}];
  const Duration gap = wire::between(series.last, loss.time);
  if (series.drops > 0 && gap < limits::kQueueTime) return false;  // one overflow
  series = {gap > kLongestGap ? 1 : series.drops + 1, loss.time};
  if (series.drops < kDropsInASeries) return false;
  series.drops = 0;
  return true;
}

void DropOrder::forget_old() {
  const wire::StampTime now = wire::stamp_time(clock_.mesh());
  series_.erase_if(
      [&](const auto& entry) { return std::chrono::abs(wire::between(entry.second.last, now)) > 2 * kLongestGap; });
}

}  // namespace tallymesh::steer
