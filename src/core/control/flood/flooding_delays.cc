// What a router advertises of how slow its links are.
#include "control/flood/flooding.h"

namespace tallymesh::routing {

Duration Flooding::slowest_link() const {
  Duration slowest{};
  for (const auto& link : links_.all()) {
    const auto reading = link->state() == link::State::kUp ? link->clock_reading() : std::nullopt;
    if (reading) slowest = std::max(slowest, reading->round_trip() / 2);
  }
  return std::min(slowest, limits::kLargestSkew);
}

// Others reckon by it how long a record takes. A shortage of CPU looks the same, and more news would only add to it.
void Flooding::watch_delays() {
  const bool is_overloaded = links_.overload().has(link::kLagging | link::kStorm);
  const bool is_slower = slowest_link() > topology_.node(self_.id()).slowest + limits::kNotablySlower;
  if (!is_slower || is_overloaded || is_leaving_) as_advertised_at_ = clock_.now();
  if (clock_.now() > as_advertised_at_ + limits::kDelta * 1s) readvertise(News::kGood);
}

// Stalls that outlast the dead time fail links and bring them back without end. News that came more often than they do
// would be stale when it was read, and to check it would make them longer.
Duration Flooding::spacing_amid_stalls() const {
  const Duration stall = links_.overload().longest_stall();
  return stall > links_.dead_time() ? std::min(2 * stall, limits::kLongestPatience) : 0s;
}

void Flooding::add_backlogs(pb::Advertisement& says) const {
  constexpr size_t kLargestBacklog = 10;  // bytes
  for (const Backlog& one : backlogs_) {
    if (says.ByteSizeLong() + kLargestBacklog > limits::kLargestBody) return;
    pb::Advertisement::Backlog& said = *says.add_backlogs();
    said.set_neighbor(number(one.neighbor));
    said.set_waited_s(one.waited_s);
    said.set_busy_s(one.busy_s);
  }
}

}  // namespace tallymesh::routing
