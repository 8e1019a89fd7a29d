#include "base/instant.h"

#include <gtest/gtest.h>

#include "base/clock.h"
#include "base/pacing.h"

namespace tallymesh {
namespace {

constexpr Instant kHostsBoot(0s);

TEST(AnInstantThatWasNeverSet, IsLongAgoOnAHostThatHasJustBooted) {
  const Instant unset{};
  EXPECT_EQ(unset, Instant::never());
  EXPECT_LT(unset + 24h, kHostsBoot);
  EXPECT_EQ(faded(kHostsBoot - unset, 24h), 0);
}

TEST(AnInstantThatWasNeverSet, IsBeforeEveryDateHoweverFastTheClock) {
  const Clock fastest(kHostsBoot, MeshTime(std::numeric_limits<Epoch>::max() * 1s));
  EXPECT_LT(Instant::never(), fastest.instant_of(MeshTime(0s)));
}

TEST(AnInstantThatWasNeverSet, HasAnAgeThatFitsNanosecondsAfterDecadesOfUptime) {
  EXPECT_LT(Instant(std::chrono::years(50)) - Instant::never(),
            std::chrono::duration_cast<Duration>(std::chrono::nanoseconds::max()));
}

}  // namespace
}  // namespace tallymesh
