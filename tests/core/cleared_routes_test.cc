#include "dataplane/forward/cleared_routes.h"

#include <gtest/gtest.h>

#include "core/chain.h"

namespace tallymesh::forward {
namespace {

class TheClearedRoutes : public testing::Test {
 protected:
  void add(const Route& routers) {
    has(routers);
    as_of_[routers] = cleared_.latest();
  }
  bool has(const Route& routers, uint64_t certificates = 0) {
    return cleared_.is_still_clear(wire::RouteView(routers), as_of_[routers], certificates);
  }

  ClearedRoutes cleared_;
  std::map<Route, ClearedRoutes::AsOf> as_of_;
  const Route route_ = audit::route({1, 2, 3, 4, 5});
};

TEST_F(TheClearedRoutes, HoldJustTheRouteThatWasAddedAndOnlyUntilACertificateComes) {
  add(route_);
  EXPECT_TRUE(has(route_));
  EXPECT_FALSE(has(reversed(route_)));
  EXPECT_FALSE(has(route_, 1));
}

TEST_F(TheClearedRoutes, ForgetARouteWhenARouterLinkOrSegmentOfItIsBlamedEitherWay) {
  for (const Route& blamed : {audit::route({2}), audit::route({4}), audit::route({1, 2}), audit::route({5, 4}),
                              audit::route({3, 4, 5}), audit::route({4, 3, 2, 1})}) {
    add(route_);
    ASSERT_TRUE(has(route_));
    cleared_.forget(blamed);
    EXPECT_FALSE(has(route_));
  }
}

TEST_F(TheClearedRoutes, DoNotComeBackThroughBlameOfOthers) {
  const Route other = audit::route({6, 7, 8});
  add(route_);
  add(other);
  cleared_.forget(audit::route({3}));
  cleared_.forget(audit::route({9}));
  EXPECT_FALSE(has(route_));
  EXPECT_TRUE(has(other));
  EXPECT_FALSE(has(other, 1));
  cleared_.forget(audit::route({9}));
  EXPECT_FALSE(has(other, 1));
}

TEST_F(TheClearedRoutes, KeepNearlyAllOtherRoutesThroughOneEndOfABlamedLink) {
  std::vector<Route> others;
  for (uint16_t egress = 100; egress < 600; ++egress) add(others.emplace_back(audit::route({1, 2, egress})));
  cleared_.forget(audit::route({2, 3}));
  EXPECT_GE(std::ranges::count_if(others, [&](const Route& other) { return has(other); }), 490);
}

}  // namespace
}  // namespace tallymesh::forward
