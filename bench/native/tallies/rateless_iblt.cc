#include "tallies/rateless_iblt.h"

#include <algorithm>
#include <cmath>

namespace tallymesh::bench {
namespace {

// SplitMix64's finaliser. The items are keyed already.
uint64_t mix(uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

uint64_t item_in(const Symbol& symbol) { return symbol.count < 0 ? -symbol.sum : symbol.sum; }

bool is_pure(Symbol symbol) {
  if (std::abs(symbol.count) != 1) return false;
  symbol.add(item_in(symbol), -symbol.count);
  return symbol.is_empty();
}

class Decoder {
 public:
  void add(Symbol difference) {
    const size_t index = symbols_.size();
    for (auto& [walk, sign] : peeled_) {
      if (walk.index == index) difference.add(walk.item, -sign), walk.step();
    }
    symbols_.push_back(difference);
    for (std::vector<size_t> touched = {index}; !touched.empty();) {
      const Symbol symbol = symbols_[touched.back()];
      touched.pop_back();
      if (is_pure(symbol)) peel(item_in(symbol), symbol.count, touched);
    }
    result.symbols = symbols_.size();
  }

  // Every item enters the first symbol.
  bool is_done() const { return !symbols_.empty() && symbols_[0].is_empty(); }

  Reconciliation result;

 private:
  void peel(uint64_t item, int sign, std::vector<size_t>& touched) {
    (sign > 0 ? result.only_ours : result.only_theirs).push_back(item);
    Walk walk(item);
    for (; walk.index < symbols_.size(); walk.step()) {
      symbols_[walk.index].add(item, -sign);
      touched.push_back(walk.index);
    }
    peeled_.emplace_back(walk, sign);
  }

  std::vector<Symbol> symbols_;
  std::vector<std::pair<Walk, int>> peeled_;
};

}  // namespace

void Symbol::add(uint64_t item, int sign) {
  sum += item * static_cast<uint64_t>(sign);
  check += static_cast<uint32_t>(mix(item)) * static_cast<uint32_t>(sign);
  count = static_cast<int16_t>(count + sign);
}

void Walk::step() {
  state = mix(state + 0x9e3779b97f4a7c15);
  const double uniform = static_cast<double>((state >> 11) + 1) * 0x1p-53;
  const double gap = std::ceil((static_cast<double>(index) + 1.5) * (1 / std::sqrt(uniform) - 1));
  index += static_cast<size_t>(std::clamp(gap, 1.0, 1e15));
}

const Symbol& Encoder::symbol(size_t index) {
  if (index < symbols_.size()) return symbols_[index];
  symbols_.resize(2 * index + 1);
  for (Walk& walk : walks_) {
    for (; walk.index < symbols_.size(); walk.step()) symbols_[walk.index].add(walk.item, 1);
  }
  return symbols_[index];
}

Reconciliation reconcile(Encoder ours, Encoder theirs) {
  Decoder decoder;
  for (size_t index = 0; !decoder.is_done(); ++index) {
    const Symbol& a = ours.symbol(index);
    const Symbol& b = theirs.symbol(index);
    decoder.add({a.sum - b.sum, a.check - b.check, static_cast<int16_t>(a.count - b.count)});
  }
  return decoder.result;
}

}  // namespace tallymesh::bench
