// A rateless invertible Bloom lookup table (Yang, Gilad and Alizadeh, 2024) over 8-byte keyed fingerprints. One end
// sends coded symbols until the other, having subtracted its own, can peel off every difference.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace tallymesh::bench {

// Sums, not XOR, so that a doubled packet does not cancel.
struct Symbol {
  static constexpr size_t kWireBytes = 8 + 4 + 2;
  uint64_t sum = 0;
  uint32_t check = 0;
  int16_t count = 0;

  void add(uint64_t item, int sign);
  bool is_empty() const { return sum == 0 && check == 0 && count == 0; }
};

// The symbols that one item enters: symbol i with probability 1 / (1 + i / 2).
struct Walk {
  explicit Walk(uint64_t of) : item(of), state(of) {}
  void step();

  uint64_t item;
  uint64_t state;
  size_t index = 0;
};

class Encoder {
 public:
  explicit Encoder(std::span<const uint64_t> items) : walks_(items.begin(), items.end()) {}
  // Symbols are made in batches that double, which is cheaper than keeping the items in a heap.
  const Symbol& symbol(size_t index);

 private:
  std::vector<Walk> walks_;
  std::vector<Symbol> symbols_;
};

struct Reconciliation {
  std::vector<uint64_t> only_ours;
  std::vector<uint64_t> only_theirs;
  size_t symbols = 0;  // the fewest that sufficed
};

Reconciliation reconcile(Encoder ours, Encoder theirs);

}  // namespace tallymesh::bench
