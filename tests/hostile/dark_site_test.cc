// A site fails as one, and liars that make a sound one look dark move only the traffic that passes through them.
#include "hostile/sketch.h"

namespace tallymesh::attack {
namespace {

TEST(ASiteThatGoesDark, IsLeftWithoutTryingEachOfItsRouters) {
  constexpr int kRouters = 8;
  Sketch map;
  map.line({"a", "p"}).line({"a", "round", "z"}, "cost: 40, delay_ms: 5");
  std::vector<std::string> site;
  for (int index = 0; index < kRouters; ++index) {
    map.line({"p", nth("m", index), "z"}, fmt::format("cost: {}, delay_ms: 5", 10 + index));
    for (const std::string& mate : site) map.line({mate, nth("m", index)});
    site.push_back(nth("m", index));
  }
  map.site("m", site);
  sim::Simulation run(map.scenario(1, fmt::format(R"(
duration_s: 12
traffic: {{pps_per_router: 0, streams: [{{name: acme, customer: acme, from: a, to: z, pps: 1000, size: 100}}]}}
events: [{{at_s: 6, crash: [{}]}}])",
                                                  fmt::join(site, ", "))));
  run.run_until(6300ms);
  EXPECT_GT(run.router("round")->counters().packets_forwarded(), 0);
  const Outcome outcome(run.finish());
  EXPECT_LE(outcome.records().statuses.at("a").counters().reroutes(), 3);
  EXPECT_EQ(loss_between(outcome, 0, 10), 0);
}

// l0 and l1 each say that their link to the site is down. Its routers know better, and so say nothing.
TEST(TwoLiarsBesideASoundSite, KeepOnlyTheirOwnTrafficOffItAndNotForLong) {
  Sketch map;
  map.line({"a", "m0", "z"}).line({"a", "round", "z"}, "cost: 40, delay_ms: 5");
  map.line({"b", "l0", "m0", "m1", "l1"}).line({"b", "m1", "z"}, "cost: 20, delay_ms: 5");
  map.line({"b", "detour", "z"}, "cost: 40, delay_ms: 5").line({"l0", "stub", "l1"}, "cost: 99, delay_ms: 5");
  map.site("m", {"m0", "m1"});
  RogueRun run(map.route({"l0", "l1"}), map.scenario(1, R"(
duration_s: 20
protocol: {k: 1, max_compromised: 2}
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: a, to: z, pps: 100},
                                       {name: other, customer: other, from: b, to: z, pps: 100}]}
events: [{at_s: 6, crash: [stub]}])"));  // which makes them advertise
  const auto forwarded = [&](const char* router) { return run.router(router).counters().packets_forwarded(); };
  run.wait(5s);
  run.on_advertisement = [](pb::Advertisement& says) { says.set_up(std::string(says.up().size(), '\0')); };
  run.wait(10s);
  const uint64_t detoured = forwarded("detour");
  EXPECT_GT(detoured, 400);
  run.wait(4s);
  EXPECT_EQ(forwarded("detour"), detoured);
  EXPECT_EQ(forwarded("round"), 0);
}

}  // namespace
}  // namespace tallymesh::attack
