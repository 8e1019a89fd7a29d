// Probes on segments that carry nothing else. Most are probes of ways that were then not taken, and in a full mesh
// they would make over half of all segments, each with its account and its signed summaries.
//
// So a few of them wait here, and are counted only if the segment comes to exist: by a customer's packet, by one probe
// too many, or because its other end asks. A summary therefore says just what it would have said, and each end decides
// alone. See journal/decisions/held-markers.md.
#pragma once

#include "base/hash_map.h"
#include "dataplane/count/counter_cache.h"

namespace tallymesh::count {

// A packet's date, against the clock of the router that counts it.
struct Dated {
  Interval interval;
  wire::HeaderTime time;
  Duration age;  // negative if it is early
};

class HeldProbes {
 public:
  struct Probe {
    Buffer frame;
    Way way;
    Dated dated;
    bool is_barred;
  };
  // Of one segment. Their loss could give no verdict, and so few forged ones take no room from anybody.
  static constexpr size_t kMost = 4;
  static_assert(kMost < limits::kLeastLoss);
  // Routers. With fewer there are few ways to probe, and nearly all carry traffic.
  static constexpr size_t kLeastMesh = 65;
  static constexpr size_t kMostSegments = 4096;  // 6 MB at the worst. Probes on any others are counted at once

  bool has_room(SegmentKey key) const {
    const auto found = held_.find(key);
    return found == held_.end() ? held_.size() < kMostSegments : found->second.size() < kMost;
  }
  void add(SegmentKey key, Probe probe) { held_[key].push_back(std::move(probe)); }
  std::vector<Probe> take(SegmentKey key) {
    const auto found = held_.find(key);
    if (found == held_.end()) return {};
    std::vector<Probe> probes = std::move(found->second);
    held_.erase(found);
    return probes;
  }
  // Only what no account compares any more: one whose link was down can ask long after a summary has ceased to be
  // evidence, and takes a count that is too low for loss.
  void forget_before(Interval oldest) {
    held_.erase_if([&](const auto& segment) {
      return std::ranges::all_of(segment.second, [&](const Probe& one) { return one.dated.interval < oldest; });
    });
  }

 private:
  HashMap<SegmentKey, std::vector<Probe>> held_;
};

}  // namespace tallymesh::count
