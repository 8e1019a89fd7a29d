// A router's verdict on itself. The keeper is router a.
#include <gmock/gmock.h>

#include "core/keeper.h"

namespace tallymesh::verdict {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr int kQuietSeconds = limits::kCongestedTime / 1s;

void review_for(Keeper& keeper, int seconds) {
  for (; seconds > 0; --seconds) {
    keeper.run(1);
    keeper.ledger.review_congestion();
    keeper.flush();
  }
}

pb::Record congested(uint8_t router, const std::vector<uint8_t>& others = {}, uint32_t slot = kCongestionSlot) {
  pb::Record record = declaration({router});
  pb::Declaration says = wire::peek<pb::Declaration>(record.declared().declaration()).value();
  for (const uint8_t other : others) {
    says.add_segment(other);
    *record.mutable_declared()->add_certificates() = certificate_of(other);
  }
  says.set_slot(slot);
  says.set_state(pb::Declaration::CONGESTED);
  *record.mutable_declared()->mutable_declaration() = wire::sign(says, key_of(router));
  return record;
}

TEST(Congested, IsNeitherShownNorAnnouncedUntilTheDiskConfirmsIt) {
  Keeper keeper;
  keeper.ledger.declare_congested();
  EXPECT_EQ(keeper.disk.size(), 1);
  EXPECT_THAT(keeper.announced, IsEmpty());
  EXPECT_FALSE(keeper.ledger.excluded().is_congested(RouterId{0}));
  keeper.flush();
  EXPECT_THAT(keeper.announced, ElementsAre("congested:a"));
  EXPECT_TRUE(keeper.ledger.excluded().is_congested(RouterId{0}));
}

TEST(Congested, SurvivesARestartAndIsStillLiftedInTime) {
  Keeper keeper;
  keeper.ledger.declare_congested();
  keeper.flush();
  Keeper restarted;
  restarted.ledger.load(keeper.disk);
  review_for(restarted, kQuietSeconds - 1);
  EXPECT_THAT(restarted.ids(), ElementsAre("congested:a"));
  review_for(restarted, 1);
  EXPECT_THAT(restarted.ids(), IsEmpty());
}

TEST(Congested, IsSealedFromItsEpochOn) {
  Keeper keeper;
  keeper.ledger.epochs().resume(kNow);
  keeper.keep(congested(1));
  keeper.run(10);
  EXPECT_EQ(keeper.sealed.at(kNow + 3), ExcludedSet().digest());
  EXPECT_NE(keeper.sealed.at(kNow + 4), ExcludedSet().digest());
  EXPECT_EQ(keeper.sealed.at(kNow + 4), keeper.ledger.excluded().digest());
}

TEST(Congested, IsSignedOnceAndLiftedFiveMinutesAfterItsLastCause) {
  Keeper keeper;
  keeper.ledger.declare_congested();
  review_for(keeper, 200);
  keeper.ledger.declare_congested();
  review_for(keeper, kQuietSeconds - 1);
  EXPECT_THAT(keeper.announced, ElementsAre("congested:a"));
  EXPECT_THAT(keeper.ids(), ElementsAre("congested:a"));
  review_for(keeper, 1);
  EXPECT_THAT(keeper.ids(), IsEmpty());
}

TEST(Congested, ComesBackAtOnceAfterItWasLifted) {
  Keeper keeper;
  keeper.ledger.declare_congested();
  review_for(keeper, kQuietSeconds + 1);
  ASSERT_THAT(keeper.ids(), IsEmpty());
  keeper.ledger.declare_congested();
  keeper.flush();
  EXPECT_THAT(keeper.ids(), ElementsAre("congested:a"));
}

TEST(Congested, ExcludesNothingAndMakesNoOtherVerdictNeedless) {
  Keeper keeper;
  keeper.keep(congested(1));
  keeper.ledger.declare_congested();
  keeper.flush();
  EXPECT_FALSE(keeper.ledger.excluded().worst_in(route({0, 1, 2})));
  keeper.ledger.declare(route({0, 1, 2}), Verdict::kUnstable, "because");
  keeper.flush();
  EXPECT_THAT(keeper.ids(), ElementsAre("congested:a", "congested:b", "unstable:a:b:c"));
}

TEST(Congested, IsRefusedOfAnyoneButItsAuthorAndOutsideItsOwnSlot) {
  for (const pb::Record& record :
       {congested(1, {2}), congested(1, {}, 0), declaration({1, 2}, kNow, kCongestionSlot)}) {
    EXPECT_EQ(Keeper().ledger.submit(record, RouterId{1}), Reject::kMalformed);
  }
}

}  // namespace
}  // namespace tallymesh::verdict
