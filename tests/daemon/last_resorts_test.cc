#include "daemon/kernel/last_resorts.h"

#include <gtest/gtest.h>

#include "daemon/kernel/own_routes.h"

namespace tallymesh {
namespace {

class AFeedOfBlackHoles : public testing::Test {
 protected:
  static constexpr int kHoles = 200;

  static wire::Prefix hole(int number) { return {{0x20, 1, 0xd, 0xb8, static_cast<uint8_t>(number)}, 40}; }

  static DumpGaps gap_after(int number) {
    DumpGaps gaps;
    gaps.add_between(RouteChange::kMainTable, hole(number), hole(number + 2));
    return gaps;
  }

  // Whether that is news.
  bool see(RouteChange::Kind kind, int number) {
    RouteChange change{.kind = kind, .prefix = hole(number), .metric = 20, .is_last_resort = true};
    change.hops.resize(1);
    return apply(change);
  }

  bool apply(const KernelChange& change) { return last_resorts.apply({&change, 1}); }

  void begin_reading(int holes) {
    apply(Resync{});
    for (int number = 0; number < holes; ++number) see(RouteChange::Kind::kListed, number);
  }

  void read(int holes, const DumpGaps& gaps = {}) {
    begin_reading(holes);
    apply(Listed{std::make_shared<DumpGaps>(gaps)});
    for (size_t shard = 0; shard < KernelRoutes::kShards; ++shard) apply(Sweep{shard});
  }

  LastResorts::Kinds look_at(int number, const std::vector<PlainRoute>& own = {}) {
    last_resorts.begin_look(own);
    return last_resorts.of(hole(number));
  }

  KernelRoutes routes;
  LastResorts last_resorts{routes};
};

TEST_F(AFeedOfBlackHoles, IsNewsOnlyWhereTheLastLookHasAsked) {
  read(kHoles);
  EXPECT_TRUE(look_at(1).is_null_routed);
  EXPECT_FALSE(see(RouteChange::Kind::kAppend, kHoles));
  EXPECT_FALSE(see(RouteChange::Kind::kDelete, 0));
  EXPECT_FALSE(see(RouteChange::Kind::kReplace, 1));
  EXPECT_TRUE(see(RouteChange::Kind::kDelete, 1));
  EXPECT_TRUE(look_at(kHoles).is_null_routed);
  EXPECT_FALSE(look_at(0).is_null_routed);
}

TEST_F(AFeedOfBlackHoles, LosesOnlyWhatAFinishedReadingLacks) {
  read(kHoles);
  begin_reading(1);
  EXPECT_TRUE(look_at(1).is_null_routed);
  read(1);
  EXPECT_TRUE(look_at(0).is_null_routed);
  EXPECT_FALSE(look_at(1).is_null_routed);
}

TEST_F(AFeedOfBlackHoles, KeepsWhatLiesInAGapHoweverOftenItIsMissed) {
  read(kHoles);
  for (int reading = 0; reading < 40; ++reading) read(9, gap_after(8));
  EXPECT_TRUE(look_at(9).is_null_routed);
  EXPECT_FALSE(look_at(12).is_null_routed);
}

TEST_F(AFeedOfBlackHoles, IsNotKnownWhereEveryReadingHasHadAGap) {
  const std::vector<PlainRoute> own{{hole(9), OwnRoutes::kMetric}, {hole(9), LastResorts::kRank}};
  EXPECT_FALSE(look_at(20).are_known);
  read(9, gap_after(8));
  EXPECT_TRUE(look_at(20).are_known && routes.has_read_routes_to(hole(20).address));
  EXPECT_FALSE(look_at(9).are_known || routes.has_read_routes_to(hole(9).address));
  EXPECT_TRUE(look_at(9, own).is_ranked_lower);
  read(9, gap_after(20));
  EXPECT_TRUE(look_at(9).are_known && look_at(21).are_known && routes.has_read_routes_to(hole(9).address));
  EXPECT_FALSE(look_at(9, own).is_ranked_lower);
}

// Every prefix of an address space of five bits.
TEST(DumpGaps, HoldEveryRouteThatTheKernelListsBetweenTwoOthers) {
  for (const char* space : {"2001:db8::/32", "10.0.0.0/8"}) {
    std::vector all{wire::Prefix::parse(space).value()};
    for (size_t at = 0; all.size() < 63; ++at) std::ranges::copy(halves_of(all[at]), std::back_inserter(all));
    for (const wire::Prefix& last : all) {
      for (const wire::Prefix& next : all) {
        DumpGaps gaps;
        gaps.add_between(7, last, next);
        for (const wire::Prefix& route : all) {
          const wire::Address end = last_address_in(route);
          const bool may_be_skipped = wire::is_ipv4(end) ? route.address == last.address
                                                         : last_address_in(last) <= end && end <= last_address_in(next);
          if (!may_be_skipped) continue;
          ASSERT_TRUE(gaps.may_hide(7, route) && gaps.may_hide_route_to(end) && gaps.may_open_by(route));
          ASSERT_FALSE(gaps.may_hide(8, route));
        }
      }
    }
  }
}

}  // namespace
}  // namespace tallymesh
