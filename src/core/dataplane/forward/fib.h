// The forwarding table: one cache line for each route that packets take through this router, whether they begin, pass
// or end here. It holds all that would else be worked out from the route for each packet.
//
// It is only a cache, and decides nothing. Routes are compared whole, so no hash can confuse two. Each part of an entry
// belongs to the class that fills it in, which knows when it is out of date, and a new entry is out of date in all.
#pragma once

#include <deque>
#include <functional>

#include "crypto/short_hash.h"
#include "dataplane/count/counter_cache.h"
#include "dataplane/count/run_hint.h"
#include "dataplane/forward/cleared_routes.h"

namespace tallymesh::forward {

class Fib {
 public:
  // With its length, these words are the whole of a short route.
  using Words = std::array<uint64_t, 3>;

  struct alignas(kCacheLine) Entry {
    Words words{};
    uint8_t routers = 0;      // 0 while the entry is free
    uint8_t position = 0;     // this router's. 0 unless it is on the route exactly once
    uint8_t used = 0;         // the tick in which it last was
    uint32_t long_route = 0;  // its number, if the words do not hold it

    count::CachedCounterPlaces cached_counters;
    ClearedRoutes::AsOf cleared{};
    count::RunHint run{};       // at its ingress or egress
    uint32_t onward_bytes = 0;  // see OnwardLoads
  };
  static_assert(sizeof(Entry) == kCacheLine && wire::kMaxRoute <= UINT8_MAX);

  // What finds a route's entry, for as long as there is a Hold.
  struct Key {
    Words words;
    size_t primary;
  };

  // Entries move only when the first of these begins. A packet's hooks and its host may call the forwarder again.
  class Hold {
   public:
    explicit Hold(Fib& fib) : fib_(fib) {
      if (fib.holds_++ == 0 && fib.size_ >= fib.entries_.size() / 2) fib.rebuild();
    }
    Hold(const Hold&) = delete;
    Hold& operator=(const Hold&) = delete;
    ~Hold() { --fib_.holds_; }

   private:
    Fib& fib_;
  };

  // It grows to hold so many routes. `before_moving` must let go of all entries.
  Fib(RouterId self, const crypto::Secret& secret, size_t routes, std::function<void()> before_moving);

  // These need a Hold. The first also begins to fetch the entry: see base/prefetch.h.
  Key key_of(const wire::RouteView& route) const {
    const Words words = words_of(route.bytes());
    const size_t primary = primary_of(words, route.size());
    prefetch_line(&entries_[primary]);
    return {words, primary};
  }
  Entry& find(const wire::RouteView& route, const Key& key) {
    Entry& primary = entries_[key.primary];
    Entry& entry =
        has_words(primary, key.words, route.size()) && route.size() <= kShortRoute ? primary : search(route, key);
    entry.used = tick_;
    return entry;
  }
  Entry& find(const wire::RouteView& route) { return find(route, key_of(route)); }

  // Once a second. What has long been idle makes room when that is short.
  void tick() { ++tick_; }
  size_t bytes() const { return (entries_.size() + spare_.size()) * sizeof(Entry); }

 private:
  static constexpr size_t kShortRoute = sizeof(Words) / sizeof(RouterId);

  // In place of padding, the words overlap. A route has at least two routers.
  Words words_of(Bytes route) const {
    const size_t size = route.size();
    const uint8_t* at = route.data();
    if (size < 8) return {load<uint32_t>(at), load<uint32_t>(at + size - 4), 0};
    const uint64_t middle = size > sizeof(Words) ? hash_of_long(route) : load<uint64_t>(at + (size - 8) / 2);
    return {load<uint64_t>(at), middle, load<uint64_t>(at + size - 8)};
  }
  // NH (Black and others, 1999), folded. An ingress chooses the routes, so it must not know the seeds.
  size_t primary_of(const Words& words, size_t routers) const {
    using Wide = __uint128_t;
    const Wide sum =
        Wide{words[0] + seeds_[0]} * (words[1] + seeds_[1]) + Wide{words[2] + seeds_[2]} * (routers + seeds_[3]);
    return (static_cast<uint64_t>(sum >> 64) ^ static_cast<uint64_t>(sum)) * 0x9e37'79b9'7f4a'7c15 >> (64 - bits_);
  }
  static bool has_words(const Entry& entry, const Words& words, size_t routers) {
    return ((entry.words[0] ^ words[0]) | (entry.words[1] ^ words[1]) | (entry.words[2] ^ words[2]) |
            (entry.routers ^ routers)) == 0;
  }
  uint64_t hash_of_long(Bytes route) const;
  size_t after(size_t place) const { return (place + 1) & (entries_.size() - 1); }
  Entry& search(const wire::RouteView& route, const Key& key);
  Entry& add(const wire::RouteView& route, const Words& words, Entry& free);
  void rebuild();

  int bits_;
  std::vector<Entry> entries_;  // probed linearly, as none is ever taken out by itself
  size_t size_ = 0;
  int holds_ = 0;
  uint8_t tick_ = 0;
  std::array<uint64_t, 4> seeds_;

  RouterId self_;
  size_t most_routes_;
  std::function<void()> before_moving_;
  std::vector<Route> long_routes_;
  std::deque<Entry> spare_;  // for what finds the table full during a Hold
  crypto::ShortHash<wire::kMaxRoute * sizeof(RouterId)> long_hash_;
};

}  // namespace tallymesh::forward
