#include "checks/run.h"

#include <fmt/format.h>

#include <numeric>

#include "attack/harm_recorder.h"

namespace tallymesh::scenario::checks {
namespace {

constexpr double kStandingSeconds = 10;
constexpr double kSuccessionSeconds = 0.01;  // one verdict may be lifted just before its successor is logged

uint64_t bits_of(const auto& routers) {
  const auto mix = [](unsigned hash, unsigned char letter) { return 11 * hash + letter; };
  uint64_t bits = 0;
  for (const std::string& router : routers)
    bits |= uint64_t{1} << std::accumulate(router.begin(), router.end(), 0U, mix) % 64;
  return bits;
}

}  // namespace

Run::Run(const Plan& plan, const Records& records) : Run(plan.scenario(), records) {}

Run::Run(const Scenario& scenario, const Records& records)
    : scenario_(scenario),
      records_(records),
      compromised_(records.run.compromised.begin(), records.run.compromised.end()) {
  for (const std::string& router : records.run.routers) {
    if (!compromised_.contains(router)) correct_.insert(router);
  }
}

bool Run::can_congest() const {
  const auto is_limited = [](const Link& link) { return link.capacity_bps > 0; };
  return scenario_.network.congestion_loss > 0 || std::ranges::any_of(scenario_.topology.links(), is_limited);
}

std::string Run::when(double t) const { return fmt::format("{:.2f} s", t - start()); }

std::vector<std::pair<std::string, const EventRow*>> Run::logged(std::string_view event) const {
  std::vector<std::pair<std::string, const EventRow*>> found;
  for (const std::string& router : correct_) {
    for (const EventRow& row : events(router)) {
      if (row.event.event() == event) found.emplace_back(router, &row);
    }
  }
  return found;
}

std::map<std::string, const EventRow*> Run::in_force(const std::string& router, double t) const {
  double last_death = -kNever;
  for (const FaultRow* fault : faults({"crash", "pardon"})) {
    if (fault->t < t && meets({router}, fault->routers)) last_death = std::max(last_death, fault->t);
  }
  std::map<std::string, const EventRow*> exclusions;
  for (const EventRow& row : events(router)) {
    if (row.t < last_death || row.t > t || row.event.verdict() == "congested") continue;
    if (row.event.event() == "excluded") exclusions[row.event.id()] = &row;
    if (row.event.event() == "readmitted") exclusions.erase(row.event.id());
  }
  return exclusions;
}

const std::vector<Run::Change>& Run::changes_at(const std::string& router) const {
  const auto [changes, is_new] = changes_.try_emplace(router);
  if (!is_new) return changes->second;
  for (const EventRow& row : events(router)) {
    if (row.event.event() == "excluded") changes->second.push_back({bits_of(row.event.routers()), &row});
    if (row.event.event() == "readmitted") changes->second.push_back({UINT64_MAX, &row});
  }
  return changes->second;
}

double Run::held_since(const std::string& router, const Verdicts& verdicts, const Names& suspects, double start) const {
  Names held;
  double since = kNever;
  double lifted = -kNever;
  for (const uint64_t sought = bits_of(suspects); const Change& change : changes_at(router)) {
    if ((change.routers & sought) == 0) continue;
    const auto& [t, event] = *change.row;
    if (event.event() == "excluded" && verdicts.contains(event.verdict()) && meets(suspects, event.routers())) {
      if (held.empty() && t > lifted + kSuccessionSeconds) since = t;
      held.insert(event.id());
    } else if (event.event() == "readmitted" && held.erase(event.id()) > 0) {
      if (t - std::max(since, start) >= kStandingSeconds) return since;
      lifted = t;
    }
  }
  return held.empty() ? kNever : since;
}

std::vector<const FaultRow*> Run::faults(const Kinds& kinds, double from, double to) const {
  std::vector<const FaultRow*> found;
  for (const FaultRow& fault : records_.faults) {
    if (std::ranges::count(kinds, fault.kind) && fault.t <= to && from <= end_of(fault) + kHealSeconds) {
      found.push_back(&fault);
    }
  }
  return found;
}

Names Run::touched(const Kinds& kinds, double from, double to) const {
  Names routers;
  for (const FaultRow* fault : faults(kinds, from, to)) routers.insert(fault->routers.begin(), fault->routers.end());
  return routers;
}

const Event* Run::event_of(const FaultRow& fault) const {
  return fault.event && *fault.event < scenario_.events.size() ? &scenario_.events[*fault.event] : nullptr;
}

Names Run::reachable(const std::string& from, const Names& barred) const {
  const Topology& topology = scenario_.topology;
  Names reached;
  std::vector<RouterId> frontier;
  if (const auto root = topology.find(from)) frontier.push_back(*root);
  while (!frontier.empty()) {
    const RouterId router = frontier.back();
    frontier.pop_back();
    if (barred.contains(topology[router].name) || !reached.insert(topology[router].name).second) continue;
    std::ranges::copy(topology.neighbors(router), std::back_inserter(frontier));
  }
  return reached;
}

std::vector<Names> Run::groups_between_attackers() const {
  std::vector<Names> groups;
  Names seen;
  for (const std::string& router : correct_) {
    if (seen.contains(router)) continue;
    groups.push_back(reachable(router, compromised_));
    seen.insert(groups.back().begin(), groups.back().end());
  }
  return groups;
}

std::vector<Names> Run::sound_partitions(double from, double to) const {
  Names barred = compromised_;
  barred.merge(touched(kDisturbances, from, to));
  barred.merge(touched({"impair"}, from, to));
  std::vector<Names> partitions;
  for (const std::string& router : correct_) {
    if (barred.contains(router)) continue;
    partitions.push_back(reachable(router, barred));
    barred.insert(partitions.back().begin(), partitions.back().end());
  }
  return partitions;
}

Names Run::unsound(const std::string& ingress, double from, double to) const {
  Names barred = compromised_;
  barred.merge(touched(kDisturbances, from, to));
  barred.merge(touched({"impair", "drain"}, from, to));
  for (const auto& [id, row] : in_force(ingress, to)) {
    if (is_blame(row->event)) barred.insert(row->event.routers().begin(), row->event.routers().end());
  }
  return barred;
}

bool Run::has_sound_path(const std::string& ingress, const std::string& egress, double from, double to) const {
  return reachable(ingress, unsound(ingress, from, to)).contains(egress);
}

std::vector<Strike> Run::strikes() const {
  std::vector<Strike> strikes;
  for (const FaultRow* attack : faults({"attack"})) {
    Strike strike{{attack->routers.begin(), attack->routers.end()}, kNever, -kNever, event_of(*attack)};
    for (const HarmRow& harm : records_.harm) {
      if (harm.packets == 0 || !strike.routers.contains(harm.router)) continue;
      strike.first = std::min(strike.first, harm.t);
      strike.last = std::max(strike.last, harm.t);
    }
    if (strike.first != kNever) strikes.push_back(std::move(strike));
  }
  return strikes;
}

bool Run::is_harmed(const std::string& customer, double t, double within) const {
  return std::ranges::any_of(records_.harm, [&](const HarmRow& harm) {
    const bool is_cut_short = harm.customers.size() == attack::HarmRecorder::kMostListed;
    return std::abs(harm.t - t) < within && (is_cut_short || std::ranges::count(harm.customers, customer) > 0);
  });
}

}  // namespace tallymesh::scenario::checks
