// The routes that the filter has found no fault with, so that a packet need not walk the topology. It is only a cache.
//
// A route is remembered by a secret hash of it, to which is added how often its routers and links have been blamed. So
// new blame makes it forget the routes that may cross what is blamed, and hardly any others.
#pragma once

#include <bit>

#include "base/prefetch.h"
#include "crypto/short_hash.h"
#include "wire/packet.h"

namespace tallymesh::forward {

class ClearedRoutes {
 public:
  enum class Hash : uint64_t {};

  ClearedRoutes(const crypto::Secret& key, size_t routes) : sets_(std::bit_ceil(routes / kWays)), hash_(key) {}

  // It also begins to fetch what the next two will read.
  Hash hash_of(const wire::RouteView& route) const {
    const Hash hash{hash_(route.bytes())};
    prefetch(sets_[set_of(hash)]);
    return hash;
  }

  // `certificates` is how many the router has seen: any new one may take a link out.
  bool contains(const wire::RouteView& route, Hash hash, uint64_t certificates) const {
    return std::ranges::count(sets_[set_of(hash)].prints, print_of(route, hash, certificates)) > 0;
  }

  void add(const wire::RouteView& route, Hash hash, uint64_t certificates) {
    auto& prints = sets_[set_of(hash)].prints;
    std::shift_right(prints.begin(), prints.end(), 1);
    prints[0] = print_of(route, hash, certificates);
  }

  // Those through this router, or through this link or segment either way.
  void forget(const Route& blamed) { ++blames_[slot_of(blamed[0], blamed[blamed.size() > 1])]; }

 private:
  static constexpr size_t kWays = 8;
  static constexpr int kSlotBits = 9;

  struct alignas(kCacheLine) Set {
    std::array<uint64_t, kWays> prints{};  // the newest first
  };

  static size_t slot_of(RouterId a, RouterId b) {
    return (number(a) + 0x1234'5679U) * (number(b) + 0x1234'5679U) * 0x9e37'79b9U >> (32 - kSlotBits);
  }
  size_t set_of(Hash hash) const { return static_cast<uint64_t>(hash) & (sets_.size() - 1); }

  // All that is added only grows, so a print that is out of date never comes back.
  uint64_t print_of(const wire::RouteView& route, Hash hash, uint64_t certificates) const {
    uint64_t print = static_cast<uint64_t>(hash) + certificates;
    for (size_t hop = 1; hop < route.size(); ++hop) {
      print += blames_[slot_of(route[hop - 1], route[hop])];
      print += blames_[slot_of(route[hop], route[hop])];
    }
    return print;
  }

  std::vector<Set> sets_;
  crypto::ShortHash<wire::kMaxRoute * sizeof(RouterId)> hash_;
  std::array<uint32_t, 1 << kSlotBits> blames_{};
};

}  // namespace tallymesh::forward
