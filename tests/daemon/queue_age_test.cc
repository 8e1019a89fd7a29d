#include "daemon/net/queue_age.h"

#include <gtest/gtest.h>

#include <random>

namespace tallymesh {
namespace {

TEST(AQueuesAge, IsNeverLessThanThatOfAPacketInIt) {
  constexpr size_t kCapacity = 50;
  QueueAge age(kCapacity);
  std::deque<Instant> queue;
  std::mt19937 dice(1);
  uint64_t reads = 0;
  for (Instant now(0s); now < Instant(100s); now += 1ms) {
    for (size_t more = dice() % 22; more > 0 && queue.size() < kCapacity; --more) queue.push_back(now);
    age.on_turn(now += 1ms, reads);
    for (size_t more = dice() % 20; more > 0 && !queue.empty(); --more, ++reads, queue.pop_front())
      ASSERT_LE(age.since(), queue.front());
    if (queue.empty()) age.on_emptied();
    ASSERT_LT(now - age.since(), 50ms) << "though the queue is seldom empty";
  }
}

}  // namespace
}  // namespace tallymesh
