#include "control/ledger/naming.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <bit>
#include <random>
#include <set>

namespace tallymesh::verdict {
namespace {

constexpr uint16_t kRouters = 6;

using testing::ElementsAre;

Route of(std::initializer_list<uint16_t> numbers) {
  Route route;
  for (const uint16_t one : numbers) route.push_back(RouterId{one});
  return route;
}

// The rule as the protocol states it, by trying every set of routers. Empty if no set explains the accusations.
std::optional<std::set<RouterId>> by_brute_force(const Segments& accused, int f, uint16_t routers) {
  std::optional<unsigned> common;
  for (unsigned faulty = 0; faulty < 1U << routers; ++faulty) {
    const auto is_explained = [&](const Route& segment) {
      return std::ranges::any_of(segment, [&](RouterId router) { return faulty >> number(router) & 1; });
    };
    if (std::popcount(faulty) <= f && std::ranges::all_of(accused, is_explained)) {
      common = common.value_or(faulty) & faulty;
    }
  }
  if (!common) return std::nullopt;
  std::set<RouterId> named;
  for (uint16_t router = 0; router < routers; ++router) {
    if (*common >> router & 1) named.insert(RouterId{router});
  }
  return named;
}

void expect_the_rule(const Segments& accused, uint16_t routers) {
  for (const int f : {1, 2, 3}) {
    const auto expected = by_brute_force(accused, f, routers);
    ASSERT_EQ(need_more_than(f, accused), !expected);
    if (!expected) continue;
    std::set<RouterId> named;
    for (const Route& part : named_parts(accused, f)) {
      ASSERT_TRUE(is_named(part, accused, f));
      if (part.size() == 1) named.insert(part[0]);
    }
    ASSERT_EQ(named, *expected) << testing::PrintToString(accused) << " " << f;
  }
}

TEST(Naming, AgreesWithTheRuleOnEveryGraphOfSixRouters) {
  Segments possible{of({0})};
  for (uint16_t a = 0; a < kRouters; ++a) {
    for (uint16_t b = a + 1; b < kRouters; ++b) possible.push_back(of({a, b}));
  }
  for (unsigned chosen = 0; chosen < 1U << possible.size() && !HasFailure(); ++chosen) {
    Segments accused;
    for (size_t link = 0; link < possible.size(); ++link) {
      if (chosen >> link & 1) accused.push_back(possible[link]);
    }
    expect_the_rule(accused, kRouters);
  }
}

Segments random_segments(std::mt19937& dice, size_t count, uint16_t routers, size_t shortest) {
  Segments segments(count);
  for (Route& segment : segments) {
    for (const size_t size = shortest + dice() % (6 - shortest); segment.size() < size;) {
      const auto router = static_cast<RouterId>(dice() % routers);
      if (std::ranges::count(segment, router) == 0) segment.push_back(router);
    }
  }
  return segments;
}

TEST(Naming, AgreesWithTheRuleOnRandomSegmentsOfTenRouters) {
  std::mt19937 dice(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int round = 0; round < 2000 && !HasFailure(); ++round) {
    expect_the_rule(random_segments(dice, 1 + round % 12, 10, 2), 10);
  }
}

TEST(Naming, ConvictsNobodyByEliminationWhenMoreThanFRoutersAreCompromised) {
  EXPECT_THAT(named_parts({of({0, 1}), of({2, 3})}, 1), ElementsAre(of({0, 1}), of({2, 3})));
}

TEST(Naming, NamesOnlyTheLinkWhenALiarSpoilsEverySegmentThroughItsNeighbour) {
  EXPECT_THAT(named_parts({of({0, 1, 2}), of({3, 1, 0}), of({0, 1, 4, 5})}, 2), ElementsAre(of({0, 1})));
}

TEST(Naming, GivesUpOnAHardInstanceAndNamesNobody) {
  std::mt19937 dice(2);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  Segments segments = random_segments(dice, 2000, 60, 5);
  EXPECT_FALSE(need_more_than(25, segments)) << "true, but not within the steps allowed";
  for (Route& segment : segments) segment.push_back(RouterId{60});
  EXPECT_FALSE(is_named(of({60}), segments, 25));
}

// Twelve culprits have many accusers each. A triangle needs two more, though no two of its links are disjoint.
TEST(Naming, TakesFewStepsWhereMostAccusersLieInOneSegmentOnly) {
  Segments segments;
  uint16_t next = 0;
  for (uint16_t culprit = 1000; culprit < 1012; ++culprit) {
    for (int accusers = 0; accusers < 21; ++accusers) segments.push_back(of({next++, culprit}));
  }
  for (int triangles = 0; triangles < 5; ++triangles, next += 3) {
    const uint16_t second = next + 1, third = next + 2;
    segments.insert(segments.end(), {of({next, second}), of({second, third}), of({third, next})});
  }
  const uint64_t before = naming_steps();
  EXPECT_TRUE(need_more_than(21, segments));
  EXPECT_TRUE(are_explained_by(22, segments));
  EXPECT_LT(naming_steps() - before, 20 * segments.size());
}

}  // namespace
}  // namespace tallymesh::verdict
