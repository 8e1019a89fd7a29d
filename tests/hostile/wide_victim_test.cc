// A victim of 1.8 Mbit/s whose primary route is the only wide way, as in the dropper's run of bench/growth.py.
#include "hostile/sketch.h"

namespace tallymesh::attack {
namespace {

// Eight sites in a row, of eight routers each, which are all linked to those of the next. Nothing else is sent.
Sketch sites_with_one_wide_way() {
  constexpr int kSites = 8;
  constexpr int kWidth = 8;
  Sketch map;
  const auto link = [&](const std::string& from, const std::string& to, bool is_primary, int spread) {
    map.line({from, to}, fmt::format("cost: {}, delay_ms: 5, capacity_mbps: {}", is_primary ? 10 : 20 + spread % 10,
                                     is_primary ? 2.5 : 0.32));
  };
  const auto name = [](int site, int index) { return fmt::format("s{}-{}", site, index); };
  for (int one = 0; one < kWidth; ++one) {
    link("a", name(0, one), one == 0, one);
    link(name(kSites - 1, one), "z", one == 0, 3 * one);
    for (int site = 1; site < kSites; ++site) {
      for (int other = 0; other < kWidth; ++other)
        link(name(site - 1, one), name(site, other), one + other == 0, 7 * one + 3 * other + site);
    }
  }
  return map;
}

TEST(AVictimThatIsWiderThanEveryOtherWay, LeavesAllTheLinksThatItsPartsShareAtOnce) {
  const Outcome outcome(sim::Simulation(sites_with_one_wide_way().scenario(1, R"(
duration_s: 25
protocol: {k: 2, max_compromised: 5}
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: a, to: z, pps: 500}]}
events: [{at_s: 3, attack: {routers: [s2-0], action: drop, rate: 0.02, customer: acme, cover: lie}}])"))
                            .finish());
  const auto& figures = outcome.records().report.figures;
  EXPECT_THAT(outcome.blame(), testing::Contains("convicted:s2-0"));
  EXPECT_LT(figures.at("bypass_s"), 2);
  EXPECT_LT(loss_between(outcome, 15, 25), 0.1);
  EXPECT_LE(figures.at("outage_s"), 2);
}

}  // namespace
}  // namespace tallymesh::attack
