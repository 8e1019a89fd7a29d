// A thin link remembers for half a minute who has asked for how much. That must give no newcomer the whole link.
#include <gtest/gtest.h>

#include "dataplane/link/queue.h"

namespace tallymesh::link {
namespace {

// A victim and router 1 fill a link of 150 frames a second. Then six more ingresses each offer so many.
// Returns how many frames each router gets through in their third to fifth second.
std::array<int, 8> passed_after_newcomers(int per_second) {
  constexpr int kTicksInASecond = 100;
  constexpr int kArrival = 40 * kTicksInASecond;
  constexpr size_t kFrame = 100;
  BufferPool pool;
  crypto::Random random{crypto::Secret()};
  Queue queue(150 * (kFrame + wire::kFrameOverhead) * 8, 9000, pool, random, [](const auto&) {});
  std::array<int, 8> passed{};
  Instant now{1h};
  for (int tick = 0; tick < kArrival + 5 * kTicksInASecond; ++tick, now += 10ms) {
    const uint16_t routers = tick < kArrival ? 2 : 8;
    for (uint16_t router = 0; router < routers; ++router) {
      const int rate = router < 2 ? 100 : per_second;
      if ((tick + router + 1) * rate / kTicksInASecond == (tick + router) * rate / kTicksInASecond) continue;
      Buffer frame(kFrame, 1);
      frame[1] = router;
      const wire::Class traffic_class = router == 0 ? wire::Class::kProtected : wire::Class::kOrdinary;
      queue.push(now, {.router = RouterId{router}, .traffic_class = traffic_class}, frame, frame.size());
    }
    while (const auto buffer = queue.pop(now)) {
      if (tick < kArrival + 2 * kTicksInASecond) continue;
      wire::for_each_frame(buffer->body(), [&](Bytes frame, const wire::FrameMetadata&) { ++passed.at(frame[1]); });
    }
  }
  return passed;
}

TEST(AThinQueue, LeavesEachIngressTwoThirdsOfAnEqualPartWhenLargeNewcomersArrive) {
  for (const int passed : passed_after_newcomers(40)) EXPECT_GE(passed, 3 * 150 / 8 * 2 / 3);
}

TEST(AThinQueue, TakesNothingFromModestNewcomers) {
  const std::array<int, 8> passed = passed_after_newcomers(10);
  for (size_t router = 2; router < passed.size(); ++router) EXPECT_NEAR(passed.at(router), 3 * 10, 1);
}

}  // namespace
}  // namespace tallymesh::link
