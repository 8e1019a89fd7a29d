// Traffic leaves an attacker, and does not go back to it while a clean way delivers.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

scenario::Scenario load(const std::string& file) {
  return scenario::load_scenario(TALLYMESH_SOURCE_DIR "/tests/sim/" + file + ".yaml");
}

TEST(ABystander, LeavesADropperThatIsOnlyCongested) {
  const Outcome outcome = play(load("regressions/bystander"));
  ASSERT_THAT(outcome.verdicts(), testing::Each(testing::StartsWith("congested")));
  for (const scenario::TransitRow& row : outcome.records().transit) {
    if (second_of(outcome, row.t) > first_harm(outcome) + kMinute) {
      ASSERT_EQ(row.segment.front(), RouterId{0});
    }
  }
}

}  // namespace
}  // namespace tallymesh::attack
