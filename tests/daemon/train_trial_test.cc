#include "daemon/net/train_trial.h"

#include <gtest/gtest.h>

#include <random>

namespace tallymesh {
namespace {

class ATrialOfTrains : public testing::Test {
 protected:
  // Returns how many trials were sent. The link keeps needing repairs.
  int run(Duration length, const std::function<bool(size_t probe)>& arrives) {
    int trials = 0;
    for (const Instant end = now + length; now < end; now += 10ms) {
      trial.doubt();
      const auto tag = trial.next(now);
      trials += tag.has_value();
      for (size_t probe = 0; tag && probe < TrainTrial::kSizes.size(); ++probe) {
        if (arrives(probe)) trial.on_answer(*tag + probe);
      }
      was_spoiled |= trial.is_spoiled();
    }
    return trials;
  }
  static bool all(size_t /*probe*/) { return true; }
  static bool single_ones(size_t probe) { return probe >= 2; }

  Instant now{1h};
  TrainTrial trial;
  bool was_spoiled = false;
};

TEST_F(ATrialOfTrains, IsSentOnlyForADoubtAndOnceASecond) {
  EXPECT_FALSE(trial.next(now));
  EXPECT_EQ(run(60s, all), 60);
  EXPECT_TRUE(trial.allows_trains());
}

TEST_F(ATrialOfTrains, StopsThemAtOnceButTellsOnlyWhenItIsSure) {
  run(10ms, single_ones);
  EXPECT_FALSE(trial.allows_trains() || trial.is_spoiled());
  run(10s, single_ones);
  EXPECT_TRUE(trial.is_spoiled());
  EXPECT_EQ(run(60s, single_ones), 6);
}

TEST_F(ATrialOfTrains, TakesOneChanceLossBackWithinARoundTrip) {
  run(10ms, single_ones);
  run(10ms, all);
  EXPECT_TRUE(trial.allows_trains());
}

TEST_F(ATrialOfTrains, SaysNothingOfAWireThatIsCut) {
  run(60s, [](size_t) { return false; });
  EXPECT_TRUE(trial.allows_trains());
}

TEST_F(ATrialOfTrains, FindsTrainsThatLoseOnlyTheirEnds) {
  run(10s, [](size_t probe) { return probe != 1; });
  EXPECT_TRUE(trial.is_spoiled());
}

TEST_F(ATrialOfTrains, LetsSpoiledOnesGoAgainOnlyWhenItIsSure) {
  run(10s, single_ones);
  run(11s, all);
  EXPECT_FALSE(trial.allows_trains());
  run(11s, all);
  EXPECT_TRUE(trial.allows_trains());
}

TEST_F(ATrialOfTrains, DoesNotBlameThemForADayOnAWireThatLosesAFifth) {
  std::mt19937 random(1);
  run(24h, [&](size_t) { return random() % 5 != 0; });
  EXPECT_FALSE(was_spoiled);
}

}  // namespace
}  // namespace tallymesh
