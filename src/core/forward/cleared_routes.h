// The routes that the filter has found no fault with, so that a packet need not walk the topology. It is only a cache.
//
// A route is remembered by a secret hash of it, to which is added how often its routers and links have been blamed. So
// new blame makes it forget the routes that may cross what is blamed, and hardly any others.
#pragma once

#include <bit>
#include <bitset>

#include "base/prefetch.h"
#include "crypto/short_hash.h"
#include "wire/packet.h"

namespace tallymesh::forward {

class ClearedRoutes {
 public:
  enum class Hash : uint64_t {};

  // It grows to hold so many.
  ClearedRoutes(const crypto::Secret& key, size_t routes) : most_sets_(routes / kWays), hash_(key) {}

  // It also begins to fetch what the next two will read.
  Hash hash_of(const wire::RouteView& route) const {
    const Hash hash{hash_(route.bytes())};
    prefetch(sets_[set_of(hash)]);
    return hash;
  }

  // `certificates` is how many the router has seen: any new one may take a link out.
  bool contains(const wire::RouteView& route, Hash hash, uint64_t certificates) const {
    const uint64_t print = print_of(route, hash, certificates);
    bool is_there = false;
#pragma GCC unroll 8
    for (const uint64_t known : sets_[set_of(hash)].prints) is_there |= known == print;
    return is_there;
  }

  void add(const wire::RouteView& route, Hash hash, uint64_t certificates) {
    if (++added_ > sets_.size() * kWays / 2 && sets_.size() < most_sets_) grow();
    sets_[set_of(hash)].add(print_of(route, hash, certificates));
  }

  // Those through this router, or through this link or segment either way.
  void forget(const Route& blamed) {
    const std::array ends{blamed[0], blamed[blamed.size() > 1]};
    ++blames_[slot_of(ends[0], ends[1])];
    for (const RouterId end : ends) has_blame_[number(end) % has_blame_.size()] = true;
  }

 private:
  static constexpr size_t kWays = 8;
  static constexpr int kSlotBits = 9;

  struct alignas(kCacheLine) Set {
    std::array<uint64_t, kWays> prints{};  // the newest first

    void add(uint64_t print) {
      std::shift_right(prints.begin(), prints.end(), 1);
      prints[0] = print;
    }
  };

  static size_t slot_of(RouterId a, RouterId b) {
    return (number(a) + 0x1234'5679U) * (number(b) + 0x1234'5679U) * 0x9e37'79b9U >> (32 - kSlotBits);
  }
  // By the top bits, which a print shares with its hash.
  size_t set_of(Hash hash) const { return (static_cast<uint64_t>(hash) >> 32) * sets_.size() >> 32; }

  void grow() {
    for (const Set& old : std::exchange(sets_, std::vector<Set>(2 * sets_.size()))) {
      for (size_t way = kWays; way-- > 0;) {
        if (old.prints[way] != 0) sets_[set_of(Hash{old.prints[way]})].add(old.prints[way]);
      }
    }
  }

  // All that is added only grows, so a print that is out of date never comes back.
  uint64_t print_of(const wire::RouteView& route, Hash hash, uint64_t certificates) const {
    uint64_t print = static_cast<uint64_t>(hash) + certificates;
    for (size_t hop = 1; hop < route.size(); ++hop) {
      if (!has_blame_[number(route[hop]) % has_blame_.size()]) continue;
      print += blames_[slot_of(route[hop - 1], route[hop])];
      print += blames_[slot_of(route[hop], route[hop])];
    }
    return print;
  }

  std::vector<Set> sets_{8};
  size_t added_ = 0;
  size_t most_sets_;
  std::bitset<1024> has_blame_;  // by router, or a link of it
  crypto::ShortHash<wire::kMaxRoute * sizeof(RouterId)> hash_;
  std::array<uint32_t, 1 << kSlotBits> blames_{};
};

}  // namespace tallymesh::forward
