#include "control/steer/primary_routes.h"

#include <gtest/gtest.h>

#include <map>

#include "wire/certificate.h"

namespace tallymesh::steer {
namespace {

constexpr size_t kBuckets = 16;

std::vector<Route> equal_routes(size_t count) {
  std::vector<Route> routes;
  for (size_t way = 0; way < count; ++way) routes.push_back({RouterId{100}, wire::router_id(way), RouterId{101}});
  return routes;
}

size_t spread(const PrimaryRoutes& primaries) {
  std::vector<size_t> buckets(primaries.all().size());
  for (size_t at = 0; at < kBuckets; ++at)
    ++buckets[std::ranges::find(primaries.all(), primaries.of(at)) - primaries.all().begin()];
  return std::ranges::max(buckets) - std::ranges::min(buckets);
}

TEST(EqualRoutes, KeepTheirBucketsWhenAnotherFailsAndGiveOnlyToThatWhenItReturns) {
  for (size_t count = 2; count <= limits::kMostWays; ++count) {
    for (size_t failed = 0; failed < count; ++failed) {
      const std::vector<Route> all = equal_routes(count);
      std::vector<Route> rest = all;
      std::erase(rest, all[failed]);
      std::ranges::reverse(rest);  // another search may find them in another order
      PrimaryRoutes before;
      before.set(all);
      PrimaryRoutes during = before;
      during.set(rest);
      PrimaryRoutes after = during;
      after.set(all);
      for (size_t bucket = 0; bucket < kBuckets; ++bucket) {
        EXPECT_EQ(during.of(bucket) == before.of(bucket), before.of(bucket) != all[failed]) << count << failed;
        EXPECT_TRUE(after.of(bucket) == during.of(bucket) || after.of(bucket) == all[failed]) << count << failed;
      }
      EXPECT_LE(std::max({spread(before), spread(during), spread(after)}), 1) << count << failed;
    }
  }
}

TEST(EqualRoutes, ThatAreAllGoneLeaveNoPrimary) {
  PrimaryRoutes primaries;
  primaries.set(equal_routes(3));
  primaries.set({});
  EXPECT_TRUE(primaries.of(5).empty());
}

}  // namespace
}  // namespace tallymesh::steer
