// The scenarios of expected-failures.txt fail on some seeds, and on others after any change. So each runs on many, and
// what is judged is how often it fails. journal/decisions/seeds.md derives the chances below.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>
#include <set>

#include "known_bug.h"
#include "operator/files.h"
#include "sim/expected_failures.h"

namespace tallymesh::sim {
namespace {

// How often a router that is no worse than the recorded one may fail the sum for one check, or hide one bug.
constexpr double kFalseAlarmOfACheck = 1e-3;
constexpr double kFalseAlarmOfABug = 2e-4;

// Of all the runs on further seeds, so many may break a check that is listed only for any scenario.
constexpr size_t kMostStrayFailures = 2;

constexpr int kSeedsInACase = 5;
constexpr int kMostRoundsToShowABug = 300;
constexpr int kRedrawsOfAnOwnSeed = 5;

std::vector<scenario::Scenario> runs_of(const std::string& name) {
  std::vector<scenario::Scenario> runs{scenario_named(name)};
  for (uint64_t seed = 1; runs.size() < kSeedsOfAMarginalTest && !has_sanitizers(); ++seed) {
    if (seed == runs.front().seed) continue;
    runs.push_back(runs.front());
    runs.back().seed = seed;
  }
  return runs;
}

// Each case is a process of its own, and leaves the checks that its runs broke in files, for the others to count too. A
// file is named after the program and the run, so it is never out of date. Counts only grow, so the order is of no
// matter.
class Outcomes {
 public:
  Outcomes() {
    std::error_code is_missing;
    for (const auto& other : std::filesystem::directory_iterator(folder_.parent_path(), is_missing)) {
      if (other.path() != folder_) std::filesystem::remove_all(other.path(), is_missing);
    }
  }

  void keep(const scenario::Scenario& run, const std::set<std::string>& broken_checks) const {
    write_file(file_of(run), fmt::format("{}", fmt::join(broken_checks, "\n")));
  }

  // The scenario's runs so far that broke such a check, each in words.
  std::vector<std::string> failures_of(const std::string& name, const auto& is_counted) const {
    std::vector<std::string> failures;
    for (const scenario::Scenario& run : runs_of(name)) {
      std::ifstream broken_checks(file_of(run));
      for (std::string check; std::getline(broken_checks, check);) {
        if (is_counted(check)) failures.push_back(fmt::format("{} --seed {}: {}", name, run.seed, check));
      }
    }
    return failures;
  }

 private:
  static std::filesystem::path folder_of_this_build() {
    const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe");
    return std::filesystem::path(program.string() + ".outcomes") /
           std::to_string(last_write_time(program).time_since_epoch().count());
  }

  std::filesystem::path file_of(const scenario::Scenario& run) const {
    return folder_ / std::to_string(std::hash<std::string>()(to_yaml(run)));
  }

  std::filesystem::path folder_ = folder_of_this_build();
};

bool is_listed(const std::string& name, const std::string& check) {
  return std::ranges::any_of(expected_failures(),
                             [&](const ExpectedFailure& line) { return line.scenario == name && line.check == check; });
}

void expect_no_more_than_recorded(std::span<const ExpectedFailure> lines, double chance, const Outcomes& outcomes) {
  std::vector<std::string> failures;
  CountOfFailures expected;
  for (const ExpectedFailure& line : lines) {
    expected.add(line.rate);
    const auto is_its_check = [&](const std::string& check) { return check == line.check; };
    std::ranges::copy(outcomes.failures_of(line.scenario, is_its_check), std::back_inserter(failures));
  }
  EXPECT_LE(failures.size(), expected.allowance(chance))
      << fmt::format("FAIL more often than recorded:\n{}", fmt::join(failures, "\n"));
}

void expect_few_stray_failures(const Outcomes& outcomes) {
  std::vector<std::string> failures;
  for (const std::string& name : listed(&ExpectedFailure::scenario)) {
    const auto is_stray = [&](const std::string& check) { return !is_listed(name, check); };
    std::ranges::copy(outcomes.failures_of(name, is_stray), std::back_inserter(failures));
  }
  EXPECT_LE(failures.size(), kMostStrayFailures)
      << fmt::format("FAIL by checks that are not listed:\n{}", fmt::join(failures, "\n"));
}

// The bug that a scenario was kept for may show on its own seed alone, which no count would notice. So an own seed that
// held in the record may break a check by chance, but not whatever the routers draw.
bool has_ceased_to_hold(const std::string& name, const std::string& check) {
  const auto held = [&](const ExpectedFailure& line) { return line.check == check && !line.rate.own_seed_fails; };
  if (std::ranges::none_of(expected_failures_where(&ExpectedFailure::scenario, name), held)) return false;
  for (int redraw = 1; redraw <= kRedrawsOfAnOwnSeed; ++redraw) {
    if (std::ranges::count(try_scenario(scenario_named(name), false, redraw).violations, check, check_of) == 0)
      return false;
  }
  return true;
}

// Fails at once for what no count excuses: a check that no line lays to a known bug, and the own seed's checks that are
// not listed for its scenario or have ceased to hold.
std::set<std::string> checks_broken_by(const scenario::Scenario& run, const std::string& name) {
  const bool is_own_seed = run.seed == scenario_named(name).seed;
  std::set<std::string> checks;
  for (const std::string& violation : try_scenario(run).violations) {
    const std::string check = check_of(violation);
    const std::string text = fmt::format("{} --seed {}: {}", name, run.seed, violation);
    std::cout << text << '\n';
    if (!checks.insert(check).second) continue;
    const bool is_excused =
        is_listed(name, check) ? !is_own_seed || !has_ceased_to_hold(name, check) : !is_own_seed && may_stray(check);
    if (!may_be_broken(check) || !is_excused) ADD_FAILURE() << "FAIL " << text;
  }
  return checks;
}

std::string as_identifier(std::string name) {
  std::ranges::replace_if(
      name, [](char letter) { return std::isalnum(letter) == 0; }, '_');
  return name;
}

// A scenario, and the first of the case's runs.
using SomeSeeds = std::tuple<std::string, int>;
class AMarginalScenario : public testing::TestWithParam<SomeSeeds> {};

TEST_P(AMarginalScenario, FailsNoMoreOftenThanRecorded) {
  const auto& [name, first] = GetParam();
  const Outcomes outcomes;
  const std::vector<scenario::Scenario> runs = runs_of(name);
  for (int i = first; i < first + kSeedsInACase && i < std::ssize(runs); ++i)
    outcomes.keep(runs[i], checks_broken_by(runs[i], name));
  expect_few_stray_failures(outcomes);
  for (const ExpectedFailure& line : expected_failures_where(&ExpectedFailure::scenario, name)) {
    expect_no_more_than_recorded({&line, 1}, kFalseAlarmOfARate, outcomes);
    // A router that is a little worse everywhere shows only in the sum.
    expect_no_more_than_recorded(expected_failures_where(&ExpectedFailure::check, line.check), kFalseAlarmOfACheck,
                                 outcomes);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Seeds, AMarginalScenario,
    testing::Combine(testing::ValuesIn(listed(&ExpectedFailure::scenario)),
                     testing::Range(0, has_sanitizers() ? 1 : kSeedsOfAMarginalTest, kSeedsInACase)),
    [](const testing::TestParamInfo<SomeSeeds>& info) {
      return as_identifier(std::get<0>(info.param) + "_" + std::to_string(std::get<1>(info.param)));
    });

// Empty if the line's check holds.
std::string violation_in(const Trial& trial, const ExpectedFailure& line, int round) {
  std::string found;
  for (const std::string& violation : trial.violations) {
    const std::string text =
        fmt::format("{}, round {}, seed {}: {}", line.scenario, round, trial.scenario.seed, violation);
    EXPECT_TRUE(may_be_broken(check_of(violation))) << text;
    if (check_of(violation) == line.check) found = text;
  }
  return found;
}

// Empty if the check holds so often that chance does not explain it. Each round tries another seed, and the own seed
// with other random streams: a bug that needs the traffic of that seed shows far more often so.
std::string first_violation(const ExpectedFailure& line) {
  const scenario::Scenario own = scenario_named(line.scenario);
  scenario::Scenario other = own;
  std::string found;
  for (int round = 0; found.empty() && round < kMostRoundsToShowABug; ++round) {
    if (line.rate.chance_of(0, round) <= kFalseAlarmOfABug) break;
    if (line.rate.own_seed_fails) found = violation_in(try_scenario(own, false, round), line, round);
    other.seed = round + 1;
    if (found.empty()) found = violation_in(try_scenario(other), line, round);
  }
  return found;
}

class AKnownBug : public testing::TestWithParam<std::string> {};

TEST_P(AKnownBug, ShowsOnSomeSeed) {
  const auto rate = [](const ExpectedFailure& line) { return 1.0 * line.rate.failures / line.rate.seeds; };
  const auto likeliest = std::ranges::max(expected_failures_where(&ExpectedFailure::bug, GetParam()), {}, rate);
  const std::string violation = first_violation(likeliest);
  known_bug(GetParam(), [&] { EXPECT_EQ(violation, ""); });
}

GTEST_ALLOW_UNINSTANTIATED_PARAMETERIZED_TEST(AKnownBug);
INSTANTIATE_TEST_SUITE_P(Seeds, AKnownBug,
                         testing::ValuesIn(has_sanitizers() ? std::vector<std::string>()
                                                            : listed(&ExpectedFailure::bug)),
                         [](const testing::TestParamInfo<std::string>& info) { return as_identifier(info.param); });

TEST(AnExpectedFailure, NamesOneCheckAndNeverBlameDurabilityOrAgreement) {
  for (const ExpectedFailure& line : expected_failures()) EXPECT_TRUE(may_be_broken(line.check)) << line.scenario;
  for (const char* check : {"no correct router is blamed", "verdicts are durable", "epochs agree"})
    EXPECT_FALSE(may_be_broken(check));
}

TEST(AnExpectedFailure, HasBeenSeenAndIsListedOnce) {
  std::set<std::pair<std::string, std::string>> seen;
  for (const ExpectedFailure& line : expected_failures()) {
    EXPECT_TRUE(line.rate.failures > 0 || line.rate.own_seed_fails) << line.scenario;
    EXPECT_LE(line.rate.failures, line.rate.seeds) << line.scenario;
    EXPECT_GE(line.rate.seeds, kSeedsOfAMarginalTest) << line.scenario;
    EXPECT_TRUE(seen.emplace(line.scenario, line.check).second) << line.scenario;
  }
}

int allowance_of(int lines, const RecordedRate& each, double chance) {
  CountOfFailures count;
  for (int line = 0; line < lines; ++line) count.add(each);
  return count.allowance(chance);
}

// Of 20 tosses of a coin, more than 16 are heads with a chance of 0.129%.
TEST(AnAllowance, IsTheBinomialBoundIfTheRecordIsLong) {
  const RecordedRate coin{.failures = 500'000, .seeds = 1'000'000};
  EXPECT_EQ(allowance_of(1, coin, 0.0013), 16);
  EXPECT_EQ(allowance_of(1, coin, 0.0012), 17);
  EXPECT_NEAR(coin.chance_of(0, 10), 1.0 / 1024, 1e-6);
}

TEST(AnAllowance, IsWiderForAShortRecordAndNarrowerForASum) {
  const int of_one = allowance_of(1, {.failures = 20, .seeds = 200}, 0.001);
  EXPECT_GT(allowance_of(1, {.failures = 2, .seeds = 20}, 0.001), of_one);
  EXPECT_LE(allowance_of(10, {.failures = 20, .seeds = 200}, 0.001), 5 * of_one);
}

TEST(AnAllowance, LetsARareFailurePassAndNotACommonOne) {
  const RecordedRate rare{.failures = 10, .seeds = 200};
  EXPECT_TRUE(fails_no_more_often_than("starving-streams", rare, [](int seed) { return seed != 1; }));
  if (has_sanitizers()) return;
  EXPECT_FALSE(fails_no_more_often_than("starving-streams", rare, [](int seed) { return seed % 2 == 0; }));
}

}  // namespace
}  // namespace tallymesh::sim
