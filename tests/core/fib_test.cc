#include "dataplane/forward/fib.h"

#include <gtest/gtest.h>

#include "core/chain.h"

namespace tallymesh::forward {
namespace {

class TheFib : public testing::Test {
 protected:
  static constexpr size_t kRoutes = 4096;

  static Route numbered(size_t routers, size_t first) {
    Route route;
    while (route.size() < routers) route.push_back(wire::router_id(first + route.size()));
    return route;
  }
  // What the route's entry had been left with.
  uint32_t leave(const Route& route, uint32_t token) {
    const Fib::Hold hold(fib_);
    return std::exchange(fib_.find(wire::RouteView(route)).run, token);
  }

  int moves_ = 0;
  Fib fib_{RouterId{3}, {1}, kRoutes, [this] { ++moves_; }};
};

// Promise 1: a packet that took another route's entry would be counted for the wrong segments.
TEST_F(TheFib, TellsApartRoutesOfEveryLengthThatDifferInAnyOneRouter) {
  std::vector<Route> routes;
  for (size_t routers = 2; routers <= wire::kMaxRoute; routers += routers < 40 ? 1 : 44) {
    routes.emplace_back(routers, RouterId{});
    for (size_t at = 0; at < routers; ++at) routes.emplace_back(routers, RouterId{})[at] = RouterId{0x100};
  }
  for (uint32_t token = 0; const Route& route : routes) ASSERT_EQ(leave(route, ++token), 0);
  for (uint32_t token = 0; const Route& route : routes) ASSERT_EQ(leave(route, 0), ++token);
  EXPECT_GT(moves_, 0);
}

TEST_F(TheFib, GivesAPositionOnlyIfTheRouterIsOnTheRouteExactlyOnce) {
  const Fib::Hold hold(fib_);
  EXPECT_EQ(fib_.find(wire::RouteView(audit::route({1, 2, 3, 4}))).position, 2);
  EXPECT_EQ(fib_.find(wire::RouteView(audit::route({1, 2, 4}))).position, 0);
  EXPECT_EQ(fib_.find(wire::RouteView(audit::route({1, 3, 2, 3}))).position, 0);
}

TEST_F(TheFib, MovesNoEntryWhileItIsHeldHoweverManyRoutesCome) {
  const Fib::Hold hold(fib_);
  std::vector<Fib::Entry*> entries;
  for (uint32_t first = 0; first < 1000; ++first) {
    const Fib::Hold inner(fib_);
    entries.emplace_back(&fib_.find(wire::RouteView(numbered(5, first))))->run = first;
  }
  for (uint32_t first = 0; first < 1000; ++first) ASSERT_EQ(entries[first]->run, first);
  EXPECT_EQ(moves_, 0);
}

TEST_F(TheFib, StaysBoundedAndSeldomMovesWhenAnIngressNamesEverNewRoutes) {
  for (size_t first = 0; first < 60'000; ++first) {
    leave(numbered(2 + first % 20, first), 1);
    ASSERT_LE(fib_.bytes(), 4 * kRoutes * kCacheLine);
  }
  EXPECT_LT(moves_, 30);
}

TEST_F(TheFib, KeepsTheRoutesInUseAndMakesRoomFromTheIdleOnes) {
  const Route busy = numbered(20, 1);
  leave(busy, 7);
  for (size_t first = 100; first < 30'000; ++first) {
    if (first % 10 == 0) fib_.tick();
    leave(numbered(2 + first % 20, first), 1);
    ASSERT_EQ(leave(busy, 7), 7);
  }
  EXPECT_LE(fib_.bytes(), 512 * kCacheLine);
}

}  // namespace
}  // namespace tallymesh::forward
