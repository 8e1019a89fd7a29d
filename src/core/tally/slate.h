// Where the census counts one way of one segment, for one interval and class, until that is posted to the segment's
// entry.
//
// A router that shares its core begins each turn with cold caches, and the way from a packet to its entry has five
// loads, each waiting for the last. A slate's place follows from the packet's stamp, so it can be fetched ahead.
#pragma once

#include "base/prefetch.h"
#include "crypto/fast.h"
#include "tally/segment.h"
#include "wire/packet.h"

namespace tallymesh::tally {

// A segment's other routers, nearest first, 16 bits each. This router's id fills the rest.
using SegmentKey = uint64_t;

// Of which interval and class a slate's packets are.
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

struct alignas(2 * kCacheLine) Slate {
  struct Share {
    uint16_t to_sum = 0;    // how many more packets may need a fingerprint
    uint16_t unsummed = 0;  // those beyond
  };

  SegmentKey key = 0;
  Heading heading;
  uint16_t packets = 0;        // like the other counts, since it was last posted
  Segment* segment = nullptr;  // null while the slate is free
  Entry::ShareKey share_key{};
  std::array<Share, limits::kShares> shares{};  // of its class
  crypto::LongMac fingerprint;
};

// A hash table from which slates are only removed all at once, so it needs no more than linear probing.
class Slates {
 public:
  static constexpr size_t kMost = 1 << 14;

  // An ingress chooses the keys, so it must not know the seed.
  explicit Slates(uint64_t seed) : multiplier_(seed | 1) {}

  void expect(SegmentKey key, Heading heading) const { prefetch(slates_[home_of(key, heading)]); }

  // A free one if there is none yet.
  Slate& find(SegmentKey key, Heading heading) {
    for (size_t at = home_of(key, heading);; at = (at + 1) & (slates_.size() - 1)) {
      Slate& slate = slates_[at];
      if (!slate.segment || (slate.key == key && slate.heading == heading)) return slate;
    }
  }

  bool is_full() const { return used_.size() == slates_.size() / 2; }
  // It must be new, and the table not full.
  Slate& add(const Slate& slate) {
    Slate& place = find(slate.key, slate.heading);
    used_.push_back(&place);
    return place = slate;
  }

  // If it was full, it has more room afterwards.
  void clear() {
    const bool grows = is_full() && used_.size() < kMost;
    for (Slate* slate : used_) *slate = {};
    used_.clear();
    if (grows) slates_ = std::vector<Slate>(size_t{1} << ++bits_);
  }

 private:
  size_t home_of(SegmentKey key, Heading heading) const {
    const uint64_t mixed = key * multiplier_ + heading.bits();
    return (mixed ^ mixed >> 32) * 0x9e37'79b9'7f4a'7c15 >> (64 - bits_);
  }

  uint64_t multiplier_;
  int bits_ = 5;
  std::vector<Slate> slates_{size_t{1} << bits_};
  std::vector<Slate*> used_;
};

}  // namespace tallymesh::tally
