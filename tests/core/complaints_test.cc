#include "control/ledger/complaints.h"

#include <gmock/gmock.h>

#include "core/keeper.h"
#include "known_bug.h"

namespace tallymesh::verdict {
namespace {

using testing::IsEmpty;

constexpr uint8_t kLate = 20;
constexpr Epoch kJudgedByNone = kNow - kNow % limits::kJudges + limits::kJudges + 12;  // of those that complain here

Complaints standing(const std::vector<std::pair<uint8_t, uint8_t>>& complaints) {
  Keeper keeper;
  uint32_t slot = kFirstComplaintSlot;
  for (const auto& [author, of] : complaints) keeper.keep(complaint(author, of, slot++));
  return {keeper.ledger.records(), keeper.ledger.excluded(), 2, kNow + 1, kNow + 40};
}

TEST(Complaints, DeferASourceOnTheWordOfMoreThanF) {
  const Sources late{route({kLate})};
  EXPECT_EQ(standing({{1, kLate}, {2, kLate}, {2, kLate}}).in_doubt(kJudgedByNone, late), late);
  EXPECT_THAT(standing({{1, kLate}, {2, kLate}, {3, kLate}}).in_doubt(kJudgedByNone, late), IsEmpty());
}

TEST(Complaints, LeaveInDoubtASourceThatALateAuthorCouldHaveDiscredited) {
  const Complaints known = standing({{1, kLate}, {2, kLate}, {3, kLate}, {1, 9}, {2, 9}});
  EXPECT_THAT(known.in_doubt(kJudgedByNone, {}), IsEmpty());
  EXPECT_EQ(known.in_doubt(kJudgedByNone, {route({kLate})}), Sources{route({9})});
}

// A neighbour may lack the third complaint, and nothing would tell it so.
TEST(Complaints, OfAnAuthorThatAJudgeLeavesOutDoNotCount) {
  const Complaints known = standing({{4, kLate}, {1, 9}, {2, 9}, {kLate, 9}});
  EXPECT_EQ(known.in_doubt(kJudgedByNone + 5, {route({kLate})}), Sources{route({9})});
}

TEST(ASourceThatOneRouterComplainsOf, IsLeftOutOnlyInThatRoutersTurnsAndOnlyForAWhile) {
  Keeper keeper;
  keeper.step_clock(0s);
  keeper.keep(declaration({kLate, 9}, kNow + 1));
  keeper.keep(complaint(4, kLate));
  keeper.run(2 * complaint_life(2));
  ASSERT_GT(keeper.sealed.size(), complaint_life(2));
  for (const auto& [epoch, digest] : keeper.sealed) {
    const bool is_left_out = epoch % limits::kJudges == 4 && epoch <= kNow + complaint_life(2);
    const ExcludedSet without({}, 2, epoch, {route({kLate})});
    EXPECT_EQ(digest, (is_left_out ? without : keeper.ledger.excluded()).digest()) << epoch - kNow;
  }
  EXPECT_THAT(keeper.ids(), testing::SizeIs(1)) << "routing obeys it all the while";
}

// A seal that leaves a source out must pass neither for one without its verdicts, nor for one that accuses it.
TEST(ASealThatLeavesASourceOut, IsTheSealOfNoWholeSetAndSaysSo) {
  std::set<std::string> digests{ExcludedSet().digest()};
  for (const Source& source : {route({kLate}), route({9}), Source{RouterId{3}, kAnyRouter, RouterId{7}}}) {
    const ExcludedSet without({}, 2, kNow, {source});
    EXPECT_THAT(without.all(), IsEmpty());
    EXPECT_THAT(without.digest(), testing::StartsWith("partial-"));
    EXPECT_TRUE(digests.insert(without.digest()).second);
  }
}

// A router that has an accusation between two ends refuses what that replaces, and one that lacks it does not.
TEST(ASealThatLeavesOutTwoEnds, IsTheSameWithoutWhatTheirAccusationsCouldReplace) {
  const auto digest_with = [](const std::vector<uint8_t>& lossy) {
    Keeper keeper;
    if (!lossy.empty()) keeper.keep(declaration(lossy));
    return ExcludedSet(keeper.ledger.records(), 2, kNow + 9, {{RouterId{3}, kAnyRouter, RouterId{7}}}).digest();
  };
  EXPECT_EQ(digest_with({3, 5, 7}), digest_with({}));
  EXPECT_EQ(digest_with({7, 5, 3, 1}), digest_with({}));
  EXPECT_NE(digest_with({3, 5}), digest_with({}));
  EXPECT_NE(digest_with({3, 5, 8}), digest_with({}));
}

// Or two routers could seal alike, and yet obey different verdicts.
TEST(ASourceThatIsDeferred, HasItsVerdictsSealedIfRoutingObeysThem) {
  Keeper keeper;
  keeper.step_clock(0s);
  keeper.keep(declaration({kLate, 9}, kNow + 1));
  for (const uint8_t author : {1, 2, 3}) keeper.keep(complaint(author, kLate));
  keeper.run(20 + kRestOfWait);
  ASSERT_THAT(keeper.sealed, testing::Not(IsEmpty()));
  known_bug("late-author", [&] {
    EXPECT_THAT(keeper.sealed, testing::Contains(testing::Pair(testing::_, keeper.ledger.excluded().digest())));
  });
}

// Each gets another late verdict of c's. The third lacks one of e's, which was in time.
TEST(TheRestOfASkippedEpoch, DependsOnAllButTheLateSource) {
  std::array<Keeper, 3> routers;
  for (uint8_t index = 0; Keeper & router : routers) {
    router.ledger.epochs().resume(kNow);
    if (index < 2) router.keep(declaration({4, 5}, kNow + 6));
    router.run(10);
    router.keep(declaration({2, static_cast<uint8_t>(7 + index++)}));
    router.run(20);
    ASSERT_FALSE(router.sealed.contains(kNow + 5));
  }
  EXPECT_EQ(routers[0].rest, routers[1].rest);
  EXPECT_EQ(routers[0].rest.at(kNow + 5), routers[2].rest.at(kNow + 5));
  EXPECT_NE(routers[0].rest.at(kNow + 6), routers[2].rest.at(kNow + 6));
}

}  // namespace
}  // namespace tallymesh::verdict
