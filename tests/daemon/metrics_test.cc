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

TEST(TheMetrics, ShowAFaultOfALinksSecondCircuit) {
  Snapshot snapshot;
  for (const char* name : {"b", "c"}) {
    pb::Neighbor& link = *snapshot.router.add_neighbors();
    link.set_name(name);
    for (const int circuit : {1, 2}) link.add_circuits()->set_circuit(circuit);
  }
  snapshot.process.underlay = {{"b/2", "mtu", ""}};
  EXPECT_THAT(metrics_text(snapshot), testing::HasSubstr("underlay_fault{neighbor=\"b\",kind=\"mtu\"} 1"));
  EXPECT_THAT(metrics_text(snapshot), testing::HasSubstr("underlay_fault{neighbor=\"c\",kind=\"mtu\"} 0"));
}

}  // namespace
}  // namespace tallymesh
