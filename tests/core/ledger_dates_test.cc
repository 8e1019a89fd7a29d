// The date that a record is stored with.
#include <gmock/gmock.h>

#include "core/keeper.h"

namespace tallymesh::verdict {
namespace {

double date_in_force(const Keeper& keeper, const std::string& id) {
  return keeper.ledger.records().at(keeper.ledger.excluded().all().at(id).key).date().at;
}

TEST(ARecordsDate, PassesToItsRenewalAndToTheDeclarationOfTheOtherEnd) {
  Keeper keeper;
  keeper.keep(declaration({1, 2}));
  const double date = date_in_force(keeper, "lossy:b:c");
  keeper.run(60);
  keeper.keep(declaration({1, 2}, kNow + 64));
  EXPECT_EQ(date_in_force(keeper, "lossy:b:c"), date);
  keeper.run(60);
  keeper.keep(declaration({2, 1}, kNow + 124));
  keeper.keep(declaration({1}, kNow + 124));
  EXPECT_EQ(date_in_force(keeper, "lossy:b:c"), date);
  keeper.run(60);
  keeper.keep(declaration({2}, kNow + 184));
  keeper.keep(declaration({1, 2}, kNow + 184));
  EXPECT_EQ(date_in_force(keeper, "lossy:b:c"), date + 180);
}

TEST(ARecordsDate, IsTheTimeOfItsTakingAlsoWhileNothingIsSealed) {
  Keeper keeper;
  keeper.ledger.epochs().suspend();
  keeper.run(10);
  keeper.keep(accusation(1, 2, kNow + 9));
  EXPECT_EQ(date_in_force(keeper, "accused:b:c"), kNow + 10.5);
}

TEST(ARecordsDate, IsItsEpochIfARouterFindsItLaterAsItCatchesUp) {
  Keeper keeper;
  keeper.run(100);
  keeper.ledger.set_starting(true);
  keeper.keep(accusation(1, 2, kNow + 4));
  EXPECT_EQ(date_in_force(keeper, "accused:b:c"), kNow + 4);
}

}  // namespace
}  // namespace tallymesh::verdict
