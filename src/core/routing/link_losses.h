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
      Link& link = links_[link_between(route[hop - 1], route[hop])];
      link.fade(now);
      link.loss.sent += static_cast<float>(packets);
    }
  }
  void on_swamped(Instant now, LinkId id, size_t packets) {
    Link& link = links_[id];
    link.fade(now);
    link.swamped += static_cast<float>(packets);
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

  // The losses on a route, where a swamped link counts for what our packets cost others, if that is more.
  double burden(const Route& route) const {
    double sum = 0;
    for (size_t hop = 1; hop < route.size(); ++hop) {
      const auto link = links_.find(link_between(route[hop - 1], route[hop]));
      if (link != links_.end()) sum += link->second.burden();
    }
    return sum;
  }
  void add_burdens_to(Avoid& avoid) const {
    for (const auto& [id, link] : links_.in_order()) {
      if (link.burden() > 0) avoid.add(id.first, id.second, penalty_for(link.burden()));
    }
  }

  // On some link, for most of our packets lately.
  bool is_swamped(const Route& route) const {
    return any_hop(route, [&](RouterId a, RouterId b) {
      const auto link = links_.find(link_between(a, b));
      return link != links_.end() && 2 * link->second.swamped > link->second.loss.sent;
    });
  }

  void add_to(Avoid& avoid) const {
    for (const auto& [id, link] : links_.in_order()) {
      if (link.loss.lost > 0) avoid.add(id.first, id.second, penalty_for(link.loss.rate()));
    }
  }

 private:
  static constexpr double kCostToOthers = 0.3;  // as a loss rate

  struct Link {
    LossRate loss;
    float swamped = 0;  // packets sent while it was
    Instant last_overflow{};

    void fade(Instant now) { swamped *= loss.fade(now); }
    double burden() const {
      return swamped > 0 ? std::max(loss.rate(), kCostToOthers * swamped / std::max(swamped, loss.sent)) : loss.rate();
    }
  };
  HashMap<LinkId, Link> links_;
};

}  // namespace tallymesh::routing
