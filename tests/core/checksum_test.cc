#include <gtest/gtest.h>

#include <random>

#include "wire/ip.h"

namespace tallymesh {
namespace {

uint16_t checksum_word_by_word(Bytes bytes) {
  uint32_t sum = 0;
  for (size_t at = 0; at < bytes.size(); ++at) {
    sum += bytes[at] << at % 2 * 8;
    sum = (sum & 0xffff) + (sum >> 16);
  }
  return static_cast<uint16_t>(~sum);
}

TEST(TheInternetChecksum, IsTheSumOfTheWordsAtEveryLengthAndAlignment) {
  Buffer mixed(70'000);
  std::ranges::generate(mixed, std::mt19937(1));
  for (const Buffer& bytes : {mixed, Buffer(mixed.size(), 0xff)}) {
    for (size_t size = 0; size + 7 < bytes.size(); size += size < 300 ? 1 : 997) {
      const Bytes some = Bytes(bytes).subspan(size % 7, size);
      ASSERT_EQ(wire::internet_checksum(some), checksum_word_by_word(some)) << size;
    }
  }
}

}  // namespace
}  // namespace tallymesh
