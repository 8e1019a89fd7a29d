// What the outages of one link or segment have cost its traffic. The account credits each of them, and the penalty
// soon forgets a failure, so by those alone a router could black out every few minutes for ever.
//
// One outage, however long, looks just like a fault. So for each link the worst is free, and the others add up.
#pragma once

#include <vector>

#include "base/limits.h"

namespace tallymesh::audit {

struct Outage {
  size_t hop;  // the first link that failed: a router that crashes takes down the next one too
  Instant failed;
  Duration lost;  // the time in which the traffic sends as much as it lost
};

class Outages {
 public:
  static constexpr Duration kMemory = limits::kLongProbation;
  static constexpr Duration kIntolerable = 600ms;  // 2% of 30 s, as in promise 2

  // An outage may be reported in parts. Returns whether that link's have cost more than promise 2 allows.
  bool add(const Outage& outage) {
    std::erase_if(all_, [&](const Outage& one) { return one.failed + kMemory < outage.failed; });
    // One fault may fail a link twice.
    const auto known = std::ranges::find_if(all_, [&](const Outage& one) {
      return one.hop == outage.hop && outage.failed <= one.failed + limits::kEpisodeGap;
    });
    if (known == all_.end()) {
      all_.push_back(outage);
    } else {
      known->lost += outage.lost;
    }
    Duration sum{};
    Duration worst{};
    for (const Outage& one : all_) {
      if (one.hop != outage.hop) continue;
      sum += one.lost;
      worst = std::max(worst, one.lost);
    }
    return sum - worst >= kIntolerable;
  }

  Instant last_failure() const {
    return all_.empty() ? Instant::never() : std::ranges::max(all_, {}, &Outage::failed).failed;
  }

 private:
  std::vector<Outage> all_;
};

}  // namespace tallymesh::audit
