// Segment summaries with nothing to help them, and attackers that want them to flag a segment of correct routers.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "attack/rogue.h"
#include "wire/certificate.h"

namespace tallymesh::attack {
namespace {

using testing::Contains;
using testing::Each;
using testing::HasSubstr;
using testing::IsEmpty;

scenario::Scenario on_summaries_alone(const Arena& arena) {
  scenario::Scenario scenario = arena.scenario();
  scenario.protocol.summaries_only = true;
  return scenario;
}

uint64_t strikes_by_correct_routers(const Outcome& outcome, std::string_view rogue) {
  uint64_t strikes = 0;
  for (const auto& [name, status] : outcome.records().statuses)
    strikes += name == rogue ? 0 : status.counters().strikes();
  return strikes;
}

// As if it had come from whoever is before the rogue on the route.
void inject(Scene& scene, const Route& route, Duration age = 0s) {
  scene.router.send_frame(*std::next(std::ranges::find(route, scene.gang.self())), seal_packet(scene, route, age));
}

using Cell = std::tuple<std::string_view, std::string_view, int>;
class SummariesAlone : public testing::TestWithParam<Cell> {};

TEST_P(SummariesAlone, ExcludeARowThatHarmsTwoPercent) {
  const auto [action, cover, k] = GetParam();
  Arena arena{.k = k, .duration_s = 66};
  arena.attack(k, fmt::format("action: {}, rate: 0.02, customer: acme, cover: {}", action, cover));
  const Outcome run(sim::Simulation(on_summaries_alone(arena)).finish());
  EXPECT_LE(run.time_to({"unstable", "lossy", "accused", "convicted"}), 60);
  EXPECT_TRUE(run.passes_every_check_but("lasting harm is excluded")) << "no victim moves before its verdict";
  if (action != "drop" && action != "misroute" && cover == "lie") {
    EXPECT_THAT(run.verdicts(), Contains(HasSubstr("accused")));
  }
}

INSTANTIATE_TEST_SUITE_P(OfEveryKind, SummariesAlone,
                         testing::Combine(testing::Values("drop", "alter", "misroute", "replace", "duplicate"),
                                          testing::Values("lie", "silence"), testing::Values(1, 3)));
INSTANTIATE_TEST_SUITE_P(UnderEveryCover, SummariesAlone,
                         testing::Combine(testing::Values("drop", "alter"), testing::Values("none", "wire", "restart"),
                                          testing::Values(2)));

// The link is really full of junk, so its far end bears the story out.
TEST(TheCoverOfCongestion, EndsInExclusionOrInSayingSoOnSummariesAlone) {
  for (const std::string_view action : {"drop", "alter"}) {
    for (const bool declares : {false, true}) {
      Arena arena{.duration_s = 66, .narrow_link_mbps = 2};
      arena.attack(
          1, fmt::format("action: {}, rate: 0.02, customer: acme, cover: congestion, declare: {}", action, declares));
      const Outcome run(sim::Simulation(on_summaries_alone(arena)).finish());
      const bool is_public = declares && action == "drop";
      EXPECT_LE(is_public ? run.time_to({"congested"}) : run.time_to_exclude(), 60) << action << declares;
      EXPECT_THAT(run.verdicts(), Each(HasSubstr("m2")));
    }
  }
}

TEST(OnePacketInAnothersName, IsAccusedByAnEndThatSentNothing) {
  RogueRun run({id("m2")}, on_summaries_alone({.duration_s = 40, .victim_pps = 1, .background_pps = 0}));
  run.wait(10s);
  run.act([](Scene& scene) { inject(scene, route({"n1", "m2", "s2"})); });
  EXPECT_THAT(run.finish().verdicts(), testing::ElementsAre("accused:n1:m2:s2"));
}

TEST(AThinSegment, ThatLosesEverythingForThirtySecondsIsExcludedWithinSixty) {
  for (const std::string_view cover : {"lie", "silence"}) {
    Arena arena{.attack_time = 11s, .duration_s = 75, .victim_pps = 1, .background_pps = 0};
    arena.attack(1, fmt::format("action: drop, rate: 1, customer: acme, cover: {}", cover));
    arena.events.back().insert(1, "for_s: 30, ");
    EXPECT_LE(Outcome(sim::Simulation(on_summaries_alone(arena)).finish()).time_to_exclude(), 60) << cover;
  }
}

TEST(AnIngressWhosePacketsExpireOnTheWay, EarnsNoSegmentAStrike) {
  RogueRun run("n1", {.duration_s = 45});
  run.on_poll = [](Scene& scene) {
    const Duration age = limits::kLifetime - scene.dice.below(120) * 1ms;
    inject(scene, route({"n1", "m2", "m3", "m4", "m5", "m6"}), scene.dice.chance(0.5) ? age : -age);
  };
  const Outcome outcome = run.finish();
  EXPECT_THAT(outcome.verdicts(), Each(HasSubstr("n1")));
  for (const char* end : {"m2", "m3", "m4"})
    EXPECT_EQ(outcome.records().statuses.at(end).counters().strikes(), 0) << end;
  for (const char* later : {"m2", "m3", "m4", "m5", "m6"})
    EXPECT_EQ(outcome.records().statuses.at(later).counters().drops().at("expired"), 0) << later;
}

TEST(RestartsAndStepsOfTheClock, NeverMakeCorrectEndsContradictEachOther) {
  for (const std::string_view router : {"m2", "m3", "m4"}) {
    Arena arena{.k = 3, .duration_s = 50, .victim_pps = 500};
    arena.events = {fmt::format("{{at_s: 12, clock_step: {{routers: [{}], by_ms: -15000}}}}", router),
                    fmt::format("{{at_s: 13, crash: [{}], for_s: 0.1, disk: old}}", router),
                    fmt::format("{{at_s: 33, pause: [{}], for_s: 0.2}}", router)};
    const Outcome outcome(arena);
    EXPECT_THAT(outcome.verdicts(), IsEmpty()) << router;
    EXPECT_EQ(strikes_by_correct_routers(outcome, ""), 0) << router;
    EXPECT_GT(outcome.records().statuses.at("m1").counters().summaries(), 10);
  }
}

// Sixteen routers, each linked to every other: 2,366 segments of up to five begin with any one link.
scenario::Scenario clique() {
  std::vector<std::string> routers;
  std::vector<std::string> links;
  for (int a = 0; a < 16; ++a) {
    routers.push_back(fmt::format("{{name: r{}}}", a));
    for (int b = 0; b < a; ++b) {
      const bool is_chain = a == b + 1 && a <= 4;
      links.push_back(fmt::format("{{ends: [r{}, r{}], cost: {}, delay_ms: 1}}", b, a, is_chain ? 1 : 100));
    }
  }
  return scenario::parse_scenario(fmt::format(R"(
name: clique
seed: 1
duration_s: 50
topology: {{routers: [{}], links: [{}]}}
protocol: {{k: 3, max_compromised: 3, summaries_only: true}}
traffic:
  pps_per_router: 0
  streams: [{{name: acme, customer: acme, from: r0, to: r4, pps: 500, start_s: 15}}]
events: [{{at_s: 15, attack: {{routers: [r2], action: drop, rate: 0.02, customer: acme, cover: lie}}}}]
)",
                                              fmt::join(routers, ", "), fmt::join(links, ", ")));
}

TEST(AnIngressThatInventsRoutes, GetsOneRecordForEachSegmentBlamesNobodyAndHidesNoBusyOne) {
  RogueRun run({RouterId{15}}, clique());
  run.on_poll = [](Scene& scene) {
    for (int packet = 0; packet < 10; ++packet) {
      Route made_up{RouterId{15}, RouterId{1}, RouterId{2}};
      while (made_up.size() < 6) {
        const RouterId next{static_cast<uint16_t>(scene.dice.below(15))};
        if (std::ranges::count(made_up, next) == 0) made_up.push_back(next);
      }
      inject(scene, made_up);
    }
  };
  run.wait(14s);
  const uint64_t segments = run.router("r1").counters().segments();
  EXPECT_EQ(segments, 13 + 13 * 12 + 13 * 12 * 11) << "the ways on from r2, by one to three more routers";
  const Outcome outcome = run.finish();
  EXPECT_THAT(outcome.verdicts(), Contains("lossy:r1:r2:r3"));
  EXPECT_THAT(outcome.blame(), IsEmpty());
}

TEST(ARouterThatReplaysOpenings, DrawsOneAnswerAndCrowdsOutNobody) {
  RogueRun run("n1", {.duration_s = 55, .background_pps = 300});
  std::optional<pb::Control> kept;
  run.on_control_out = [&](pb::Control& message) {
    const auto says = wire::peek<pb::Summary>(message.exchange().summary()).value();
    if (says.route_size() > 0 && says.after().empty() && says.route(0) == number(id("n1")) &&
        says.route(1) == number(id("m2")))
      kept = message;
  };
  run.wait(30s);
  ASSERT_TRUE(kept);
  run.on_poll = [&](Scene& scene) {
    for (int copy = 0; copy < 30; ++copy) scene.send(id("m2"), *kept);
  };
  run.wait(10s);
  run.on_poll = nullptr;
  EXPECT_GT(run.rejects("m2", "over_budget"), 0);
  for (const char* name : {"m0", "m3", "s1", "s2"}) EXPECT_LT(run.router(name).counters().summaries(), 200) << name;
  const Outcome outcome = run.finish();
  EXPECT_TRUE(outcome.keeps_the_promises());
  for (const char* end : {"m3", "s2"}) EXPECT_EQ(outcome.records().statuses.at(end).counters().strikes(), 0) << end;
}

// The rogue has many neighbours, which all reach the far side over the one link from `near` to `far`.
scenario::Scenario funnel(uint32_t spokes) {
  std::string routers = "{name: rogue}, {name: near}, {name: far}, {name: end}";
  std::string links = "{ends: [near, far], cost: 1, delay_ms: 2}, {ends: [far, end], cost: 1, delay_ms: 2}";
  for (uint32_t spoke = 0; spoke < spokes; ++spoke) {
    routers += fmt::format(", {{name: r{}}}", spoke);
    for (const char* hub : {"rogue", "near"}) {
      links += fmt::format(", {{ends: [r{}, {}], cost: 1, delay_ms: 2}}", spoke, hub);
    }
  }
  return scenario::parse_scenario(fmt::format(R"(
duration_s: 55
topology: {{routers: [{}], links: [{}]}}
protocol: {{k: 1, max_compromised: 1}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, customer: acme, from: r0, to: end, pps: 500}}]}})",
                                              routers, links));
}

// Each neighbour gets no more than it will relay, and it all meets on one correct link. The segment is too long for
// `far` to keep, so it signs an answer for every copy.
TEST(AFunnelOfOpenings, HoldsUpNoCorrectSegmentsExchange) {
  constexpr uint32_t kSpokes = 8;
  RogueRun run({RouterId{0}}, funnel(kSpokes));
  run.wait(15s);
  uint32_t first = 0;
  run.act([&](Scene& scene) { first = scene.router.mesh_time().time_since_epoch() / limits::kSummaryInterval - 2; });
  run.on_poll = [&, pace = Ticker(20ms)](Scene& scene) mutable {
    if (!pace.due(scene.now)) return;
    for (uint32_t spoke = 4; spoke < 4 + kSpokes; ++spoke) {
      pb::Summary says;
      for (const uint32_t router : {0U, spoke, 1U, 2U}) says.add_route(router), says.add_generations(1);
      says.set_first(first);
      says.set_intervals(1);
      pb::Control message;
      const pb::Signed& summary = *message.mutable_exchange()->mutable_summary() = scene.gang.sign(says);
      message.mutable_exchange()->set_tag(
          scene.key_shared_with(RouterId{2}).value().tag(as_bytes(wire::digest_of(summary) + summary.signature())));
      for (int copy = 0; copy < 8; ++copy) scene.send(wire::router_id(spoke), message);
    }
  };
  run.wait(35s);
  EXPECT_GT(run.rejects("r1", "over_budget"), 0);
  const Outcome outcome = run.finish();
  EXPECT_TRUE(outcome.keeps_the_promises());
  EXPECT_EQ(strikes_by_correct_routers(outcome, "rogue"), 0);
}

TEST(AnEndThatSignsFalseCounts, GetsOnlyItsOwnSegmentsExcluded) {
  for (const bool claims_more : {false, true}) {
    RogueRun run("m3", {.duration_s = 45, .background_pps = 300});
    run.on_summary = [=](pb::Summary& summary) {
      summary.clear_arrived();
      if (claims_more) summary.mutable_arrived()->add_packets(1'000'000);
    };
    const Outcome outcome = run.finish();
    EXPECT_TRUE(outcome.keeps_the_promises());
    EXPECT_THAT(outcome.verdicts(), Contains(HasSubstr(claims_more ? "accused:" : "lossy:")));
  }
}

}  // namespace
}  // namespace tallymesh::attack
