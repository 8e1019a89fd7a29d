#include "daemon/net/tcp_offload.h"

#include <gtest/gtest.h>

#include <random>

#include "base/codec.h"

namespace tallymesh {
namespace {

constexpr uint8_t kAck = 0x10;
constexpr uint8_t kPush = 0x08;

// Written apart from the code under test, a byte at a time.
void put_checksum(Buffer& packet, size_t at, size_t from, size_t to, uint32_t sum = 0) {
  for (size_t i = from; i < to; ++i) sum += packet[i] << (i % 2 ? 0 : 8);
  while (sum >> 16) sum = (sum & 0xffff) + (sum >> 16);
  store(&packet[at], __builtin_bswap16(~sum));
}

struct Segment {
  bool ipv6 = false;
  uint16_t id = 0;
  uint32_t sequence = 0;
  uint16_t payload = 0;
  uint8_t flags = kAck;
  uint8_t tos = 0;

  Buffer bytes() const {
    Buffer packet = ipv6 ? Buffer{0x60, tos, 0, 0, 0, 0, 6, 64} : Buffer{0x45, tos, 0, 0, 0, 0, 0x40, 0, 64, 6, 0, 0};
    const size_t addresses = packet.size();
    for (uint8_t byte = 0; byte < (ipv6 ? 32 : 8); ++byte) packet.push_back(200 + byte);
    const size_t tcp = packet.size();
    append(packet, Buffer{1, 2, 3, 4, 0, 0, 0, 0, 9, 9, 9, 9, 0x60, flags, 7, 7, 0, 0, 0, 0, 1, 1, 1, 0});
    store(&packet[tcp + 4], __builtin_bswap32(sequence));
    for (uint32_t i = 0; i < payload; ++i) packet.push_back((sequence + i) * 31 % 251);
    store(&packet[ipv6 ? 4 : 2], __builtin_bswap16(packet.size() - (ipv6 ? tcp : 0)));
    put_checksum(packet, tcp + 16, addresses, packet.size(), 6 + packet.size() - tcp);
    if (ipv6) return packet;
    store(&packet[4], __builtin_bswap16(id));
    put_checksum(packet, 10, 0, tcp);
    return packet;
  }
};

// Both the id and the sequence number wrap.
std::vector<Buffer> train(bool ipv6, uint16_t segments, uint16_t size) {
  std::vector<Buffer> packets;
  for (uint16_t n = 0; n < segments; ++n) {
    packets.push_back(Segment{ipv6, static_cast<uint16_t>(65534 + n), UINT32_MAX - size + n * size, size}.bytes());
  }
  return packets;
}

std::vector<Buffer> coalesce(const std::vector<Buffer>& packets) {
  std::vector<Buffer> writes;
  Coalescer coalescer([&](Bytes bytes) { writes.emplace_back(bytes.begin(), bytes.end()); });
  for (const Buffer& packet : packets) coalescer.add(packet);
  coalescer.flush();
  return writes;
}

std::vector<Buffer> segment(std::vector<Buffer> reads) {
  std::vector<Buffer> packets;
  Segmenter segmenter;
  for (Buffer& read : reads) {
    segmenter.take(read);
    for (Bytes packet; !(packet = segmenter.next()).empty();) packets.emplace_back(packet.begin(), packet.end());
  }
  return packets;
}

TEST(TcpOffload, JoinsATrainAndCutsItIntoTheSameBytes) {
  for (const bool ipv6 : {false, true}) {
    std::vector<Buffer> packets = train(ipv6, 5, 1001);
    packets.push_back(Segment{ipv6, 3, UINT32_MAX + 4 * 1001U, 77, kAck | kPush}.bytes());
    EXPECT_EQ(coalesce(packets).size(), 1);
    EXPECT_EQ(segment(coalesce(packets)), packets);
  }
}

TEST(TcpOffload, CutsATrainThatANetworkCardHasJoinedAndChecked) {
  for (const bool ipv6 : {false, true}) {
    const std::vector<Buffer> packets = train(ipv6, 5, 1001);
    Buffer read = coalesce(packets).at(0);
    const auto joined = load<OffloadHeader>(read.data());
    store<uint16_t>(&read[sizeof joined + joined.checksum_start + joined.checksum_offset], 0x1234);
    store(read.data(), OffloadHeader{OffloadHeader::Flags::kChecked, joined.kind, 0, joined.segment_size});
    EXPECT_EQ(segment({read}), packets);
  }
}

TEST(TcpOffload, JoinsNoMoreThanAnIpPacketHolds) {
  const std::vector<Buffer> packets = train(false, 100, 1400);
  EXPECT_EQ(coalesce(packets).size(), 3);
  EXPECT_EQ(segment(coalesce(packets)), packets);
}

TEST(TcpOffload, JoinsNoSegmentsThatTheKernelWouldCutOtherwise) {
  EXPECT_EQ(coalesce(train(true, 5, 7)).size(), 5);
  EXPECT_EQ(coalesce(train(true, 5, 8)).size(), 1);
}

TEST(TcpOffload, PassesEveryDamagedSegmentOnAsItCame) {
  for (const bool ipv6 : {false, true}) {
    const std::vector<Buffer> sound = train(ipv6, 3, 40);
    for (size_t bit = 0; bit < 8 * sound[1].size(); ++bit) {
      std::vector<Buffer> packets = sound;
      packets[1][bit / 8] ^= 1 << bit % 8;
      ASSERT_EQ(segment(coalesce(packets)), packets) << bit;
    }
  }
}

TEST(TcpOffload, KeepsTheBytesAndOrderOfAnyMixOfSegments) {
  std::mt19937 random(1);
  const auto rarely = [&] { return random() % 16 == 0; };
  std::vector<Buffer> packets;
  for (Segment next; packets.size() < 5000; ++next.id, next.sequence += next.payload) {
    next.ipv6 ^= rarely();
    next.id += rarely();
    next.sequence += rarely();
    next.payload = rarely() ? random() % 200 : 100;
    next.flags = rarely() ? random() : kAck;
    next.tos = rarely() ? 3 : 2;
    packets.push_back(next.bytes());
  }
  EXPECT_LT(coalesce(packets).size(), packets.size() * 3 / 4);
  EXPECT_EQ(segment(coalesce(packets)), packets);
}

TEST(TcpOffload, GivesNoPacketForAHeaderThatPointsOutsideIt) {
  const Buffer sound = coalesce(train(false, 2, 100))[0];
  for (const auto kind : {OffloadHeader::Kind::kPlain, OffloadHeader::Kind::kTcp4}) {
    Buffer read = sound;
    store(read.data(), OffloadHeader{OffloadHeader::Flags::kNeedsChecksum, kind, 0, 100, 240, 16});
    EXPECT_TRUE(segment({read}).empty());
  }
}

}  // namespace
}  // namespace tallymesh
