// The router is a, and its verdict is on a, b, c.
#include "control/audit/holdoff.h"

#include <gmock/gmock.h>

#include "core/keeper.h"
#include "known_bug.h"

namespace tallymesh::audit {
namespace {

using testing::IsEmpty;
using testing::SizeIs;
using verdict::declaration;
using verdict::kNow;
using verdict::route;
using verdict::Verdict;

constexpr Duration kLongestHoldoff = limits::kHoldoffDoublings * limits::kHoldoffDoubling;

class AHoldoff : public testing::Test {
 protected:
  void condemn(const Route& subject = route({0, 1, 2})) { penalty_.report(subject, Offence::kHeavyLoss, clock_.now()); }
  void wait(Duration time) {
    for (const Instant end = clock_.now() + time; clock_.now() < end;) {
      clock_.advance(clock_.now() + limits::kHoldoffTick);
      holdoff_.poll(penalty_);
    }
  }
  // b has 25 links.
  void make_a_hub() {
    const pb::Signed envelope = verdict::certificate_of(1);
    const auto certificate = std::make_shared<wire::Certificate>(wire::Certificate::read(envelope).value());
    topology_.install(clock_.now(), certificate, {}, {});
  }
  void b_declares(pb::Declaration::State state = pb::Declaration::LOSSY) {
    keeper_.keep(declaration({1, 2}, ++epoch_, 0, state));
  }
  void b_takes_it_back() { keeper_.keep(declaration({1}, ++epoch_)); }
  // Enough for all slots, on segments that end at one faulty router.
  void condemn_decoys(uint8_t faulty) {
    for (uint8_t decoy = 0; decoy < limits::kSlots; ++decoy) {
      condemn(route({0, static_cast<uint8_t>(3 + decoy / 6), static_cast<uint8_t>(10 + decoy % 6), faulty}));
    }
  }
  void fill_the_slot_of_link(uint8_t neighbor, uint8_t faulty = 20) {
    ASSERT_TRUE(keeper_.ledger.declare(route({0, neighbor, 16, faulty}), Verdict::kLossy, ""));
  }
  Duration wait_until_declared(const Route& subject) {
    Duration waited = 0s;
    for (; waited < 5min && std::ranges::count(declared(), subject, &verdict::Declaration::segment) == 0;
         waited += 1s) {
      keeper_.run(1);
      keeper_.flush();
      wait(1s);
    }
    return waited;
  }
  std::vector<verdict::Declaration> declared() const { return keeper_.ledger.declared(); }

  Clock clock_{Instant(1h), MeshTime(kNow * 1s)};
  link::Overload overload_{clock_};
  crypto::Random random_{{}};
  routing::Topology topology_;
  verdict::Keeper keeper_;
  Epoch epoch_ = kNow - 1000;
  Holdoff holdoff_{clock_, random_, topology_, keeper_.ledger};
  Penalty penalty_{clock_, overload_, RouterId{0}, [this](auto&&... verdict) { holdoff_.declare(verdict...); }};
};

TEST_F(AHoldoff, KeepsAVerdictWhileAPartHasOneAndSignsItWhenThatIsTakenBack) {
  b_declares();
  condemn();
  wait(limits::kLongProbation - 1s);
  EXPECT_THAT(declared(), IsEmpty());
  b_takes_it_back();
  wait(limits::kHoldoffTick);
  EXPECT_THAT(declared(), SizeIs(1));
}

TEST_F(AHoldoff, DropsAVerdictWhoseProbationHasEnded) {
  b_declares();
  condemn();
  wait(limits::kLongProbation);
  b_takes_it_back();
  wait(1min);
  EXPECT_THAT(declared(), IsEmpty());
}

TEST_F(AHoldoff, HeedsNoMilderVerdictAndNoneByTheOtherEndOnTheSameSegment) {
  b_declares(pb::Declaration::UNSTABLE);
  keeper_.keep(declaration({2, 1, 0}));
  condemn();
  EXPECT_THAT(declared(), SizeIs(1));
}

TEST_F(AHoldoff, NeverDelaysAVerdictOnALink) {
  make_a_hub();
  condemn(route({0, 1}));
  EXPECT_THAT(declared(), SizeIs(1));
}

TEST_F(AHoldoff, IsNotBegunAgainByALiarThatKeepsSpeakingAndTakingItBack) {
  make_a_hub();
  Duration uncovered = 0s;
  for (; declared().empty() && uncovered <= kLongestHoldoff; uncovered += limits::kHoldoffTick) {
    b_declares();
    condemn();
    wait(1s);
    ASSERT_THAT(declared(), IsEmpty());
    b_takes_it_back();
    wait(limits::kHoldoffTick);
  }
  EXPECT_GT(uncovered, limits::kHoldoffTick) << "a hub's judges do wait";
  EXPECT_LE(uncovered, kLongestHoldoff);
}

TEST_F(AHoldoff, GivesAFreeSlotToTheVerdictThatHasWaitedLongest) {
  condemn_decoys(20);
  fill_the_slot_of_link(23);
  condemn(route({0, 23, 25}));  // the last of all, by its routers' ids
  wait(1s);
  condemn_decoys(21);
  EXPECT_LE(wait_until_declared(route({0, 23, 25})), limits::kSlotRest * 1s + 2s);
}

TEST_F(AHoldoff, GivesNoSlotToDecoysThatComeJustAsItHasRested) {
  condemn_decoys(20);
  fill_the_slot_of_link(23);
  condemn(route({0, 23, 25}));
  wait(1s);
  keeper_.run(limits::kSlotRest);
  keeper_.flush();
  condemn_decoys(21);
  EXPECT_LE(wait_until_declared(route({0, 23, 25})), 2s);
}

// No certificate has a link from y to z, as when one has been removed since the packets were lost.
TEST_F(AHoldoff, KeepsNoVerdictWaitingBehindOneThatTheLedgerWillNeverTake) {
  condemn(route({0, 24, 25}));
  b_declares();
  condemn();
  wait(1s);
  b_takes_it_back();
  wait(limits::kHoldoffTick);
  EXPECT_THAT(declared(), SizeIs(1));
}

TEST_F(AHoldoff, FindsASlotInTimeBehindTheDecoysOfTwoRouters) {
  condemn_decoys(20);
  condemn_decoys(21);
  fill_the_slot_of_link(1);
  wait(1s);
  condemn(route({0, 1, 25}));
  const Duration waited = wait_until_declared(route({0, 1, 25}));
  EXPECT_LE(waited / 1s, 45);  // the debit itself takes 10 s or more
}

TEST_F(AHoldoff, WaitsForOneRestAtMostHoweverManyRoutersMakeDecoys) {
  for (uint8_t faulty = 17; faulty < 24; ++faulty) condemn_decoys(faulty);
  fill_the_slot_of_link(1, 17);
  wait(1s);
  condemn(route({0, 1, 25}));
  const Duration waited = wait_until_declared(route({0, 1, 25}));
  EXPECT_LE(waited, limits::kSlotRest * 1s + 2s);
  known_bug("full-slots", [&] { EXPECT_LE(waited, 2s); });
}

TEST_F(AHoldoff, WaitsForNoDecoysBehindOtherLinks) {
  for (uint8_t faulty = 17; faulty < 24; ++faulty) condemn_decoys(faulty);
  wait(1s);
  condemn(route({0, 1, 25}));
  EXPECT_LE(wait_until_declared(route({0, 1, 25})), 1s);
}

TEST_F(AHoldoff, KeepsAVerdictOnALinkUntilItHasASlot) {
  condemn_decoys(20);
  fill_the_slot_of_link(1);
  condemn(route({0, 1}));
  EXPECT_LE(wait_until_declared(route({0, 1})), (limits::kSlotRest + limits::kDelta + 1) * 1s);
}

TEST(TheHoldoffTime, IsNoneAmongSmallRoutersAndAtAHubLetsTwiceAsManySpeakAtEachStep) {
  EXPECT_EQ(holdoff_time(4, 1), 0s);
  EXPECT_EQ(holdoff_time(1000, 1), kLongestHoldoff);
  EXPECT_EQ(holdoff_time(1000, 0.5), kLongestHoldoff - limits::kHoldoffDoubling);
  EXPECT_EQ(holdoff_time(1000, 1.0 / 64), 0s);
}

}  // namespace
}  // namespace tallymesh::audit
