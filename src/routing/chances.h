// Routers that were suspected, were given starving flows all the same, and let them down. An honest fault can do that
// too, so each gets another chance, but after four times as long as the last.
#pragma once

#include <map>

#include "base/limits.h"

namespace tallymesh::routing {

class Chances {
 public:
  void on_wasted(Instant now, RouterId router) {
    Wait& wait = waits_[router];
    if (now < wait.until) return;
    const bool is_forgotten = now - wait.until > limits::kDetourTime;
    wait.length = is_forgotten ? kFirstWait : std::clamp<Duration>(4 * wait.length, kFirstWait, limits::kDetourTime);
    wait.until = now + wait.length;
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
};

}  // namespace tallymesh::routing
