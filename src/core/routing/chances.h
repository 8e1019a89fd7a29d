// Routers that were suspected, were given starving flows all the same, and let them down. For harm they wait long.
// An honest fault can fail a link too, so for that they wait long only if it happens again as soon as they are tried.
#pragma once

#include <map>

#include "base/limits.h"

namespace tallymesh::routing {

class Chances {
 public:
  void on_harm(Instant now, RouterId router) { waits_[router] = {now + limits::kDetourTime, limits::kDetourTime}; }

  void on_failure(Instant now, RouterId router) {
    Wait& wait = waits_[router];
    if (now < wait.until) return;
    const Duration memory = wait.length == kFirstWait ? kSoon : wait.length;
    wait.length = now < wait.until + memory ? limits::kDetourTime : kFirstWait;
    wait.until = now + wait.length;
  }

  // It has passed so many packets that its next failure is not the answer to them.
  void on_served(Instant now, RouterId router) {
    const auto wait = waits_.find(router);
    if (wait != waits_.end() && wait->second.until <= now) waits_.erase(wait);
  }

  // The route watch took ongoing flows for that egress away from it.
  void on_left(Instant now, RouterId egress, RouterId router) { left_[egress][router] = now + limits::kDetourTime; }

  std::vector<RouterId> left_behind(Instant now, RouterId egress) const {
    std::vector<RouterId> routers;
    const auto left = left_.find(egress);
    if (left == left_.end()) return routers;
    for (const auto& [router, until] : left->second) {
      if (now < until) routers.push_back(router);
    }
    return routers;
  }

  std::vector<RouterId> waiting(Instant now) const {
    std::vector<RouterId> routers;
    for (const auto& [router, wait] : waits_) {
      if (now < wait.until) routers.push_back(router);
    }
    return routers;
  }

 private:
  static constexpr Duration kFirstWait = 8s;
  static constexpr Duration kSoon = 12s;

  struct Wait {
    Instant until{};
    Duration length{};
  };
  std::map<RouterId, Wait> waits_;
  std::map<RouterId, std::map<RouterId, Instant>> left_;  // by egress
};

}  // namespace tallymesh::routing
