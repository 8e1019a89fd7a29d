#include "checks/transit.h"

#include <cmath>

#include "base/limits.h"

namespace tallymesh::scenario::checks {
namespace {

// Fewer make no share. The rule for one customer, in detection.cc, still covers so thin a victim.
constexpr uint64_t kLeastDestroyed = 10;

// In bytes a second: half of each link, less room for control, divided among the ways by which packets come to it.
double least_floor(const Plan& plan, const Route& segment) {
  const Topology& topology = plan.topology();
  double least = kNever;
  double ways = 1;
  for (size_t place = 1; place + 1 < segment.size(); ++place) {
    ways *= static_cast<double>(topology.neighbors(segment[place]).size()) - 1;
    const auto link = topology.link_between(segment[place], segment[place + 1]);
    const double capacity = link ? static_cast<double>(plan.capacity_bps(*link)) / 8 : 0;
    if (capacity > 0)
      least = std::min(least, (capacity / 2 - tallymesh::limits::urgent_bytes_per_second(capacity)) / ways);
  }
  return least;
}

uint64_t destroyed_in(std::span<const TransitRow* const> rows) {
  uint64_t sum = 0;
  for (const TransitRow* row : rows) sum += row->destroyed;
  return sum;
}

// Attackers in a row each count the same packets, and the first has seen them all.
uint64_t packets_in(std::span<const TransitRow* const> rows) {
  std::map<std::pair<double, Route>, uint64_t> most;
  for (const TransitRow* row : rows) {
    uint64_t& packets = most[{row->t, row->segment}];
    packets = std::max(packets, row->packets);
  }
  uint64_t sum = 0;
  for (const auto& [key, packets] : most) sum += packets;
  return sum;
}

// While nothing crosses them, as when the routers around them are down, attackers do not go on with their harm.
bool has_lull(std::span<const TransitRow* const> rows) {
  const auto are_apart = [](const TransitRow* one, const TransitRow* next) { return next->t - one->t > kLongestLull; };
  return std::ranges::adjacent_find(rows, are_apart) != rows.end();
}

// A full queue loses packets. It does not change or invent them.
bool looks_like_overflow(const attack::Attack& attack) {
  using attack::Action;
  return attack.cover == attack::Cover::kCongestion && attack.action != Action::kAlter &&
         attack.action != Action::kReplace;
}

}  // namespace

Transit::Transit(const Plan& plan, const Run& run, const Strike& strike) : plan_(plan), strike_(strike) {
  for (const TransitRow& row : run.records().transit) {
    if (strike.routers.contains(row.router)) rows_.emplace(row.t, &row);
  }
}

Transit::Rows Transit::spell_from(double began) const {
  Rows rows;
  const auto end = rows_.lower_bound(std::floor(began) + kLastingSeconds);
  for (auto row = rows_.lower_bound(std::floor(began)); row != end; ++row) rows.push_back(row->second);
  return rows;
}

std::set<double> Transit::intolerable_spells(const std::set<double>& harm) const {
  std::set<double> spells;
  for (auto began = harm.begin(); began != harm.end(); began = harm.lower_bound(*began + 1)) {
    const auto later = harm.lower_bound(*began + kLastingSeconds);
    if (later == harm.end() || *later > *began + kLastingSeconds + kLongestLull) continue;
    const Rows rows = spell_from(*began);
    if (has_lull(rows)) continue;
    const auto destroyed = static_cast<double>(destroyed_in(rows));
    if (destroyed >= std::max<double>(kLeastDestroyed, kIntolerableLoss * packets_in(rows))) spells.insert(*began);
  }
  return spells;
}

bool Transit::was_overflow_possible(double began) const {
  if (strike_.event && !looks_like_overflow(strike_.event->attack)) return false;
  std::map<Route, Rows> segments;
  for (const TransitRow* row : spell_from(began)) segments[row->segment].push_back(row);
  uint64_t excused = 0;
  uint64_t unexcused = 0;
  for (const auto& [segment, rows] : segments) {
    (was_full(rows) && was_above_guarantees(rows) ? excused : unexcused) += destroyed_in(rows);
  }
  return unexcused < std::min(excused, kLeastDestroyed);
}

bool Transit::destroyed_any(double t) const {
  const auto end = rows_.upper_bound(t + 1);
  return std::any_of(rows_.upper_bound(t - 1), end, [](const auto& row) { return row.second->destroyed > 0; });
}

double Transit::share_destroyed(double t) const {
  std::map<Route, Rows> segments;
  for (const TransitRow* row : spell_from(t - kLastingSeconds / 2)) segments[row->segment].push_back(row);
  double most = 0;
  for (const auto& [segment, rows] : segments) {
    most = std::max(most, static_cast<double>(destroyed_in(rows)) / static_cast<double>(packets_in(rows)));
  }
  return most;
}

// For most of the harm. Whether two attackers fill the link between them, no correct router can tell.
bool Transit::was_full(const Rows& segment) const {
  uint64_t while_full = 0;
  for (const TransitRow* row : segment) {
    const bool is_last = plan_.topology()[row->segment.end()[-2]].name == row->router;
    if (row->full || !is_last) while_full += row->destroyed;
  }
  return 2 * while_full > destroyed_in(segment);
}

// Victims count whether they were protected or not, or a router that protects nobody would always be excused. Those of
// their packets that the attacker destroyed are a random sample of them, at its rate.
bool Transit::was_above_guarantees(const Rows& segment) const {
  const double rate = strike_.event && strike_.event->attack.rate > 0 ? strike_.event->attack.rate : 1;
  double bytes = 0;
  for (const TransitRow* row : segment) {
    bytes += static_cast<double>(row->protected_bytes) + static_cast<double>(row->destroyed_unprotected_bytes) / rate;
  }
  return bytes / static_cast<double>(segment.size()) > least_floor(plan_, segment.front()->segment);
}

}  // namespace tallymesh::scenario::checks
