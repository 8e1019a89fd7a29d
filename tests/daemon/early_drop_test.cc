#include "daemon/net/early_drop.h"

#include <gtest/gtest.h>

namespace tallymesh {
namespace {

class EarlyDropTest : public testing::Test {
 protected:
  // Of a packet each millisecond.
  int dropped_in(Duration time, RouterId first_hop, size_t size = 1400) {
    Buffer packet(size);
    packet[0] = 0x60;  // IPv6
    int dropped = 0;
    for (const Instant end = now + time; now < end; now += 1ms) {
      dropped += early.filter(now, packet, [&] { return first_hop; }).empty();
    }
    return dropped;
  }

  Instant now = Instant(1h);
  EarlyDrop early;
};

TEST_F(EarlyDropTest, SparesABurstAndDropsEverFasterWhileAQueueStands) {
  early.on_tun_read(now, false);
  EXPECT_EQ(dropped_in(40ms, RouterId{1}), 0);
  const int at_first = dropped_in(200ms, RouterId{1});
  EXPECT_GT(at_first, 0);
  EXPECT_GT(dropped_in(200ms, RouterId{1}), at_first);
  early.on_tun_read(now, true);
  EXPECT_EQ(dropped_in(1s, RouterId{1}), 0);
}

TEST_F(EarlyDropTest, TakesOnlyLargePacketsForTheLinkThatHasTheQueue) {
  early.on_departure(now, RouterId{1}, 20ms);
  early.on_departure(now, RouterId{2}, 1ms);
  EXPECT_EQ(dropped_in(1s, RouterId{2}), 0);
  EXPECT_EQ(dropped_in(1s, RouterId{1}, 100), 0);
  EXPECT_GT(dropped_in(1s, RouterId{1}), 0);
  early.on_departure(now, RouterId{1}, 1ms);
  EXPECT_EQ(dropped_in(1s, RouterId{1}), 0);
}

TEST_F(EarlyDropTest, NeverStarvesCustomersForAQueueThatOthersKeepFull) {
  early.on_departure(now, RouterId{1}, 100ms);
  EXPECT_LT(dropped_in(60s, RouterId{1}), 60'000 / 20);
}

}  // namespace
}  // namespace tallymesh
