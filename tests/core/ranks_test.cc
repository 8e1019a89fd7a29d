#include "dataplane/forward/ranks.h"

#include <gtest/gtest.h>

namespace tallymesh::steer {
namespace {

// One customer sends 100 Mbit/s for three seconds.
class ARank : public testing::Test {
 protected:
  static constexpr CustomerId kLarge{1};
  static constexpr uint32_t kOtherFlow = 0x1234567;

  int of_a_surge_in(uint32_t flows) {
    int rank = 0;
    for (uint32_t packet = 0; packet < 30'000; ++packet)
      rank = ranks_.add(now_ += 100us, kLarge, packet % flows * 0x9e3779b1U, 1250);
    return rank;
  }

  Ranks ranks_;
  Instant now_{1h};
};

TEST_F(ARank, IsFarLowerForANewFlowThanForTheBulkOfItsCustomer) {
  const int bulk = of_a_surge_in(64);
  EXPECT_LE(ranks_.add(now_, kLarge, kOtherFlow, 60), bulk - 3);
}

TEST_F(ARank, IsFarLowerForASmallCustomerThanForASurgeOfFlowsOfOnePacket) {
  const int surge = of_a_surge_in(30'000);
  EXPECT_LE(ranks_.add(now_, CustomerId{2}, kOtherFlow, 10'000), surge - 3);
}

TEST_F(ARank, FallsAgainWhenTheSurgeIsOver) {
  of_a_surge_in(1);
  EXPECT_LE(ranks_.add(now_ + 1min, kLarge, 0, 60), 1);
}

}  // namespace
}  // namespace tallymesh::steer
