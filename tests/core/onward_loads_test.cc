#include "dataplane/forward/onward_loads.h"

#include <gtest/gtest.h>

#include "base/limits.h"

namespace tallymesh::forward {
namespace {

constexpr RouterId kSelf{1};
constexpr RouterId kNeighbor{2};
constexpr RouterId kBeyond{3};

class OnwardLoadsTest : public testing::Test {
 protected:
  OnwardLoadsTest() {
    wire::Certificate certificate{.id = kNeighbor};
    certificate.links.push_back({kBeyond, 1});
    topology_.install({}, std::make_shared<const wire::Certificate>(certificate), {}, {});
  }

  void hand(size_t bytes, RouterId ingress = RouterId{9}, RouterId beyond = kBeyond) {
    Buffer frame;
    wire::RouteHeader::put(frame, {ingress, kSelf, kNeighbor, beyond}, wire::RunId{1}, 0, {});
    frame.resize(bytes);
    loads_.add(wire::Packet::parse(frame).value(), 1, meters_[{ingress, beyond}]);
  }
  void wait(Duration time) { clock_.advance(clock_.now() + time); }
  OnwardLoads::Second busiest(RouterId beyond = kBeyond) const { return loads_.busiest(kNeighbor, beyond); }

  Clock clock_{Instant(1h), MeshTime(1'800'000'000s)};
  routing::Topology topology_;
  std::map<std::pair<RouterId, RouterId>, uint32_t> meters_;
  OnwardLoads loads_{clock_, topology_};
};

TEST_F(OnwardLoadsTest, ABusySecondIsRememberedForAsLongAsAVerdictStandsAndThenForgotten) {
  wait(limits::kCongestedTime - 1s);
  hand(1000);
  hand(1000);
  for (Duration waited{}; waited < 2 * limits::kCongestedTime; waited += 1s) {
    if (waited <= limits::kCongestedTime) {
      EXPECT_EQ(busiest().bytes, 2000);
    }
    wait(1s);
    hand(100);
  }
  EXPECT_EQ(busiest().bytes, 100);
  wait(2 * limits::kCongestedTime);
  EXPECT_EQ(busiest().bytes, 0);
}

TEST_F(OnwardLoadsTest, AHeavyIngressKeepsItsPlaceAmongManyLightOnes) {
  for (int light = 10; light < 60; ++light) {
    hand(500, RouterId{7});
    hand(100, wire::router_id(light));
  }
  const OnwardLoads::Part heaviest = std::ranges::max(busiest().largest, {}, &OnwardLoads::Part::bytes);
  EXPECT_EQ(std::tuple(heaviest.ingress, heaviest.bytes, busiest().bytes), std::tuple(RouterId{7}, 25'000, 30'000));
}

TEST_F(OnwardLoadsTest, MoreBytesInOneSecondThanAMeterHoldsAreAllCounted) {
  for (int packet = 0; packet < 150'000; ++packet) hand(30'000);
  EXPECT_EQ(busiest().bytes, 4'500'000'000);
}

TEST_F(OnwardLoadsTest, ALinkThatNoCertificateHoldsTakesNoRoom) {
  hand(100, RouterId{9}, RouterId{4});
  EXPECT_EQ(busiest(RouterId{4}).bytes, 0);
}

}  // namespace
}  // namespace tallymesh::forward
