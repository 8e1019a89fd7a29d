// Where the census counts one way of one segment, for one interval and class, until that is posted to the segment's
// entry.
//
// A router that shares its core begins each turn with cold caches, and the way from a packet to its entry has five
// loads, each waiting for the last. A route's entry in the forwarding table says where its slates are, so they can be
// fetched ahead.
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
  uint16_t packets = 0;  // like the other counts, since it was last posted
  Segment* segment = nullptr;
  Entry::ShareKey share_key{};
  std::array<Share, limits::kShares> shares{};  // of its class
  crypto::LongMac fingerprint;
};

// On which slates a route's packets were last counted, so that the next need not search for them. Only the census reads
// it, and only while the heading is the same and no slate has been wiped.
struct SlatePlaces {
  // Shortest segment first, and then kNone.
  using OneWay = std::array<uint16_t, limits::kLongestSegment - 2>;
  static constexpr uint16_t kNone = UINT16_MAX;
  static constexpr uint16_t kUnknown = kNone - 1;  // as the first

  Heading heading;
  uint32_t wipes = 0;
  OneWay arrived{kUnknown};
  OneWay sent{kUnknown};
};

// Slates lie side by side, in few pages of memory. They are only removed all at once, so their index needs no more than
// linear probing.
class Slates {
 public:
  static constexpr size_t kMost = 1 << 14;
  static_assert(kMost <= SlatePlaces::kUnknown);

  // An ingress chooses the keys, so it must not know the seed.
  explicit Slates(uint64_t seed) : multiplier_(seed | 1) { slates_.reserve(room()); }

  void expect(SegmentKey key, Heading heading) const { prefetch_line(&index_[home_of(key, heading)]); }
  // Any place will do.
  void expect_at(uint16_t place) const {
    const size_t offset = (place < slates_.size() ? place : 0) * sizeof(Slate);
    prefetch_line(slates_.data(), offset);
    prefetch_line(slates_.data(), offset + kCacheLine);
  }

  // Null if there is none yet.
  Slate* find(SegmentKey key, Heading heading) {
    const uint16_t place = slot_of(key, heading);
    return place == SlatePlaces::kNone ? nullptr : &slates_[place];
  }
  // A slate stays where it is until clear().
  uint16_t place_of(const Slate& slate) const { return static_cast<uint16_t>(&slate - slates_.data()); }
  Slate& at(uint16_t place) { return slates_[place]; }

  bool is_full() const { return slates_.size() == room(); }
  // It must be new, and the table not full.
  Slate& add(const Slate& slate) {
    slot_of(slate.key, slate.heading) = static_cast<uint16_t>(slates_.size());
    return slates_.emplace_back(slate);
  }

  // If it was full, it has more room afterwards.
  void clear() {
    bits_ += is_full() && room() < kMost;
    index_.assign(size_t{1} << bits_, SlatePlaces::kNone);
    slates_.clear();
    slates_.reserve(room());
  }

 private:
  size_t room() const { return index_.size() / 2; }
  size_t home_of(SegmentKey key, Heading heading) const {
    const uint64_t mixed = key * multiplier_ + heading.bits();
    return (mixed ^ mixed >> 32) * 0x9e37'79b9'7f4a'7c15 >> (64 - bits_);
  }
  // A free one if there is none yet.
  uint16_t& slot_of(SegmentKey key, Heading heading) {
    for (size_t at = home_of(key, heading);; at = (at + 1) & (index_.size() - 1)) {
      uint16_t& place = index_[at];
      if (place == SlatePlaces::kNone || (slates_[place].key == key && slates_[place].heading == heading)) return place;
    }
  }

  std::vector<Slate> slates_;
  uint64_t multiplier_;
  int bits_ = 5;
  std::vector<uint16_t> index_ = std::vector<uint16_t>(size_t{1} << bits_, SlatePlaces::kNone);
};

}  // namespace tallymesh::tally
