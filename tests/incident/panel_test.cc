#include "cli/incident/panel.h"

#include <gmock/gmock.h>

namespace tallymesh::incident {
namespace {

Names panel_among(size_t routers, const std::function<void(pb::Status&, size_t)>& edit) {
  std::vector<Account> accounts(routers);
  std::vector<const Account*> heard;
  for (Account& account : accounts) {
    account.name = "r" + std::to_string(heard.size());
    account.status.emplace().set_max_compromised(3);
    edit(*account.status, heard.size());
    heard.push_back(&account);
  }
  return panel_of(heard);
}

void hold_conviction(pb::Status& status, const std::string& router) {
  pb::Exclusion& one = *status.add_exclusions();
  one.set_id("convicted:" + router);
  one.set_verdict("convicted");
}

TEST(ThePanel, IsEveryoneWhereLiarsCouldBeHalf) {
  EXPECT_EQ(panel_among(kManyRouters - 1, [](pb::Status&, size_t) {}).size(), kManyRouters - 1);
}

TEST(ThePanel, IsJustOverTwiceFWhereAllHoldTheSame) {
  EXPECT_EQ(panel_among(3200, [](pb::Status& status, size_t) { hold_conviction(status, "x"); }).size(), 7);
}

TEST(ThePanel, TakesInTheFewThatHoldOtherBlame) {
  const auto split = [](pb::Status& status, size_t place) { hold_conviction(status, place < 2 ? "y" : "x"); };
  EXPECT_THAT(panel_among(3200, split), testing::IsSupersetOf({"r0", "r1"}));
}

TEST(ThePanel, TakesInThoseThatLackBlameAndMayHaveItsPardon) {
  const Names first = panel_among(72, [](pb::Status&, size_t) {});
  const auto stale = [&](pb::Status& status, size_t place) {
    if (std::ranges::count(first, "r" + std::to_string(place)) > 0) hold_conviction(status, "x");
  };
  EXPECT_EQ(panel_among(72, stale).size(), 2 * first.size());
}

TEST(ThePanel, DoesNotShrinkForLiarsThatClaimALowerF) {
  const auto lie = [](pb::Status& status, size_t place) { status.set_max_compromised(place < 3 ? 0 : 3); };
  EXPECT_EQ(panel_among(kManyRouters, lie).size(), 7 + 3);
}

}  // namespace
}  // namespace tallymesh::incident
