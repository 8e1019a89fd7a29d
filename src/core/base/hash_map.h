// A hash map that cannot be walked in its own order. That order follows from addresses, so it differs from one run to
// the next, and whatever depends on it, however slightly, keeps a simulation from repeating.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>
#include <vector>

namespace tallymesh {

template <typename Key, typename Value>
class HashMap : private absl::flat_hash_map<Key, Value> {
  using Base = absl::flat_hash_map<Key, Value>;

 public:
  using Base::Base;
  using Base::operator[];
  using Base::at;
  using Base::clear;
  using Base::contains;
  using Base::empty;
  using Base::end;
  using Base::erase;
  using Base::size;
  using Base::try_emplace;

  // Flattened, as the compiler would leave three calls in each.
  template <typename Like = Key>
  [[gnu::flatten]] auto find(const Like& key) {
    return Base::find(key);
  }
  template <typename Like = Key>
  [[gnu::flatten]] auto find(const Like& key) const {
    return Base::find(key);
  }
  // See base/prefetch.h.
  [[gnu::flatten]] void prefetch(const Key& key) const {
    Base::prefetch(key);
    asm volatile("");  // as there
  }

  // By key. The references last until the map changes.
  auto in_order() { return sorted<Value>(static_cast<Base&>(*this)); }
  auto in_order() const { return sorted<const Value>(static_cast<const Base&>(*this)); }

  // The test is made in any order, so it must change nothing.
  template <typename Test>
  void erase_if(const Test& test) {
    absl::erase_if(static_cast<Base&>(*this), [&](const auto& entry) { return test(entry); });
  }

 private:
  template <typename Seen, typename Map>
  static std::vector<std::pair<const Key&, Seen&>> sorted(Map& map) {
    std::vector<decltype(&*map.begin())> entries;
    entries.reserve(map.size());
    for (auto& entry : map) entries.push_back(&entry);
    std::sort(entries.begin(), entries.end(), [](auto* a, auto* b) { return a->first < b->first; });
    std::vector<std::pair<const Key&, Seen&>> ordered;
    ordered.reserve(entries.size());
    for (auto* entry : entries) ordered.emplace_back(entry->first, entry->second);
    return ordered;
  }
};

}  // namespace tallymesh
