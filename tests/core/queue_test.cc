#include "link/queue.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "link/fullness.h"

namespace tallymesh::link {
namespace {

constexpr size_t kPacket = 500;
constexpr uint64_t kCapacity = 2000 * kPacket * 8;  // 2,000 packets a second

struct Source {
  Origin origin;
  int per_second;
  size_t bytes = kPacket;
  int passed = 0;
  Duration longest_wait{};
};

// Offers five seconds of traffic. Returns whether the far end saw the link full around every drop.
bool offer(std::span<Source> sources, FullnessMeter& meter, uint64_t capacity_bps = kCapacity) {
  BufferPool pool;
  Instant now{1h};
  std::vector<std::pair<Instant, bool>> drops;  // and whether of an ongoing flow
  size_t ongoing_bytes = 0;
  Queue queue(capacity_bps, 9000, pool,
              [&](const auto& dropped) { drops.emplace_back(now, sources[dropped.frame[1]].origin.ongoing); });
  const auto arrive = [&](Bytes frame) {
    Source& source = sources[frame[1]];
    ++source.passed;
    if (source.origin.ongoing) ongoing_bytes += frame.size();
    source.longest_wait = std::max(source.longest_wait, now - load<Instant>(&frame[2]));
  };
  for (int tick = 0; tick < 5200; ++tick) {
    now += 1ms;
    for (size_t index = 0; index < sources.size() && tick < 5000; ++index) {
      const Source& source = sources[index];
      Buffer frame(source.bytes, 1);
      frame[1] = index;
      store(&frame[2], now);
      for (int due = (tick + 1) * source.per_second / 1000 - tick * source.per_second / 1000; due > 0; --due) {
        queue.push(now, source.origin, frame, frame.size());
      }
    }
    while (const auto parcel = queue.pop(now)) {
      wire::for_each_frame(parcel->body(), arrive);
      meter.add(now, parcel->data_bytes, std::exchange(ongoing_bytes, 0));
    }
  }
  return std::ranges::all_of(drops, [&](const auto& drop) {
    return meter.was_full(drop.first, drop.first + limits::kQueueTime, drop.second);
  });
}

TEST(Queue, SendsNoMoreThanTheCapacityAndTheFarEndSeesWhy) {
  std::array sources{Source{{RouterId{1}}, 3000}};
  FullnessMeter meter(kCapacity);
  EXPECT_TRUE(offer(sources, meter));
  EXPECT_NEAR(sources[0].passed, 5 * 2000, 250);
}

TEST(Queue, AHalfEmptyLinkIsNeverSeenFull) {
  std::array sources{Source{{RouterId{1}}, 1000}};
  FullnessMeter meter(kCapacity);
  offer(sources, meter);
  EXPECT_EQ(sources[0].passed, 5000);
  EXPECT_FALSE(meter.was_full(Instant(), Instant::max(), false));
}

TEST(Queue, AFloodFromOneIngressCostsAModestOneNothing) {
  std::array sources{Source{{RouterId{1}}, 20000}, Source{{RouterId{2}}, 500}};
  FullnessMeter meter(kCapacity);
  offer(sources, meter);
  EXPECT_EQ(sources[1].passed, 5 * 500);
}

TEST(Queue, AStormOfNewFlowsDoesNotStarveTheOngoingOnesOfTheSameIngress) {
  std::array sources{Source{{RouterId{1}, false}, 20000}, Source{{RouterId{1}, true}, 1000}};
  FullnessMeter meter(kCapacity);
  offer(sources, meter);
  EXPECT_EQ(sources[1].passed, 5 * 1000);
}

TEST(Queue, NewFlowsThatFillALinkAreNoExcuseForDroppingAThinOngoingOne) {
  std::vector<Source> sources{Source{{RouterId{0}, true}, 150}};
  for (uint16_t router = 1; router < 250; ++router) sources.push_back({{RouterId{router}, false}, 20});
  FullnessMeter meter(kCapacity);
  EXPECT_TRUE(offer(sources, meter));
  EXPECT_EQ(sources[0].passed, 5 * 150);
  EXPECT_FALSE(meter.was_full(Instant(), Instant::max(), true));
}

TEST(Queue, TheFarEndSeesWhyOngoingFlowsLoseToManyNewOnes) {
  std::vector<Source> sources{Source{{RouterId{0}, true}, 1500}};
  for (uint16_t router = 1; router < 250; ++router) sources.push_back({{RouterId{router}, false}, 20});
  FullnessMeter meter(kCapacity);
  EXPECT_TRUE(offer(sources, meter));
  EXPECT_LT(sources[0].passed, 5 * 1500);
}

TEST(Queue, AnOngoingFlowDoesNotWaitBehindAStormOfNewOnes) {
  std::array sources{Source{{RouterId{1}, false}, 20000}, Source{{RouterId{1}, true}, 500}};
  FullnessMeter meter(kCapacity);
  offer(sources, meter);
  EXPECT_LT(sources[1].longest_wait, limits::kQueueTime / 3);
  EXPECT_LT(sources[0].longest_wait, 2 * limits::kQueueTime);
}

TEST(Queue, SteadyFlowsOfOneIngressLoseAlike) {
  for (const int flows : {2, 3, 4}) {
    std::vector sources(flows, Source{{RouterId{1}, true}, 100});
    FullnessMeter meter(100 * kPacket * 8);
    offer(sources, meter, 100 * kPacket * 8);
    for (const Source& source : sources) EXPECT_NEAR(source.passed, 500.0 / flows, 100.0 / flows);
  }
}

TEST(Queue, LargePacketsGetTheirShareOfALinkThatHoldsOnlyTwo) {
  std::vector<Source> sources{Source{{RouterId{0}, true}, 50}};
  for (uint16_t router = 1; router < 5; ++router) sources.push_back({{RouterId{router}, true}, 100, kPacket / 5});
  FullnessMeter meter(25 * kPacket * 8);
  offer(sources, meter, 25 * kPacket * 8);
  EXPECT_NEAR(sources[0].passed, 5 * 25 / 5, 5);
}

}  // namespace
}  // namespace tallymesh::link
