// How much of this ingress's own traffic each link has lately lost to congestion: all that it knows of where there
// is room.
#pragma once

#include <cmath>

#include "base/hash_map.h"
#include "base/limits.h"
#include "routing/paths.h"

namespace tallymesh::routing {

// Packets sent and lost, fading with limits::kWatchHalfLife.
struct LossRate {
  float sent = 0;
  float lost = 0;
  Instant faded{};

  // Returns the factor, for other counts that must fade along.
  float fade(Instant now, Duration half_life = limits::kWatchHalfLife) {
    if (now - faded < half_life / 32) return 1;
    const Duration elapsed = now - std::exchange(faded, now);
    const auto factor = static_cast<float>(std::exp2(-seconds(elapsed) / seconds(half_life)));
    sent *= factor;
    lost *= factor;
    return factor;
  }
  double rate() const { return sent > 0 ? lost / sent : 0; }
};

class LinkLosses {
 public:
  void on_sent(Instant now, const Route& route, size_t packets) {
    for (size_t hop = 1; hop < route.size(); ++hop) {
      LossRate& link = links_[link_between(route[hop - 1], route[hop])].loss;
      link.fade(now);
      link.sent += static_cast<float>(packets);
    }
  }
  void on_overflow(Instant now, LinkId id) {
    Link& link = links_[id];
    link.loss.lost += 1;
    link.last_overflow = now;
  }

  // A link that traffic has left keeps its last rate for a while: nothing has shown it to be better.
  void forget(Instant now) {
    links_.erase_if([&](const auto& link) { return now - link.second.loss.faded > limits::kOccasionWindow; });
  }

  bool overflowed_since(LinkId id, Instant since) const {
    const auto link = links_.find(id);
    return link != links_.end() && link->second.loss.lost > 0 && link->second.last_overflow >= since;
  }

  void add_to(Avoid& avoid) const {
    for (const auto& [id, link] : links_.in_order()) {
      if (link.loss.lost > 0) avoid.add(id.first, id.second, penalty_for(link.loss.rate()));
    }
  }

 private:
  struct Link {
    LossRate loss;
    Instant last_overflow{};
  };
  HashMap<LinkId, Link> links_;
};

}  // namespace tallymesh::routing
