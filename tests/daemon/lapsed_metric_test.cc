#include <gmock/gmock.h>

#include "daemon/metrics.h"

namespace tallymesh {
namespace {

TEST(TheMetrics, NameALapsedRouterEvenWhileThisOneIsCatchingUp) {
  Snapshot snapshot;
  snapshot.router.set_state("catching_up");
  EXPECT_THAT(metrics_text(snapshot), testing::Not(testing::HasSubstr("tallymesh_lapsed{")));
  snapshot.router.add_lapsed()->add_routers("y");
  EXPECT_THAT(metrics_text(snapshot), testing::HasSubstr("tallymesh_lapsed{suspect=\"y\"} 1"));
}

TEST(TheMetrics, SayThatNothingHasLapsed) {
  EXPECT_THAT(metrics_text(Snapshot()), testing::HasSubstr("\ntallymesh_lapsed 0\n"));
}

}  // namespace
}  // namespace tallymesh
