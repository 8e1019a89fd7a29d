#include "control/steer/suspects.h"

#include <gtest/gtest.h>

namespace tallymesh::steer {
namespace {

// A suspect is watched from the end of its pause.
Duration time_as_a_suspect(Duration uptime) {
  const Instant harmed(uptime);
  Suspects suspects;
  suspects.add({.route = {RouterId{0}, RouterId{1}, RouterId{2}}, .suspects = {RouterId{1}}, .when = harmed});
  Instant now = harmed;
  while (!suspects.forget_old(now)) now += 1s;
  return now - harmed;
}

TEST(ASuspectsFirstPause, IsAsLongOnAHostThatHasJustBooted) {
  for (const Duration uptime : {0s, 3s, 19s}) EXPECT_EQ(time_as_a_suspect(uptime), time_as_a_suspect(1000s));
}

}  // namespace
}  // namespace tallymesh::steer
