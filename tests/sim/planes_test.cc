// What a customer sees must not depend on whether the control plane has a thread: see docs/reference/planes.md.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/codec.h"
#include "scenario/addresses.h"
#include "sim/random_scenario.h"
#include "sim/simulation.h"
#include "wire/ip.h"

namespace tallymesh::sim {
namespace {

// A random mesh on perfect wires, whose prefixes overlap. In each round its map changes, nothing is sent for some
// seconds, and then come bursts, to and from any router's addresses. So each finds the worker's table out of date.
class BurstsAfterIdleness {
 public:
  // For each burst, the numbers of the packets that each router has let out, in that order.
  using Deliveries = std::map<std::pair<uint32_t, RouterId>, std::vector<uint32_t>>;

  BurstsAfterIdleness(uint64_t seed, bool is_apart) : dice_(seed), scenario_(random_scenario(seed, Mode::kSoak)) {
    scenario::Topology unlimited;
    for (const scenario::Node& node : scenario_.topology.routers()) unlimited.add_router(node);
    for (const auto& link : scenario_.topology.links()) unlimited.add_link({link.ends, link.cost, link.delay});
    scenario_.topology = std::move(unlimited);
    scenario_.duration = kRounds * kRound + kRound;
    scenario_.traffic = {.pps_per_router = 0};
    scenario_.network = {.batch = 5ms};
    const Duration queue_delay = 10ms * dice_.below(3);
    if (is_apart) scenario_.network.queue_delay = queue_delay;
    scenario_.events.clear();
    for (int round = 1; round <= kRounds; ++round) draw_change(round * kRound);
  }

  scenario::Records play() {
    Simulation run(scenario_, {.on_delivery = [this](RouterId egress, Bytes packet) {
                     const auto label = load<Label>(&packet[scenario::kIpUdpHeaderBytes]);
                     deliveries_[{label.burst, egress}].push_back(label.packet);
                   }});
    for (const RouterId router : scenario_.topology.ids()) add_prefixes(run, router);
    for (int round = 1; round <= kRounds; ++round) {
      run.run_until(round * kRound + kQuiet);
      for (int burst = 0; burst < 6; ++burst) send_burst(run);
    }
    return run.finish();
  }
  const Deliveries& deliveries() const { return deliveries_; }

 private:
  static constexpr int kRounds = 5;
  static constexpr Duration kRound = 6s;
  static constexpr Duration kQuiet = 4s;

  struct Label {
    uint32_t burst;
    uint32_t packet;
  };

  RouterId any_router() { return static_cast<RouterId>(dice_.below(scenario_.topology.size())); }

  // The first is a crash, so that some prefix has an heir. None is undone, so none earns a verdict.
  void draw_change(Duration at) {
    using Kind = scenario::Event::Kind;
    const bool is_crash = scenario_.events.empty() || dice_.chance(0.2);
    scenario_.events.push_back({.kind = is_crash ? Kind::kCrash : Kind::kDrain, .at = at, .routers = {{any_router()}}});
  }

  // Some have an aggregate of all prefixes, and some share another router's.
  void add_prefixes(Simulation& run, RouterId router) {
    RouterConfig config = run.plan().config(router);
    pb::Certificate says = wire::peek<pb::Certificate>(config.certificate).value();
    says.set_serial(says.serial() + 1);
    if (dice_.chance(0.5)) says.add_prefixes("10.0.0.0/16");
    if (const RouterId other = any_router(); other != router && dice_.chance(0.3))
      says.add_prefixes(scenario::prefix_of(other));
    config.certificate = wire::certify(says, run.plan().operator_key());
    config.batch = 5ms;
    ASSERT_EQ(run.router(scenario_.topology[router].name)->reconfigure(config), "");
  }

  void send_burst(Simulation& run) {
    const RouterId ingress = any_router();
    const RouterId first_to_crash = scenario_.events.front().routers.front().router;
    const RouterId source = std::array{ingress, ingress, first_to_crash, any_router()}[dice_.below(4)];
    Buffer packet(64);
    scenario::write_headers(packet, {.egress = any_router()});
    std::ranges::copy(std::array<uint8_t, 3>{10, 0, static_cast<uint8_t>(source)}, &packet[12]);
    const uint32_t length = dice_.chance(0.3) ? 1000 : 5;
    for (Label label{++bursts_, 0}; label.packet < length; ++label.packet) {
      store(&packet[scenario::kIpUdpHeaderBytes], label);
      run.offer(scenario_.topology[ingress].name, packet);
    }
  }

  scenario::Dice dice_;
  scenario::Scenario scenario_;
  uint32_t bursts_ = 0;
  Deliveries deliveries_;
};

std::vector<std::string> counts_of(const BurstsAfterIdleness::Deliveries& deliveries) {
  std::vector<std::string> counts;
  for (const auto& [where, packets] : deliveries) {
    counts.push_back(fmt::format("{} of burst {} at r{}{}", packets.size(), where.first, number(where.second),
                                 std::ranges::is_sorted(packets) ? "" : ", out of order"));
  }
  return counts;
}

std::set<std::string> verdicts_in(const scenario::Records& records) {
  std::set<std::string> ids;
  for (const auto& [router, events] : records.events) {
    for (const auto& [time, event] : events) {
      if (event.event() == "excluded") ids.insert(event.id());
    }
  }
  return ids;
}

class ThePlanesApartOnSeed : public testing::TestWithParam<uint64_t> {};

TEST_P(ThePlanesApartOnSeed, DeliverTheSamePacketsAndGiveTheSameVerdictsAsTogether) {
  BurstsAfterIdleness together(GetParam(), /*is_apart=*/false);
  BurstsAfterIdleness apart(GetParam(), /*is_apart=*/true);
  EXPECT_EQ(verdicts_in(apart.play()), verdicts_in(together.play()));
  EXPECT_THAT(together.deliveries(), Not(testing::IsEmpty()));
  ASSERT_THAT(counts_of(apart.deliveries()), testing::ElementsAreArray(counts_of(together.deliveries())));
  EXPECT_TRUE(apart.deliveries() == together.deliveries());
}

INSTANTIATE_TEST_SUITE_P(Fuzz, ThePlanesApartOnSeed, testing::Range(uint64_t{1}, uint64_t{13}));

TEST(AnEgressWithThePlanesApart, HasEveryRoutersKeyAsSoonAsItIsBackFromACrash) {
  std::string routers;
  std::string links;
  std::string streams;
  for (int leaf = 0; leaf < 100; ++leaf) {
    routers += fmt::format("{{name: r{}}},", leaf);
    links += fmt::format("{{ends: [hub, r{}], cost: 1, delay_ms: 1}},", leaf);
    streams += fmt::format("{{name: s{0}, from: r{0}, to: z, pps: 100, size: 100}},", leaf);
  }
  constexpr auto kScenario = R"(
duration_s: 4
topology: {{routers: [{{name: hub}}, {{name: z}}, {}], links: [{{ends: [hub, z], cost: 1, delay_ms: 1}}, {}]}}
protocol: {{k: 1, max_compromised: 1}}
network: {{queue_delay_ms: 0, batch_ms: 20}}
traffic: {{pps_per_router: 0, streams: [{}]}}
events: [{{at_s: 1, crash: [z], for_s: 1}}])";
  Simulation run(scenario::parse_scenario(fmt::format(kScenario, routers, links, streams)));
  run.run_until(4s);
  const Counters& counts = run.router("z")->counts();
  EXPECT_GT(counts.packets_delivered, 0);
  EXPECT_EQ(counts.drops[static_cast<size_t>(Drop::kUnknownIngress)], 0);
}

// The control plane of a, which sends to z, is late from second 1 on.
class AWorkerWithoutALease : public testing::Test {
 protected:
  static constexpr auto kScenario = R"(
duration_s: 3
topology: {routers: [{name: a}, {name: z}], links: [{ends: [a, z], cost: 1, delay_ms: 2}]}
protocol: {k: 1, max_compromised: 1, dead_time_ms: 1000}
network: {queue_delay_ms: 0, batch_ms: 10}
traffic: {pps_per_router: 0})";

  Duration wakes_at_ = 1h;  // for one tick
  Simulation run_{scenario::parse_scenario(kScenario), {.is_control_hung = [this](RouterId router, Duration now) {
                    return router == RouterId{0} && now >= 1s && (now < wakes_at_ || now >= wakes_at_ + 10ms);
                  }}};
};

TEST_F(AWorkerWithoutALease, GetsNoneFromATurnThatCouldDoNothing) {
  wakes_at_ = 1500ms;
  run_.run_until(1550ms);
  EXPECT_FALSE(run_.router("a")->may_forward());
}

TEST_F(AWorkerWithoutALease, RefusesNoPacketThatItsHostHasReadAlready) {
  run_.run_until(1500ms);
  Router& a = *run_.router("a");
  ASSERT_FALSE(a.may_forward());
  Buffer packet(64);
  scenario::write_headers(packet, {.egress = RouterId{1}});
  a.on_packet(Instant(), packet);
  const pb::Counters counters = a.counters();
  EXPECT_EQ(counters.packets_offered(), 1);
  EXPECT_EQ(a.counts().packets_refused, 0);
}

}  // namespace
}  // namespace tallymesh::sim
