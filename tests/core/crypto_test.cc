#include <gtest/gtest.h>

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

TEST(Seal, CoversEveryBitAndTheLengthOfAPacket) {
  const wire::PairKey key(*kAlice.shared_with(kBob.public_keys().exchange));
  for (const size_t size : {1, 15, 16, 17, 127, 128, 300, 800, 1500}) {
    const Buffer payload(size, 0);
    Buffer frame;
    wire::Stamp::put(frame, {RouterId{1}, RouterId{2}, RouterId{3}}, wire::RunId{4}, 5, wire::StampTime{6});
    put(frame, key.seal(frame, payload, wire::Sealed::kCopy));
    append(frame, payload);
    ASSERT_EQ(key.check(*wire::Packet::parse(frame)), wire::Sealed::kCopy);
    for (size_t bit = 16; bit < frame.size() * 8; ++bit) {
      frame[bit / 8] ^= 1 << bit % 8;
      ASSERT_EQ(key.check(*wire::Packet::parse(frame)), wire::Sealed::kForged) << size << " " << bit;
      frame[bit / 8] ^= 1 << bit % 8;
    }
    frame.push_back(0);
    EXPECT_EQ(key.check(*wire::Packet::parse(frame)), wire::Sealed::kForged);
  }
}

TEST(Gmac, DependsOnTheNonceAndOnEveryByte) {
  const crypto::Gmac mac({3});
  Buffer bytes(2000, 7);
  const auto tag = mac(1, bytes);
  EXPECT_TRUE(mac.check(1, bytes, tag));
  EXPECT_FALSE(mac.check(2, bytes, tag));
  for (uint8_t& byte : bytes) {
    byte ^= 1;
    ASSERT_FALSE(mac.check(1, bytes, tag));
    byte ^= 1;
  }
}

}  // namespace
}  // namespace tallymesh
