// Accusations that wait in memory for their conviction. f is 2, so three accusers convict.
#include <gmock/gmock.h>

#include "core/keeper.h"

namespace tallymesh::verdict {
namespace {

class AGatheredAccusation : public testing::Test {
 protected:
  AGatheredAccusation() { keeper_.keep(accusation(1, 2)); }
  void gather(uint8_t from, uint8_t to) {
    keeper_.ledger.gather(accusation(from, to, keeper_.ledger.next_epoch()));
    keeper_.flush();
  }
  void wait_a_second() {
    keeper_.run(1);
    keeper_.flush();
  }

  Keeper keeper_;
};

TEST_F(AGatheredAccusation, IsStoredAtOnceIfItIsTheFirstOfBothItsRouters) {
  gather(3, 4);
  EXPECT_THAT(keeper_.ids(), testing::ElementsAre("accused:b:c", "accused:d:e"));
}

TEST_F(AGatheredAccusation, IsNotHeededUntilItIsStoredASecondLaterAsANewRecord) {
  gather(1, 3);
  EXPECT_THAT(keeper_.ids(), testing::ElementsAre("accused:b:c"));
  EXPECT_TRUE(keeper_.ledger.has_gathered_on(route({4, 3, 1, 0})));
  wait_a_second();
  EXPECT_EQ(keeper_.ledger.excluded().all().at("accused:b:d").epoch, keeper_.ledger.next_epoch());
}

TEST_F(AGatheredAccusation, LeavesOnlyInsideTheConvictionThatItCompletes) {
  gather(1, 3);
  gather(1, 4);
  EXPECT_EQ(keeper_.ledger.evidence("convicted:b").value().accusations_size(), 3);
  wait_a_second();
  EXPECT_THAT(keeper_.announced, testing::ElementsAre("accused:b:c", "convicted:b"));
}

TEST_F(AGatheredAccusation, ConvictsNobodyOnceItsWitnessHasBeenPardoned) {
  gather(1, 3);
  keeper_.keep(pardon(3));
  gather(1, 4);
  wait_a_second();
  EXPECT_THAT(keeper_.ids(), testing::ElementsAre("accused:b:c", "accused:b:e"));
}

}  // namespace
}  // namespace tallymesh::verdict
