// An accusation that a router holds, and is handed again with an earlier date.
#include <gmock/gmock.h>

#include "core/keeper.h"

namespace tallymesh::verdict {
namespace {

using testing::IsSupersetOf;

constexpr Epoch kDate = kNow + 14;

pb::Record with_first_renamed(pb::Record record) {
  pb::Signed& first = *record.mutable_accusation()->mutable_certificates(0);
  pb::Certificate certificate = wire::peek<pb::Certificate>(first).value();
  certificate.set_name("renamed");
  first = wire::certify(certificate, kOperator);
  return record;
}

// Both have the records in time. Only `near` gets the repeat before the epochs up to kDate + 5 are sealed.
struct TwoRouters {
  TwoRouters(const std::vector<pb::Record>& records, const pb::Record& repeat, bool is_stored = true) {
    for (Keeper* one : {&near, &far}) {
      one->ledger.epochs().resume(kNow);
      one->run(10);
      for (const pb::Record& record : records) one->keep(record);
      one->run(9);
    }
    EXPECT_EQ(near.ledger.submit(repeat, RouterId{0}), std::nullopt);
    if (is_stored) near.flush();
    for (Keeper* one : {&near, &far}) one->run(limits::kSealWait);
    EXPECT_EQ(far.sealed.size(), 19);
  }

  Keeper near;
  Keeper far;
};

TEST(AnAccusationThatIsDatedBack, SpoilsOnlyTheEpochsThatItHadNotCountedFor) {
  for (const bool is_stored : {true, false}) {
    const TwoRouters two({accusation(1, 2, kDate)}, accusation(1, 2, kNow + 5), is_stored);
    EXPECT_THAT(two.far.sealed, IsSupersetOf(two.near.sealed));
    for (Epoch epoch = kNow + 1; epoch <= kDate + 5; ++epoch)
      EXPECT_EQ(two.near.sealed.contains(epoch), epoch < kNow + 5 || epoch >= kDate) << epoch - kNow;
  }
}

TEST(AnAccusationThatIsDatedBack, IsStillLateIfItWasLateTheFirstTime) {
  Keeper keeper;
  keeper.ledger.epochs().resume(kNow);
  keeper.run(10);
  keeper.keep(accusation(1, 2, kNow + 6));
  keeper.keep(accusation(1, 2, kNow + 3));
  keeper.run(limits::kSealWait + 1);
  EXPECT_THAT(keeper.sealed,
              testing::ElementsAre(testing::Key(kNow + 1), testing::Key(kNow + 2), testing::Key(kNow + 11)));
}

TEST(AnAccusationThatIsDatedBack, SplitsNoEpochByGivingARouterAnotherName) {
  const TwoRouters two({accusation(1, 2, kDate)}, with_first_renamed(accusation(1, 2, kNow + 5)));
  EXPECT_NE(two.near.ids(), two.far.ids());
  EXPECT_THAT(two.far.sealed, IsSupersetOf(two.near.sealed));
}

TEST(AnAccusationThatIsDatedBack, SplitsNoEpochByOvertakingOneWithOtherNames) {
  const TwoRouters two({accusation(1, 2, kDate + 1), with_first_renamed(accusation(2, 1, kDate))},
                       accusation(1, 2, kNow + 5));
  EXPECT_NE(two.near.ids(), two.far.ids());
  EXPECT_THAT(two.far.sealed, IsSupersetOf(two.near.sealed));
}

}  // namespace
}  // namespace tallymesh::verdict
