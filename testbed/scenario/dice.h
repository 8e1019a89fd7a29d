// Cheap, repeatable randomness for traffic and faults. It is no secret: routers use crypto::Random.
#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <span>
#include <vector>

namespace tallymesh::scenario {

// SplitMix64 (Steele, Lea and Flood, 2014). Meets UniformRandomBitGenerator.
class Dice {
 public:
  using result_type = uint64_t;
  explicit Dice(uint64_t seed) : state_(seed) {}

  uint64_t operator()() {
    uint64_t z = state_ += 0x9e3779b97f4a7c15;
    z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9;
    z = (z ^ (z >> 27)) * 0x94d049bb133111eb;
    return z ^ (z >> 31);
  }
  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return UINT64_MAX; }

  uint64_t below(uint64_t bound) { return (static_cast<__uint128_t>((*this)()) * bound) >> 64; }
  double unit() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }
  double between(double low, double high) { return low + (high - low) * unit(); }
  bool chance(double probability) { return probability > 0 && unit() < probability; }
  double exponential() { return -std::log(1 - unit()); }

 private:
  uint64_t state_;
};

// Draws positions in proportion to their weights, in constant time (Walker's alias method).
class WeightedChoice {
 public:
  WeightedChoice() = default;
  explicit WeightedChoice(std::span<const double> weights);

  size_t operator()(Dice& dice) const {
    const uint64_t roll = dice();
    const size_t column = ((roll >> 32) * columns_.size()) >> 32;
    const std::array<size_t, 2> choices{columns_[column].alias, column};  // a branch could not be predicted
    return choices[static_cast<uint32_t>(roll) < columns_[column].keep];
  }

  // Before this many draws. Where routers share a core the table is cold, and to fetch it whole costs a few misses.
  void expect(double draws) const {
    constexpr size_t kColumnsPerLine = 64 / sizeof(Column);
    if (draws * kColumnsPerLine * kColumnsPerLine < static_cast<double>(columns_.size())) return;
    for (size_t column = 0; column < columns_.size(); column += kColumnsPerLine) {
      [[maybe_unused]] const volatile uint32_t touched = columns_[column].keep;
    }
  }

 private:
  struct Column {
    uint32_t keep = 0;  // out of 2^32
    uint32_t alias = 0;
  };
  std::vector<Column> columns_;
};

// Shares in proportion to 1 / rank^skew, which add up to 1.
std::vector<double> zipf_shares(size_t count, double skew);

}  // namespace tallymesh::scenario
