#include "daemon/kernel/next_hop_log.h"

#include <gtest/gtest.h>
#include <sched.h>

#include "daemon/net/queue_age.h"

namespace tallymesh {
namespace {

// Only the thread gets the new network namespace.
TEST(NextHopLog, DoubtsNoFirstPacketOnAHostThatNeverHadARule) {
  const std::jthread host([] {
    if (::unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "needs root";
    NextHopLog log("lo", 1);
    while (log.are_rules_unread()) std::this_thread::yield();
    log.set_oldest_packet(QueueAge(1).since());
    EXPECT_FALSE(log.had_rule_for_other_table());
  });
}

}  // namespace
}  // namespace tallymesh
