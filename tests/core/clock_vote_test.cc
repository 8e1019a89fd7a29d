#include "link/clock_vote.h"

#include <gtest/gtest.h>

#include "link/clock_reading.h"

namespace tallymesh::link {
namespace {

using Claim = Challenge::Claim;

constexpr Island kMesh{RouterId{0}, 100};
constexpr Island kSite{RouterId{200}, 4};
constexpr Island alone(uint16_t id) { return {RouterId{id}, 1}; }

ClockVote running(Duration offset, Island island) { return {offset, offset != 0s, true, island}; }
ClockVote starting(Duration offset, uint16_t id) { return {offset, offset != 0s, false, alone(id)}; }

std::optional<Claim> claim_on(const Voter& voter, const std::vector<ClockVote>& votes) {
  const auto challenge = strongest_challenge(voter, votes);
  return challenge ? std::optional(challenge->claim) : std::nullopt;
}

TEST(ClockVote, ASiteGivesWayToTheMeshAlthoughMostOfItsNeighboursAreItsOwn) {
  const std::vector votes{running(0s, kSite), running(0s, kSite), running(0s, kSite), running(-30s, kMesh)};
  const Challenge challenge = strongest_challenge({kSite, true, 3}, votes).value_or(Challenge());
  EXPECT_EQ(challenge.claim, Claim::kLargerIsland);
  EXPECT_EQ(challenge.offset, -30s);
}

TEST(ClockVote, TheMeshDoesNotGiveWayToASiteThatHoldsMostOfARoutersNeighbours) {
  EXPECT_FALSE(claim_on({kMesh, true, 1}, {running(30s, kSite), running(30s, kSite), running(30s, kSite)}));
}

TEST(ClockVote, OfTwoEqualIslandsOnlyTheOneBehindMoves) {
  constexpr Island kOther{RouterId{300}, 4};
  EXPECT_EQ(claim_on({kSite, true, 1}, {running(0s, kSite), running(30s, kOther)}), Claim::kTieBreak);
  EXPECT_EQ(claim_on({kOther, true, 1}, {running(0s, kOther), running(-30s, kSite)}), Claim::kDoubt);
}

TEST(ClockVote, FLiarsCannotMoveARouterThatHasOneCorrectNeighbour) {
  for (const Island third : {kMesh, alone(7), kSite}) {
    std::vector votes{running(0s, kMesh), running(1h, kMesh), running(1h, kMesh), running(1h, third)};
    EXPECT_FALSE(claim_on({kMesh, true, 3}, votes));
    EXPECT_EQ(claim_on({kMesh, true, 2}, votes), Claim::kMajority);
  }
}

TEST(ClockVote, ARouterThatStartsInATieFollowsThoseThatAlreadyRun) {
  const Voter voter{alone(1), false, 3};
  EXPECT_EQ(claim_on(voter, {starting(0s, 2), starting(-1h, 3), starting(-1h, 4)}), Claim::kDoubt);
  EXPECT_EQ(claim_on(voter, {starting(0s, 2), starting(-1h, 3), running(-1h, alone(4))}), Claim::kLargerIsland);
}

TEST(ClockReading, AWireThatIsSlowOneWayIsNoWrongClock) {
  const ClockReading slow{-1500ms, 5ms, true};
  EXPECT_FALSE(slow.is_usable());
  EXPECT_FALSE(slow.is_beyond(limits::kFarOff));
}

}  // namespace
}  // namespace tallymesh::link
