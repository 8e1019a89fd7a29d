// A universal hash of short inputs. No tag may rest on it. UMAC's NH (Black and others, 1999) shortens an input to two
// words, and multiply-shift (Dietzfelbinger, 1996) hashes those with its length. Two inputs that differ agree in any n
// bits with a chance of at most 2^-n + 2^-64, whoever chose them. As for UniversalHash, that holds only as long as no
// output is revealed. Timing may show a little of where a table puts an input, so a table needs a key of its own.
#pragma once

#include "base/codec.h"
#include "base/invariant.h"
#include "crypto/keys.h"

namespace tallymesh::crypto {

template <size_t kMostBytes>
class ShortHash {
 public:
  explicit ShortHash(const Secret& key) {
    Random random(key);
    for (Wide& factor : factors_) factor = load<Wide>(random.secret().data());
    for (Pair& pair : offsets_) pair = {random(), random()};
  }

  // `label` is a part of the input.
  uint64_t operator()(Bytes bytes, uint32_t label = 0) const {
    INVARIANT(bytes.size() <= kMostBytes);
    const auto [low, high] = bytes.size() > sizeof(Pair) ? shortened(bytes) : as_pair(bytes);
    const Wide sum = factors_[0] + factors_[1] * (bytes.size() << 32 | label) + factors_[2] * low + factors_[3] * high;
    return static_cast<uint64_t>(sum >> 64);
  }

 private:
  using Wide = __uint128_t;
  using Pair = std::array<uint64_t, 2>;

  // In place of padding, the last part of an input overlaps the one before. Inputs of one length still differ.
  static Pair as_pair(Bytes bytes) {
    if (bytes.size() >= 8) return {load<uint64_t>(bytes.data()), load<uint64_t>(bytes.last(8).data())};
    uint64_t word = 0;
    for (const uint8_t byte : bytes) word = word << 8 | byte;
    return {word, 0};
  }

  Pair shortened(Bytes bytes) const {
    const auto product = [](const uint8_t* words, const Pair& offset) {
      return Wide{load<uint64_t>(words) + offset[0]} * (load<uint64_t>(words + 8) + offset[1]);
    };
    const uint8_t* last = bytes.last(sizeof(Pair)).data();
    const Pair* offset = offsets_.data();
    Wide sum = product(last, *offset);
    for (const uint8_t* at = bytes.data(); at < last; at += sizeof(Pair)) sum += product(at, *++offset);
    return {static_cast<uint64_t>(sum), static_cast<uint64_t>(sum >> 64)};
  }

  std::array<Wide, 4> factors_{};
  std::array<Pair, kMostBytes / sizeof(Pair) + 1> offsets_{};
};

}  // namespace tallymesh::crypto
