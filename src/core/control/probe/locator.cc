#include "control/probe/locator.h"

#include <cmath>
#include <map>
#include <set>

#include "control/probe/path_history.h"

namespace tallymesh::probe {
namespace {

// All are logarithms of odds. There are some hundreds of candidates, and they are weighed anew after every round.
constexpr double kPriceOfAHop = 8;
constexpr double kPriceOfAFilter = 3;
constexpr double kLeastScore = 6;
constexpr double kNearlyAsGood = 6;

constexpr size_t kMostMembers = 8;  // a box has an address for each of its links
constexpr size_t kMostTriesOfASet = 3;
constexpr size_t kMostCombinations = 1 << 20;  // fifty times those of 64 paths. A liar's rounds could have any number
constexpr size_t kMostFaults = 3;              // with rates of their own

constexpr size_t kOutageRounds = 2;          // that one short outage may touch
constexpr double kAlarmRatio = 0.001;        // of the probes that a cause touches, or of all
constexpr uint64_t kLeastUnplacedLoss = 60;  // with less, a hop may yet come to stand out

// The probes of one path, size and DSCP.
struct Cell {
  uint32_t size;
  uint32_t dscp;
  Count count;
};

struct Table {
  std::vector<Cell> cells;
  std::map<std::optional<Hop>, std::vector<size_t>> crossing;  // the cells, by hop. No hop stands for all of them
  std::vector<Filter> filters;
  Count all;  // with the probes whose paths are not known
};

struct Member {
  std::optional<Hop> hop;
  Filter filter;

  double price() const {
    const int filters = int{filter.dscp.has_value()} + int{filter.least_size > 0 || filter.most_size < UINT32_MAX};
    return kPriceOfAHop + kPriceOfAFilter * filters;
  }
};
using Members = std::vector<Member>;

struct Scored {
  double score;
  Member member;
};

std::vector<Filter> filters_for(const std::vector<Cell>& cells) {
  std::set<uint32_t> sizes;
  std::set<uint32_t> dscps;
  for (const Cell& cell : cells) sizes.insert(cell.size), dscps.insert(cell.dscp);
  std::vector<Filter> filters(1);
  for (const uint32_t size : sizes) {
    if (size != *sizes.begin()) filters.push_back({.least_size = size});
    if (size != *sizes.rbegin()) filters.push_back({.most_size = size});
  }
  for (size_t plain = 0, count = filters.size(); plain < count; ++plain) {
    for (const uint32_t dscp : dscps) filters.push_back({filters[plain].least_size, filters[plain].most_size, dscp});
  }
  return filters;
}

// Of those that are `chosen`.
Table table_of(std::span<const Round> rounds, const std::vector<const Round*>& chosen) {
  Table table;
  const auto history = path_history(rounds);
  std::map<Path, std::map<std::pair<uint32_t, uint32_t>, Count>> by_path;
  for (const Round* round : chosen) {
    const pb::ProbesSent& sent = round->sent;
    const std::vector<PathIs>& paths = history[round - rounds.data()];
    std::vector<decltype(by_path)::mapped_type*> of_port;
    for (int port = 0; port < sent.ports_size(); ++port) {
      const std::optional<Path> path = path_of(sent, port);
      of_port.push_back(path && paths[port] != PathIs::kUnknown ? &by_path[*path] : nullptr);
    }
    for (uint32_t probe = 0; probe < sent.probes(); ++probe) {
      const Shape shape = shape_of(sent, probe);
      const bool is_lost = round->is_lost(probe);
      const Count one{round->has_left(probe), is_lost, is_lost && paths[shape.port] == PathIs::kConfirmed};
      table.all += one;
      const std::pair kind(sent.sizes(static_cast<int>(shape.size)), sent.dscps(static_cast<int>(shape.dscp)));
      if (of_port[shape.port]) (*of_port[shape.port])[kind] += one;
    }
  }
  table.crossing[std::nullopt];
  for (const auto& [path, kinds] : by_path) {
    for (const auto& [kind, count] : kinds) {
      table.crossing[std::nullopt].push_back(table.cells.size());
      for (const Hop& hop : std::set(path.begin(), path.end())) table.crossing[hop].push_back(table.cells.size());
      table.cells.push_back({kind.first, kind.second, count});
    }
  }
  table.filters = filters_for(table.cells);
  return table;
}

double log_likelihood(Count count) {
  const auto term = [&](uint64_t part) {
    return part == 0
               ? 0
               : static_cast<double>(part) * std::log(static_cast<double>(part) / static_cast<double>(count.sent));
  };
  return term(count.lost) + term(count.sent - count.lost);
}

Count count_of(const Table& table, const std::vector<Cell>& cells, const Member& member) {
  Count count;
  for (const size_t index : table.crossing.at(member.hop)) {
    if (member.filter.holds(cells[index].size, cells[index].dscp)) count += cells[index].count;
  }
  return count;
}

// Returns what it has taken.
Count take_out(const Table& table, std::vector<Cell>& cells, const Member& member) {
  const Count taken = count_of(table, cells, member);
  for (const size_t index : table.crossing.at(member.hop)) {
    if (member.filter.holds(cells[index].size, cells[index].dscp)) cells[index].count = {};
  }
  return taken;
}

// Every candidate, with the score of these members and it. The best first. They share one rate of loss, or a box whose
// paths lose unevenly would be split up.
std::vector<Scored> additions_to(const Table& table, const Members& members) {
  const Count all = count_of(table, table.cells, {});
  std::vector<Cell> others = table.cells;
  Count taken;
  double price = 0;
  for (const Member& member : members) taken += take_out(table, others, member), price += member.price();
  std::vector<Scored> scored;
  for (const auto& entry : table.crossing) {
    for (const Filter& filter : table.filters) {
      const Member member{entry.first, filter};
      const Count own = count_of(table, others, member);
      const Count inside = taken + own;
      if (own.lost == 0 || inside.ratio() <= all.ratio()) continue;
      const double gain = log_likelihood(inside) + log_likelihood(all - inside) - log_likelihood(all);
      scored.push_back({gain - price - member.price(), member});
    }
  }
  std::ranges::stable_sort(scored, std::greater(), &Scored::score);
  return scored;
}

Members without(Members members, size_t place) {
  members.erase(members.begin() + static_cast<ptrdiff_t>(place));
  return members;
}

struct ScoredSet {
  double score = kLeastScore;
  Members members;
};

size_t width_of(const Table& table, const Member& member) { return table.crossing.at(member.hop).size(); }

// Of hops that fewer than so many cells cross. It goes on past a set that does not pay, as two halves of one box may
// each look like nothing.
ScoredSet grow_set(const Table& table, size_t too_wide) {
  ScoredSet best;
  const auto best_addition = [&](const Members& members) -> std::optional<Scored> {
    const std::vector<Scored> all = additions_to(table, members);
    const auto first =
        std::ranges::find_if(all, [&](const Scored& one) { return width_of(table, one.member) < too_wide; });
    return first == all.end() ? std::nullopt : std::optional(*first);
  };
  for (Members members; members.size() < kMostMembers;) {
    const std::optional<Scored> added = best_addition(members);
    if (!added) break;
    members.push_back(added->member);
    double score = added->score;
    for (size_t place = 0; place + 1 < members.size(); ++place) {
      const std::optional<Scored> swapped = best_addition(without(members, place));
      if (!swapped || swapped->score <= score) continue;
      members[place] = swapped->member;
      score = swapped->score;
    }
    if (score > best.score) best = {score, members};
  }
  return best;
}

// A hop that many paths cross takes in all of the loss at the first step, and then none can be added. So narrower ones
// get a try by themselves.
Members best_set(const Table& table) {
  ScoredSet best;
  size_t too_wide = SIZE_MAX;
  for (size_t tries = 0; tries < kMostTriesOfASet; ++tries) {
    const ScoredSet grown = grow_set(table, too_wide);
    if (grown.members.empty()) break;
    if (grown.score > best.score) best = grown;
    too_wide = 0;
    for (const Member& member : grown.members) too_wide = std::max(too_wide, width_of(table, member));
  }
  return best.members;
}

Cause cause_for(const Table& table, const Members& members, size_t place) {
  Cause cause{.filter = members[place].filter};
  const std::vector<Scored> rivals = additions_to(table, without(members, place));
  for (const Scored& rival : rivals) {
    if (rival.score < rivals[0].score - kNearlyAsGood) break;
    const std::optional<Hop>& hop = rival.member.hop;
    cause.may_be_an_end |= !hop;
    if (hop && std::ranges::count(cause.hops, *hop) == 0) cause.hops.push_back(*hop);
  }
  return cause;
}

// All but those that have lost far more than the others.
std::vector<const Round*> without_an_outage(std::span<const Round> rounds) {
  std::vector<std::pair<uint64_t, const Round*>> by_loss;
  for (const Round& round : rounds) by_loss.emplace_back(round.lost(), &round);
  std::ranges::sort(by_loss, std::greater());
  const uint64_t usual = by_loss.size() > kOutageRounds ? by_loss[kOutageRounds].first : 0;
  std::vector<const Round*> kept;
  for (const auto& [lost, round] : by_loss) {
    if (lost <= 4 * usual + 10) kept.push_back(round);
  }
  return kept;
}

void count_ports(std::span<const Round> rounds, Finding& finding) {
  std::map<uint32_t, bool> loses;
  for (const Round& round : rounds) {
    finding.all += {round.left(), round.lost()};
    for (const uint32_t port : round.sent.ports()) loses.try_emplace(port);
    for (uint32_t probe = 0; probe < round.sent.probes(); ++probe) {
      if (round.is_lost(probe)) loses[round.sent.ports(static_cast<int>(shape_of(round.sent, probe).port))] = true;
    }
  }
  finding.ports = loses.size();
  finding.losing_ports = std::ranges::count_if(loses, [](const auto& port) { return port.second; });
}

void add_causes(Table table, Finding& finding) {
  if (table.cells.size() * table.filters.size() > kMostCombinations) return;
  for (size_t fault = 0; fault < kMostFaults; ++fault) {
    const Members members = best_set(table);
    if (members.empty()) break;
    const size_t first = finding.causes.size();
    for (size_t place = 0; place < members.size(); ++place) finding.causes.push_back(cause_for(table, members, place));
    for (size_t place = 0; place < members.size(); ++place)
      finding.causes[first + place].count = take_out(table, table.cells, members[place]);
  }
  finding.rest = count_of(table, table.cells, {});
  const auto is_unconfirmed = [](const Cause& cause) { return !cause.count.is_mostly_confirmed(); };
  for (const Cause& cause : finding.causes) finding.awaiting_a_trace += is_unconfirmed(cause) ? cause.count.lost : 0;
  std::erase_if(finding.causes, is_unconfirmed);
}

// Only the last round shows how many paths are known by now.
void add_common_hops(const Table& table, const Round& last, Finding& finding) {
  if (10 * std::ranges::count(last.sent.path_of_port(), 0) > last.sent.ports_size()) return;
  for (const auto& [hop, cells] : table.crossing) {
    if (hop && cells.size() == table.cells.size()) finding.common_hops.push_back(*hop);
  }
  if (finding.common_hops.empty() || finding.rest.is_mostly_confirmed()) return;
  finding.common_hops.clear();
  finding.awaiting_a_trace = finding.rest.lost;
}

}  // namespace

std::vector<Hop> Finding::hops() const {
  std::set<Hop> all_hops(common_hops.begin(), common_hops.end());
  for (const Cause& cause : causes) all_hops.insert(cause.hops.begin(), cause.hops.end());
  return {all_hops.begin(), all_hops.end()};
}

Finding locate(std::span<const Round> rounds) {
  Finding finding;
  count_ports(rounds, finding);
  if (finding.all.lost == 0) return finding;
  const std::vector<const Round*> steady = without_an_outage(rounds);
  const Table table = table_of(rounds, steady);
  add_causes(table, finding);
  if (finding.causes.empty() && finding.awaiting_a_trace == 0) add_common_hops(table, rounds.back(), finding);
  const auto is_grave = [](const Cause& cause) { return cause.count.ratio() >= kAlarmRatio; };
  const auto losing_rounds = std::ranges::count_if(steady, [](const Round* round) { return round->lost() > 0; });
  finding.is_lasting = std::cmp_greater(losing_rounds, kOutageRounds) &&
                       (std::ranges::any_of(finding.causes, is_grave) ||
                        (table.all.lost >= kLeastUnplacedLoss && table.all.ratio() >= kAlarmRatio));
  return finding;
}

}  // namespace tallymesh::probe
