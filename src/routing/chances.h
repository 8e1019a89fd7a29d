// Routers that were suspected, were given starving flows all the same, and let them down. An honest fault can fail a
// link too, so for that each gets one more chance, a little later. For harm it does not.
#pragma once

#include <map>

#include "base/limits.h"

namespace tallymesh::routing {

class Chances {
 public:
  void on_wasted(Instant now, RouterId router, bool by_harm) {
    Wait& wait = waits_[router];
    if (by_harm) wait = {now + limits::kDetourTime, limits::kDetourTime};
    if (now < wait.until) return;
    const bool is_forgotten = wait.length == 0s || now - wait.until > limits::kDetourTime;
    wait.length = is_forgotten ? kFirstWait : limits::kDetourTime;
    wait.until = now + wait.length;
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

  struct Wait {
    Instant until{};
    Duration length{};
  };
  std::map<RouterId, Wait> waits_;
  std::map<RouterId, std::map<RouterId, Instant>> left_;  // by egress
};

}  // namespace tallymesh::routing
