// Where the segment counters count one way of one segment, for one interval and class, until that is posted to the
// segment's entry.
//
// A router that shares its core begins each turn with cold caches, and the way from a packet to its entry has five
// loads, each waiting for the last. A route's entry in the forwarding table says where its cached counters are, so they
// can be fetched ahead.
#pragma once

#include "base/prefetch.h"
#include "boundary/segment.h"
#include "crypto/fast.h"
#include "wire/packet.h"

namespace tallymesh::count {

// A segment's other routers, nearest first, 16 bits each. This router's id fills the rest.
using SegmentKey = uint64_t;

// Of which interval and class a cached counter's packets are.
class Heading {
 public:
  Heading() = default;
  Heading(Interval interval, wire::Class of = wire::Class::kOrdinary)
      : bits_(interval << 2 | static_cast<uint32_t>(of)) {}

  bool operator==(const Heading&) const = default;
  Interval interval() const { return bits_ >> 2; }
  wire::Class traffic_class() const { return static_cast<wire::Class>(bits_ % 4); }
  uint32_t bits() const { return bits_; }

 private:
  static_assert(interval_of(limits::kLatestMeshTime) < 1 << 30);
  uint32_t bits_ = 0;
};

struct alignas(2 * kCacheLine) CachedCounter {
  struct Share {
    uint16_t to_sum = 0;    // how many more packets may need a fingerprint
    uint16_t unsummed = 0;  // those beyond
  };

  SegmentKey key = 0;
  Heading heading;
  uint16_t packets = 0;  // like the other counts, since it was last posted
  Segment* segment = nullptr;
  Entry::ShareKey share_key{};
  std::array<Share, limits::kShares> shares{};  // of its class
  crypto::LongMac fingerprint;
};

// On which cached counters a route's packets were last counted, so that the next need not search for them. Only the
// segment counters reads it, and only while the heading is the same and no cached counter has been wiped.
struct CachedCounterPlaces {
  // Shortest segment first, and then kNone.
  using OneWay = std::array<uint16_t, limits::kLongestSegment - 2>;
  static constexpr uint16_t kNone = UINT16_MAX;
  static constexpr uint16_t kUnknown = kNone - 1;  // as the first

  Heading heading;
  uint32_t wipes = 0;
  OneWay arrived{kUnknown};
  OneWay sent{kUnknown};
};

// Cached counters lie side by side, in few pages of memory. They are only removed all at once, so their index needs no
// more than linear probing.
class CounterCache {
 public:
  static constexpr size_t kMost = 1 << 14;
  static_assert(kMost <= CachedCounterPlaces::kUnknown);

  // An ingress chooses the keys, so it must not know the seed.
  explicit CounterCache(uint64_t seed) : multiplier_(seed | 1) { cached_counters_.reserve(room()); }

  void prefetch(SegmentKey key, Heading heading) const { prefetch_line(&index_[first_slot_of(key, heading)]); }
  // Any place will do.
  void expect_at(uint16_t place) const {
    const size_t offset = (place < cached_counters_.size() ? place : 0) * sizeof(CachedCounter);
    prefetch_line(cached_counters_.data(), offset);
    prefetch_line(cached_counters_.data(), offset + kCacheLine);
  }

  // Null if there is none yet.
  CachedCounter* find(SegmentKey key, Heading heading) {
    const uint16_t place = slot_of(key, heading);
    return place == CachedCounterPlaces::kNone ? nullptr : &cached_counters_[place];
  }
  // A cached counter stays where it is until clear().
  uint16_t place_of(const CachedCounter& cached_counter) const {
    return static_cast<uint16_t>(&cached_counter - cached_counters_.data());
  }
  CachedCounter& at(uint16_t place) { return cached_counters_[place]; }

  bool is_full() const { return cached_counters_.size() == room(); }
  // It must be new, and the table not full.
  CachedCounter& add(const CachedCounter& cached_counter) {
    slot_of(cached_counter.key, cached_counter.heading) = static_cast<uint16_t>(cached_counters_.size());
    return cached_counters_.emplace_back(cached_counter);
  }

  // If it was full, it has more room afterwards.
  void clear() {
    bits_ += is_full() && room() < kMost;
    index_.assign(size_t{1} << bits_, CachedCounterPlaces::kNone);
    cached_counters_.clear();
    cached_counters_.reserve(room());
  }

 private:
  size_t room() const { return index_.size() / 2; }
  size_t first_slot_of(SegmentKey key, Heading heading) const {
    const uint64_t mixed = key * multiplier_ + heading.bits();
    return (mixed ^ mixed >> 32) * 0x9e37'79b9'7f4a'7c15 >> (64 - bits_);
  }
  // A free one if there is none yet.
  uint16_t& slot_of(SegmentKey key, Heading heading) {
    for (size_t at = first_slot_of(key, heading);; at = (at + 1) & (index_.size() - 1)) {
      uint16_t& place = index_[at];
      if (place == CachedCounterPlaces::kNone ||
          (cached_counters_[place].key == key && cached_counters_[place].heading == heading))
        return place;
    }
  }

  std::vector<CachedCounter> cached_counters_;
  uint64_t multiplier_;
  int bits_ = 5;
  std::vector<uint16_t> index_ = std::vector<uint16_t>(size_t{1} << bits_, CachedCounterPlaces::kNone);
};

}  // namespace tallymesh::count
