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

const Route kWay{RouterId{0}, RouterId{1}, RouterId{2}, RouterId{3}, RouterId{4}};

TEST(ASuspectThatWasAcquitted, HasALongerPauseAfterARelapse) {
  Suspects suspects;
  suspects.add(audit::Incident::of_failure(kWay, {kWay[2]}, Instant(1h)));
  suspects.acquit(Instant(1h + 1min), kWay.back(), kWay[2]);
  ASSERT_FALSE(suspects.holds(kWay.back(), kWay[2]));
  const Instant relapse(1h + 1min + 2s);
  suspects.add(audit::Incident::of_failure(kWay, {kWay[2]}, relapse));
  EXPECT_EQ(suspects.paused_until(kWay.back(), kWay[2]) - relapse, 4 * limits::kFirstPause);
}

}  // namespace
}  // namespace tallymesh::steer
