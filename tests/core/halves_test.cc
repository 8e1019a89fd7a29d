#include "forward/halves.h"

#include <gmock/gmock.h>

#include "core/chain.h"
#include "known_bug.h"

namespace tallymesh::forward {
namespace {

class AnEgress : public testing::Test {
 protected:
  // Whether that completes the packet.
  bool gets(uint16_t ingress, uint32_t packet, Half half) {
    Buffer frame;
    wire::Stamp::put(frame, {RouterId{ingress}, RouterId{1000}}, wire::RunId{7},
                     2 * packet + static_cast<uint32_t>(half), wire::stamp_time(now_));
    return !halves_.join(wire::Stamp::parse(frame).value(), half_of(packet_, half), now_).empty();
  }

  size_t joins(uint16_t ingresses, uint32_t packets, Half half) {
    size_t joined = 0;
    for (uint32_t packet = 0; packet < packets; ++packet) {
      for (uint16_t ingress = 0; ingress < ingresses; ++ingress) joined += gets(ingress, packet, half);
    }
    return joined;
  }

  const Buffer packet_ = Buffer(8900, 0x45);
  MeshTime now_{1'700'000'000s};
  Halves halves_;
};

TEST_F(AnEgress, KeepsNoMoreHalvesForManyIngressesThanForTwo) {
  joins(100, 300, Half::kFirst);
  gets(100, 0, Half::kFirst);
  EXPECT_TRUE(gets(100, 0, Half::kSecond)) << "of an ingress whose halves come in order";
  EXPECT_LE(joins(100, 300, Half::kSecond) * packet_.size() / 2, 2 * limits::kWindowBytes);
}

TEST_F(AnEgress, JoinsNoHalfToItsDouble) {
  gets(0, 0, Half::kFirst);
  EXPECT_FALSE(gets(0, 0, Half::kFirst));
  EXPECT_TRUE(gets(0, 0, Half::kSecond));
}

TEST_F(AnEgress, ForgetsItsHalvesWhenItsClockIsSteppedBack) {
  joins(1, 8000, Half::kFirst);
  now_ -= 1h;
  gets(0, 0, Half::kFirst);
  EXPECT_TRUE(gets(0, 0, Half::kSecond));
}

// What 2 Gbit/s come to, if a router on the way holds each second half for 0.4 s.
TEST_F(AnEgress, JoinsAllHalvesOfAFastIngress) {
  constexpr uint32_t kPackets = 11'000;
  joins(1, kPackets, Half::kFirst);
  const size_t joined = joins(1, kPackets, Half::kSecond);
  EXPECT_GT(joined, 7000);
  known_bug("swapped-halves", [&] { EXPECT_EQ(joined, kPackets); });
}

TEST(TheHalvesOfAPacket, AreJoinedAtTheEndOfARunToo) {
  const Buffer packet{0x45, 1, 2, 3};
  audit::Chain chain(2);
  const Route route = chain.whole();
  Buffer frame;
  const auto stamp = [&] {
    frame.clear();
    chain[0].auditor.ingress.stamp(frame, route, {});
  };
  for (uint32_t sent = 0; sent < wire::kSequences - 1; ++sent) stamp();
  chain.clock.advance(chain.clock.now() + 1ms);
  Halves halves;
  Bytes whole;
  for (const Half half : {Half::kFirst, Half::kSecond}) {
    stamp();
    whole = halves.join(*wire::Stamp::parse(frame), half_of(packet, half), chain.clock.mesh());
  }
  EXPECT_THAT(whole, testing::ElementsAreArray(packet));
}

}  // namespace
}  // namespace tallymesh::forward
