// Promise 5: traffic between correct endpoints keeps flowing whenever a path made only of unsuspected routers exists.
#include <fmt/format.h>

#include "scenario/checks/run.h"

namespace tallymesh::scenario::checks {
namespace {

// The promise gives no time. A failure is noticed within a second; a liar may have the 30 s that any excuse has.
constexpr size_t kLongestOutage = 5;
constexpr size_t kLongestOutageUnderAttack = 30;

bool has_sound_path(const Run& run, const Stream& stream, double t) {
  const Topology& topology = run.scenario().topology;
  const std::string& ingress = topology[stream.from].name;
  Names barred = run.compromised();
  barred.merge(run.touched(kDisturbances, t, t + 1));
  barred.merge(run.touched({"impair", "drain"}, t, t + 1));
  for (const auto& [id, row] : run.in_force(ingress, t + 1)) {
    if (is_blame(row->event)) barred.insert(row->event.routers().begin(), row->event.routers().end());
  }
  return run.reachable(ingress, barred).contains(topology[stream.to].name);
}

bool is_under_attack(const Run& run, double t) {
  return std::ranges::any_of(run.records().harm, [&](const HarmRow& harm) { return std::abs(harm.t - t) < 2; });
}

void check_stream(const Run& run, const Stream& stream, Check& check) {
  size_t outage = 0;
  for (const StreamRow& row : run.records().streams) {
    if (row.stream != stream.name) continue;
    if (row.damaged > 0 && run.compromised().empty()) {
      check.violations.push_back(fmt::format("{} arrived damaged at {}", stream.name, run.when(row.t)));
    }
    outage = 2 * row.delivered < row.sent && has_sound_path(run, stream, row.t) ? outage + 1 : 0;
    if (outage > kLongestOutage && (outage > kLongestOutageUnderAttack || !is_under_attack(run, row.t))) {
      check.violations.push_back(fmt::format("{} had a sound path, yet delivered under half for {} s up to {}",
                                             stream.name, outage, run.when(row.t)));
      return;
    }
  }
}

}  // namespace

Check delivery(const Run& run) {
  Check check{"traffic keeps flowing"};
  for (const Stream& stream : run.scenario().traffic.streams) check_stream(run, stream, check);
  return check;
}

}  // namespace tallymesh::scenario::checks
