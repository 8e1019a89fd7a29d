// A hash map for tables that each packet searches with cold caches. It is probed linearly and a third stays free, so a
// key mostly lies where expect() has fetched. A HashMap first reads which of 16 slots to look in, and then misses the
// cache again. Use that for all else: this takes more memory, and trusts whoever chooses its keys.
#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "base/prefetch.h"

namespace tallymesh {

// It goes by the hash's top bits. Values move when a key is added or erased.
template <typename Key, typename Value, typename Hash>
class ProbedMap {
 public:
  // See base/prefetch.h.
  void prefetch(const Key& key) const {
    if (!slots_.empty()) prefetch_memory(&slots_[primary_of(key)], std::min(2 * sizeof(Slot), kCacheLine));
  }
  // Null if it is not there.
  const Value* find(const Key& key) const {
    if (slots_.empty()) return nullptr;
    const Slot& slot = slots_[place_of(key)];
    return slot ? &slot->second : nullptr;
  }
  Value& operator[](const Key& key) {
    if (3 * (size_ + 1) > 2 * slots_.size() && !find(key)) grow();
    Slot& slot = slots_[place_of(key)];
    if (!slot) slot.emplace(key, Value()), ++size_;
    return slot->second;
  }
  // Whatever a search would no longer reach moves into the gap (Knuth's Algorithm R).
  void erase(const Key& key) {
    if (!find(key)) return;
    size_t gap = place_of(key);
    for (size_t at = wrapped(gap + 1); slots_[at]; at = wrapped(at + 1)) {
      if (wrapped(at - primary_of(slots_[at]->first)) >= wrapped(at - gap))
        slots_[std::exchange(gap, at)] = std::move(slots_[at]);
    }
    slots_[gap].reset();
    --size_;
  }

 private:
  using Slot = std::optional<std::pair<Key, Value>>;

  size_t wrapped(size_t place) const { return place & ((size_t{1} << bits_) - 1); }
  size_t primary_of(const Key& key) const { return Hash()(key) >> (64 - bits_); }
  // A free one if it is not there.
  size_t place_of(const Key& key) const {
    size_t at = primary_of(key);
    while (slots_[at] && !(slots_[at]->first == key)) at = wrapped(at + 1);
    return at;
  }
  void grow() {
    bits_ = slots_.empty() ? 2 : bits_ + 1;
    if (slots_.empty()) size_ = 0;  // it may have been moved from
    for (Slot& old : std::exchange(slots_, std::vector<Slot>(size_t{1} << bits_))) {
      if (old) slots_[place_of(old->first)] = std::move(old);
    }
  }

  std::vector<Slot> slots_;
  size_t size_ = 0;
  int bits_ = 0;
};

}  // namespace tallymesh
