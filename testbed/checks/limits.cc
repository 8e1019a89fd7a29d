// The figures of a run, and the limits that its scenario sets on them beyond the promises.
#include <fmt/format.h>

#include "checks/run.h"

namespace tallymesh::scenario::checks {
namespace {

// Harm has ended only if the run went on this long without it.
constexpr double kQuietSeconds = 15;

constexpr double kSettledSeconds = 15;

// So many packets of any segment may overflow before anyone objects.
constexpr uint64_t kNextToNothing = 4;

const Verdicts kBlameless{"unstable", "lossy"};

// Correct routers that attackers cut off from the rest are a partition of their own.
Names mainland(const Run& run) {
  const std::vector<Names> groups = run.groups_between_attackers();
  return groups.empty() ? Names() : *std::ranges::max_element(groups, {}, &Names::size);
}

// From `since` until the last undisturbed one of `routers` had reached one of these verdicts on one of the suspects.
double reaction(const Run& run, const Names& routers, const Names& suspects, double since, const Verdicts& verdicts) {
  const Names disturbed = run.touched(kDisturbances, since, since + 60);
  double slowest = -kNever;
  for (const std::string& router : routers) {
    if (!disturbed.contains(router))
      slowest = std::max(slowest, run.held_since(router, verdicts, suspects, since) - since);
  }
  return slowest == -kNever ? kNever : slowest;
}

void raise(Figures& figures, const char* name, double value) { figures[name] = std::max(figures[name], value); }

// To be called congested exposes an attacker only if no correct router ever is.
void add_attack_figures(const Run& run, Figures& figures) {
  const Verdicts& exposing = figures.at("honest_congested") > 0 ? kExclusions : kEveryVerdict;
  const Names routers = mainland(run);
  for (const Strike& strike : run.strikes()) {
    const double bypass = strike.last < run.end() - kQuietSeconds ? strike.last - strike.first : kNever;
    const double excluded = reaction(run, routers, strike.routers, strike.first, kExclusions);
    raise(figures, "bypass_s", bypass);
    raise(figures, "excluded_s", excluded);
    raise(figures, "unpunished_s", std::min(bypass, excluded));
    raise(figures, "exposed_s", std::min(bypass, reaction(run, routers, strike.routers, strike.first, exposing)));
    raise(figures, "named_s", reaction(run, routers, strike.routers, strike.first, {"convicted"}));
  }
}

void add_wire_figures(const Run& run, Figures& figures) {
  if (!run.scenario().expect.contains("bad_wire_s")) return;
  for (const FaultRow* fault : run.faults({"impair"})) {
    raise(figures, "bad_wire_s",
          reaction(run, mainland(run), {fault->routers.begin(), fault->routers.end()}, fault->t, kBlameless));
  }
}

double ratio(double part, double whole) { return whole > 0 ? part / whole : 0; }

void add_stream_figures(const Run& run, Figures& figures) {
  std::map<std::string, StreamRow> whole;
  std::map<std::string, StreamRow> settled;
  const double last = run.end() - 1;  // the final second is still in flight
  for (const StreamRow& row : run.records().streams) {
    whole[row.stream] += row;
    if (last - kSettledSeconds <= row.t && row.t < last) settled[row.stream] += row;
  }
  figures["reordered"] = figures["settled_loss"] = 0;
  for (const auto& [stream, sum] : whole) raise(figures, "reordered", ratio(sum.reordered, sum.sent));
  for (const auto& [stream, sum] : settled) raise(figures, "settled_loss", sum.loss());
}

size_t longest_outage(const Run& run) {
  std::map<std::string, size_t> outages;
  size_t longest = 0;
  for (const StreamRow& row : run.records().streams) {
    size_t& outage = outages[row.stream];
    outage = 2 * row.delivered < row.sent ? outage + 1 : 0;
    longest = std::max(longest, outage);
  }
  return longest;
}

size_t faults_met(const Run& run, const pb::Event& verdict) {
  const Names routers(verdict.routers().begin(), verdict.routers().end());
  return std::ranges::count_if(run.faults(kDisturbances),
                               [&](const FaultRow* fault) { return meets(routers, fault->routers); });
}

// A scenario's bursts of loss have no longest length, and the rare one that outlasts a link's probes is a fault too.
bool has_met_a_burst(const Run& run, const pb::Event& verdict) {
  const Network& network = run.scenario().network;
  if (network.wire_loss == 0 || network.wire_loss_burst <= 1) return false;
  const Names routers(verdict.routers().begin(), verdict.routers().end());
  return std::ranges::any_of(run.logged("link_down"), [&](const auto& entry) {
    const auto& [t, event] = *entry.second;
    const Names ends(event.routers().begin(), event.routers().end());
    return std::ranges::includes(routers, ends) && event.detail() == "it fell silent" &&
           !meets(run.touched(kDisturbances, t, t), ends);
  });
}

// The verdicts of this kind that nothing in the run explains, by id.
std::map<std::string, const pb::Event*> groundless(const Run& run, std::string_view verdict) {
  Names excused = run.compromised();
  excused.merge(run.touched({"impair"}));
  std::map<std::string, const pb::Event*> found;
  for (const auto& [router, row] : run.logged("excluded")) {
    const pb::Event& event = row->event;
    if (event.verdict() != verdict || found.contains(event.id()) || meets(excused, event.routers())) continue;
    if (verdict == "lossy" || faults_met(run, event) + has_met_a_burst(run, event) < 2)
      found.emplace(event.id(), &event);
  }
  return found;
}

// Of the correct routers.
Names congested(const Run& run) {
  Names found;
  for (const auto& [router, row] : run.logged("excluded")) {
    const pb::Event& event = row->event;
    if (event.verdict() == "congested" && !meets(run.compromised(), event.routers())) found.insert(event.routers(0));
  }
  return found;
}

// No scenario can allow this: the word would mean nothing, and a dropper that says it would stand in a crowd.
void check_congested_had_cause(const Run& run, Check& check) {
  const auto& totals = run.records().report.routers;
  for (const std::string& router : congested(run)) {
    const uint64_t drops = totals.contains(router) ? totals.at(router).queue_drops : 0;
    if (drops > kNextToNothing) continue;
    check.violations.push_back(
        fmt::format("{} was congested, yet its queues dropped {} packets in all", router, drops));
  }
}

}  // namespace

Figures figures(const Run& run) {
  const Totals totals = run.records().report.totals();
  const RunInfo& info = run.records().run;
  Figures figures{
      {"honest_lossy", groundless(run, "lossy").size()},
      {"honest_unstable", groundless(run, "unstable").size()},
      {"honest_congested", congested(run).size()},
      {"outage_s", longest_outage(run)},
      {"total_loss", totals.loss()},
      {"total_unoffered", ratio(totals.packets_unoffered, totals.packets_offered + totals.packets_unoffered)},
      {"control_share", ratio(totals.control_bytes, totals.data_bytes)},
      {"header_share", ratio(totals.header_bytes, totals.data_bytes)},
      {"queue_loss", ratio(totals.queue_drops, totals.packets_offered)},
      {"pps_per_router", ratio(totals.packets_forwarded, info.routers.size() * info.duration_s)}};
  add_attack_figures(run, figures);
  add_wire_figures(run, figures);
  add_stream_figures(run, figures);
  return figures;
}

Check limits(const Run& run, const Figures& figures) {
  Check check{"the scenario's limits are met"};
  const Figures& limits = run.scenario().expect;
  for (const std::string_view verdict : kBlameless) {
    if (limits.contains(fmt::format("honest_{}", verdict))) continue;
    // A whole router is left out: it is excluded by rule once no f others explain its links, even if each has a cause.
    for (const auto& [id, event] : groundless(run, verdict)) {
      if (event->routers_size() > 1) check.violations.push_back(id + " holds neither an attacker nor a fault");
    }
  }
  check_congested_had_cause(run, check);
  for (const auto& [name, limit] : limits) {
    const auto figure = figures.find(name);
    const bool is_floor = name == "queue_loss" || name == "pps_per_router";
    if (figure == figures.end()) {
      check.violations.push_back(fmt::format("{} has a limit, but nothing happened that it could measure", name));
    } else if (is_floor ? figure->second < limit : figure->second > limit) {
      check.violations.push_back(fmt::format("{} is {:.4g}, and its limit is {}", name, figure->second, limit));
    }
  }
  return check;
}

}  // namespace tallymesh::scenario::checks
