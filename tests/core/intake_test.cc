#include "dataplane/forward/intake.h"

#include <gtest/gtest.h>

namespace tallymesh::forward {
namespace {

// Of ten seconds of packets.
double share_admitted(int pps, Duration batch = 0s) {
  Intake intake(batch);
  double admitted = 0;
  for (int packet = 0; packet < 10 * pps; ++packet)
    admitted += intake.admits(Instant(1h) + packet * Duration(1s) / pps, 0.05);
  return admitted / (10 * pps);
}

TEST(AnIntakeThatShedsAllItCan, SparesALoadThatCouldNotFillAProcessor) { EXPECT_EQ(share_admitted(600), 1); }

TEST(AnIntakeThatShedsAllItCan, StillShedsALoadThatCould) { EXPECT_LT(share_admitted(100'000), 0.08); }

TEST(AnIntakeThatShedsAllItCan, SparesAVictimWhileItIsCopiedButOnlySoMuchOfIt) {
  Intake intake;
  const Intake::Sender victim{RouterId{3}, CustomerId{7}};
  const Instant now(1h);
  EXPECT_FALSE(intake.spares(now, victim));
  intake.on_copied(now, victim);
  EXPECT_FALSE(intake.spares(now, {RouterId{3}, CustomerId{8}}));
  EXPECT_FALSE(intake.spares(now, {RouterId{4}, CustomerId{7}}));
  int spared = 0;
  for (int packet = 0; packet < 10'000; ++packet) spared += intake.spares(now + 1s, victim);
  EXPECT_NEAR(spared, 2000, 1);
  EXPECT_FALSE(intake.spares(now + 3s, victim));
}

TEST(AnIntakeThatShedsAllItCan, SparesLessIfItsRouterHasLittleOfACore) {
  EXPECT_EQ(share_admitted(1900, 5ms), 1);
  EXPECT_LT(share_admitted(1900, 20ms), 0.55);
  EXPECT_EQ(share_admitted(600, 20ms), 1);
}

}  // namespace
}  // namespace tallymesh::forward
