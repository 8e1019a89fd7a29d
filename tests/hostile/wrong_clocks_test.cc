// One mesh that holds one of everything that is dated or timed, taken through every kind of wrong clock.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

using std::chrono::days;
using std::chrono::years;

constexpr std::string_view kEveryone = "abxczyvst";
constexpr int kRebootAt = 32;
constexpr int kHealedAt = 55;

struct Hosts {
  const char* name;
  std::string_view routers;
  bool is_cut_off = false;
};
struct Ntp {
  const char* name;
  std::optional<int> returns_at;
};
using Case = std::tuple<Duration, Hosts, Ntp, bool>;  // the last says that the starts are staggered

// Before the reboot x drops and is blamed, v is pardoned, the link y - v earns ten minutes, and y is congested.
scenario::Scenario scenario_of(Sketch& map, const Case& one) {
  const auto& [error, hosts, ntp, is_staggered] = one;
  map.line({"a", "b", "x", "c", "z"}).line({"b", "y", "c"}, "cost: 50, delay_ms: 5");
  map.line({"y", "v", "a"}, "cost: 90, delay_ms: 5").line({"z", "s", "c"});
  map.line({"y", "t"}, "cost: 10, delay_ms: 5, capacity_mbps: 1");
  std::string events;
  int off_s = 1;
  for (const char router : hosts.routers) {
    events += fmt::format("  - {{at_s: {}, crash: [{}], for_s: {}, reboot: true}}\n", kRebootAt, router, off_s);
    off_s += is_staggered;
  }
  const std::string routers = fmt::format("[{}]", fmt::join(hosts.routers, ", "));
  if (hosts.is_cut_off)
    events += fmt::format("  - {{at_s: {}, partition: {}, for_s: {}}}\n", kRebootAt, routers, kHealedAt - kRebootAt);
  const std::string lasting = ntp.returns_at ? fmt::format(", for_s: {}", *ntp.returns_at - kRebootAt) : "";
  scenario::Scenario scenario =
      map.scenario(1, fmt::format(R"(
duration_s: {}
protocol: {{k: 1, max_compromised: 1}}
traffic:
  pps_per_router: 0
  streams:
    - {{name: acme, customer: acme, from: a, to: z, pps: 20}}
    - {{name: bulk, customer: bulk, from: c, to: t, pps: 1, size: 1200}}
events:
  - {{at_s: 2, attack: {{routers: [x], action: drop, rate: 0.3}}, for_s: 10}}
  - {{at_s: 1, pardon: [v]}}
  - {{at_s: 8, cut: [[y, v]], for_s: 2}}
  - {{at_s: 15, cut: [[y, v]], for_s: 2}}
  - {{at_s: 22, cut: [[y, v]], for_s: 2}}
  - {{at_s: 2, surge: {{customer: bulk, factor: 150}}, for_s: 14}}
  - {{at_s: {}, clock_step: {{routers: {}, by_ms: 1}}{}}}
{})",
                                  ntp.returns_at.value_or(kRebootAt) + 60, kRebootAt, routers, lasting, events));
  std::ranges::find(scenario.events, scenario::Event::Kind::kClockStep, &scenario::Event::kind)->step = error;
  return scenario;
}

class WrongClocks : public testing::TestWithParam<Case> {
 protected:
  Router& router(char name) { return *run_.router(std::string(1, name)); }
  double time_at(char name) { return router(name).status(Router::Detail::kBrief).mesh_time(); }

  void avoid(const std::string& name, Duration lasts) {
    pb::Order order;
    order.set_kind(pb::Order::AVOID);
    order.add_names(name);
    order.add_routers(number(map_[name]));
    order.set_issued_ms(static_cast<uint64_t>(1000 * time_at('a')));
    order.set_lasts_s(lasts / 1s);
    ASSERT_EQ(router('a').submit_order(wire::sign(order, run_.plan().operator_key())), "");
  }

  // All that the router answers which no clock may change within the run.
  std::set<std::string> held_by(char name) {
    const pb::Status status = router(name).status(Router::Detail::kFull);
    std::set<std::string> held;
    for (const pb::Exclusion& one : status.exclusions()) {
      if (!one.cannot_tell()) held.insert(one.id());
      if (!one.has_remaining_s()) held.insert(fmt::format("{} since {}", one.id(), one.epoch()));
    }
    for (const auto& order : status.orders()) held.insert(fmt::format("order on {}", order.routers(0)));
    for (const auto& link : status.neighbors()) {
      if (link.drained()) held.insert("a drained link");
    }
    for (const pb::Harm& harm : status.harm()) {
      if (harm.cause() == pb::Harm::UNEXPLAINED && std::ranges::count(harm.routers(), "x") > 0)
        held.insert(fmt::format("harm to {}: {}", harm.customer(), harm.dropped()));
    }
    held.insert(fmt::format("{} pardon", router(name).pardons().size()));
    return held;
  }

  Sketch map_;
  sim::Simulation run_{scenario_of(map_, GetParam())};
};

TEST_P(WrongClocks, CostOnlyTime) {
  const auto& [error, hosts, ntp, is_staggered] = GetParam();
  run_.run_until(20s);
  const double start = time_at('a') - 20;
  avoid("v", 30min);
  avoid("s", 3s);
  ASSERT_EQ(router('a').set_link_drained("v", true), "");
  run_.run_until(kRebootAt * 1s - 100ms);
  std::map<char, std::set<std::string>> before;
  for (const char name : kEveryone) before[name] = held_by(name);
  for (const char* one : {" since ", "unstable:", "congested:y", "order on v", "drained", "harm to acme", "1 pardon"})
    ASSERT_THAT(before['a'], testing::Contains(testing::HasSubstr(one)));

  run_.run_until(ntp.returns_at.value_or(kRebootAt) * 1s + 1min);
  const bool can_know = ntp.returns_at || hosts.routers != kEveryone;
  for (const char name : kEveryone) {
    SCOPED_TRACE(name);
    const bool answers = router(name).status(Router::Detail::kBrief).state() == "running";
    ASSERT_EQ(answers, can_know);
    ASSERT_NEAR(time_at(name), can_know ? start + seconds(run_.now()) : time_at('a'), 1);
    ASSERT_EQ(held_by(name), before[name]);
  }
  EXPECT_EQ(run_.route_of_stream("acme"), map_.route({"a", "b", "y", "c", "z"}));

  const Outcome outcome(run_.finish());
  EXPECT_TRUE(outcome.passes_every_check_but({}));
  EXPECT_EQ(loss_between(outcome, (hosts.is_cut_off ? kHealedAt : kRebootAt + 9) + 8, kNever), 0);
  for (const auto& [t, event] : outcome.events("excluded"))
    ASSERT_TRUE(second_of(outcome, t) < kRebootAt || event.verdict() == "congested" || before['a'].contains(event.id()))
        << event.id();
}

std::string name_of(const testing::TestParamInfo<Case>& info) {
  const auto& [error, hosts, ntp, is_staggered] = info.param;
  return fmt::format("{}_{}s_{}_ntp_{}_{}", hosts.name, std::chrono::abs(error) / 1s, error > 0s ? "ahead" : "behind",
                     ntp.name, is_staggered ? "staggered" : "together");
}

constexpr std::array<Duration, 8> kErrors{4s, -4s, 1h, -1h, days(40), -days(40), years(30), -years(30)};

INSTANTIATE_TEST_SUITE_P(AtBoot, WrongClocks,
                         testing::Combine(testing::ValuesIn(kErrors),
                                          testing::Values(Hosts{"one", "a"}, Hosts{"minority", "aby"},
                                                          Hosts{"site", "avyt", true}, Hosts{"all", kEveryone}),
                                          testing::Values(Ntp{"early", kRebootAt + 4}, Ntp{"late", kHealedAt + 5},
                                                          Ntp{"never", {}}),
                                          testing::Bool()),
                         name_of);

}  // namespace
}  // namespace tallymesh::attack
