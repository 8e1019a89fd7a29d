// Promise 2: a segment that drops or alters 2% of its traffic for 30 s is excluded by every connected correct router
// within 60 s. An attack that is bypassed sooner has lost its traffic, and nothing more is owed.
//
// The rules give no verdict for a link that really is down or really is full. With a verdict or without, the victims
// must leave if they have another way.
#include <fmt/format.h>

#include "checks/run.h"

namespace tallymesh::scenario::checks {
namespace {

constexpr double kDeadlineSeconds = 60;
constexpr double kNearlyFull = 0.75;

// Longer than a link's hold-down, and than a thin stream goes between two harmed packets while it loses 2%.
constexpr double kLongestLull = 10;

// When each route between correct ends was harmed. A compromised ingress or egress need not complain of its own loss.
using Harm = std::map<Route, std::set<double>>;

Harm harm_by(const Run& run, const Strike& strike) {
  Harm harm;
  for (const HarmRow& row : run.records().harm) {
    if (!strike.routers.contains(row.router)) continue;
    for (const Route& route : row.routes) {
      const auto ends = run.scenario().topology.names(std::array{route.front(), route.back()});
      if (!meets(run.compromised(), ends)) harm[route].insert(row.t);
    }
  }
  return harm;
}

bool is_covered(const attack::Attack& attack) {
  using attack::Action;
  const double duty = attack.on > 0s ? seconds(attack.on) / seconds(attack.on + attack.off) : 1;
  const bool loses = attack.action != Action::kDuplicate && attack.action != Action::kDelay;
  return loses && attack.rate * duty >= kIntolerableLoss && !attack.only_when_full;
}

// When the first spell of harm began that went on for the promise's 30 s.
std::optional<double> lasting_harm(const Harm& harm) {
  std::set<double> times;
  for (const auto& [route, own] : harm) times.insert(own.begin(), own.end());
  double began = -kNever;
  double latest = -kNever;
  for (const double t : times) {
    if (t - std::exchange(latest, t) > kLongestLull) began = t;
    if (t - began >= kLastingSeconds) return began;
  }
  return std::nullopt;
}

// Attackers in a row make one faulty segment, and excluding any part of it excludes the segment.
Names with_accomplices(const Run& run, const Names& attackers) {
  Names row;
  for (const std::string& attacker : attackers) row.merge(run.reachable(attacker, run.correct()));
  return row;
}

// The attackers that every harmed route passes before it comes to these. No question gets beyond them unless they let
// it, so to the ingress the stretch from there on is one faulty segment.
Names screening(const Run& run, const Harm& harm, const Names& attackers) {
  Names screens = run.compromised();
  for (const auto& [route, times] : harm) {
    const auto names = run.scenario().topology.names(route);
    const auto first = std::ranges::find_if(names, [&](const std::string& name) { return attackers.contains(name); });
    std::erase_if(screens, [&](const std::string& other) { return std::find(names.begin(), first, other) == first; });
  }
  return screens;
}

// The correct routers, disturbed or not, in groups that reach each other without crossing an attacker.
std::set<Names> groups_between_attackers(const Run& run) {
  std::set<Names> groups;
  for (const std::string& router : run.correct()) groups.insert(run.reachable(router, run.compromised()));
  return groups;
}

bool is_excluded_in_time(const Run& run, const Names& segment, double began) {
  const double deadline = began + kDeadlineSeconds;
  const auto knows = [&](const std::string& router) {
    return std::ranges::any_of(run.events(router), [&](const EventRow& row) {
      return row.t <= deadline && row.event.event() == "excluded" && meets(segment, row.event.routers());
    });
  };
  const auto all_know = [&](const Names& island) { return std::ranges::all_of(island, knows); };
  // Where attackers or faults cut the correct routers apart, only the witnesses' island need know, and the records
  // do not show which that is.
  const auto islands = run.sound_islands(began + kLastingSeconds, deadline);
  // Faults may have touched all the witnesses. They count all the same, but then none of them is excused.
  return islands.empty() || std::ranges::any_of(islands, all_know) ||
         std::ranges::any_of(groups_between_attackers(run), all_know);
}

// Its queues overflowed, or its bursts would come near the capacity of that link.
bool can_be_seen_full(const Plan& plan, const Run& run, RouterId router, RouterId next) {
  const auto totals = run.records().report.routers.find(plan.topology()[router].name);
  const auto link = plan.topology().link_between(router, next);
  if (totals == run.records().report.routers.end() || !link) return false;
  const double peak_bps = 8 * static_cast<double>(totals->second.data_bytes) / run.records().run.duration_s *
                          run.scenario().traffic.burstiness;
  const auto capacity = static_cast<double>(plan.capacity_bps(*link));
  return totals->second.queue_drops > 0 || (capacity > 0 && peak_bps >= kNearlyFull * capacity);
}

// The next router on a harmed route may see its link full, or be an accomplice who says so. Whether the victims had a
// better path takes a second run to tell: see sim/fuzz.cc.
bool hides_in_congestion(const Plan& plan, const Run& run, const Strike& strike, const Harm& harm) {
  if (!strike.event || strike.event->attack.cover != attack::Cover::kCongestion || !run.can_congest()) return false;
  const auto is_borne_out = [&](RouterId router, RouterId next) {
    return strike.routers.contains(plan.topology()[router].name) &&
           (run.compromised().contains(plan.topology()[next].name) || can_be_seen_full(plan, run, router, next));
  };
  return std::ranges::any_of(harm, [&](const auto& entry) {
    return std::ranges::adjacent_find(entry.first, is_borne_out) != entry.first.end();
  });
}

// With no lull, from `began` to the end of the strike.
bool keeps_failing(const Run& run, const std::string& router, const std::string& next, double began, double last) {
  double latest = began;
  for (const EventRow& row : run.events(router)) {
    const bool is_failure = row.event.event() == "link_down" && meets({next}, row.event.routers());
    if (is_failure && row.t - latest <= kLongestLull) latest = std::max(latest, row.t);
  }
  return last - latest <= kLongestLull;
}

// It resets its links, or all along an accomplice kept resetting a link of each harmed route.
bool hides_in_failures(const Run& run, const Strike& strike, const Harm& harm, double began) {
  const Names row = with_accomplices(run, strike.routers);
  return std::ranges::any_of(run.strikes(), [&](const Strike& other) {
    if (!other.event || other.event->attack.cover != attack::Cover::kRestart) return false;
    const auto is_reset = [&](const std::string& a, const std::string& b) {
      return meets(other.routers, std::array{a, b}) && keeps_failing(run, a, b, began, strike.last);
    };
    const auto is_broken = [&](const auto& entry) {
      const auto names = run.scenario().topology.names(entry.first);
      return std::ranges::adjacent_find(names, is_reset) != names.end();
    };
    return other.event == strike.event || (meets(row, other.routers) && std::ranges::all_of(harm, is_broken));
  });
}

void check_victims_left(const Run& run, const Strike& strike, const Harm& harm, Check& check) {
  std::map<std::vector<std::string>, Harm> by_ends;
  for (const auto& [route, times] : harm) {
    by_ends[run.scenario().topology.names(std::array{route.front(), route.back()})][route] = times;
  }
  for (auto& [ends, own] : by_ends) {
    const auto has_no_other_way = [&, &ends = ends](double t) { return !run.has_sound_path(ends[0], ends[1], t, t); };
    for (auto& [route, times] : own) std::erase_if(times, has_no_other_way);
    const auto began = lasting_harm(own);
    if (!began) continue;
    check.violations.push_back(fmt::format("{} harmed traffic from {} to {} for 30 s from {}, with another way at hand",
                                           fmt::join(strike.routers, " and "), ends[0], ends[1], run.when(*began)));
  }
}

}  // namespace

Check detection(const Plan& plan, const Run& run) {
  Check check{"lasting harm is excluded"};
  for (const Strike& strike : run.strikes()) {
    if (strike.event && !is_covered(strike.event->attack)) continue;
    const Harm harm = harm_by(run, strike);
    const auto began = lasting_harm(harm);
    if (!began || hides_in_congestion(plan, run, strike, harm)) continue;
    check_victims_left(run, strike, harm, check);
    if (hides_in_failures(run, strike, harm, *began)) continue;
    Names segment = with_accomplices(run, strike.routers);
    segment.merge(screening(run, harm, strike.routers));
    if (*began + kDeadlineSeconds > run.end() || is_excluded_in_time(run, segment, *began)) continue;
    check.violations.push_back(fmt::format("{} did harm for 30 s from {}, and 60 s later was not excluded everywhere",
                                           fmt::join(strike.routers, " and "), run.when(*began)));
  }
  return check;
}

}  // namespace tallymesh::scenario::checks
