#include "forward/intake.h"

#include <gtest/gtest.h>

namespace tallymesh::forward {
namespace {

// For ten seconds, one flow sends so many packets a second, each beside the first packet of a new flow.
std::pair<double, double> admitted_of_old_and_new(int pps) {
  Intake intake;
  double old = 0;
  double fresh = 0;
  for (int packet = 0; packet < 10 * pps; ++packet) {
    const Instant now = Instant(1h) + packet * Duration(1s) / pps;
    old += intake.admits(now, 0.05, 1);
    fresh += intake.admits(now, 0.05, 2 + packet);
  }
  return {old / (10 * pps), fresh / (10 * pps)};
}

TEST(AnIntakeThatShedsAllItCan, SparesAThinFlowThatIsUnderWay) {
  const auto [old, fresh] = admitted_of_old_and_new(300);
  EXPECT_GT(old, 0.99);
  EXPECT_LT(fresh, 0.06);
}

TEST(AnIntakeThatShedsAllItCan, StillShedsAFlowThatCouldFillAProcessor) {
  EXPECT_LT(admitted_of_old_and_new(100'000).first, 0.15);
}

}  // namespace
}  // namespace tallymesh::forward
