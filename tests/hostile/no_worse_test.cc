// An expected failure that tries seeds until one fails would not notice its bug getting worse. These counts do.
#include "hostile/open_bugs.h"
#include "recorded_rate.h"

namespace tallymesh::attack {
namespace {

TEST(ADropperThatResetsItsLinks, KeepsAThinRouteNoMoreOftenThanRecorded) {
  scenario::Scenario scenario = open_scenario("trickle-behind-resets");
  const auto holds_on = [&](int seed) {
    scenario.seed = seed;
    return harm_lasted(play(scenario)) <= kMinute;
  };
  EXPECT_TRUE(fails_no_more_often_than("trickle-behind-resets", {.failures = 27, .seeds = 60}, holds_on));
}

}  // namespace
}  // namespace tallymesh::attack
