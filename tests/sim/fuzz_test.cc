#include "sim/fuzz.h"

#include <gmock/gmock.h>

#include <random>
#include <thread>

namespace tallymesh::sim {
namespace {

using testing::IsEmpty;

size_t threads() { return std::clamp(std::thread::hardware_concurrency(), 1U, 8U); }

void expect_no_failure(Mode mode, uint64_t runs_for_each_thread) {
  const Campaign campaign{std::random_device()(), runs_for_each_thread * threads(), mode, threads()};
  fuzz(campaign, [](const Trial& trial) {
    EXPECT_THAT(trial.violations, IsEmpty()) << "Add this to tests/sim/regressions:\n" << to_yaml(trial.scenario);
    return true;
  });
}

TEST(Fuzz, AFreshSampleWithAttackersBreaksNoPromise) { expect_no_failure(Mode::kAttacks, 12); }

TEST(Fuzz, AFreshSampleWithoutAttackersBlamesNoOne) { expect_no_failure(Mode::kSoak, 3); }

TEST(Fuzz, AFreshSampleGivesTheSameRecordsTwice) {
  const Campaign campaign{std::random_device()(), 2 * threads(), Mode::kAttacks, threads(), true};
  fuzz(campaign, [](const Trial& trial) {
    EXPECT_THAT(trial.violations, Not(Contains(testing::StartsWith("the simulator")))) << to_yaml(trial.scenario);
    return true;
  });
}

// Whole scenarios are kept, because a seed means something else once the generator changes. They are dealt into
// batches, so that no one test takes long.
constexpr size_t kBatches = 24;
class EveryScenarioThatEverFailed : public testing::TestWithParam<size_t> {};

TEST_P(EveryScenarioThatEverFailed, NowHolds) {
  const std::filesystem::directory_iterator folder(TALLYMESH_SOURCE_DIR "/tests/sim/regressions");
  std::vector<std::filesystem::path> files(begin(folder), end(folder));
  std::ranges::sort(files);
  ASSERT_GE(files.size(), kBatches);
  for (size_t i = GetParam(); i < files.size(); i += kBatches) {
    EXPECT_THAT(try_scenario(scenario::load_scenario(files[i])).violations, IsEmpty()) << files[i];
  }
}

INSTANTIATE_TEST_SUITE_P(Batch, EveryScenarioThatEverFailed, testing::Range(size_t{0}, kBatches));

TEST(Fuzz, RandomScenariosHoldAtMostFAttackersAndHealEveryFault) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    const scenario::Scenario scenario = random_scenario(seed, Mode::kAttacks);
    size_t attackers = 0;
    for (const scenario::Event& event : scenario.events) {
      using Kind = scenario::Event::Kind;
      if (event.kind == Kind::kAttack) attackers += event.routers.size();
      EXPECT_TRUE(event.lasts || event.kind == Kind::kAttack || event.kind == Kind::kPardon);
    }
    EXPECT_LE(attackers, scenario.protocol.max_compromised);
  }
}

}  // namespace
}  // namespace tallymesh::sim
