// What a lapsed conviction does to traffic.
#include <gmock/gmock.h>

#include "hostile/frame_up.h"

namespace tallymesh::attack {
namespace {

TEST(ARouterWhoseConvictionHasLapsed, CarriesNoTransitEvenAfterTheIngressRestartsUntilTheOperatorLiftsIt) {
  Arena arena{.f = 1, .duration_s = 40, .victim_pps = 50, .background_pps = 0};
  arena.events = {"{at_s: 14, crash: [m0], for_s: 1}"};
  RogueRun run({id("n3"), id("s3")}, arena.scenario());
  const auto lapsed_at_the_ingress = [&] { return run.router("m0").status(Router::Detail::kBrief).lapsed_size(); };
  run.wait(kAttackTime);
  ASSERT_TRUE(run.stream_passes("m3"));
  run.act([&](Scene& scene) { scene.send(id("n2"), frame_up(id("m3"), route({"n3", "s3"}), arena, scene)); });
  run.wait(2s);
  ASSERT_FALSE(run.stream_passes("m3"));

  hand_over_pardon(run, arena, id("n3"));
  for (const Duration wait : {5s, 12s}) {
    run.wait(wait);
    EXPECT_EQ(lapsed_at_the_ingress(), 1);
    EXPECT_FALSE(run.stream_passes("m3"));
    EXPECT_TRUE(run.stream_passes("m6"));
  }

  hand_over_pardon(run, arena, std::nullopt, {{number(id("m3")), 1}});
  run.wait(10s);
  EXPECT_EQ(lapsed_at_the_ingress(), 0);
  EXPECT_TRUE(run.stream_passes("m3"));
}

}  // namespace
}  // namespace tallymesh::attack
