// A disk may be a backup, on which the router's own latest verdicts are missing.
#include <gmock/gmock.h>

#include "core/keeper.h"
#include "known_bug.h"

namespace tallymesh::verdict {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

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

TEST_F(ARestoredRouter, StillGivesVerdictsAndOverwritesNone) {
  mesh_.keep(declaration({0, 4}, kNow - 10, 1));
  EXPECT_TRUE(restored_.ledger.declare(route({0, 1}), Verdict::kLossy, ""));
  EXPECT_TRUE(restored_.ledger.declare(route({0, 3}), Verdict::kLossy, ""));
  heal();
  EXPECT_THAT(mesh_.ids(), testing::IsSupersetOf({"lossy:a:b", "lossy:a:c", "lossy:a:d", "lossy:a:e"}));
}

TEST_F(ARestoredRouter, EndsNoUnseenVerdictAfterItsClockWentBack) {
  restored_.is_behind = false;
  restored_.step_clock(-1h);
  EXPECT_TRUE(restored_.ledger.declare(route({0, 3}), Verdict::kLossy, ""));
  EXPECT_TRUE(restored_.ledger.lift(route({0, 1})));
  heal();
  EXPECT_THAT(mesh_.ids(), ElementsAre("lossy:a:c", "lossy:a:d"));
}

TEST_F(ARestoredRouter, LiftsWhatItHasSignedSinceBeforeItIsLevel) {
  EXPECT_TRUE(restored_.ledger.declare(route({0, 3}), Verdict::kLossy, ""));
  restored_.run(limits::kSlotRest);
  EXPECT_FALSE(restored_.ledger.lift(route({0, 1})));
  EXPECT_TRUE(restored_.ledger.lift(route({0, 3})));
  heal();
  EXPECT_THAT(mesh_.ids(), ElementsAre("lossy:a:c"));
}

// Its slot has had both versions that neighbours allow in one rest. For a third they would call its links lossy.
TEST_F(ARestoredRouter, LetsItsSlotRestEvenOnTheOperatorsOrder) {
  mesh_.keep(declaration({0, 4}, kNow - 10, 1));
  ASSERT_TRUE(restored_.ledger.declare(route({0, 1}), Verdict::kLossy, ""));
  heal();
  restored_.hear_from(mesh_);
  restored_.is_behind = false;
  for (const Epoch wait : {Epoch{1}, Epoch{20}, limits::kSlotRest}) {
    restored_.run(wait);
    EXPECT_EQ(restored_.ledger.lift(route({0, 1}), /*is_ordered=*/true), wait == limits::kSlotRest);
    heal();
    for (const auto& [key, record] : mesh_.ledger.records())
      EXPECT_FALSE(has_had_no_rest(record, mesh_.ledger.records())) << key;
  }
  EXPECT_THAT(mesh_.ids(), testing::Not(Contains("lossy:a:b")));
}

// It has met a router with a history, but that one was cut off too.
TEST_F(ARestoredRouter, LiftsOnlyTheVersionThatItHasSeen) {
  restored_.is_behind = false;
  EXPECT_TRUE(restored_.ledger.lift(route({0, 1})));
  heal();
  EXPECT_THAT(restored_.ids(), IsEmpty());
  EXPECT_THAT(mesh_.ids(), ElementsAre("lossy:a:c"));
  restored_.hear_from(mesh_);
  EXPECT_THAT(restored_.ids(), ElementsAre("lossy:a:c"));
  restored_.run(limits::kSlotRest);
  EXPECT_TRUE(restored_.ledger.lift(route({0, 2})));
  heal();
  EXPECT_THAT(mesh_.ids(), IsEmpty());
}

// One author through its starts, and a router that holds all that it is sent. Each step leaves the slots time to rest.
class AnAuthor : public testing::Test {
 protected:
  using Disk = std::map<std::string, std::string>;

  AnAuthor() { start({}); }

  // A later start has a higher tag, so it wins every tie.
  void start(const Disk& disk, bool is_whole = false) {
    auto next = std::make_unique<Keeper>();
    next->set_wall_clock(passed_);
    next->boot(++starts_, disk, is_whole);
    author_ = std::move(next);
  }
  void rest() {
    author_->flush();
    for (Keeper* one : {author_.get(), &mesh_}) one->run(limits::kSlotRest), one->flush();
    passed_ += limits::kSlotRest * 1s;
  }
  void declare(uint8_t neighbor) {
    ASSERT_TRUE(author_->ledger.declare(route({0, neighbor}), Verdict::kLossy, ""));
    rest();
  }
  void lift(uint8_t neighbor) {
    ASSERT_TRUE(author_->ledger.lift(route({0, neighbor})));
    rest();
  }
  void use_the_first_slot_in(size_t starts, bool are_whole = false) {
    for (; starts > 0; --starts) {
      start(author_->disk, are_whole);
      declare(2);
      lift(2);
    }
  }
  void use_every_slot_in(size_t starts) {
    for (; starts > 0; --starts) {
      start(author_->disk);
      for (uint8_t one = 0; one < limits::kSlots; ++one) {
        const Route segment = route({0, static_cast<uint8_t>(2 + one / 16), static_cast<uint8_t>(4 + one % 16)});
        ASSERT_TRUE(author_->ledger.declare(segment, Verdict::kLossy, ""));
      }
      rest();
      for (const Declaration& one : author_->ledger.declared()) ASSERT_TRUE(author_->ledger.lift(one.segment));
      rest();
    }
  }
  void heal() {
    mesh_.hear_from(*author_);
    author_->hear_from(mesh_);
  }
  // The mesh has `lossy:a:b`, of which the author knows nothing.
  void forget_a_verdict() {
    declare(1);
    heal();
    start({});
  }

  std::unique_ptr<Keeper> author_;
  Keeper mesh_;

 private:
  uint32_t starts_ = 0;
  Duration passed_{};
};

TEST_F(AnAuthor, WithABackupEndsNoVerdictThatCameLaterInTheSameBranch) {
  declare(1);
  const Disk backup = author_->disk;
  lift(1);
  declare(2);
  heal();
  start(backup);
  lift(1);
  start(author_->disk, /*is_whole=*/true);  // which proves nothing of the start before
  declare(3);
  lift(3);
  heal();
  EXPECT_THAT(mesh_.ids(), ElementsAre("lossy:a:c"));
  EXPECT_THAT(author_->ids(), ElementsAre("lossy:a:c"));
}

TEST_F(AnAuthor, WhoseMemoryIsRolledBackLeavesItsBranch) {
  declare(1);
  lift(1);
  const Disk snapshot = author_->disk;
  declare(2);
  heal();
  start(snapshot, /*is_whole=*/true);
  author_->ledger.on_restore();
  declare(3);
  lift(3);
  heal();
  EXPECT_THAT(mesh_.ids(), ElementsAre("lossy:a:c"));
}

TEST_F(AnAuthor, LiftsEachOfTwoVerdictsThatHaveComeToShareASlot) {
  forget_a_verdict();
  declare(2);
  heal();
  EXPECT_THAT(mesh_.ids(), ElementsAre("lossy:a:b", "lossy:a:c"));
  EXPECT_TRUE(author_->ledger.lift(route({0, 1})));
  EXPECT_FALSE(author_->ledger.lift(route({0, 2}))) << "the slot rests, whichever branch was used";
  rest();
  heal();
  EXPECT_THAT(mesh_.ids(), ElementsAre("lossy:a:c"));
  lift(2);
  heal();
  EXPECT_THAT(mesh_.ids(), IsEmpty());
}

TEST_F(AnAuthor, WhoseStoreIsWholeGoesOnInItsBranch) {
  forget_a_verdict();
  use_the_first_slot_in(2 * limits::kBranches, /*are_whole=*/true);
  EXPECT_EQ(author_->ledger.records().size(), 1);
  heal();
  EXPECT_THAT(mesh_.ids(), ElementsAre("lossy:a:b"));
}

TEST_F(AnAuthor, ThatKeepsItsDiskLosesNoVerdictHoweverOftenItReboots) {
  declare(1);
  use_the_first_slot_in(2 * limits::kBranches);
  declare(3);
  heal();
  EXPECT_THAT(mesh_.ids(), ElementsAre("lossy:a:b", "lossy:a:d"));
  EXPECT_EQ(mesh_.ledger.records().size(), 1 + 2 * limits::kBranches) << "the first verdict, and one for each start";
}

TEST_F(AnAuthor, WithAnEmptyDiskDeclaresAgainWhatItsForgottenBranchesEvict) {
  use_every_slot_in(limits::kBranches + 1);
  heal();
  start({});
  declare(1);
  heal();
  ASSERT_THAT(author_->ids(), IsEmpty());
  rest();
  start(author_->disk);  // it must not be forgotten meanwhile
  author_->ledger.declare_again();
  rest();
  heal();
  EXPECT_THAT(mesh_.ids(), ElementsAre("lossy:a:b"));
  lift(1);
  author_->ledger.declare_again();
  rest();
  EXPECT_THAT(author_->ids(), IsEmpty());
  EXPECT_EQ(author_->ledger.records().size(), limits::kSlots * limits::kBranches);
}

TEST_F(AnAuthor, LosesNoVerdictInThreeStartsThatHaveForgottenIt) {
  forget_a_verdict();
  use_every_slot_in(3);
  heal();
  EXPECT_THAT(mesh_.ids(), ElementsAre("lossy:a:b"));
}

TEST_F(AnAuthor, LosesNoVerdictInFourStartsThatHaveForgottenIt) {
  forget_a_verdict();
  use_the_first_slot_in(4);
  heal();
  EXPECT_THAT(mesh_.ids(), ElementsAre("lossy:a:b"));
}

TEST_F(AnAuthor, LosesNoVerdictInFourStartsThatHaveForgottenItAndUseEverySlot) {
  forget_a_verdict();
  use_every_slot_in(4);
  heal();
  known_bug("old-disk-lifts", [&] { EXPECT_THAT(mesh_.ids(), ElementsAre("lossy:a:b")); });
  EXPECT_THAT(mesh_.ids(), IsEmpty()) << "nothing else takes its place";
  declare(1);  // at the next offence
  heal();
  EXPECT_THAT(mesh_.ids(), ElementsAre("lossy:a:b"));
}

TEST_F(AnAuthor, DeclaresAgainOnlyItsOwnLinksThatTheFirstVersionLeftLossy) {
  start({{"link/0.1/1/01", "."}, {"link/0.1/2/01", "."}, {"link/0.1/2/02", "."}, {"link/3.1/4/01", "."}});
  start(author_->disk);  // it must not be forgotten meanwhile
  author_->ledger.declare_again();
  rest();
  EXPECT_THAT(author_->ids(), ElementsAre("lossy:a:b"));
  lift(1);
  start(author_->disk);
  author_->ledger.declare_again();
  rest();
  EXPECT_THAT(author_->ids(), IsEmpty());
}

}  // namespace
}  // namespace tallymesh::verdict
