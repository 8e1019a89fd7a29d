// How a router that is suspected for harm clears itself. Traffic whose way does not work sends copies along a better
// one, and when enough have arrived, the suspects there are acquitted for that egress.
//
// A dropper can spare the copies. It is then found again at its first strike, and must pass four times as many.
#pragma once

#include <functional>
#include <map>

#include "base/clock.h"
#include "base/pacing.h"
#include "boundary/outcomes.h"

namespace tallymesh::steer {

class Acquittals {
 public:
  explicit Acquittals(const Clock& clock) : clock_(clock) {}

  void on_harm(RouterId egress, RouterId router, bool was_acquitted);
  void put_off(RouterId egress, RouterId router, Instant until);
  // After harm, or a trial that failed. One that the router has failed for another egress counts too.
  bool must_wait(RouterId egress, RouterId router) const;
  // True at most twice a second for an egress, as a search follows.
  bool may_begin(RouterId egress);
  // Copies may take `bps`. `loss` is what the traffic loses now.
  void begin(const Route& route, std::vector<RouterId> suspects, double bps, double loss);

  bool is_trying(RouterId egress) const { return !running_.empty() && running_.contains(egress); }
  // visit(egress) for each whose packets may be copied.
  void for_each_tried(const auto& visit) const {
    for (const auto& [egress, trial] : running_) visit(egress);
  }
  // Asked for each packet of a victim while that holds: the route for a copy of it, or null.
  const Route* route_of_copy(RouterId egress, size_t bytes);
  // Returns the routers that this copy has acquitted. One that is no victim's can only count against them.
  std::vector<RouterId> on_copy(const Route& route, const count::Outcome& outcome, bool is_victims);
  // The ingress has steered so many packets since the last call. Trials on routes that are not open end.
  void poll(uint64_t packets, const std::function<bool(const Route&)>& is_open);

 private:
  struct Record {
    int doublings = 0;  // of the copies that it must pass
    Instant next_trial{};
  };
  struct Trial {
    Route route;
    std::vector<RouterId> suspects;
    TokenBucket bytes;
    double loss;
    double owed;  // copies that must still arrive
    Instant last_news;
    double excess_loss = 0;  // copies that queues have dropped, beyond `loss`
  };

  void hold_against(RouterId router);
  bool has_failed(RouterId router) const;
  void fail(RouterId egress, bool is_their_fault);

  const Clock& clock_;
  std::map<std::pair<RouterId, RouterId>, Record> records_;  // by egress and router
  std::map<RouterId, Record> failed_;                        // by router. Its doublings are those of the pause
  std::map<RouterId, Trial> running_;                        // by egress
  std::map<RouterId, Instant> next_search_;
  TokenBucket copies_{1, 1600};  // for all trials: eight first ones in hand. The ingress's traffic earns more
};

}  // namespace tallymesh::steer
