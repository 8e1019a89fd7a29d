#include <fmt/format.h>
#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "crypto/fast.h"
#include "wire/pair_key.h"
#include "wire/signed.h"

namespace tallymesh {
namespace {

const crypto::SecretKey kAlice({1});
const crypto::SecretKey kBob({2});

TEST(Keys, BothEndsComputeTheSameSecret) {
  EXPECT_EQ(kAlice.shared_with(kBob.public_keys().exchange), kBob.shared_with(kAlice.public_keys().exchange));
  EXPECT_FALSE(kAlice.shared_with(crypto::ExchangeKey{}));
}

TEST(Signed, ASignatureOnOneKindOfMessageDoesNotPassForAnother) {
  pb::Pardon pardon;
  pardon.set_router(7);
  const pb::Signed envelope = wire::sign(pardon, kAlice);
  EXPECT_TRUE(wire::open<pb::Pardon>(envelope, kAlice.public_key()));
  EXPECT_FALSE(wire::open<pb::Pardon>(envelope, kBob.public_key()));
  EXPECT_FALSE(wire::open<pb::Advertisement>(envelope, kAlice.public_key()));
}

TEST(ALongMac, DependsOnTheKeyOnEveryByteAndOnTrailingZeros) {
  const crypto::LongMac mac({1});
  const crypto::LongMac other({2});
  std::set<uint64_t> seen;
  for (const size_t size : {23, 24, 25, 128, 129, 130, 1500}) {
    Buffer bytes(size);
    EXPECT_TRUE(seen.insert(mac(bytes)).second);
    EXPECT_TRUE(seen.insert(other(bytes)).second);
    for (uint8_t& byte : bytes) {
      byte = 1;
      EXPECT_TRUE(seen.insert(mac(bytes)).second);
      byte = 0;
    }
  }
}

// Both ends of a segment must agree, whatever their processors. These are the authors' own vectors.
TEST(ALongMac, IsHighwayHash) {
  crypto::Secret key;
  std::iota(key.begin(), key.end(), 0);
  EXPECT_EQ(crypto::LongMac(key)({}), 0x907a'56de'22c2'6e53U);
  EXPECT_EQ(crypto::LongMac(key)(Bytes(key).first(1)), 0x7eab'43aa'c7cd'dd78U);
  Buffer longer(33);  // from which Debian 12's portable code is wrong
  std::iota(longer.begin(), longer.end(), 0);
  EXPECT_EQ(crypto::LongMac(key)(longer), 0x2c90'f73c'a031'81fcU);
}

constexpr BootId kBoot{7};

TEST(APacketsTag, CoversEveryBitAndTheLength) {
  const wire::PairKey key(*kAlice.shared_with(kBob.public_keys().exchange));
  for (const size_t size : {1, 15, 16, 17, 127, 128, 300, 800, 1500}) {
    const Buffer payload(size, 0);
    Buffer frame;
    wire::RouteHeader::put(frame, {RouterId{1}, RouterId{2}, RouterId{3}}, wire::RunId{4}, 5, wire::HeaderTime{6});
    key.seal(frame, payload, wire::Sealed::kCopy, kBoot);
    Buffer opened;
    ASSERT_EQ(key.open(*wire::Packet::parse(frame), opened, kBoot), wire::Sealed::kCopy);
    for (size_t bit = 8; bit < frame.size() * 8; ++bit) {
      frame[bit / 8] ^= 1 << bit % 8;
      ASSERT_EQ(key.open(*wire::Packet::parse(frame), opened, kBoot), wire::Sealed::kForged) << size << " " << bit;
      frame[bit / 8] ^= 1 << bit % 8;
    }
    frame.push_back(0);
    EXPECT_EQ(key.open(*wire::Packet::parse(frame), opened, kBoot), wire::Sealed::kForged);
  }
}

Buffer sealed(const Route& route, uint32_t run, uint32_t sequence, uint32_t time, wire::Sealed as) {
  Buffer frame;
  wire::RouteHeader::put(frame, route, wire::RunId{run}, sequence, wire::HeaderTime{time});
  wire::PairKey({9}).seal(frame, Buffer(32, 7), as, kBoot);
  return frame;
}

// Equal payloads would give equal ciphertexts wherever a key and a nonce came round again.
TEST(APacketsCiphertext, DiffersWithItsRunNumberTimeAndDirectionAndFromItsCopy) {
  const Route there{RouterId{1}, RouterId{2}};
  const Route back{RouterId{2}, RouterId{1}};
  std::set<std::string> seen{std::string(32, 7)};
  for (const wire::Sealed as : {wire::Sealed::kReal, wire::Sealed::kCopy}) {
    for (const Buffer& frame : {sealed(there, 1, 0, 1, as), sealed(there, 2, 0, 1, as), sealed(there, 1, 1, 1, as),
                                sealed(there, 1, wire::kSequences - 1, 1, as), sealed(there, 1, 0, 2, as),
                                sealed(there, 1, 0, UINT32_MAX, as), sealed(back, 1, 0, 1, as)}) {
      const wire::Packet packet = wire::Packet::parse(frame).value();
      EXPECT_TRUE(seen.emplace(as_text(packet.payload)).second);
      Buffer opened;
      EXPECT_EQ(wire::PairKey({9}).open(packet, opened, kBoot), as);
      EXPECT_EQ(opened, Buffer(32, 7));
    }
  }
}

TEST(APacket, OpensOnlyInTheBootThatItWasSealedFor) {
  const Buffer frame = sealed({RouterId{1}, RouterId{2}}, 1, 0, 1, wire::Sealed::kReal);
  const wire::PairKey key({9});
  Buffer opened;
  for (int turn = 0; turn < 2; ++turn) {
    EXPECT_EQ(key.open(*wire::Packet::parse(frame), opened, kBoot), wire::Sealed::kReal);
    EXPECT_EQ(key.open(*wire::Packet::parse(frame), opened, BootId{9}), wire::Sealed::kForged);
  }
}

// Test case 2 of McGrew and Viega, "The Galois/Counter Mode of Operation".
TEST(Gcm, GivesThePublishedAnswer) {
  Buffer out(16);
  const auto tag = crypto::Gcm({}).seal({}, {}, Buffer(16), out.data());
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(out, "")), "0388dace60b6a392f328c2b971b2fe78");
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(tag, "")), "ab6e47d42cec13bdf53a67b2");
}

}  // namespace
}  // namespace tallymesh
