// Random scenarios whose routers keep their planes apart, as threads would: see journal/decisions/the-boundary.md.
#include <gmock/gmock.h>

#include "sim/fuzz.h"

namespace tallymesh::sim {
namespace {

Trial with_queue_delay(uint64_t seed, Duration most, bool twice = false) {
  return try_scenario(random_scenario(seed, Mode::kAttacks), twice, 0, /*digest=*/true, most);
}

TEST(DelayedQueues, ChangeARunWhichStillRepeatsExactly) {
  const Trial delayed = with_queue_delay(2, 200ms, /*twice=*/true);
  EXPECT_THAT(delayed.violations, Not(testing::Contains(testing::StartsWith("the simulator"))));
  EXPECT_NE(delayed.digest, with_queue_delay(2, 0s).digest);
}

class DelayedQueuesOnSeed : public testing::TestWithParam<uint64_t> {};

TEST_P(DelayedQueuesOnSeed, BlameNoCorrectRouter) {
  const Trial trial = with_queue_delay(GetParam(), 200ms);
  EXPECT_THAT(trial.violations, Not(testing::Contains(testing::StartsWith("no correct router is blamed"))));
  EXPECT_THAT(trial.violations, Not(testing::Contains(testing::StartsWith("the run itself"))));
}

INSTANTIATE_TEST_SUITE_P(Fuzz, DelayedQueuesOnSeed, testing::Range(uint64_t{1}, uint64_t{9}));

}  // namespace
}  // namespace tallymesh::sim
