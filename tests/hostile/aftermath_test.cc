// What the operator does about a verdict must not bring on another.
#include "hostile/sketch.h"

namespace tallymesh::attack {
namespace {

scenario::Scenario full_link(const std::string& rest) {
  Sketch map;
  map.line({"a", "p"}).line({"p", "q"}, "cost: 10, delay_ms: 5, capacity_mbps: 4").line({"q", "y"});
  return map.scenario(1, rest + R"(
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: a, to: y, pps: 520, size: 1372}]})");
}

void scale_capacity(sim::Simulation& run, const std::string& name, int factor) {
  RouterConfig config = run.plan().config(run.plan().topology().find(name).value());
  pb::Certificate says = wire::peek<pb::Certificate>(config.certificate).value();
  says.set_serial(says.serial() + 1);
  for (pb::Certificate::Link& link : *says.mutable_links()) link.set_capacity_bps(factor * link.capacity_bps());
  config.certificate = wire::certify(says, run.plan().operator_key());
  ASSERT_EQ(run.router(name)->reconfigure(config), "");
}

TEST(AFullLink, GetsNothingExcludedWhenItsCapacityIsRaised) {
  for (const Duration when : {25500ms, 27300ms, 29000ms}) {
    sim::Simulation run(full_link("duration_s: 50"));
    run.run_until(when);
    for (const char* end : {"p", "q"}) scale_capacity(run, end, 5);
    EXPECT_THAT(sound_exclusions(Outcome(run.finish())), testing::IsEmpty()) << when / 1ms;
  }
}

TEST(AFullLink, GetsNothingExcludedWhenItsCapacityIsRemoved) {
  for (const Duration when : {25500ms, 27300ms, 29000ms}) {
    sim::Simulation run(full_link("duration_s: 50"));
    run.run_until(when);
    for (const char* end : {"p", "q"}) scale_capacity(run, end, 0);
    EXPECT_THAT(sound_exclusions(Outcome(run.finish())), testing::IsEmpty()) << when / 1ms;
  }
}

TEST(ARouterThatDroppedEverything, IsInNoVerdictOnceItIsPardoned) {
  for (const int second : {6, 8, 9}) {
    Arena arena{.k = 1, .f = 2, .duration_s = 65, .background_pps = 0};
    arena.events = {
        fmt::format("{{at_s: {}, for_s: 30, attack: {{routers: [m2], action: drop, rate: 1, cover: lie}}}}", second),
        "{at_s: 40, pardon: [m2]}"};
    sim::Simulation run(arena.scenario());
    run.run_until(39s);
    const auto verdicts = [&] { return run.router("m0")->status(Router::Detail::kBrief).exclusions(); };
    ASSERT_EQ(std::ranges::count(verdicts(), "convicted:m2", &pb::Exclusion::id), 1);
    for (Duration later = 43s; later < 65s; later += 4s) {
      run.run_until(later);
      for (const pb::Exclusion& one : verdicts()) ADD_FAILURE() << one.id() << ": " << one.detail();
    }
  }
}

// Its accomplice reports nothing, so only summaries can name it, and that takes all three of its ways out.
TEST(ARouterThatGoesOnAfterItsPardon, IsConvictedAgainWheneverInAnIntervalItReturns) {
  Sketch map;
  for (const char* side : {"a", "b", "c", "d", "e", "g"}) map.line({"hub", side}, "cost: 1, delay_ms: 1");
  for (const char* side : {"d", "e", "g"}) map.line({side, "z"}, "cost: 1, delay_ms: 1");
  map.line({"a", "b", "c", "d", "e", "g", "a"}, "cost: 20, delay_ms: 1");
  std::array<std::string, 18> streams;
  for (size_t flow = 0; flow < streams.size(); ++flow)
    streams.at(flow) = fmt::format("{{name: s{}, from: {}, to: z, pps: 40}}", flow, "abc"[flow % 3]);
  for (Duration pardon = 30s; pardon < 35s; pardon += 500ms) {
    sim::Simulation run(map.scenario(static_cast<int>(pardon / 500ms),
                                     fmt::format(R"(
duration_s: 75
protocol: {{k: 1, max_compromised: 2}}
traffic: {{pps_per_router: 0, streams: [{}]}}
events:
  - {{at_s: 5, attack: {{routers: [z], action: none, also: [mute]}}}}
  - {{at_s: 5, attack: {{routers: [hub], action: alter, rate: 0.2, cover: lie}}}}
  - {{at_s: {}, pardon: [hub]}}
  - {{at_s: {}, attack: {{routers: [hub], action: alter, rate: 0.2, cover: lie}}}})",
                                                 fmt::join(streams, ", "), seconds(pardon), seconds(pardon + 300ms))));
    const auto convictions_at = [&](Duration time) {
      run.run_until(time);
      const pb::Status status = run.router("a")->status(Router::Detail::kBrief);
      return std::ranges::count(status.exclusions(), "convicted:hub", &pb::Exclusion::id);
    };
    ASSERT_EQ(convictions_at(29s), 1);
    ASSERT_EQ(convictions_at(pardon + 1s), 0);
    EXPECT_EQ(convictions_at(74s), 1) << "pardoned at " << seconds(pardon);
  }
}

}  // namespace
}  // namespace tallymesh::attack
