// A disk may be a backup, on which the router's own latest verdicts are missing.
#include <gmock/gmock.h>

#include "core/keeper.h"

namespace tallymesh::verdict {
namespace {

using testing::Contains;

// Its backup has a passing verdict in the slot where the mesh now holds a later one.
class ARestoredRouter : public testing::Test {
 protected:
  ARestoredRouter() {
    restored_.keep(declaration({0, 1}, kNow - 90, 0, pb::Declaration::UNSTABLE));
    restored_.is_behind = true;
    mesh_.keep(declaration({0, 2}, kNow - 10, 0));
  }

  void heal() {
    restored_.flush();
    for (const auto& [key, record] : restored_.ledger.records()) mesh_.keep(record.message);
  }

  Keeper restored_;
  Keeper mesh_;
};

TEST_F(ARestoredRouter, LiftsNothingBeforeItIsLevel) {
  EXPECT_FALSE(restored_.ledger.lift(route({0, 1})));
  heal();
  EXPECT_THAT(mesh_.ids(), Contains("lossy:a:c"));
}

TEST_F(ARestoredRouter, StillGivesVerdictsButNotInTheSlotsThatItWouldHaveUsed) {
  mesh_.keep(declaration({0, 4}, kNow - 10, 1));
  EXPECT_TRUE(restored_.ledger.declare(route({0, 1}), Verdict::kLossy, ""));
  EXPECT_TRUE(restored_.ledger.declare(route({0, 3}), Verdict::kLossy, ""));
  heal();
  EXPECT_THAT(mesh_.ids(), testing::IsSupersetOf({"lossy:a:b", "lossy:a:c", "lossy:a:d", "lossy:a:e"}));
}

TEST_F(ARestoredRouter, RedatesNothingBeforeItIsLevel) {
  restored_.step_clock(-1h);
  restored_.ledger.redate_a_slot();
  heal();
  EXPECT_THAT(mesh_.ids(), Contains("lossy:a:c"));
}

// It has met a router with a history, but that one was cut off too.
TEST_F(ARestoredRouter, LiftsOnlyWhatItHasSignedSinceUntilItTrustsItsSlots) {
  restored_.is_behind = false;
  restored_.ledger.doubt_slots();
  EXPECT_TRUE(restored_.ledger.declare(route({0, 3}), Verdict::kLossy, ""));
  restored_.run(limits::kSlotRest);
  EXPECT_FALSE(restored_.ledger.lift(route({0, 1})));
  EXPECT_TRUE(restored_.ledger.lift(route({0, 3})));
  heal();
  EXPECT_THAT(mesh_.ids(), Contains("lossy:a:c"));
  restored_.ledger.trust_slots();
  EXPECT_TRUE(restored_.ledger.lift(route({0, 1})));
}

}  // namespace
}  // namespace tallymesh::verdict
