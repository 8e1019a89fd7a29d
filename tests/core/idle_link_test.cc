// An idle link is not polled: see link/session_idle.cc.
#include <gmock/gmock.h>

#include "core/chain.h"

namespace tallymesh::audit {
namespace {

class AnIdleLink : public testing::Test {
 protected:
  link::Link& link() { return *chain_[0].worker_links.find(RouterId{1}); }
  link::Neighbor& neighbor() { return *chain_[0].links.find(RouterId{1}); }
  uint64_t hellos() { return chain_[0].counters.control.hellos.count; }
  // So that the next hello is far off.
  void pass_a_hello() {
    for (const uint64_t before = hellos(); hellos() == before;) chain_.wait(Chain::kStep);
    chain_.wait(Chain::kStep);
    ASSERT_TRUE(link().is_asleep());
  }

  Chain chain_{2};
};

TEST_F(AnIdleLink, SleepsBetweenItsHellosAndMissesNone) {
  const uint64_t before = hellos();
  Duration asleep{};
  for (Duration passed{}; passed < 13s; passed += Chain::kStep, chain_.wait(Chain::kStep))
    asleep += link().is_asleep() ? Chain::kStep : 0s;
  EXPECT_GT(asleep, 10s);
  EXPECT_EQ(hellos() - before, 50);  // at every thirteenth step
  EXPECT_EQ(link().failures(), 0);
}

TEST_F(AnIdleLink, SendsAFrameAtTheNextPoll) {
  pass_a_hello();
  ASSERT_EQ(link().send_frame({}, chain_.packet(), 70), std::nullopt);
  chain_.wait(Chain::kStep);
  EXPECT_EQ(link().health().data_bytes, 70);
}

TEST_F(AnIdleLink, SendsAMessageAtTheNextPoll) {
  pass_a_hello();
  const uint64_t before = chain_[0].counters.control.chunks.count;
  ASSERT_TRUE(neighbor().send_message(Buffer(2)));
  chain_.wait(Chain::kStep);
  EXPECT_EQ(chain_[0].counters.control.chunks.count, before + 1);
}

TEST_F(AnIdleLink, SavesUpNoBurst) {
  pass_a_hello();
  chain_.wait(5 * Chain::kStep);
  for (int packet = 0; packet < 500; ++packet) link().send_frame({}, chain_.packet(), 100);
  link().poll();
  EXPECT_LE(static_cast<double>(link().health().data_bytes),
            1500 + seconds(limits::kQueueBurst) * Chain::kCapacity / 8);
}

TEST_F(AnIdleLink, FailsAsSoonAsOneThatIsPolled) {
  pass_a_hello();
  const Instant silent_from = chain_.clock.now();
  while (link().state() == link::State::kUp && chain_.clock.now() < silent_from + 2s) {
    chain_.clock.advance(chain_.clock.now() + Chain::kStep);
    chain_[0].poll();
  }
  EXPECT_LE(chain_.clock.now() - silent_from, limits::kIdleDeadTime);
}

}  // namespace
}  // namespace tallymesh::audit
