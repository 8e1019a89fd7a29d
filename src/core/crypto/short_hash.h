// A strongly universal hash of short inputs, for tables and logs that never leave the router: multiply-shift on a
// vector of words (Dietzfelbinger, 1996). Two inputs that differ agree in any n bits with a chance of 2^-n, whoever
// chose them. As for UniversalHash, that holds only as long as no output is revealed.
#pragma once

#include <cassert>

#include "base/codec.h"
#include "crypto/keys.h"

namespace tallymesh::crypto {

template <size_t kMostBytes>
class ShortHash {
 public:
  explicit ShortHash(const Secret& key) {
    Random random(key);
    for (Wide& factor : factors_) factor = load<Wide>(random.secret().data());
  }

  // `label` is a part of the input.
  uint64_t operator()(Bytes bytes, uint32_t label = 0) const {
    assert(bytes.size() <= kMostBytes);
    Wide sum = factors_[0] + factors_[1] * (bytes.size() << 32 | label) + factors_[2] * last_word(bytes);
    for (size_t word = 0; (word + 1) * kWord < bytes.size(); ++word)
      sum += factors_[3 + word] * load<uint64_t>(&bytes[word * kWord]);
    return static_cast<uint64_t>(sum >> 64);
  }

 private:
  using Wide = __uint128_t;
  static constexpr size_t kWord = sizeof(uint64_t);

  // It may overlap the one before.
  static uint64_t last_word(Bytes bytes) {
    if (bytes.size() >= kWord) return load<uint64_t>(bytes.last(kWord).data());
    uint64_t word = 0;
    for (const uint8_t byte : bytes) word = word << 8 | byte;
    return word;
  }

  std::array<Wide, 3 + kMostBytes / kWord> factors_{};
};

}  // namespace tallymesh::crypto
