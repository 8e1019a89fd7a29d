#include "verdict/naming.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>

namespace tallymesh::verdict {
namespace {

constexpr uint16_t kRouters = 6;

// The rule as the protocol states it, by trying every set of routers. Empty if no set explains the accusations.
std::optional<std::set<RouterId>> by_brute_force(const std::vector<LinkId>& accused, int f) {
  std::optional<unsigned> common;
  for (unsigned faulty = 0; faulty < 1U << kRouters; ++faulty) {
    const auto is_explained = [&](LinkId link) {
      return (faulty >> number(link.first) | faulty >> number(link.second)) & 1;
    };
    if (std::popcount(faulty) <= f && std::ranges::all_of(accused, is_explained))
      common = common.value_or(faulty) & faulty;
  }
  if (!common) return std::nullopt;
  std::set<RouterId> named;
  for (uint16_t router = 0; router < kRouters; ++router) {
    if (*common >> router & 1) named.insert(RouterId{router});
  }
  return named;
}

TEST(Naming, AgreesWithTheRuleOnEveryGraphOfSixRouters) {
  std::vector<LinkId> possible{{RouterId{0}, RouterId{0}}};
  for (uint16_t a = 0; a < kRouters; ++a) {
    for (uint16_t b = a + 1; b < kRouters; ++b) possible.emplace_back(RouterId{a}, RouterId{b});
  }
  for (unsigned chosen = 0; chosen < 1U << possible.size(); ++chosen) {
    std::vector<LinkId> accused;
    for (size_t link = 0; link < possible.size(); ++link) {
      if (chosen >> link & 1) accused.push_back(possible[link]);
    }
    for (const int f : {1, 2, 3}) {
      if (const auto expected = by_brute_force(accused, f)) {
        ASSERT_EQ(culprits(accused, f), *expected) << chosen << " " << f;
      }
    }
  }
}

TEST(Naming, ConvictsNobodyByEliminationWhenMoreThanFRoutersAreCompromised) {
  EXPECT_TRUE(culprits({{RouterId{0}, RouterId{1}}, {RouterId{2}, RouterId{3}}}, 1).empty());
}

}  // namespace
}  // namespace tallymesh::verdict
