// Verdicts without blame. The keeper is router a.
#include <gmock/gmock.h>

#include "core/keeper.h"

namespace tallymesh::verdict {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

bool declare(Keeper& keeper, const std::vector<uint8_t>& segment, Verdict verdict = Verdict::kLossy) {
  const bool is_done = keeper.ledger.declare(route(segment), verdict, "because");
  keeper.flush();
  return is_done;
}

TEST(ADeclaration, IsSignedOnceByEitherEndAndLiftedOnlyWhenItsSlotHasRested) {
  Keeper keeper;
  EXPECT_TRUE(declare(keeper, {2, 1, 0}, Verdict::kUnstable));
  EXPECT_TRUE(declare(keeper, {0, 1, 2}, Verdict::kUnstable));
  EXPECT_THAT(keeper.ids(), ElementsAre("unstable:a:b:c"));
  EXPECT_EQ(keeper.ledger.records().size(), 1);
  EXPECT_FALSE(keeper.ledger.excluded().bars(route({0, 1, 2})));
  keeper.run(limits::kSlotRest - 1);
  EXPECT_FALSE(keeper.ledger.lift(route({0, 1, 2})));
  keeper.run(1);
  EXPECT_TRUE(keeper.ledger.lift(route({0, 1, 2})));
  keeper.flush();
  EXPECT_THAT(keeper.ids(), IsEmpty());
  EXPECT_TRUE(declare(keeper, {0, 1, 2})) << "at once, in another slot";
  Keeper restarted;
  restarted.ledger.load(keeper.disk);
  EXPECT_EQ(restarted.ledger.declared().at(0).segment, route({0, 1, 2}));
}

TEST(ADeclaration, IsNotSignedForASegmentThatHoldsBlameOrItsAuthorsOwnVerdictAsGrave) {
  Keeper keeper;
  keeper.keep(accusation(3, 4));
  EXPECT_TRUE(declare(keeper, {0, 3, 4}));
  EXPECT_THAT(keeper.ledger.declared(), IsEmpty());
  EXPECT_TRUE(declare(keeper, {0, 1}, Verdict::kUnstable));
  EXPECT_TRUE(declare(keeper, {0, 1, 2}, Verdict::kUnstable));
  EXPECT_EQ(keeper.ledger.declared().size(), 1);
  EXPECT_TRUE(declare(keeper, {0, 1, 2}));
  EXPECT_THAT(keeper.ids(), Contains("lossy:a:b:c"));
}

// Or a liar could speak first, and take it back when the judge has moved on.
TEST(ADeclaration, IsSignedWhateverAnotherRouterHasDeclared) {
  Keeper keeper;
  keeper.keep(declaration({1, 2}));
  EXPECT_TRUE(declare(keeper, {0, 1, 2}));
  EXPECT_EQ(keeper.ledger.declared().at(0).segment, route({0, 1, 2}));
}

TEST(ADeclaration, IsRefusedOutsideTheSlotsOrTheCertifiedLinks) {
  for (const pb::Record& record :
       {declaration({1, 2}, kNow + 4, limits::kSlots), declaration({1, 24, 25}),
        declaration({1, 2}, kNow + 4, link_slot(RouterId{3})), declaration({24}, kNow + 4, link_slot(RouterId{25})),
        declaration({1, 2, 1}), declaration({1, 2, 3, 4, 5}),
        declaration({1, 2}, kNow + 4, 0, pb::Declaration::FREE)}) {
    EXPECT_EQ(Keeper().ledger.submit(record, RouterId{0}), Reject::kMalformed);
  }
}

TEST(TwoDeclarationsForOneSlotAndEpoch, HaveTheSameWinnerInEitherOrder) {
  Keeper one;
  Keeper other;
  for (const uint8_t far : {2, 3}) {
    one.keep(declaration({1, far}));
    other.keep(declaration({1, static_cast<uint8_t>(5 - far)}));
  }
  EXPECT_EQ(one.ids().size(), 1);
  EXPECT_EQ(one.ids(), other.ids());
}

TEST(Declarations, NameARouterOnlyIfNoFOthersExplainThem) {
  Keeper framed;  // c and d spoil every segment from b through them, so many correct authors name b
  for (uint8_t far = 4; far < 12; ++far) framed.keep(declaration({far, static_cast<uint8_t>(2 + far % 2), 1}));
  EXPECT_THAT(framed.ids(), Not(Contains("lossy:b")));
  EXPECT_THAT(framed.ids(), Not(Contains("lossy:c"))) << "b explains those as well";

  Keeper keeper;
  keeper.keep(declaration({2, 1, 3}));
  keeper.keep(segment_accusation({4, 1, 5}));
  keeper.keep(declaration({6, 1}, kNow + 4, 0, pb::Declaration::UNSTABLE));
  EXPECT_EQ(keeper.ledger.excluded().verdict_on(route({1})), std::nullopt) << "any number of routers may fail";
  EXPECT_THAT(keeper.ledger.excluded().amid_failures(), ElementsAre(RouterId{1}));
  keeper.keep(declaration({7, 1, 8}));
  EXPECT_EQ(keeper.ledger.excluded().verdict_on(route({1})), Verdict::kLossy);
}

// z spoils segments through every pair of other routers, to leave no slot for the real dropper.
TEST(AnAuthorWhoseSlotsALiarFills, MergesThemOnTheLiarAndExcludesNothingWithoutIt) {
  Keeper keeper;
  for (uint8_t near = 1; near <= 4; ++near) {
    for (uint8_t next = 5; next <= 12; ++next) ASSERT_TRUE(declare(keeper, {0, near, next, 25}));
  }
  ASSERT_TRUE(declare(keeper, {0, 20, 5, 25})) << "in that link's slot";
  EXPECT_FALSE(declare(keeper, {0, 20, 21}));
  keeper.run(limits::kSlotRest);
  EXPECT_TRUE(declare(keeper, {0, 20, 21}));
  EXPECT_THAT(keeper.ids(), testing::IsSupersetOf({"lossy:a:*:*:z", "lossy:a:u:v"}));
  for (const std::string& id : keeper.ids()) EXPECT_TRUE(id.ends_with("z") || id == "lossy:a:u:v") << id;
  EXPECT_EQ(keeper.ledger.excluded().worst_in(route({25, 5, 1, 0})), Verdict::kLossy);
  const uint64_t writes = keeper.ledger.last_ticket();
  EXPECT_TRUE(declare(keeper, {0, 13, 14, 25}));
  EXPECT_EQ(keeper.ledger.last_ticket(), writes);
}

TEST(AnAuthorWhoseLinksAreAllUnstable, HasHalfOfItsCommonSlotsLeftForSegments) {
  Keeper keeper;
  for (uint8_t near = 1; near < kRouters; ++near) ASSERT_TRUE(declare(keeper, {0, near}, Verdict::kUnstable));
  for (uint8_t far = 2; far < 2 + limits::kSlots / 2; ++far) EXPECT_TRUE(declare(keeper, {0, 1, far}));
  Keeper restarted;
  restarted.boot(1, keeper.disk);
  restarted.run(limits::kSlotRest);
  for (const Declaration& one : keeper.ledger.declared()) EXPECT_TRUE(restarted.ledger.lift(one.segment));
  restarted.flush();
  keeper.hear_from(restarted);
  EXPECT_THAT(keeper.ids(), IsEmpty());
}

TEST(AVerdictInALinksSlot, IsLiftedThoughTheLinkIsNoLongerCertified) {
  pb::Certificate earlier = wire::peek<pb::Certificate>(certificate_of(0)).value();
  *earlier.add_links() = earlier.links(0);
  earlier.mutable_links()->rbegin()->set_neighbor(30);
  pb::Record record = declaration({0, 30}, kNow - limits::kSlotRest, link_slot(RouterId{30}));
  *record.mutable_declared()->mutable_certificates(0) = wire::certify(earlier, kOperator);
  Keeper keeper;
  keeper.keep(record);
  ASSERT_THAT(keeper.ids(), testing::SizeIs(1));
  EXPECT_TRUE(keeper.ledger.lift(route({0, 30})));
  keeper.flush();
  EXPECT_THAT(keeper.ids(), IsEmpty());
}

}  // namespace
}  // namespace tallymesh::verdict
