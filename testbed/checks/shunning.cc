// What promise 2 comes to for a router that is only `congested`: within 60 s a stream has left it, harmed or not, if a
// path of routers that nothing is held against has had room all that time. Only attackers record what crosses them.
#include <fmt/format.h>

#include "checks/fair_share.h"

namespace tallymesh::scenario::checks {
namespace {

constexpr int kShunDeadlineSeconds = 60;
// A change of the mesh may send a stream back for a moment.
constexpr int kStaySeconds = 10;

// The routers in the verdicts of these kinds that `holder` had at some time from `from` to `to`.
Names held(const Run& run, const std::string& holder, const Verdicts& verdicts, double from, double to) {
  std::map<std::string, const pb::Event*> by_id;
  for (const auto& [t, event] : run.events(holder)) {
    if (t <= to && event.event() == "excluded" && verdicts.contains(event.verdict())) by_id[event.id()] = &event;
    if (t < from && event.event() == "readmitted") by_id.erase(event.id());
  }
  Names routers;
  for (const auto& [id, event] : by_id) routers.insert(event->routers().begin(), event->routers().end());
  return routers;
}

// By attacker, the seconds in which packets between the stream's ends crossed it.
std::map<std::string, std::set<double>> crossings(const Run& run, const Stream& stream) {
  std::map<std::string, std::set<double>> seconds;
  for (const TransitRow& row : run.records().transit) {
    if (std::ranges::count(row.ends, std::array{stream.from, stream.to}) > 0) seconds[row.router].insert(row.t);
  }
  return seconds;
}

// An ingress that was harmed sends copies along the old route, and has suspects that the records do not show. That its
// victims leave is for detection().
bool was_harmed(const Run& run, const Stream& stream) {
  const auto is_its_own = [&](const Route& route) { return route.front() == stream.from && route.back() == stream.to; };
  return std::ranges::any_of(run.records().harm,
                             [&](const HarmRow& row) { return std::ranges::any_of(row.routes, is_its_own); });
}

// All through the minute before `t`, and the stay after it.
bool had_to_leave(FairShares& shares, const Run& run, const Stream& stream, const std::string& attacker, double t) {
  const std::string& ingress = run.scenario().topology[stream.from].name;
  const double from = t - kShunDeadlineSeconds;
  const double to = t + kStaySeconds;
  if (from < run.start() + seconds(stream.start) || !run.faults(kDisturbances, from, to).empty()) return false;
  const Names avoided = held(run, ingress, kEveryVerdict, from, to);
  for (int second = 0; second < kShunDeadlineSeconds + kStaySeconds; ++second) {
    const double now = from + second;
    if (!held(run, ingress, {"congested"}, now, now).contains(attacker)) return false;
    if (!shares.has_room_without(stream, now, avoided)) return false;
  }
  return true;
}

std::optional<double> overstay(FairShares& shares, const Run& run, const Stream& stream, const std::string& attacker,
                               const std::set<double>& seconds) {
  const auto stays = [&](double t) {
    return std::distance(seconds.find(t), seconds.lower_bound(t + kStaySeconds)) == kStaySeconds;
  };
  const auto found = std::ranges::find_if(
      seconds, [&](double t) { return stays(t) && had_to_leave(shares, run, stream, attacker, t); });
  return found == seconds.end() ? std::nullopt : std::optional(*found);
}

}  // namespace

Check shunning(const Plan& plan, const Run& run) {
  Check check{"traffic leaves what is congested"};
  FairShares shares(plan, run);
  for (const Stream& stream : run.scenario().traffic.streams) {
    const bool is_correct = run.correct().contains(run.scenario().topology[stream.from].name);
    if (run.scenario().protocol.observe_only || !is_correct || was_harmed(run, stream)) continue;
    for (const auto& [attacker, seconds] : crossings(run, stream)) {
      const auto t = overstay(shares, run, stream, attacker, seconds);
      if (!t) continue;
      check.violations.push_back(fmt::format("{} still crossed {} at {}, congested for 60 s, beside a way with room",
                                             stream.name, attacker, run.when(*t)));
    }
  }
  return check;
}

}  // namespace tallymesh::scenario::checks
