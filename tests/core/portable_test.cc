// Routers on other processors must compute the very bytes that these do.
#include "crypto/portable.h"

#include <gtest/gtest.h>

namespace tallymesh::crypto {
namespace {

// Calls with a new key, and a text of each length up to a jumbo frame's, and of some up to a train's.
void for_each_length(auto check) {
  Random random({2});
  Buffer all;
  while (all.size() < 70'000) append(all, random.secret());
  for (size_t size = 0; size <= 1 << 16 && !testing::Test::HasFailure(); size += size < 9216 ? 1 : 251) {
    const Bytes part = Bytes(all).subspan(random.below(all.size() - size), size);
    check(random.secret(), Buffer(part.begin(), part.end()), random);
  }
}

TEST(ThePortableCode, HasTheQuickestGhashsValues) {
  for_each_length([](const Secret& key, const Buffer& text, Random& random) {
    const UniversalHash::Value before{random(), random()};
    EXPECT_EQ(PortableGhash(key)(text, before), UniversalHash(key)(text, before)) << text.size();
  });
}

TEST(ThePortableCode, ExpectsTheQuickestLongMacsValues) { EXPECT_TRUE(has_true_long_mac()); }

TEST(ThePortableCode, SealsAsTheQuickestDoesAndOpensWhatThatSealed) {
  for_each_length([](const Secret& key, const Buffer& text, Random& random) {
    const auto nonce = load<Gcm::Nonce>(random.secret().data());
    const Buffer header(random.below(300), static_cast<uint8_t>(random()));
    Buffer sealed(text.size());
    const Gcm::Tag tag = Gcm(key).seal(nonce, header, text, sealed.data());
    const PortableGcm portable(key);
    Buffer in_place = text;
    EXPECT_EQ(portable.encrypt(nonce, header, in_place, in_place.data()), tag) << text.size();
    EXPECT_EQ(in_place, sealed);
    EXPECT_EQ(portable.decrypt(nonce, header, in_place, in_place.data()), tag) << text.size();
    EXPECT_EQ(in_place, text);
  });
}

}  // namespace
}  // namespace tallymesh::crypto
