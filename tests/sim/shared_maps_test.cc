// Simulated routers share memory, and must learn nothing by it.
#include "sim/shared_maps.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sim/fuzz.h"
#include "sim/simulation.h"
#include "wire/roster.h"

namespace tallymesh::sim {
namespace {

// Two maps of two routers with a link between them. One heard of them at second 1, and the other at second 2.
class TwoEqualMaps : public testing::Test {
 protected:
  static constexpr RouterId kA{0};
  static constexpr RouterId kB{1};

  TwoEqualMaps() {
    for (const RouterId router : {kA, kB}) {
      hear(early, router, 1s, true);
      hear(late, router, 2s, true);
    }
  }

  void hear(routing::Topology& map, RouterId router, Duration when, bool is_up) {
    pb::Advertisement says;
    says.set_up(std::string(1, static_cast<char>(is_up)));
    map.install(Instant(when), certificates[number(router)], says, {});
    map.share(std::ref(pool));
  }

  std::array<std::shared_ptr<const wire::Certificate>, 2> certificates{
      std::make_shared<wire::Certificate>(wire::Certificate{.id = kA, .links = {{kB, 1, 0}}}),
      std::make_shared<wire::Certificate>(wire::Certificate{.id = kB, .links = {{kA, 1, 0}}})};
  SharedMaps pool{2};
  routing::Topology early;
  routing::Topology late;
};

TEST_F(TwoEqualMaps, ShareTheirNodesButNotTheirTimes) {
  EXPECT_EQ(&early.node(kA), &late.node(kA));
  EXPECT_TRUE(early.was_up_since(kA, kB, Instant(1s)));
  EXPECT_FALSE(late.was_up_since(kA, kB, Instant(1s)));
}

TEST_F(TwoEqualMaps, EachHearOfAFailureOnlyForThemselves) {
  hear(early, kA, 3s, false);
  EXPECT_FALSE(early.is_up(kB, kA));
  EXPECT_TRUE(late.is_up(kA, kB) && late.is_up(kB, kA));
  EXPECT_EQ(late.failed_at(kA, kB), Instant::never());

  hear(late, kA, 4s, false);
  EXPECT_EQ(&early.node(kB), &late.node(kB));
  EXPECT_EQ(early.failed_at(kB, kA), Instant(3s));
  EXPECT_EQ(late.failed_at(kB, kA), Instant(4s));
}

TEST(RoutersThatShareTheirMaps, LeaveTheSameRecordsWithAnyThreads) {
  std::string routers;
  std::string links;
  for (size_t router = 0; router < wire::Roster::kFewestRouters; ++router) {
    routers += fmt::format("{{name: r{}, customers: {}}},", router, router % 10 == 0);
    for (const size_t step : {1, 7}) {
      links += fmt::format("{{ends: [r{}, r{}], cost: 1, delay_ms: 2}},", router,
                           (router + step) % wire::Roster::kFewestRouters);
    }
  }
  const scenario::Scenario ring = scenario::parse_scenario(fmt::format(R"(
duration_s: 4
topology: {{routers: [{}], links: [{}]}}
network: {{batch_ms: 20}}
traffic: {{pps_per_router: 20, streams: [{{name: s, from: r0, to: r50, pps: 200}}]}}
events: [{{at_s: 0.5, crash: [r5], for_s: 2}},
         {{at_s: 1, attack: {{routers: [{{stream: s, hop: 2}}], action: drop, rate: 0.1, cover: lie}}}}])",
                                                                       routers, links));
  EXPECT_TRUE(transcript_of(Simulation(ring).finish()) == transcript_of(Simulation(ring, {.threads = 3}).finish()));
}

}  // namespace
}  // namespace tallymesh::sim
