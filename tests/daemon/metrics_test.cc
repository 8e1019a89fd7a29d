#include <gmock/gmock.h>

#include "daemon/api/metrics.h"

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

TEST(TheMetrics, TellAccusationsApartThatTheyDoNotName) {
  const auto digest_with = [](const std::vector<std::string>& more) {
    Snapshot snapshot;
    snapshot.router.set_state("running");
    for (size_t index = 0; index < 64 + more.size(); ++index) {
      pb::Exclusion& one = *snapshot.router.add_exclusions();
      one.set_verdict("accused");
      one.set_id("accused:p:" + (index < 64 ? std::to_string(index) : more[index - 64]));
    }
    const std::string text = metrics_text(snapshot);
    const std::string rest = text.substr(text.find("\ntallymesh_unlisted_accusations_digest "));
    return std::stod(rest.substr(rest.find(' ')));
  };
  EXPECT_EQ(digest_with({}), 0);
  EXPECT_GT(digest_with({"x"}), 0);
  EXPECT_EQ(digest_with({"x"}), digest_with({"x"}));
  EXPECT_NE(digest_with({"x"}), digest_with({"y"}));
}

}  // namespace
}  // namespace tallymesh
