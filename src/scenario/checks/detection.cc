// Promise 2: a segment that drops or alters 2% of its traffic for 30 s is excluded by every connected correct router
// within 60 s. An attack that is bypassed sooner has lost its traffic, and nothing more is owed.
#include <fmt/format.h>

#include "scenario/checks/run.h"

namespace tallymesh::scenario::checks {
namespace {

constexpr double kLeastRate = 0.02;
constexpr size_t kHarmSeconds = 30;
constexpr double kDeadlineSeconds = 60;

// A thin stream may go this long between two harmed packets while it still loses 2%.
constexpr double kLongestLull = 5;

// The records do not say whose packets were harmed. A compromised ingress or egress need not complain of its own.
bool may_hit_only_accomplices(const Run& run, const attack::Attack& attack) {
  const Traffic& traffic = run.scenario().traffic;
  if (attack.customer.empty() && traffic.pps_per_router > 0) return false;
  return std::ranges::any_of(traffic.streams, [&](const Stream& stream) {
    return (attack.customer.empty() || attack.customer == stream.customer) &&
           meets(run.compromised(), run.scenario().topology.names(std::array{stream.from, stream.to}));
  });
}

bool is_covered(const Run& run, const attack::Attack& attack) {
  using attack::Action;
  const double duty = attack.on > 0s ? seconds(attack.on) / seconds(attack.on + attack.off) : 1;
  const bool loses = attack.action != Action::kDuplicate && attack.action != Action::kDelay;
  // Drops that are signed for on a link that really is full are congestion, which moves traffic and excludes nothing.
  const bool may_be_congestion = attack.cover == attack::Cover::kCongestion && run.can_congest();
  return loses && !may_be_congestion && attack.rate * duty >= kLeastRate && !attack.only_when_full &&
         !may_hit_only_accomplices(run, attack);
}

// When the first spell of harm began that went on for the promise's 30 s.
std::optional<double> lasting_harm(const Run& run, const Strike& strike) {
  std::set<double> times;
  for (const HarmRow& harm : run.records().harm) {
    if (strike.routers.contains(harm.router)) times.insert(harm.t);
  }
  double began = strike.first;
  double latest = strike.first;
  for (const double t : times) {
    if (t - std::exchange(latest, t) > kLongestLull) began = t;
    if (t - began >= kHarmSeconds) return began;
  }
  return std::nullopt;
}

// Attackers in a row make one faulty segment, and excluding any part of it excludes the segment.
Names with_accomplices(const Run& run, const Names& attackers) {
  Names row;
  for (const std::string& attacker : attackers) row.merge(run.reachable(attacker, run.correct()));
  return row;
}

// The correct routers, disturbed or not, in groups that reach each other without crossing an attacker.
std::set<Names> groups_between_attackers(const Run& run) {
  std::set<Names> groups;
  for (const std::string& router : run.correct()) groups.insert(run.reachable(router, run.compromised()));
  return groups;
}

bool excluded_by(const Run& run, const std::string& router, const Names& attackers, double deadline) {
  return std::ranges::any_of(run.events(router), [&](const EventRow& row) {
    return row.t <= deadline && row.event.event() == "excluded" && meets(attackers, row.event.routers());
  });
}

}  // namespace

Check detection(const Run& run) {
  Check check{"lasting harm is excluded"};
  for (const Strike& strike : run.strikes()) {
    if (strike.event && !is_covered(run, strike.event->attack)) continue;
    const auto began = lasting_harm(run, strike);
    if (!began || *began + kDeadlineSeconds > run.end()) continue;
    const double deadline = *began + kDeadlineSeconds;
    // Where attackers or faults cut the correct routers apart, only the witnesses' island need know, and the records
    // do not show which that is.
    const auto islands = run.sound_islands(*began + kHarmSeconds, deadline);
    // A link that really goes down earns no verdict. Its traffic must leave it, but only if there is another way.
    if (strike.event && strike.event->attack.cover == attack::Cover::kRestart && islands.size() > 1) continue;
    const Names segment = with_accomplices(run, strike.routers);
    const auto knows = [&](const std::string& router) { return excluded_by(run, router, segment, deadline); };
    const auto all_know = [&](const Names& island) { return std::ranges::all_of(island, knows); };
    if (islands.empty() || std::ranges::any_of(islands, all_know)) continue;
    // Faults may have touched all the witnesses. They count all the same, but then none of them is excused.
    if (std::ranges::any_of(groups_between_attackers(run), all_know)) continue;
    check.violations.push_back(fmt::format("{} did harm for 30 s from {}, and 60 s later was not excluded everywhere",
                                           fmt::join(strike.routers, " and "), run.when(*began)));
  }
  return check;
}

}  // namespace tallymesh::scenario::checks
