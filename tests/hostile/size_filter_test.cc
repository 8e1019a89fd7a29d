// Verdicts must reach a router behind a firewall that drops large datagrams. Its hellos pass, so it goes on sealing.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

// The parameter is the size of the packets that q is sent until second 14. Large ones fail its link. With small ones
// the records of the conviction are the first that the filter stops.
class ARouterBehindAFilterOfLargeDatagrams : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Packets, ARouterBehindAFilterOfLargeDatagrams, testing::Values(100, 1000));

TEST_P(ARouterBehindAFilterOfLargeDatagrams, SealsWhatTheOthersSeal) {
  Sketch map;
  map.line({"q", "a", "x", "y"})
      .line({"a", "u", "v", "y"}, "cost: 20, delay_ms: 5")
      .line({"u", "x", "v"}, "cost: 20, delay_ms: 5");
  bool filters = false;
  const auto firewall = [&](RouterId, RouterId to, Bytes datagram) {
    return !filters || to != map["q"] || datagram.size() <= 700;
  };
  sim::Simulation run(map.scenario(1, fmt::format(R"(
duration_s: 60
protocol: {{k: 1, max_compromised: 2}}
traffic:
  pps_per_router: 0
  streams:
    - {{name: acme, customer: acme, from: a, to: y, pps: 200}}
    - {{name: probe, from: a, to: q, pps: 200, size: {}, stop_s: 14}}
events: [{{at_s: 20, attack: {{routers: [x], action: drop, rate: 0.1, cover: lie}}}}])",
                                                  GetParam())),
                      {.on_datagram = firewall});
  run.run_until(10s);
  filters = true;
  run.run_until(60s);
  const pb::Status status = run.router("q")->status(Router::Detail::kBrief);
  EXPECT_THAT(status.exclusions(), testing::Contains(testing::Property(&pb::Exclusion::verdict, "convicted")));
  EXPECT_TRUE(Outcome(run.finish()).passes_every_check_but(GetParam() > 700 ? "traffic keeps flowing" : ""));
}

}  // namespace
}  // namespace tallymesh::attack
