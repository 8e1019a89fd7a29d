#include "link/queue.h"

#include <gtest/gtest.h>

namespace tallymesh::link {
namespace {

constexpr size_t kPacket = 500;
constexpr uint64_t kCapacity = 2000 * kPacket * 8;  // 2,000 packets a second

struct Source {
  Origin origin;
  int per_second;
  int admitted = 0;
};

// Offers five seconds of traffic. Returns whether the far end saw the link full around every drop.
bool offer(std::span<Source> sources, FullnessMeter& meter) {
  BufferPool pool;
  Queue queue(kCapacity, 9000, pool);
  const Buffer frame(kPacket, 1);
  std::vector<Instant> drops;
  Instant now{1h};
  for (int tick = 0; tick < 5000; ++tick) {
    now += 1ms;
    for (Source& source : sources) {
      for (int due = (tick + 1) * source.per_second / 1000 - tick * source.per_second / 1000; due > 0; --due) {
        queue.push(now, source.origin, frame, kPacket) ? void(++source.admitted) : drops.push_back(now);
      }
    }
    while (const auto parcel = queue.pop(now)) meter.add(now, parcel->data_bytes);
  }
  return std::ranges::all_of(drops, [&](Instant drop) { return meter.was_full(drop, drop + limits::kQueueTime); });
}

TEST(Queue, SendsNoMoreThanTheCapacityAndTheFarEndSeesWhy) {
  std::array sources{Source{{RouterId{1}}, 3000}};
  FullnessMeter meter(kCapacity);
  EXPECT_TRUE(offer(sources, meter));
  EXPECT_NEAR(sources[0].admitted, 5 * 2000, 250);
}

TEST(Queue, AHalfEmptyLinkIsNeverSeenFull) {
  std::array sources{Source{{RouterId{1}}, 1000}};
  FullnessMeter meter(kCapacity);
  offer(sources, meter);
  EXPECT_EQ(sources[0].admitted, 5000);
  EXPECT_FALSE(meter.was_full(Instant(), Instant::max()));
}

TEST(Queue, AFloodFromOneIngressCostsAModestOneNothing) {
  std::array sources{Source{{RouterId{1}}, 20000}, Source{{RouterId{2}}, 500}};
  FullnessMeter meter(kCapacity);
  offer(sources, meter);
  EXPECT_EQ(sources[1].admitted, 5 * 500);
}

TEST(Queue, AStormOfNewFlowsDoesNotStarveTheOngoingOnesOfTheSameIngress) {
  std::array sources{Source{{RouterId{1}, false}, 20000}, Source{{RouterId{1}, true}, 1000}};
  FullnessMeter meter(kCapacity);
  offer(sources, meter);
  EXPECT_EQ(sources[1].admitted, 5 * 1000);
}

}  // namespace
}  // namespace tallymesh::link
