// Open bugs that a scenario shows only on some seeds, and on others after any change. Each test tries seeds until one
// fails, and has so many that chance alone will not get it through.
#include <gmock/gmock.h>

#include "known_bug.h"
#include "sim/fuzz.h"

namespace tallymesh::sim {
namespace {

// Empty if that check holds on them all.
std::string first_violation(const std::string& file, std::string_view check, uint64_t seeds, uint64_t first = 1) {
  scenario::Scenario scenario = scenario::load_scenario(TALLYMESH_SOURCE_DIR "/tests/sim/" + file);
  for (scenario.seed = first; scenario.seed < first + seeds; ++scenario.seed) {
    const Trial trial = try_scenario(scenario);
    EXPECT_THAT(trial.violations, Not(Contains(testing::StartsWith("no correct router is blamed"))));
    for (const std::string& violation : trial.violations) {
      if (violation.starts_with(check)) return "seed " + std::to_string(scenario.seed) + ": " + violation;
    }
  }
  return "";
}

TEST(OnEverySeed, AVictimLeavesTwoAttackersThatResetTheirLinks) {
  const std::string violation = first_violation("open/two-attackers-that-reset.yaml", "lasting harm is excluded", 20);
  known_bug("between-two-attackers", [&] { EXPECT_EQ(violation, ""); });
}

TEST(OnEverySeed, AVictimLeavesAnAttackerThatIsUnstable) {
  const std::string violation =
      first_violation("regressions/home-through-the-unstable.yaml", "lasting harm is excluded", 200, 51);
  known_bug("home-through-the-unstable", [&] { EXPECT_EQ(violation, ""); });
}

TEST(OnEverySeed, InquiriesLeaveRoomForSummaries) {
  const std::string violation =
      first_violation("regressions/inquiries-crowd-summaries.yaml", "the scenario's limits are met", 20);
  known_bug("inquiries-crowd-summaries", [&] { EXPECT_EQ(violation, ""); });
}

}  // namespace
}  // namespace tallymesh::sim
