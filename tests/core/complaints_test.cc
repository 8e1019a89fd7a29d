#include "verdict/complaints.h"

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
    EXPECT_EQ(digest == ExcludedSet().digest(), is_left_out) << epoch - kNow;
  }
  EXPECT_THAT(keeper.ids(), testing::SizeIs(1)) << "routing obeys it all the while";
}

// Or two routers could seal alike, and yet obey different verdicts.
TEST(ASourceThatIsDeferred, HasItsVerdictsSealedIfRoutingObeysThem) {
  Keeper keeper;
  keeper.step_clock(0s);
  keeper.keep(declaration({kLate, 9}, kNow + 1));
  for (const uint8_t author : {1, 2, 3}) keeper.keep(complaint(author, kLate));
  keeper.run(20);
  ASSERT_THAT(keeper.sealed, testing::Not(IsEmpty()));
  known_bug("late-author", [&] {
    EXPECT_THAT(keeper.sealed, testing::Contains(testing::Pair(testing::_, keeper.ledger.excluded().digest())));
  });
}

}  // namespace
}  // namespace tallymesh::verdict
