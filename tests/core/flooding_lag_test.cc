#include "control/sync/flooding_lag.h"

#include <gtest/gtest.h>

#include <vector>

namespace tallymesh {
namespace {

class AFloodingLag : public testing::Test {
 protected:
  static constexpr FloodingLag::SlowNeighbor kSlow{RouterId{1}, true};
  static constexpr FloodingLag::SlowNeighbor kGivenUp{RouterId{1}, false};

  bool stops_seals_after(Duration time, const std::vector<FloodingLag::SlowNeighbor>& slow,
                         link::Symptoms symptoms = link::kStorm) {
    return lag_.poll(now_ += time, symptoms, slow);
  }

  Instant now_{1h};
  FloodingLag lag_{now_};
};

TEST_F(AFloodingLag, AddsUpOverTheSessionsOfASlowNeighbourButNotTheTimeBetweenThem) {
  EXPECT_FALSE(stops_seals_after(9s, {kSlow}));
  EXPECT_FALSE(stops_seals_after(5s, {kGivenUp}));
  EXPECT_FALSE(stops_seals_after(1s, {kSlow}));
  EXPECT_TRUE(stops_seals_after(1s, {kSlow}));
}

TEST_F(AFloodingLag, StopsNoSealsForANeighbourThatHasDied) {
  EXPECT_TRUE(stops_seals_after(11s, {kSlow}));
  EXPECT_FALSE(stops_seals_after(1s, {kGivenUp}));
  EXPECT_FALSE(stops_seals_after(20s, {kGivenUp}));
}

TEST_F(AFloodingLag, IsNotKeptByANeighbourThatWasNeverWaitedFor) {
  EXPECT_FALSE(stops_seals_after(9s, {kGivenUp}, link::kStorm | link::kLagging));
  EXPECT_FALSE(stops_seals_after(1s, {kGivenUp}));
  EXPECT_FALSE(stops_seals_after(9s, {kGivenUp}, link::kStorm | link::kLagging));
  EXPECT_TRUE(stops_seals_after(2s, {kGivenUp}, link::kStorm | link::kLagging));
}

TEST_F(AFloodingLag, EndsWithTheStormOrTheSlowness) {
  EXPECT_FALSE(stops_seals_after(9s, {kSlow}));
  EXPECT_FALSE(stops_seals_after(20s, {kSlow}, link::kLagging));
  EXPECT_FALSE(stops_seals_after(9s, {kSlow}));
  EXPECT_FALSE(stops_seals_after(1s, {}));
  EXPECT_FALSE(stops_seals_after(9s, {kSlow}));
}

}  // namespace
}  // namespace tallymesh
