#include "operator/wall_clock.h"

#include <gtest/gtest.h>

namespace tallymesh {
namespace {

// In microseconds.
bool is_clock_trusted(int status, long maxerror, long esterror, long offset = 0) {
  timex state{};
  state.status = status;
  state.maxerror = maxerror;
  state.esterror = esterror;
  state.offset = offset;
  return is_synchronised(state);
}

TEST(TheKernelsClock, IsSynchronisedByEveryTimeServiceThatHasASource) {
  EXPECT_TRUE(is_clock_trusted(0, 17'000, 300)) << "chrony with rtcsync";
  EXPECT_TRUE(is_clock_trusted(STA_UNSYNC, 17'000, 300)) << "chrony without";
  EXPECT_TRUE(is_clock_trusted(STA_UNSYNC, 600, 16)) << "the same, beside its server";
  EXPECT_TRUE(is_clock_trusted(STA_PLL | STA_NANO, 250'000, 900, -400)) << "ntpd";
  EXPECT_TRUE(is_clock_trusted(STA_PLL | STA_NANO, 2'000, 16, 5)) << "ntpd, beside its server";
  EXPECT_TRUE(is_clock_trusted(STA_PLL | STA_NANO, 1'024'000, 0)) << "timesyncd";
  EXPECT_TRUE(is_clock_trusted(STA_PLL | STA_NANO | STA_UNSYNC, 500, 0)) << "timesyncd, with the RTC in local time";
  EXPECT_TRUE(is_clock_trusted(STA_NANO, 500, 16'000'000)) << "phc2sys";
}

TEST(TheKernelsClock, IsNotSynchronisedUntilThenNorOnceItsErrorHasNoBound) {
  EXPECT_FALSE(is_clock_trusted(STA_UNSYNC, 16'000'000, 16'000'000)) << "after a boot, or when set by hand";
  EXPECT_FALSE(is_clock_trusted(STA_UNSYNC, 16'000'000, 300)) << "nine hours after the service has died";
  EXPECT_FALSE(is_clock_trusted(STA_PLL, 16'000'000, 0)) << "the same, before the kernel has set its flag";
  EXPECT_FALSE(is_clock_trusted(STA_PLL | STA_UNSYNC, 5'016, 16)) << "ntpd, ten seconds after its start";
  EXPECT_FALSE(is_clock_trusted(STA_PLL, 5'016, 16)) << "an older ntpd, likewise";
  for (const int status : {0, STA_UNSYNC}) {
    for (const long seconds : {0, 10, 30'000})
      EXPECT_FALSE(is_clock_trusted(status, 16 + 500 * seconds, 16)) << "the oldest, which leave the loop off";
  }
  EXPECT_FALSE(is_clock_trusted(STA_CLOCKERR, 500, 300)) << "broken hardware";
}

}  // namespace
}  // namespace tallymesh
