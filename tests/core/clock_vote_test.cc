#include "control/clock/clock_vote.h"

#include <gtest/gtest.h>

#include "boundary/clock_reading.h"

namespace tallymesh::link {
namespace {

using Claim = Challenge::Claim;

constexpr Partition kMesh{RouterId{0}, 100};
constexpr Partition kSite{RouterId{200}, 4};
constexpr Partition alone(uint16_t id) { return {RouterId{id}, 1}; }

ClockVote running(Duration offset, Partition partition) { return {offset, offset != 0s, true, partition}; }
ClockVote starting(Duration offset, uint16_t id) { return {offset, offset != 0s, false, alone(id)}; }

std::optional<Claim> claim_on(const Voter& voter, const std::vector<ClockVote>& votes) {
  const auto challenge = strongest_challenge(voter, votes);
  return challenge ? std::optional(challenge->claim) : std::nullopt;
}

TEST(ClockVote, ASiteGivesWayToTheMeshAlthoughMostOfItsNeighboursAreItsOwn) {
  const std::vector votes{running(0s, kSite), running(0s, kSite), running(0s, kSite), running(-30s, kMesh)};
  const Challenge challenge = strongest_challenge({kSite, true, 3}, votes).value_or(Challenge());
  EXPECT_EQ(challenge.claim, Claim::kLargerPartition);
  EXPECT_EQ(challenge.offset, -30s);
}

TEST(ClockVote, ASynchronisedRouterWaitsForAFreshMapUnlessTheStepLeadsToItsOwnHostsTime) {
  const std::vector votes{running(-1s, {RouterId{0}, 100, 60})};
  Voter voter{.partition = {RouterId{200}, 1, 1, 60}, .is_caught_up = true, .max_compromised = 3, .is_confirmed = true};
  EXPECT_EQ(strongest_challenge(voter, votes).value_or(Challenge()).wait, limits::kStepTime);
  voter.adjusted = 1s;
  EXPECT_EQ(strongest_challenge(voter, votes).value_or(Challenge{.wait = 1h}).wait, 0s);
}

TEST(ClockVote, TheMeshDoesNotGiveWayToASiteThatHoldsMostOfARoutersNeighbours) {
  EXPECT_FALSE(claim_on({kMesh, true, 1}, {running(30s, kSite), running(30s, kSite), running(30s, kSite)}));
}

TEST(ClockVote, RoutersThatGuessGiveWayToThoseThatKnowThoughEachOfTheseIsAlone) {
  constexpr Partition kCore{RouterId{0}, 3, 0, 6};
  constexpr Partition kEdge{RouterId{5}, 1, 1, 5};
  EXPECT_FALSE(claim_on({kEdge, true, 2}, {running(30s, kCore)}));
  EXPECT_EQ(claim_on({kCore, true, 2}, {running(0s, kCore), running(-30s, kEdge)}), Claim::kLargerPartition);
}

TEST(ClockVote, FLiarsThatClaimToKnowTheTimeDoNotMoveALargerPartitionThatGuesses) {
  EXPECT_FALSE(claim_on({{RouterId{0}, 3, 0, 2}, true, 2}, {running(30s, {RouterId{5}, 2, 2, 0})}));
}

TEST(ClockVote, OfAnyTwoPartitionsJustOneGivesWay) {
  std::vector<std::tuple<size_t, size_t, bool>> kinds;
  for (size_t size = 1; size <= 5; ++size) {
    for (size_t knowing = 0; knowing <= size; ++knowing) {
      kinds.emplace_back(size, knowing, true);
      if (size == 1) kinds.emplace_back(size, knowing, false);
    }
  }
  const auto moves = [](Partition own, Partition rival, bool is_caught_up, Duration offset) {
    return claim_on({own, is_caught_up, 2}, {{offset, true, is_caught_up, rival}}) > Claim::kDoubt;
  };
  for (const auto& [size, knowing, is_caught_up] : kinds) {
    for (const auto& [other_size, other_knowing, is_other_caught_up] : kinds) {
      for (size_t rest = 0; rest <= 3 && is_caught_up == is_other_caught_up; ++rest) {
        const Partition one{RouterId{0}, size, knowing, other_knowing + rest};
        const Partition other{RouterId{9}, other_size, other_knowing, knowing + rest};
        EXPECT_NE(moves(one, other, is_caught_up, 30s), moves(other, one, is_caught_up, -30s));
      }
    }
  }
}

TEST(ClockVote, OfTwoEqualPartitionsOnlyTheOneBehindMoves) {
  constexpr Partition kOther{RouterId{300}, 4};
  EXPECT_EQ(claim_on({kSite, true, 1}, {running(0s, kSite), running(30s, kOther)}), Claim::kTieBreak);
  EXPECT_EQ(claim_on({kOther, true, 1}, {running(0s, kOther), running(-30s, kSite)}), Claim::kDoubt);
}

TEST(ClockVote, FLiarsCannotMoveARouterThatHasOneCorrectNeighbour) {
  for (const Partition& third : {kMesh, alone(7), kSite}) {
    std::vector votes{running(0s, kMesh), running(1h, kMesh), running(1h, kMesh), running(1h, third)};
    EXPECT_FALSE(claim_on({kMesh, true, 3}, votes));
    EXPECT_EQ(claim_on({kMesh, true, 2}, votes), Claim::kMajority);
  }
}

TEST(ClockVote, ARouterThatStartsInATieFollowsThoseThatAlreadyRun) {
  const Voter voter{alone(1), false, 3};
  EXPECT_EQ(claim_on(voter, {starting(0s, 2), starting(-1h, 3), starting(-1h, 4)}), Claim::kDoubt);
  EXPECT_EQ(claim_on(voter, {starting(0s, 2), starting(-1h, 3), running(-1h, alone(4))}), Claim::kLargerPartition);
}

TEST(ClockReading, AWireThatIsSlowOneWayIsNoWrongClock) {
  const ClockReading slow{-1500ms, 5ms, true};
  EXPECT_FALSE(slow.is_usable());
  EXPECT_FALSE(slow.is_beyond(limits::kFarOff));
}

}  // namespace
}  // namespace tallymesh::link
