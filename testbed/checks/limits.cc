// The figures of a run, and the limits that its scenario sets on them beyond the promises.
#include <fmt/format.h>

#include "checks/run.h"

namespace tallymesh::scenario::checks {
namespace {

// Harm has ended only if the run went on this long without it.
constexpr double kQuietSeconds = 15;

// Until the last undisturbed correct router had reached such a verdict on one of the attackers.
double reaction(const Run& run, const Strike& strike, bool conviction) {
  const Names disturbed = run.touched(kDisturbances, strike.first, strike.first + 60);
  double slowest = -kNever;
  for (const std::string& router : run.correct()) {
    if (disturbed.contains(router)) continue;
    const auto verdict = std::ranges::find_if(run.events(router), [&](const EventRow& row) {
      return row.event.event() == "excluded" && (!conviction || row.event.verdict() == "convicted") &&
             meets(strike.routers, row.event.routers());
    });
    slowest = std::max(slowest, verdict == run.events(router).end() ? kNever : verdict->t - strike.first);
  }
  return slowest == -kNever ? kNever : slowest;
}

void add_attack_figures(const Run& run, std::map<std::string, double>& figures) {
  const auto raise = [&](const char* name, double value) { figures[name] = std::max(figures[name], value); };
  for (const Strike& strike : run.strikes()) {
    raise("bypass_s", strike.last < run.end() - kQuietSeconds ? strike.last - strike.first : kNever);
    raise("excluded_s", reaction(run, strike, false));
    raise("named_s", reaction(run, strike, true));
  }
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

Names honest_lossy(const Run& run) {
  Names excused = run.compromised();
  excused.merge(run.touched({"impair"}));
  Names ids;
  for (const auto& [router, row] : run.logged("excluded")) {
    if (!is_blame(row->event) && !meets(excused, row->event.routers())) ids.insert(row->event.id());
  }
  return ids;
}

double ratio(double part, double whole) { return whole > 0 ? part / whole : 0; }

}  // namespace

std::map<std::string, double> figures(const Run& run) {
  const Totals totals = run.records().report.totals();
  const RunInfo& info = run.records().run;
  std::map<std::string, double> figures{
      {"honest_lossy", honest_lossy(run).size()},
      {"outage_s", longest_outage(run)},
      {"control_share", ratio(totals.control_bytes, totals.data_bytes)},
      {"header_share", ratio(totals.header_bytes, totals.data_bytes)},
      {"queue_loss", ratio(totals.queue_drops, totals.packets_offered)},
      {"pps_per_router", ratio(totals.packets_forwarded, info.routers.size() * info.duration_s)}};
  add_attack_figures(run, figures);
  return figures;
}

Check limits(const Run& run, const std::map<std::string, double>& figures) {
  Check check{"the scenario's limits are met"};
  const std::map<std::string, double>& limits = run.scenario().expect;
  // A whole router is left out: it is lossy by rule once more than f links are, even if each has its excuse.
  for (const std::string& id : limits.contains("honest_lossy") ? Names() : honest_lossy(run)) {
    if (std::ranges::count(id, ':') > 1) check.violations.push_back(id + " holds neither an attacker nor a fault");
  }
  for (const auto& [name, limit] : limits) {
    const auto figure = figures.find(name);
    const bool is_floor = name == "queue_loss" || name == "pps_per_router";
    if (figure == figures.end()) {
      check.violations.push_back(fmt::format("{} has a limit, but no attack did any harm", name));
    } else if (is_floor ? figure->second < limit : figure->second > limit) {
      check.violations.push_back(fmt::format("{} is {:.4g}, and its limit is {}", name, figure->second, limit));
    }
  }
  return check;
}

}  // namespace tallymesh::scenario::checks
