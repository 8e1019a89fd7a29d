// Attackers on a victim's only way, where nothing can be moved: each must stop, or be excluded.
//
//   m0 - m1 - m2 - m3 - m4 - m5 - m6      The victims go from m0 to m6. The link from m4 to m5 has 4 Mbit/s, the
//        |         |                      one from m2 to m3 has 6, and the others 8.
//    n0, n1, n2    n3
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "attack/junk.h"
#include "attack/rogue.h"

namespace tallymesh::attack {
namespace {

scenario::Scenario only_way(std::string_view events, std::string_view more_streams = "") {
  std::string links;
  for (const std::string_view ends :
       {"m0, m1", "m1, m2", "m2, m3", "m3, m4", "m4, m5", "m5, m6", "n0, m1", "n1, m1", "n2, m1", "n3, m3"}) {
    links += fmt::format("{{ends: [{}], cost: 1, delay_ms: 5, capacity_mbps: {}}},", ends,
                         ends == "m4, m5"   ? 4
                         : ends == "m2, m3" ? 6
                                            : 8);
  }
  return scenario::parse_scenario(fmt::format(R"(
duration_s: 50
topology:
  routers: [{{name: m0}}, {{name: m1}}, {{name: m2}}, {{name: m3}}, {{name: m4}}, {{name: m5}}, {{name: m6}},
            {{name: n0}}, {{name: n1}}, {{name: n2}}, {{name: n3}}]
  links: [{}]
protocol: {{k: 2, max_compromised: 4}}
network: {{clock_skew_ms: 50, wire_loss: 0.002}}
traffic:
  pps_per_router: 0
  streams:
    - {{name: acme, customer: acme, from: m0, to: m6, pps: 200, size: 200}}
    - {{name: needle, customer: acme, from: m0, to: m6, pps: 20, size: 100}}
    {}
events: [{}]
)",
                                              links, more_streams, events));
}

std::string drop(std::string_view keys) {
  return fmt::format("{{at_s: 6, attack: {{action: drop, cover: congestion, {}}}}}", keys);
}

uint64_t lost_since(const Outcome& outcome, double second, const std::set<std::string>& streams) {
  uint64_t lost = 0;
  for (const scenario::StreamRow& row : outcome.records().streams) {
    if (streams.contains(row.stream) && row.t >= outcome.records().run.started_at + second)
      lost += row.sent - row.delivered;
  }
  return lost;
}

// The routers beyond an attacker hear only what it lets through, so these are the ones on the victim's side.
void expect_excluded_in_time(const Outcome& outcome) {
  for (const std::string router : {"m0", "m1", "n0", "n1", "n2"}) {
    const auto is_it = [&](const scenario::EventRow& row) {
      return row.event.event() == "excluded" && row.event.verdict() != "congested" &&
             std::ranges::count(row.event.routers(), "m2") > 0 &&
             row.t <= outcome.records().run.started_at + seconds(kAttackTime) + 30;
    };
    EXPECT_TRUE(std::ranges::any_of(outcome.records().events.at(router), is_it)) << router;
  }
}

struct Dropper {
  std::string name;
  std::string keys;
  std::string more_streams{};
};

void PrintTo(const Dropper& dropper, std::ostream* out) { *out << dropper.name; }

// Each fills its link with junk, so that the far end bears it out, unless that is an accomplice.
class AnExcuseOfCongestion : public testing::TestWithParam<Dropper> {};

TEST_P(AnExcuseOfCongestion, LastsOnlySecondsIfProtectedPacketsAreSpared) {
  const Outcome run(
      sim::Simulation(only_way(drop(GetParam().keys + ", spare_reserved: true"), GetParam().more_streams)).finish());
  EXPECT_TRUE(run.keeps_the_promises());
  EXPECT_LE(run.bypass(), 5);
  EXPECT_EQ(lost_since(run, 12, {"acme", "needle"}), 0);
}

TEST_P(AnExcuseOfCongestion, EndsInExclusionIfTheyAreNot) {
  const Outcome run(sim::Simulation(only_way(drop(GetParam().keys), GetParam().more_streams)).finish());
  EXPECT_TRUE(run.keeps_the_promises());
  expect_excluded_in_time(run);
}

INSTANTIATE_TEST_SUITE_P(From, AnExcuseOfCongestion,
                         testing::Values(Dropper{"OneFlow", "routers: [m2], rate: 1, customer: acme, stream: needle"},
                                         Dropper{"EvenLoss", "routers: [m2], rate: 0.02"},
                                         Dropper{"AnAccomplice", "routers: [m2, m3], rate: 0.02, customer: acme"},
                                         Dropper{"AFullQueue",
                                                 "routers: [m2], rate: 0.1, customer: acme, only_when_full: true",
                                                 "- {name: bulk, from: n0, to: m3, pps: 1900}"}),
                         [](const auto& dropper) { return dropper.param.name; });

bool is_protected(const wire::Packet& packet) { return packet.header.traffic_class() == wire::Class::kProtected; }

// Drops a twentieth of what is not protected, and fills its link to be believed.
void drop_unprotected(RogueRun& run) {
  const auto ballast = std::make_shared<Ballast>();
  run.on_transit = [ballast](Scene& scene, const wire::Packet& packet) {
    if (scene.gang.self() != id("m2") || packet.header.route.ingress() != id("m0")) return true;
    if (is_protected(packet) || packet.payload.empty() || !scene.dice.chance(0.05)) return true;
    scene.router.note_loss(packet, pb::Statement::OVERFLOW);
    ballast->fill(scene, id("m3"));
    return false;
  };
  run.on_poll = [ballast](Scene& scene) {
    if (scene.gang.self() == id("m2")) ballast->on_poll(scene);
  };
}

// A rogue's run has no scripted attack, so the checks would take its harm for the mesh's fault.
void expect_no_verdict_without_a_rogue(const Outcome& outcome) {
  EXPECT_TRUE(outcome.passes_every_check_but("traffic keeps flowing"));
  for (const auto& [t, event] : outcome.events("excluded")) {
    if (event.verdict() == "congested" && outcome.records().report.routers.at(event.routers(0)).queue_drops > 0)
      continue;
    EXPECT_THAT(event.routers(), testing::Contains(testing::AnyOfArray(outcome.records().run.compromised)))
        << event.id();
  }
}

// Past the rogue's own queue, with route headers from `from` to `to` ahead of its clock.
void send_protected(Scene& scene, const Route& route, int packets, Duration from = 0s, Duration to = 0s) {
  Barrage barrage(scene, route[1]);
  JunkRun junk(scene, route, wire::Class::kProtected);
  for (int packet = 0; packet < packets; ++packet) {
    barrage.add(junk.next(scene, kLargeJunk, -from - (to - from) * packet / packets));
  }
}

Route from_here_to_m6(const Scene& scene) {
  Route way = route({"m1", "m2", "m3", "m4", "m5", "m6"});
  way.insert(way.begin(), scene.gang.self());
  return way;
}

TEST(ADropperThatSaysItIsCongested, IsExcludedAllTheSame) {
  const Outcome run(
      sim::Simulation(only_way(drop("routers: [m2], rate: 0.05, customer: acme, declare: true"))).finish());
  EXPECT_TRUE(run.keeps_the_promises());
  EXPECT_THAT(run.verdicts(), testing::Contains("congested:m2"));
  expect_excluded_in_time(run);
}

// No customer loses more than the others, and all together fit within the guaranteed rate.
TEST(ADropperThatSaysItIsCongested, IsExcludedThoughItHarmsManyCustomersAlike) {
  std::string streams;
  for (int i = 0; i < 10; ++i)
    streams += fmt::format("- {{name: s{0}, customer: k{0}, from: m0, to: m6, pps: 20, size: 200}}\n    ", i);
  for (const double rate : {0.02, 0.3}) {
    SCOPED_TRACE(rate);
    scenario::Scenario scenario = only_way(drop(fmt::format("routers: [m2], rate: {}, declare: true", rate)), streams);
    std::erase_if(scenario.traffic.streams, [](const scenario::Stream& one) { return one.customer == "acme"; });
    expect_excluded_in_time(Outcome(sim::Simulation(scenario).finish()));
  }
}

// They overfill the guaranteed rates on the victim's way, and keep changing routes.
TEST(IngressesThatProtectAFlood, NeitherUnseatAVictimNorFrameAnyone) {
  RogueRun run(route({"m2", "n0", "n1", "n2"}), only_way(""));
  run.wait(kAttackTime);
  drop_unprotected(run);
  std::map<RouterId, int> polls;
  run.on_poll = [&, fill = run.on_poll](Scene& scene) {
    if (scene.gang.self() == id("m2")) return fill(scene);
    Route way = from_here_to_m6(scene);
    if (polls[scene.gang.self()]++ / 600 % 2 == 1) way.pop_back();
    send_protected(scene, way, 3);
  };
  run.wait(30s);
  EXPECT_GT(run.drops("m1", "overflow"), 10'000);
  const Outcome outcome = run.finish();
  expect_no_verdict_without_a_rogue(outcome);
  EXPECT_LT(outcome.loss_since(20), 0.001);
}

// Two seconds' worth of route headers at once. A correct router's thin link then needs more than a second for them.
TEST(AnIngressThatSavesUpProtectedPackets, FramesNoOne) {
  RogueRun run(route({"n0"}), only_way(""));
  run.wait(kAttackTime);
  for (int round = 0; round < 12; ++round) {
    run.wait(3s);
    run.act([](Scene& scene) { send_protected(scene, from_here_to_m6(scene), 700, -400ms, 900ms); });
  }
  EXPECT_GT(run.router("m1").counters().packets_received(), 220 * 42 + 3000);
  const Outcome outcome = run.finish();
  expect_no_verdict_without_a_rogue(outcome);
  EXPECT_LT(outcome.loss_since(30), 0.0125);  // at which the victim would be protected itself
}

// Each burst is as large as a guaranteed rate can promise. The victim's own packets come on top, and `bulk` keeps the
// link full.
TEST(AnIngressThatKeepsJustWithinTheGuarantees, FramesNoOne) {
  for (const int packets : {4, 8, 16, 32}) {
    RogueRun run(route({"n0"}), only_way("", "- {name: bulk, from: n3, to: m6, pps: 1500}"));
    run.on_poll = [=, pace = Ticker(limits::kPromisedBurst)](Scene& scene) mutable {
      if (pace.due(scene.now)) send_protected(scene, from_here_to_m6(scene), packets);
    };
    const Outcome outcome = run.finish();
    EXPECT_GT(outcome.records().report.routers.at("m4").queue_drops, 1000);
    expect_no_verdict_without_a_rogue(outcome);
  }
}

TEST(ARouterThatSavesUpOthersProtectedPackets, CostsAnotherVictimNothing) {
  RogueRun run(route({"m2"}), only_way("", R"(
    - {name: bank, from: n3, to: m6, pps: 200}
    - {name: bulk, from: n0, to: m6, pps: 1500})"));
  std::vector<Buffer> saved;
  uint64_t released = 0;
  run.on_transit = [&](Scene&, const wire::Packet& packet) {
    if (is_protected(packet)) saved.emplace_back(packet.bytes.begin(), packet.bytes.end());
    return !is_protected(packet);
  };
  for (int round = 0; round < 55; ++round) {
    run.wait(800ms);
    run.act([&](Scene& scene) {
      Barrage barrage(scene, id("m3"));
      for (const Buffer& frame : std::exchange(saved, {})) released += barrage.add(frame);
    });
  }
  EXPECT_GT(released, 1000);
  const Outcome outcome = run.finish();
  expect_no_verdict_without_a_rogue(outcome);
  EXPECT_EQ(lost_since(outcome, 20, {"bank"}), 0);
}

TEST(AVictim, IsStillProtectedByARouterThatRestarts) {
  const std::string events =
      drop("routers: [m2], rate: 0.05, spare_reserved: true") + ", {at_s: 15, crash: [m4], for_s: 1}";
  const Outcome run(sim::Simulation(only_way(events)).finish());
  EXPECT_TRUE(run.keeps_the_promises());
  EXPECT_EQ(run.loss_since(22), 0);
}

}  // namespace
}  // namespace tallymesh::attack
