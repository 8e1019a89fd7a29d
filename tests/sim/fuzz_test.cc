#include "sim/fuzz.h"

#include <gmock/gmock.h>

#include <fstream>
#include <map>
#include <set>

namespace tallymesh::sim {
namespace {

using testing::Contains;

const std::filesystem::path kFolder = TALLYMESH_SOURCE_DIR "/tests/sim";

// A known fault may cost time or packets. It may never be wrong blame, a lost record or a split epoch.
const std::set<std::string> kMayBeBroken{"lasting harm is excluded", "traffic keeps flowing",
                                         "the scenario's limits are met", "no excuse is free"};

// By scenario, the one check that it breaks.
std::map<std::string, std::string> expected_failures() {
  std::ifstream list(kFolder / "expected-failures.txt");
  std::map<std::string, std::string> checks;
  for (std::string name, check; list >> name && std::getline(list, check);) {
    if (name[0] != '#') checks[name] = check.erase(0, 1);
  }
  return checks;
}

void expect_to_hold(const std::string& name, const Trial& trial) {
  const std::string check = expected_failures()[name];
  EXPECT_TRUE(check.empty() || !trial.violations.empty()) << "FAIL " << name << " holds now: strike it from the list";
  for (const std::string& violation : trial.violations) {
    const bool is_expected = kMayBeBroken.contains(check) && violation.starts_with(check + ":");
    if (!is_expected) ADD_FAILURE() << "FAIL " << name << ": " << violation;
  }
}

TEST(AnExpectedFailure, NamesOneCheckAndNeverBlameDurabilityOrAgreement) {
  for (const auto& [name, check] : expected_failures()) EXPECT_THAT(kMayBeBroken, Contains(check)) << name;
}

// The seeds are fixed, so that the suite gives the same answer every time: scripts/soak draws fresh ones. They are
// dealt into batches, so that no one test takes long.
constexpr size_t kBatches = 24;
class Batch : public testing::TestWithParam<size_t> {
 protected:
  static void try_seeds(uint64_t seeds, Mode mode) {
    for (uint64_t seed = 1 + GetParam(); seed <= seeds; seed += kBatches) {
      const scenario::Scenario scenario = random_scenario(seed, mode);
      expect_to_hold(scenario.name, try_scenario(scenario));
    }
  }
};

TEST_P(Batch, OfRandomScenariosWithAttackersBreaksNoPromise) { try_seeds(96, Mode::kAttacks); }

TEST_P(Batch, OfRandomScenariosWithoutAttackersBlamesNoOne) { try_seeds(24, Mode::kSoak); }

// Whole scenarios are kept, because a seed means something else once the generator changes.
TEST_P(Batch, OfTheScenariosThatEverFailedNowHolds) {
  const std::filesystem::directory_iterator folder(kFolder / "regressions");
  std::vector<std::filesystem::path> files(begin(folder), end(folder));
  std::ranges::sort(files);
  ASSERT_GE(files.size(), kBatches);
  for (size_t i = GetParam(); i < files.size(); i += kBatches) {
    expect_to_hold(files[i].stem(), try_scenario(scenario::load_scenario(files[i])));
  }
}

INSTANTIATE_TEST_SUITE_P(Fuzz, Batch, testing::Range(size_t{0}, kBatches));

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
