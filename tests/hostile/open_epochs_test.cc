// Promise 4 on slow maps and across partitions, and what a large mesh must flood.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

// The most records that one router stores within `span_s`.
size_t most_stored(const Outcome& outcome, const std::string& router, double span_s) {
  std::vector<double> times;
  size_t most = 0;
  for (const auto& [t, event] : outcome.records().events.at(router)) {
    if (event.event() != "stored") continue;
    times.push_back(t);
    most = std::max<size_t>(most, times.end() - std::ranges::upper_bound(times, t - span_s));
  }
  return most;
}

// The simulator has no CPU to run short of, but the loss and the false verdicts of 640 processes began with this burst.
TEST(OneFlooder, CannotSendMoreRecordsAtOnceThanALargeMeshTakesWithoutAStorm) {
  const Outcome outcome = play("flood-at-640");
  known_bug("flood-at-640", [&] { EXPECT_LE(most_stored(outcome, "a", 1), limits::kStormWork / 640); });
}

// Those that were sealed with two different sets, by two routers or by two lives of one.
size_t epochs_in_dispute(const Outcome& outcome) {
  std::map<Epoch, std::set<std::string>> sets;
  for (const auto& [t, event] : outcome.events("epoch")) sets[event.epoch()].insert(event.excluded());
  return std::ranges::count_if(sets, [](const auto& entry) { return entry.second.size() > 1; });
}

TEST(RoutersThatARecordTakesNineSecondsToReach, SealTheSameSets) {
  const Outcome outcome = play("slower-than-delta", kAgreement);
  EXPECT_EQ(epochs_in_dispute(outcome), 0);
}

// No link of those fails meanwhile. The record is made at second 27.
Outcome if_links_turn_slow(double at_s, int routers = 24, int duration_s = 50) {
  Sketch map;
  std::vector<std::string> chain;
  for (int index = 0; index < routers; ++index) chain.push_back(nth("r", index));
  map.line(chain, "cost: 1, delay_ms: 2");
  return play(map.scenario(1, fmt::format(R"(
duration_s: {}
protocol: {{k: 1, max_compromised: 1, dead_time_ms: 1000}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, from: r0, to: r1, pps: 10}}]}}
events:
  - {{at_s: {}, impair: {{routers: [{}], delay_ms: 300}}}}
  - {{at_s: 10, crash: [r0], for_s: 2}}
  - {{at_s: 25, crash: [r0], for_s: 2}})",
                                          duration_s, at_s, fmt::join(std::span(chain).subspan(2), ", "))),
              kAgreement);
}

size_t epochs_in_dispute_if_links_turn_slow(double at_s) { return epochs_in_dispute(if_links_turn_slow(at_s)); }

TEST(RoutersWhoseLinksHaveBecomeThatSlow, SealTheSameSets) { EXPECT_EQ(epochs_in_dispute_if_links_turn_slow(5), 0); }

// The news of that travels no faster than the record.
TEST(RoutersWhoseLinksTurnThatSlowJustBeforeARecord, SealTheSameSets) {
  for (const int routers : {24, 60}) {  // 7 s across, and 18 s
    const Outcome outcome = if_links_turn_slow(24, routers, 60);
    EXPECT_EQ(epochs_in_dispute(outcome), 0) << routers;
    EXPECT_THAT(outcome.events("superseded"), testing::IsEmpty()) << routers;
    EXPECT_GE(outcome.epochs_sealed_since(50), 10) << routers;
  }
}

bool is_superseded(const std::vector<scenario::EventRow>& events, Epoch epoch) {
  return std::ranges::any_of(events, [&](const scenario::EventRow& row) {
    return row.event.event() == "superseded" && row.event.epoch() <= epoch && epoch <= row.event.last_epoch();
  });
}

// So the seals that no router has taken back all agree.
void expect_disputes_to_be_logged(const Outcome& outcome) {
  ASSERT_GT(epochs_in_dispute(outcome), 0);
  std::map<Epoch, std::set<std::string>> standing;
  for (const auto& [router, events] : outcome.records().events) {
    for (const auto& [t, event] : events) {
      if (event.event() == "epoch" && !is_superseded(events, event.epoch()))
        standing[event.epoch()].insert(event.excluded());
    }
  }
  EXPECT_THAT(standing, testing::Each(testing::Pair(testing::_, testing::SizeIs(1))));
  EXPECT_GE(standing.size(), 30) << "it takes back no more than it must";
}

TEST(RoutersThatARecordTakesLongerThanTheWaitToReach, LogEveryDisputedEpochAsSuperseded) {
  expect_disputes_to_be_logged(if_links_turn_slow(24, 80, 90));
}

TEST(TheTwoSidesOfAPartition, LogEveryDisputedEpochAsSupersededWhenItHeals) {
  expect_disputes_to_be_logged(play(Sketch().line({"a", "b", "c", "d", "e"}).scenario(1, R"(
duration_s: 67
traffic: {pps_per_router: 0}
events:
  - {at_s: 8, partition: [a], for_s: 2}
  - {at_s: 18, partition: [d, e], for_s: 37}
  - {at_s: 22, partition: [a], for_s: 2}
  - {at_s: 50, crash: [e], for_s: 1})")));
}

TEST(TheSideOfAPartitionThatLackedARecord, TakesItsLastSealBackUntilItHasMadeAnother) {
  sim::Simulation run(Sketch().line({"a", "b", "c", "d", "e"}).scenario(1, R"(
duration_s: 90
traffic: {pps_per_router: 0}
events:
  - {at_s: 8, partition: [a], for_s: 2}
  - {at_s: 18, partition: [d, e], for_s: 37}
  - {at_s: 22, partition: [a], for_s: 2})"));
  for (const auto& [second, is_superseded] : {std::pair{54s, false}, {60s, true}, {90s, false}}) {
    run.run_until(second);
    EXPECT_EQ(run.router("e")->status(Router::Detail::kBrief).seal_superseded(), is_superseded) << second.count();
    EXPECT_FALSE(run.router("c")->status(Router::Detail::kBrief).seal_superseded());
  }
}

TEST(RoutersThatGetEveryRecordInTime, SupersedeNoSeal) {
  const Outcome outcome = play(Sketch().line({"a", "b", "c"}).line({"a", "c"}).scenario(1, R"(
duration_s: 35
traffic: {pps_per_router: 0}
events: [{at_s: 8, cut: [[a, b]], for_s: 2}, {at_s: 22, cut: [[a, b]], for_s: 2}])"));
  ASSERT_THAT(outcome.verdicts(), testing::Contains("unstable:a:b"));
  EXPECT_THAT(outcome.events("superseded"), testing::IsEmpty());
}

// A line of fast links, with a site far from each router. The rogue's declarations are within its budget.
size_t epochs_sealed_beside_a_busy_author(int site_ms, Epoch lead = limits::kDelta + 1) {
  Sketch map;
  std::vector<std::string> chain{"x"};
  for (int index = 0; index < 8; ++index) chain.push_back(nth("r", index));
  map.line(chain, "cost: 1, delay_ms: 2");
  for (int index = 0; index < 8; ++index)
    map.line({nth("r", index), nth("s", index)}, fmt::format("cost: 1, delay_ms: {}", site_ms));
  RogueRun run(map.route({"x"}), map.scenario(1, R"(
duration_s: 50
protocol: {k: 1, max_compromised: 1}
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: r0, to: r1, pps: 10}]})"));
  run.wait(5s);
  for (uint32_t slot = 0; slot < 22; ++slot) {
    run.act(
        [&](Scene& scene) { scene.broadcast(declaration(scene, map.route({"x"}), slot, scene.epoch() + lead, "")); });
    run.wait(1980ms);
  }
  return run.finish().epochs_sealed_since(20);
}

TEST(ABusyAuthorInAMeshWithFarSites, StopsNoSealingForLong) {
  ASSERT_GE(epochs_sealed_beside_a_busy_author(2), 15) << "the control";
  EXPECT_GE(epochs_sealed_beside_a_busy_author(300), 15);
  EXPECT_GE(epochs_sealed_beside_a_busy_author(500, 2), 15) << "only just in time";
}

// Of a stream whose transit router crashes, far from a hub that has 120 links.
double seconds_lost_to_a_crash(bool hub_resets_its_links) {
  Sketch map;
  map.line({"hub", "a"}, "cost: 100, delay_ms: 2").line({"a", "p", "q", "z"}).line({"a", "u", "v", "w", "z"});
  constexpr int kLeaves = 120;
  for (int leaf = 0; leaf < kLeaves; ++leaf) map.line({"hub", nth("l", leaf), leaf < 4 ? "u" : nth("l", leaf / 4 - 1)});
  RogueRun run(map.route({"hub"}), map.scenario(1, R"(
duration_s: 10
protocol: {k: 1, max_compromised: 1}
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: a, to: z, pps: 200}]}
events: [{at_s: 6.5, crash: [q]}])"));
  run.wait(6s);
  run.act([&](Scene& scene) {
    for (int leaf = 0; leaf < kLeaves && hub_resets_its_links; ++leaf) scene.router.reset_link(map[nth("l", leaf)]);
  });
  return 10 * loss_between(run.finish(), 0, 10);
}

TEST(AHubThatResetsItsLinks, DelaysNoFailoverElsewhere) {
  ASSERT_LE(seconds_lost_to_a_crash(false), 0.5);
  const double lost_s = seconds_lost_to_a_crash(true);
  EXPECT_LE(lost_s, 0.5);
}

}  // namespace
}  // namespace tallymesh::attack
