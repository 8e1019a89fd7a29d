// Attackers that lie about the time. See journal/runs/hostile-review.md.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "attack/rogue.h"
#include "dataplane/count/segment_counters.h"

namespace tallymesh::attack {
namespace {

// Shows the victims a clock that is off, and everyone else the true one. It says that all its links are up, so whoever
// follows it seems to belong to the largest partition.
void show_two_faces(RogueRun& run, const Route& victims, Duration error, Duration time) {
  run.on_footer = [=](RouterId to, wire::Footer& footer) {
    if (std::ranges::count(victims, to) == 0) return;
    if (footer.time) *footer.time += error;
    if (footer.lag) *footer.lag += error;
  };
  run.on_control_out = [](pb::Control& message) {
    if (message.has_advertisement()) message.Clear();
  };
  for (int turn = 0; turn < time / 500ms; ++turn) {
    run.act([](Scene& scene) { scene.broadcast(as_control(scene.gang.sign(all_links_up(scene)))); });
    run.wait(480ms);
  }
}

class ATwoFacedClock : public testing::TestWithParam<int> {
 protected:
  const Duration error_ = GetParam() * 1s;
};

TEST_P(ATwoFacedClock, StepsNoRouterThatHasACorrectNeighbour) {
  RogueRun run("m1", {.duration_s = 24});
  run.wait(2s);
  show_two_faces(run, route({"m0", "n0", "s0", "n1", "s1"}), error_, 21s);
  const Outcome outcome = run.finish();
  EXPECT_TRUE(outcome.keeps_the_promises());
  EXPECT_THAT(outcome.events("stalled"), testing::IsEmpty());
  EXPECT_GE(outcome.epochs_sealed_since(14), 9);
  EXPECT_LT(outcome.loss_since(12), 0.002);
}

// It takes a trace on a settled link to free the lured routers, so their traffic is out for longer than the 3 s that
// promise 5 allows after a fault. That known miss is bounded here, and everything else must hold.
void expect_freed(const Outcome& outcome, size_t lured, double by_second) {
  EXPECT_THAT(outcome.events("stalled"), testing::SizeIs(2 * lured)) << "one step there, and one back";
  EXPECT_LT(outcome.loss_since(by_second), 0.002);
  EXPECT_GE(outcome.epochs_sealed_since(outcome.records().run.duration_s - 10), 9);
  EXPECT_THAT(outcome.verdicts(), testing::Each(testing::HasSubstr(":m1")));
  EXPECT_TRUE(outcome.passes_every_check_but("traffic keeps flowing"));
}

TEST_P(ATwoFacedClock, DoesNotKeepARouterThatFollowedItWhileItHadNoOtherNeighbour) {
  RogueRun run("m1", {.duration_s = 50, .events = {"{at_s: 3, cut: [[m0, n0], [m0, s0]], for_s: 7}"}});
  run.wait(2s);
  show_two_faces(run, route({"m0"}), error_, 47s);
  expect_freed(run.finish(), 1, 18);
}

// These three vouch for each other's time.
TEST_P(ATwoFacedClock, DoesNotKeepASiteThatFollowedIt) {
  RogueRun run("m1", {.duration_s = 60, .events = {"{at_s: 3, cut: [[n0, n1], [s0, s1]], for_s: 7}"}});
  run.wait(2s);
  show_two_faces(run, route({"m0", "n0", "s0"}), error_, 57s);
  expect_freed(run.finish(), 3, 23);
}

INSTANTIATE_TEST_SUITE_P(BySeconds, ATwoFacedClock, testing::Values(-3600, -5, 5, 3600));

// Near enough for its links to stay up, and far enough for its neighbours to yield.
TEST(AClockThatIsShownALittleOff, DragsItsNeighboursOnlyALittleAndTheMeshNotAtAll) {
  RogueRun run("m1", {.duration_s = 120, .victim_pps = 50, .network = "wire_loss: 0.002"});
  const auto time_at = [&](std::string_view name) {
    return run.router(name).status(Router::Detail::kBrief).mesh_time();
  };
  const Route victims = route({"m0", "n1", "m2"});
  const double start = time_at("m6");
  show_two_faces(run, victims, 700ms, 100s);
  EXPECT_NEAR(time_at("m6"), start + 100, 0.05);
  for (const char* name : {"m0", "n1", "m2"})
    EXPECT_NEAR(time_at(name), time_at("m6"), seconds(limits::kFarOff / 2) + 0.05);
  const Outcome outcome = run.finish();
  EXPECT_TRUE(outcome.keeps_the_promises());
  EXPECT_EQ(outcome.failures_of_correct_links(), 0);
}

scenario::Scenario without_ntp(const Arena& arena) {
  scenario::Scenario scenario = arena.scenario();
  scenario.protocol.requires_ntp = false;
  return scenario;
}

TEST(ARouterWhoseClockIsStepped, IsCatchingUpUntilItHasLevelledAgain) {
  const std::string rest = "[m0, m1, m2, m3, m4, m5, n0, n1, n2, n3, n4, n5, n6, s0, s1, s2, s3, s4, s5, s6]";
  sim::Simulation run(without_ntp({.victim_pps = 1,
                                   .background_pps = 0,
                                   .events = {"{at_s: 5, clock_step: {routers: " + rest + ", by_ms: 60000}}",
                                              "{at_s: 5, crash: " + rest + ", for_s: 1}"}}));
  const auto status = [&] { return run.router("m6")->status(Router::Detail::kBrief); };
  run.run_until(4s);
  for (const double before = status().mesh_time(); status().mesh_time() < before + 60;) {
    ASSERT_LT(run.now(), 25s);
    run.run_until(run.now() + 1ms);
  }
  EXPECT_EQ(status().state(), "catching_up");
  run.run_until(run.now() + 5s);
  EXPECT_EQ(status().state(), "running");
}

// All but m6 come back with empty disks, 12 s into the sealed epochs, and m6 gives way. Only it knows what has been
// sealed, and it is up to six links away.
TEST(AMeshThatGoesBackInTime, SealsNoEpochAgainThatOneRouterRemembers) {
  const std::string rest = "[m0, m1, m2, m3, m4, m5, n0, n1, n2, n3, n4, n5, n6, s0, s1, s2, s3, s4, s5, s6]";
  sim::Simulation run(without_ntp(
      {.duration_s = 79,
       .background_pps = 0,
       .events = {"{at_s: 37, clock_step: {routers: " + rest + ", by_ms: -32000}}",
                  "{at_s: 37, crash: " + rest + ", for_s: 1, disk: empty}", "{at_s: 37, pause: [m6], for_s: 2.5}"}}));
  const Outcome outcome(run.finish());
  ASSERT_THAT(outcome.events("stalled"),
              testing::Contains(testing::ResultOf([](const scenario::EventRow& row) { return row.event.detail(); },
                                                  testing::HasSubstr("stepped by -32"))));
  std::map<Epoch, std::set<double>> times;
  for (const scenario::EventRow& row : outcome.events("epoch")) times[row.event.epoch()].insert(row.t);
  for (const auto& [epoch, sealed] : times) EXPECT_LT(*sealed.rbegin() - *sealed.begin(), 1) << epoch;
  EXPECT_GE(outcome.epochs_sealed_since(55), 23) << "it is past them at second 49";
}

// The rogue r6 puts the segment from r7 to r11 so far along a route that stamps may be 3 s ahead. Its long links and
// fast clocks take a second off that, so that r11 counts them. Most of r8's neighbours are behind it, so it is slewed
// back all the time. At `restart` r7 restarts, and just before r8's hold-down ends it does so again, with the right
// time.
scenario::Scenario slewed_segment(Duration restart) {
  std::string routers = "{name: r0}";
  std::string links = "{ends: [r0, r8], cost: 9, delay_ms: 1}";
  for (int router = 1; router < 12; ++router) {
    routers += fmt::format(", {{name: r{}}}", router);
    links += fmt::format(", {{ends: [r{}, r{}], cost: 1, delay_ms: {}}}", router - 1, router, router > 8 ? 245 : 1);
    if (router < 4) links += fmt::format(", {{ends: [r{}, r8], cost: 9, delay_ms: 1}}", router);
  }
  return scenario::parse_scenario(fmt::format(R"(
duration_s: 55
topology: {{routers: [{0}], links: [{1}]}}
protocol: {{k: 3, max_compromised: 3}}
traffic: {{pps_per_router: 0}}
events:
  - {{at_s: 0, clock_step: {{routers: [r7, r8], by_ms: 390}}, for_s: {3}}}
  - {{at_s: 0, clock_step: {{routers: [r9, r10, r11], by_ms: 690}}}}
  - {{at_s: 0.1, crash: [r7, r8, r9, r10, r11], for_s: 0.01}}
  - {{at_s: {2}, crash: [r7], for_s: 0.01}}
  - {{at_s: {3}, crash: [r7], for_s: 0.01}})",
                                              routers, links, seconds(restart), seconds(restart + 160ms)));
}

// Between the restarts r7 passes on a packet that r8 only just takes. Half a minute of slewing later, it would seem to
// r8 that its new session with r7, which has forgotten the packet, began before that.
TEST(AHeaderFromTheFuture, FramesNoSegmentWhoseClocksAreSlewedBackAfterARestart) {
  const Route rogue{RouterId{6}};
  Route whole;
  for (uint16_t router = 0; router < 12; ++router) whole.push_back(RouterId{router});
  MeshTime zero;
  RogueRun(rogue, slewed_segment(10s)).act([&](Scene& scene) { zero = scene.router.mesh_time(); });
  const MeshTime stamped = count::start_of(count::interval_of(zero + 18s));
  uint64_t refused = 0;
  for (Duration lead = 300ms; lead < 600ms; lead += 20ms) {
    const Duration restart = stamped - limits::kLongestLifetime - zero - lead;
    RogueRun run(rogue, slewed_segment(restart));
    run.wait(restart);
    run.on_poll = [&](Scene& scene) {
      Buffer frames;
      wire::put_frame(frames, seal_packet(scene, whole, scene.router.mesh_time() - stamped));
      scene.router.send_unshaped(whole[7], frames);
    };
    run.wait(160ms);
    run.on_poll = nullptr;
    run.wait(35s);
    refused += run.rejects("r8", "out_of_window");
    EXPECT_THAT(run.finish().blame(), testing::Each(testing::HasSubstr("r6"))) << lead / 1ms;
  }
  EXPECT_GT(refused, 0) << "no packet got through, so nothing was tried";
}

}  // namespace
}  // namespace tallymesh::attack
