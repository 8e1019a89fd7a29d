// Promise 5 again, close to the faults. delivery.cc writes off every router that a fault has touched lately, and so
// cannot see a slow restart or a link that is slow to return. Here a path counts from the moment when it exists.
#include <fmt/format.h>

#include "base/limits.h"
#include "checks/fair_share.h"

namespace tallymesh::scenario::checks {
namespace {

// The promise gives no time. These are the limits of audit/.
constexpr double kRecoverySeconds = 3;
constexpr double kFlightSeconds = 0.5;  // a fault also takes the packets that were sent just before it

bool severs(const FaultRow& fault, const std::string& from, const std::string& to) {
  const auto holds = [&](const std::string& router) { return std::ranges::count(fault.routers, router) > 0; };
  if (fault.kind == "partition") return holds(from) != holds(to);
  if (fault.kind == "cut") return holds(from) && holds(to);
  return fault.kind != "clock_step" && fault.kind != "surge" && (holds(from) || holds(to));
}

// All through one second of the stream.
bool has_path(const Run& run, const Stream& stream, double t) {
  const Topology& topology = run.scenario().topology;
  std::vector<const FaultRow*> faults;
  for (const FaultRow& fault : run.records().faults) {
    if (fault.t <= t + 1 + kFlightSeconds && t <= end_of(fault)) faults.push_back(&fault);
  }
  Names barred = run.compromised();
  for (const auto& [id, row] : run.in_force(topology[stream.from].name, t + 1)) {
    if (is_blame(row->event)) barred.insert(row->event.routers().begin(), row->event.routers().end());
  }
  std::vector<RouterId> frontier{stream.from};
  while (!frontier.empty()) {
    const RouterId router = frontier.back();
    frontier.pop_back();
    if (!barred.insert(topology[router].name).second) continue;
    if (router == stream.to) return true;
    for (const RouterId next : topology.neighbors(router)) {
      const auto is_cut = [&](const FaultRow* one) { return severs(*one, topology[router].name, topology[next].name); };
      if (std::ranges::none_of(faults, is_cut)) frontier.push_back(next);
    }
  }
  return false;
}

bool is_recovering(const Run& run, double t) {
  const auto is_near = [&](double edge) { return t - kRecoverySeconds < edge && edge < t + 1 + kFlightSeconds; };
  return std::ranges::any_of(run.records().faults, [&](const FaultRow& fault) {
    const bool strikes_at_any_time = fault.kind == "impair" || fault.kind == "disk_full";
    const bool is_failing = strikes_at_any_time && fault.t < t && t < end_of(fault);
    return fault.kind != "clock_step" && (is_near(fault.t) || is_near(end_of(fault)) || is_failing);
  });
}

// A scenario's bursts of loss have no longest length, and the rare one that outlasts a link's probes is a fault too.
bool has_lost_a_link_to_a_burst(const Run& run, double t) {
  const Network& network = run.scenario().network;
  if (network.wire_loss == 0 || network.wire_loss_burst <= 1) return false;
  return std::ranges::any_of(run.logged("link_down"), [&](const auto& entry) {
    const EventRow& row = *entry.second;
    return row.event.detail() == "it fell silent" && t - 1 < row.t && row.t < t + 1 + kFlightSeconds;
  });
}

// An attacker can lose packets by failing its own links, and by advertising one that it holds down. harm.jsonl shows
// neither.
bool has_lost_a_link_to_an_attacker(const Run& run, double t) {
  return std::ranges::any_of(run.faults({"attack"}), [&](const FaultRow* fault) {
    const Event* event = run.event_of(*fault);
    const bool advertises = !event || std::ranges::count(event->attack.also, attack::Also::kAttract) > 0;
    const double since = t - (advertises ? seconds(tallymesh::limits::kLongestHoldDown) : 2);
    const auto is_recent_failure = [&](const EventRow& row) {
      return row.event.event() == "link_down" && since < row.t && row.t < t + 2;
    };
    return std::ranges::any_of(fault->routers, [&](const std::string& attacker) {
      return std::ranges::any_of(run.events(attacker), is_recent_failure);
    });
  });
}

// What an attacker does has promise 2's time. Other customers may lose a few packets by it too, but may not be out.
bool is_under_attack(const Run& run, double t) {
  return std::ranges::any_of(run.records().harm, [&](const HarmRow& harm) { return std::abs(harm.t - t) < 3; });
}

// A test's own attacker does not write down what it does.
bool is_all_harm_recorded(const Run& run) { return run.touched({"attack"}) == run.compromised(); }

// Near a fault the fair share overlooks paths that count here, and then nothing is left to chance.
bool may_be_chance(FairShares& shares, const Run& run, const Stream& stream, std::span<const StreamRow* const> outage) {
  const double from = outage.front()->t;
  const double to = outage.back()->t + 1;
  return run.faults(kDisturbances, from, to).empty() && run.faults({"impair", "drain"}, from, to).empty() &&
         shares.is_bad_luck(stream, outage);
}

std::optional<std::string> first_failure(FairShares& shares, const Run& run, const Stream& stream) {
  std::vector<const StreamRow*> outage;
  for (const StreamRow& row : run.records().streams) {
    if (row.stream != stream.name) continue;
    const bool is_lossy = static_cast<double>(row.delivered) <= (1 - kIntolerableLoss) * static_cast<double>(row.sent);
    const bool is_owed = is_lossy && !run.is_harmed(stream.customer, row.t, 3) && has_path(run, stream, row.t);
    const bool is_out = run.can_congest() ? row.delivered == 0 : 2 * row.delivered <= row.sent;
    is_owed&& is_out ? outage.push_back(&row) : outage.clear();
    if (static_cast<double>(outage.size()) > kRecoverySeconds && !may_be_chance(shares, run, stream, outage)) {
      return fmt::format("{} had a path, yet was out for {} s up to {}", stream.name, outage.size(),
                         run.when(row.t + 1));
    }
    if (is_owed && !run.can_congest() && is_all_harm_recorded(run) && !is_under_attack(run, row.t) &&
        !is_recovering(run, row.t) && !has_lost_a_link_to_a_burst(run, row.t) &&
        !has_lost_a_link_to_an_attacker(run, row.t)) {
      return fmt::format("{} had a path and no fault was near, yet lost {} of {} packets at {}", stream.name,
                         row.sent - row.delivered, row.sent, run.when(row.t));
    }
  }
  return std::nullopt;
}

}  // namespace

void check_recovery(FairShares& shares, const Run& run, Check& check) {
  for (const Stream& stream : run.scenario().traffic.streams) {
    if (auto failure = first_failure(shares, run, stream)) check.violations.push_back(std::move(*failure));
  }
}

}  // namespace tallymesh::scenario::checks
