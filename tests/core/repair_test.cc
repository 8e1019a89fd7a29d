#include "link/repair.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "link/tags.h"

namespace tallymesh::link {
namespace {

Parcel sealed(Parcel parcel, const crypto::Secret& key = {}) {
  SessionTags({.keys = {key, key}}).seal(parcel);
  return parcel;
}

// One direction of a link, over a wire that loses, reorders and duplicates both datagrams and receipts.
class BadWire {
 public:
  BadWire(double loss, unsigned seed) : lose_(loss), random_(seed) {}

  void run(int parcels) {
    for (int tick = 0; tick < parcels + 3000; ++tick) {
      now_ += 1ms;
      if (tick < parcels) send(outbox_.next(), outbox_.add(now_, parcel_named(outbox_.next())));
      outbox_.expire(now_, limits::kRepairTime,
                     [&](const Parcel& parcel) { given_up.insert(load<uint64_t>(parcel.body().data())); });
      outbox_.repair(now_, [&](uint64_t number, Parcel& parcel) { send(number, parcel); });
      if (inbox_.receipt_is_due(now_))
        carry([this, receipt = inbox_.receipt(now_, 4)] { EXPECT_TRUE(outbox_.on_receipt(now_, receipt)); });
      while (!in_flight_.empty() && in_flight_.begin()->first <= now_)
        in_flight_.extract(in_flight_.begin()).mapped()();
    }
  }
  size_t unsettled() const { return outbox_.parcels(); }

  std::multiset<uint64_t> taken;
  std::set<uint64_t> given_up;

 private:
  Parcel parcel_named(uint64_t name) {
    Parcel parcel{pool_.take()};
    put(parcel.bytes, name);
    tags_.seal(parcel);
    return parcel;
  }
  void send(uint64_t /*number*/, const Parcel& parcel) {
    carry([this, number = load<uint64_t>(parcel.body().data()), floor = outbox_.floor(), covered = outbox_.covered(),
           checksum = parcel.checksum] {
      EXPECT_LE(covered, inbox_.first_missing());
      if (!inbox_.take(now_, number, floor, checksum)) taken.insert(number);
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
  Outbox outbox_{pool_};
  Inbox inbox_;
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
    Outbox outbox(pool);
    Instant now{1h};
    for (int sample = 0; sample < 50; ++sample) {
      outbox.add(now, Parcel{pool.take()});
      outbox.on_receipt(now += sample == 0 ? least_round_trip : 100ms, {.next = outbox.next()});
    }
    outbox.add(now, Parcel{pool.take()});
    int tries = 0;
    for (const Instant end = now + 500ms; now < end; now += 1ms)
      outbox.repair(now, [&](uint64_t, Parcel&) { ++tries; });
    return tries;
  };
  EXPECT_GT(tries_in_half_a_second(100ms), 10);
  EXPECT_LE(tries_in_half_a_second(1ms), 4);
}

// Were this false, two correct neighbours could contradict each other.
TEST(Repair, WhateverTheLossAParcelIsTakenAtMostOnceAndOtherwiseGivenUp) {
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

TEST(Repair, WhatArrivedBeyondAGapIsNeitherSentAgainNorReceipted) {
  BufferPool pool;
  Outbox outbox(pool);
  for (int parcel = 0; parcel < 4; ++parcel) outbox.add(Instant(0s), {pool.take()});
  wire::Receipt receipt{.next = 4};
  receipt.gaps.add(1);
  outbox.on_receipt(Instant(10ms), receipt);
  std::vector<uint64_t> resent;
  outbox.repair(Instant(200ms), [&](uint64_t number, Parcel&) { resent.push_back(number); });
  EXPECT_EQ(resent, std::vector<uint64_t>{1});
  int unsettled = 0;
  outbox.for_each([&](const Parcel&) { ++unsettled; });
  EXPECT_EQ(unsettled, 3);
}

TEST(Repair, AReceiptForAnotherParcelUnderTheSameNumberIsRefused) {
  BufferPool pool;
  const auto parcel_of = [&](uint8_t filler) {
    Parcel parcel{pool.take()};
    wire::put_frame(parcel.bytes, Buffer(40, filler));
    return sealed(parcel);
  };
  for (const uint8_t taken : {1, 2}) {
    Outbox outbox(pool);
    Inbox inbox;
    outbox.add({}, parcel_of(1));
    inbox.take({}, 0, 0, parcel_of(taken).checksum);
    EXPECT_EQ(outbox.on_receipt({}, inbox.receipt({}, 4)).has_value(), taken == 1);
    EXPECT_EQ(outbox.parcels(), taken == 1 ? 0 : 1);
  }
}

TEST(Repair, AReceiptForAParcelThatWasMadeToLookAlikeIsRefused) {
  BufferPool pool;
  Parcel parcel{pool.take()};
  wire::put_frame(parcel.bytes, Buffer(40, 1));
  Outbox outbox(pool);
  outbox.add({}, sealed(parcel));
  parcel.bytes[wire::kHeaderSize + 20] = 2;
  Inbox inbox;
  inbox.take({}, 0, 0, sealed(parcel).checksum);
  EXPECT_FALSE(outbox.on_receipt({}, inbox.receipt({}, 4)));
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

TEST(Repair, AReceiptForWhatWasNeverSentIsRefused) {
  BufferPool pool;
  EXPECT_FALSE(Outbox(pool).on_receipt({}, {.next = 1}));
}

}  // namespace
}  // namespace tallymesh::link
