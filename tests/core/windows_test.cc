#include "dataplane/link/windows.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "dataplane/link/tags.h"

namespace tallymesh::link {
namespace {

DatagramBuffer sealed(DatagramBuffer buffer, const crypto::Secret& key = {}) {
  SessionTags({.keys = {key, key}}).seal(buffer);
  return buffer;
}

// One direction of a link, over a wire that loses, reorders and duplicates both datagrams and ACKs.
class BadWire {
 public:
  BadWire(double loss, unsigned seed) : lose_(loss), random_(seed) {}

  void run(int buffers) {
    for (int tick = 0; tick < buffers + 3000; ++tick) {
      now_ += 1ms;
      if (tick < buffers) send(send_window_.next(), send_window_.add(now_, buffer_named(send_window_.next())));
      send_window_.expire(now_, limits::kRepairTime,
                          [&](const DatagramBuffer& buffer) { given_up.insert(load<uint64_t>(buffer.body().data())); });
      send_window_.repair(now_, [&](uint64_t number, DatagramBuffer& buffer) { send(number, buffer); });
      if (receive_window_.ack_is_due(now_))
        carry([this, ack = receive_window_.ack(now_, 4)] { EXPECT_TRUE(send_window_.on_ack(now_, ack)); });
      while (!in_flight_.empty() && in_flight_.begin()->first <= now_)
        in_flight_.extract(in_flight_.begin()).mapped()();
    }
  }
  size_t unsettled() const { return send_window_.buffers(); }

  std::multiset<uint64_t> taken;
  std::set<uint64_t> given_up;

 private:
  DatagramBuffer buffer_named(uint64_t name) {
    DatagramBuffer buffer{pool_.take()};
    put(buffer.bytes, name);
    tags_.seal(buffer);
    return buffer;
  }
  void send(uint64_t /*number*/, const DatagramBuffer& buffer) {
    carry([this, number = load<uint64_t>(buffer.body().data()), base = send_window_.base(),
           covered = send_window_.covered(), checksum = buffer.checksum] {
      EXPECT_LE(covered, receive_window_.first_missing());
      if (!receive_window_.take(now_, number, base, checksum)) taken.insert(number);
    });
  }
  void carry(const std::function<void()>& arrive) {
    for (int copy = 0; copy < (random_() % 20 == 0 ? 2 : 1); ++copy) {
      if (!lose_(random_)) in_flight_.emplace(now_ + 5ms + random_() % 10 * 1ms, arrive);
    }
  }

  std::bernoulli_distribution lose_;
  std::mt19937 random_;
  Instant now_{1h};
  SessionTags tags_{SessionKeys()};
  BufferPool pool_;
  SendWindow send_window_{pool_};
  ReceiveWindow receive_window_;
  std::multimap<Instant, std::function<void()>> in_flight_;
};

TEST(Repair, AWireThatLosesOnePacketInTwentyLosesNothing) {
  BadWire wire(0.05, 1);
  wire.run(5000);
  EXPECT_EQ(wire.taken.size(), 5000);
  EXPECT_TRUE(wire.given_up.empty());
}

TEST(Repair, IsNotRepeatedWhileTheLastTryMayStillWaitInAQueue) {
  const auto tries_in_half_a_second = [](Duration least_round_trip) {
    BufferPool pool;
    SendWindow send_window(pool);
    Instant now{1h};
    for (int sample = 0; sample < 50; ++sample) {
      send_window.add(now, DatagramBuffer{pool.take()});
      send_window.on_ack(now += sample == 0 ? least_round_trip : 100ms, {.next = send_window.next()});
    }
    send_window.add(now, DatagramBuffer{pool.take()});
    int tries = 0;
    for (const Instant end = now + 500ms; now < end; now += 1ms)
      send_window.repair(now, [&](uint64_t, DatagramBuffer&) { ++tries; });
    return tries;
  };
  EXPECT_GT(tries_in_half_a_second(100ms), 10);
  EXPECT_LE(tries_in_half_a_second(1ms), 4);
}

// Were this false, two correct neighbours could contradict each other.
TEST(Repair, WhateverTheLossABufferIsTakenAtMostOnceAndOtherwiseGivenUp) {
  size_t given_up = 0;
  for (const double loss : {0.3, 0.6, 0.9, 0.99}) {
    BadWire wire(loss, 2);
    wire.run(3000);
    EXPECT_EQ(wire.unsettled(), 0);
    for (uint64_t number = 0; number < 3000; ++number) {
      ASSERT_LE(wire.taken.count(number), 1);
      ASSERT_TRUE(wire.taken.contains(number) || wire.given_up.contains(number)) << number << " at " << loss;
    }
    given_up += wire.given_up.size();
  }
  EXPECT_GT(given_up, 0);
}

TEST(Repair, WhatArrivedBeyondAGapIsNeitherSentAgainNorAcked) {
  BufferPool pool;
  SendWindow send_window(pool);
  for (int buffer = 0; buffer < 4; ++buffer) send_window.add(Instant(0s), {pool.take()});
  wire::Ack ack{.next = 4};
  ack.gaps.add(1);
  send_window.on_ack(Instant(10ms), ack);
  std::vector<uint64_t> resent;
  send_window.repair(Instant(200ms), [&](uint64_t number, DatagramBuffer&) { resent.push_back(number); });
  EXPECT_EQ(resent, std::vector<uint64_t>{1});
  int unsettled = 0;
  send_window.for_each([&](const DatagramBuffer&) { ++unsettled; });
  EXPECT_EQ(unsettled, 3);
}

TEST(Repair, AnAckForAnotherBufferUnderTheSameNumberIsRefused) {
  BufferPool pool;
  const auto buffer_of = [&](uint8_t filler) {
    DatagramBuffer buffer{pool.take()};
    wire::put_frame(buffer.bytes, Buffer(40, filler));
    return sealed(buffer);
  };
  for (const uint8_t taken : {1, 2}) {
    SendWindow send_window(pool);
    ReceiveWindow receive_window;
    send_window.add({}, buffer_of(1));
    receive_window.take({}, 0, 0, buffer_of(taken).checksum);
    EXPECT_EQ(send_window.on_ack({}, receive_window.ack({}, 4)).has_value(), taken == 1);
    EXPECT_EQ(send_window.buffers(), taken == 1 ? 0 : 1);
  }
}

TEST(Repair, AnAckForABufferThatWasMadeToLookAlikeIsRefused) {
  BufferPool pool;
  DatagramBuffer buffer{pool.take()};
  wire::put_frame(buffer.bytes, Buffer(40, 1));
  SendWindow send_window(pool);
  send_window.add({}, sealed(buffer));
  buffer.bytes[wire::kHeaderSize + 20] = 2;
  ReceiveWindow receive_window;
  receive_window.take({}, 0, 0, sealed(buffer).checksum);
  EXPECT_FALSE(send_window.on_ack({}, receive_window.ack({}, 4)));
}

TEST(Repair, AChecksumDependsOnEveryByteOnTheLengthAndOnTheKey) {
  const auto checksum = [](Buffer body, const crypto::Secret& key = {1}) {
    body.insert(body.begin(), wire::kHeaderSize, 0);
    return sealed({body}, key).checksum;
  };
  std::set<uint32_t> all{checksum(Buffer(100), {2})};
  for (size_t at = 0; at < 100; ++at) {
    Buffer body(100);
    body[at] = 1;
    all.insert({checksum(body), checksum(Buffer(at + 1))});
  }
  EXPECT_EQ(all.size(), 201);
}

TEST(Repair, AnAckForWhatWasNeverSentIsRefused) {
  BufferPool pool;
  EXPECT_FALSE(SendWindow(pool).on_ack({}, {.next = 1}));
}

}  // namespace
}  // namespace tallymesh::link
