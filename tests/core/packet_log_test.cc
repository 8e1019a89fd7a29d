#include "dataplane/count/packet_log.h"

#include <gtest/gtest.h>

#include <set>

#include "base/limits.h"

namespace tallymesh::count {
namespace {

constexpr RouterId kUpstream{1};

class APacketLog : public testing::Test {
 protected:
  wire::Packet packet(uint32_t sequence, Duration ahead = 0s, uint8_t content = 0) {
    Buffer& frame = frames_.emplace_back();
    wire::RouteHeader::put(frame, {kUpstream, RouterId{2}, RouterId{3}}, wire::RunId{1}, sequence,
                           wire::header_time(clock_.mesh() + ahead));
    frame.resize(frame.size() + 100, content);
    return wire::Packet::parse(frame).value();
  }
  void wait(Duration time) {
    clock_.advance(clock_.now() + time);
    log_.poll();
  }

  Clock clock_{Instant(1h), MeshTime(1'800'000'000s)};
  PacketLog log_{clock_, crypto::Random({1}).secret(), 8s};
  std::vector<Buffer> frames_;
};

// Else a router far along a route could hold a packet for a second, and no trace would show it.
TEST_F(APacketLog, RemembersAnyAgeUpToTheLongestLifetime) {
  log_.took(kUpstream, packet(1, -limits::kLongestLifetime));
  EXPECT_NEAR(log_.account(kUpstream, packet(1, -limits::kLongestLifetime)).age_ms, limits::kLongestLifetime / 1ms, 16);
}

// Else one neighbour's early route header would make the router deny that second's packets to all its neighbours.
TEST_F(APacketLog, KeepsASecondThoughTheClockIsSlewedBackJustAsItOpens) {
  constexpr Duration kHorizon = limits::kLongestLifetime + limits::kLargestSkew;
  wait(4s - kHorizon);
  ASSERT_TRUE(log_.took(RouterId{9}, packet(1, kHorizon)).is_logged);
  clock_.adjust(-limits::kSlewPerPeriod);
  wait(1ms);
  wait(4s);
  log_.took(kUpstream, packet(2));
  EXPECT_FALSE(log_.account(kUpstream, packet(2)).blind);
  EXPECT_EQ(log_.account(kUpstream, packet(2)).took, 1);
}

TEST_F(APacketLog, CountsTwinsAndTellsAnAlteredPacketFromItsOriginal) {
  log_.took(kUpstream, packet(1));
  log_.took(kUpstream, packet(1));
  log_.took(kUpstream, packet(1, 0s, 7));
  log_.lost(kUpstream, packet(1), PacketLog::Fate::kOverflow);
  EXPECT_EQ(log_.account(kUpstream, packet(1).header).took, 3);
  EXPECT_EQ(log_.account(kUpstream, packet(1).header).others(), 2);
  EXPECT_EQ(log_.account(kUpstream, packet(1)).took, 2);
  EXPECT_EQ(log_.account(kUpstream, packet(2).header).took, 0);
  EXPECT_FALSE(log_.account(kUpstream, packet(2).header).blind);
}

TEST_F(APacketLog, KeepsApartWhatEachNeighbourSent) {
  constexpr RouterId kOther{2};
  for (const RouterId from : {kUpstream, kOther, kOther}) log_.took(from, packet(1));
  log_.lost(kOther, packet(1), PacketLog::Fate::kOverflow);
  EXPECT_EQ(log_.account(kUpstream, packet(1)).took, 1);
  EXPECT_EQ(log_.account(kUpstream, packet(1)).others(), 1);
  EXPECT_EQ(log_.account(kOther, packet(1).header).took, 2);
  EXPECT_EQ(log_.account(kOther, packet(1).header).others(), 1);
  EXPECT_EQ(log_.account(RouterId{3}, packet(1).header).took, 0);
}

TEST_F(APacketLog, NoticesAnyChangedByteAndAddedZeroInALongPacket) {
  const Bytes start = packet(1).bytes;
  Buffer frame(start.begin(), start.end());
  frame.resize(1001);
  const auto took = [&] { return log_.account(kUpstream, wire::Packet::parse(frame).value()).took; };
  log_.took(kUpstream, wire::Packet::parse(frame).value());
  for (uint8_t& byte : std::span(frame).subspan(packet(1).header.bytes.size())) {
    ++byte;
    ASSERT_EQ(took(), 0);
    --byte;
  }
  EXPECT_EQ(took(), 1);
  frame.push_back(0);
  EXPECT_EQ(took(), 0);
}

TEST_F(APacketLog, CountsAlikeInBlocksThatAreSortedAndInTheOneThatIsNot) {
  constexpr uint32_t kPackets = 3 * limits::kLogBlock + 100;
  for (uint32_t sequence = 0; sequence < kPackets; ++sequence) {
    const wire::Packet twin = packet(kPackets, 0s, sequence % 4);
    log_.took(kUpstream, packet(sequence));
    log_.took(kUpstream, twin);
    if (sequence % 2 == 0) log_.lost(kUpstream, twin, PacketLog::Fate::kOverflow);
  }
  for (uint32_t sequence = 0; sequence < kPackets; ++sequence) {
    ASSERT_EQ(log_.account(kUpstream, packet(sequence).header).others(), 1);
  }
  EXPECT_EQ(log_.account(kUpstream, packet(kPackets).header).took, kPackets);
  EXPECT_EQ(log_.account(kUpstream, packet(kPackets).header).others(), kPackets / 2);
  EXPECT_EQ(log_.account(kUpstream, packet(kPackets, 0s, 1)).others(), kPackets / 4);
  EXPECT_EQ(log_.account(kUpstream, packet(kPackets + 1).header).took, 0);
}

TEST_F(APacketLog, NoticesEveryFlippedBitAndAddedZeroUnderAnyRandomKey) {
  const wire::Packet original = packet(1);
  std::vector<Buffer> variants(original.bytes.size() * 8, Buffer(original.bytes.begin(), original.bytes.end()));
  for (size_t bit = 0; bit < variants.size(); ++bit) variants[bit][bit / 8] ^= 1U << bit % 8;
  variants.emplace_back(original.bytes.begin(), original.bytes.end()).push_back(0);

  crypto::Random random({2});
  for (int key = 0; key < 32; ++key) {
    PacketLog log(clock_, random.secret(), 8s);
    log.took(kUpstream, original);
    ASSERT_EQ(log.account(kUpstream, original).took, 1);
    for (const Buffer& bytes : variants) {
      const auto variant = wire::Packet::parse(bytes);
      if (!variant) continue;
      ASSERT_EQ(log.account(kUpstream, *variant).took, 0);
      ASSERT_EQ(log.account(kUpstream, variant->header).took,
                std::ranges::equal(variant->header.bytes, original.header.bytes));
    }
  }
}

TEST_F(APacketLog, NeverDeniesAPacketThatItTookWhateverItsHeaderAndTheClockDo) {
  std::vector<wire::Packet> taken;
  for (const Duration step : {0s, 1s, 20s, -3600s, 1s, 3600s, -15s, 5s}) {
    clock_.adjust(step);
    for (const Duration ahead : {-3600s, -20s, -8s, -1s, 0s, 2s, 3s, 20s, 3600s}) {
      log_.took(kUpstream, taken.emplace_back(packet(taken.size(), ahead)));
    }
    wait(1s);
    for (const wire::Packet& one : taken) {
      const auto account = log_.account(kUpstream, one.header);
      ASSERT_TRUE(account.blind || account.took == 1) << one.header.sequence;
    }
  }
}

TEST_F(APacketLog, SeesAgainAtOnceWhenAClockThatWasAheadIsSetRight) {
  clock_.adjust(1h);
  log_.took(kUpstream, packet(1));
  wait(20s);
  clock_.adjust(-1h);
  wait(1s);
  log_.took(kUpstream, packet(2));
  EXPECT_EQ(log_.account(kUpstream, packet(2).header).took, 1);
}

TEST_F(APacketLog, SaysNothingOfWhatCrossedALinkBeforeTheNeighbourRebooted) {
  const wire::Packet before = packet(1);
  log_.took(kUpstream, before);
  log_.on_reboot(kUpstream);
  wait(2s);
  EXPECT_TRUE(log_.is_blind_to(kUpstream, before.header));
  EXPECT_FALSE(log_.is_blind_to(kUpstream, packet(2).header));
}

}  // namespace
}  // namespace tallymesh::count
