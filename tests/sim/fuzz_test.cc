#include "sim/fuzz.h"

#include <gmock/gmock.h>

#include "known_bug.h"
#include "sim/expected_failures.h"

namespace tallymesh::sim {
namespace {

using testing::Contains;

const std::filesystem::path kFolder = TALLYMESH_SOURCE_DIR "/tests/sim";

// Those that are known to fail on some seeds run in marginal_test.cc. Any other has no allowance.
void expect_to_hold(const std::string& name) {
  if (!expected_failures_where(&ExpectedFailure::scenario, name).empty()) return;
  for (const std::string& violation : try_scenario(scenario_named(name)).violations)
    ADD_FAILURE() << "FAIL " << name << ": " << violation;
}

// The seeds are fixed, so that one program always gives the same answer: scripts/soak draws fresh ones. They are
// dealt into batches, so that no one test takes long.
constexpr size_t kBatches = 24;
class Batch : public testing::TestWithParam<size_t> {
 protected:
  static void try_seeds(uint64_t seeds, Mode mode) {
    for (uint64_t seed = 1 + GetParam(); seed <= seeds; seed += kBatches)
      expect_to_hold(random_scenario(seed, mode).name);
  }
};

TEST_P(Batch, OfRandomScenariosWithAttackersBreaksNoPromise) { try_seeds(96, Mode::kAttacks); }

TEST_P(Batch, OfRandomScenariosWithoutAttackersBlamesNoOne) { try_seeds(24, Mode::kSoak); }

TEST_P(Batch, OfPlainAttacksKeepsNoVictim) { try_seeds(96, Mode::kPlain); }

// Whole scenarios are kept, because a seed means something else once the generator changes.
TEST_P(Batch, OfTheScenariosThatEverFailedNowHolds) {
  const std::filesystem::directory_iterator folder(kFolder / "regressions");
  std::vector<std::filesystem::path> files(begin(folder), end(folder));
  std::ranges::sort(files);
  ASSERT_GE(files.size(), kBatches);
  for (size_t i = GetParam(); i < files.size(); i += kBatches) expect_to_hold(files[i].stem());
}

INSTANTIATE_TEST_SUITE_P(Fuzz, Batch, testing::Range(size_t{0}, kBatches));

TEST(Fuzz, AVerdictStoredBeyondTheHorizonSplitsNoEpochBetweenRouters) {
  const Trial trial = try_scenario(scenario::load_scenario(kFolder / "regressions/stored-beyond-the-horizon.yaml"));
  EXPECT_THAT(trial.violations, testing::IsEmpty());
}

// The bug is too rare for a line in expected-failures.txt, which must show on some seed.
TEST(Fuzz, AVictimSeldomStaysWithAnAttackerThatIsUnstable) {
  scenario::Scenario run = scenario_named("home-through-the-unstable");
  EXPECT_TRUE(fails_no_more_often_than("between-two-attackers", {.failures = 6, .seeds = 700}, [&](int seed) {
    run.seed = seed;
    const std::vector<std::string> found = try_scenario(run).violations;
    EXPECT_THAT(found, testing::Each(testing::StartsWith("lasting harm is excluded"))) << "seed " << seed;
    return found.empty();
  }));
}

TEST(Fuzz, RandomScenariosGiveTheSameRecordsTwice) {
  fuzz({.first_seed = 1001, .runs = 16, .threads = 4, .twice = true}, [](const Trial& trial) {
    EXPECT_THAT(trial.violations, Not(Contains(testing::StartsWith("the simulator")))) << trial.scenario.name;
    return true;
  });
}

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
