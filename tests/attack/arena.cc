#include "attack/arena.h"

#include <fmt/format.h>

#include <algorithm>

namespace tallymesh::attack {
namespace {

constexpr std::string_view kRows = "mns";
constexpr int kColumns = 7;
constexpr double kQuietSeconds = 15;

std::string topology(double narrow_link_mbps) {
  std::vector<std::string> routers;
  std::vector<std::string> links;
  const auto link = [&](char row_a, int a, char row_b, int b, int cost) {
    if (b == kColumns) return;
    const bool is_narrow = narrow_link_mbps > 0 && row_a == 'm' && a == 2;
    links.push_back(fmt::format("{{ends: [{}{}, {}{}], cost: {}, delay_ms: 2{}}}", row_a, a, row_b, b, cost,
                                is_narrow ? fmt::format(", capacity_mbps: {}", narrow_link_mbps) : ""));
  };
  for (const char row : kRows) {
    for (int column = 0; column < kColumns; ++column) {
      routers.push_back(fmt::format("{{name: {}{}}}", row, column));
      link(row, column, row, column + 1, row == 'm' ? 10 : 14);
      if (row == 'm') continue;
      link(row, column, 'm', column, 12);
      link(row, column, 'm', column + 1, 17);
    }
  }
  return fmt::format("{{routers: [{}], links: [{}]}}", fmt::join(routers, ", "), fmt::join(links, ", "));
}

}  // namespace

Arena& Arena::attack(int routers, const std::string& keys) {
  const std::vector<std::string> row{"m2", "m3", "m4"};
  events.push_back(fmt::format("{{at_s: {}, attack: {{routers: [{}], {}}}}}", seconds(attack_time),
                               fmt::join(row.begin(), row.begin() + routers, ", "), keys));
  return *this;
}

scenario::Scenario Arena::scenario() const {
  return scenario::parse_scenario(fmt::format(R"(
name: arena
seed: 1
duration_s: {}
topology: {}
protocol: {{k: {}, max_compromised: {}}}
network: {{{}}}
traffic:
  pps_per_router: {}
  new_flows: {}
  customers: 20
  streams: [{{name: acme, customer: acme, from: m0, to: m6, pps: {}}}, {}]
events: [{}]
)",
                                              duration_s, topology(narrow_link_mbps), k, f, network, background_pps,
                                              new_flows, victim_pps, more_streams, fmt::join(events, ", ")));
}

RouterId id(std::string_view name) { return static_cast<RouterId>(kRows.find(name[0]) * kColumns + name[1] - '0'); }

testing::AssertionResult Outcome::keeps_the_promises(const std::set<std::string>& flooded) const {
  for (const auto& [t, event] : events("excluded")) {
    if (event.verdict() == "congested" && flooded.contains(event.routers(0))) continue;
    if (!holds_an_attacker(event)) return testing::AssertionFailure() << event.id() << " holds no attacker";
  }
  return passes_every_check_but({});
}

testing::AssertionResult Outcome::passes_every_check_but(std::string_view known_miss) const {
  for (const scenario::Check& check : records_.report.checks) {
    if (check.name == known_miss || check.violations.empty()) continue;
    return testing::AssertionFailure() << check.name << ": " << check.violations.front();
  }
  return testing::AssertionSuccess();
}

uint64_t Outcome::packets_harmed() const {
  uint64_t packets = 0;
  for (const scenario::HarmRow& row : records_.harm) packets += row.packets;
  return packets;
}

double Outcome::bypass() const {
  if (records_.harm.empty()) return kNever;
  const auto [first, last] = std::ranges::minmax(records_.harm, {}, &scenario::HarmRow::t);
  return last.t < records_.run.started_at + records_.run.duration_s - kQuietSeconds ? last.t - first.t : kNever;
}

double Outcome::time_to(const std::set<std::string>& verdicts) const {
  const double start = records_.harm.empty() ? records_.run.started_at + seconds(kAttackTime)
                                             : std::ranges::min(records_.harm, {}, &scenario::HarmRow::t).t;
  double slowest = 0;
  for (const auto& [router, log] : records_.events) {
    if (is_compromised(router)) continue;
    const auto first = std::ranges::find_if(log, [&](const scenario::EventRow& row) {
      return row.event.event() == "excluded" && verdicts.contains(row.event.verdict()) && holds_an_attacker(row.event);
    });
    slowest = std::max(slowest, first == log.end() ? kNever : first->t - start);
  }
  return slowest;
}

std::set<std::string> Outcome::verdicts() const {
  std::set<std::string> ids;
  for (const auto& [t, event] : events("excluded")) ids.insert(event.id());
  return ids;
}

std::set<std::string> Outcome::blame() const {
  auto ids = verdicts();
  std::erase_if(ids, [](const std::string& id) { return id.starts_with("lossy"); });
  return ids;
}

std::vector<scenario::EventRow> Outcome::events(std::string_view kind) const {
  std::vector<scenario::EventRow> rows;
  for (const auto& [router, log] : records_.events) {
    if (is_compromised(router)) continue;
    std::ranges::copy_if(log, std::back_inserter(rows), [&](const auto& row) { return row.event.event() == kind; });
  }
  return rows;
}

size_t Outcome::failures_of_correct_links() const {
  return std::ranges::count_if(events("link_down"), [&](const auto& row) { return !holds_an_attacker(row.event); });
}

size_t Outcome::epochs_sealed_since(double second) const {
  size_t fewest = SIZE_MAX;
  for (const auto& [router, log] : records_.events) {
    if (is_compromised(router)) continue;
    fewest = std::min<size_t>(fewest, std::ranges::count_if(log, [&](const scenario::EventRow& row) {
                                return row.event.event() == "epoch" &&
                                       scenario::as_of(row) >= records_.run.started_at + second;
                              }));
  }
  return fewest;
}

double Outcome::loss_since(double second) const {
  double sent = 0;
  double delivered = 0;
  for (const scenario::StreamRow& row : records_.streams) {
    if (row.t >= records_.run.started_at + second) sent += row.sent, delivered += row.delivered;
  }
  return 1 - delivered / sent;
}

bool Outcome::is_compromised(const std::string& router) const {
  return std::ranges::count(records_.run.compromised, router) > 0;
}

bool Outcome::holds_an_attacker(const pb::Event& event) const {
  return std::ranges::any_of(event.routers(), [&](const std::string& router) { return is_compromised(router); });
}

}  // namespace tallymesh::attack
