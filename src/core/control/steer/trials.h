// How a router that is suspected only for what its queue dropped clears itself. When the traffic that left it loses
// packets on its detour, copies of that traffic go the old way. A dropper cannot tell them from real packets, and a
// queue whose overload has ended passes them all. A doubt whose time is up is tried likewise, before traffic goes back
// to the primary route.
#pragma once

#include <map>
#include <set>

#include "base/pacing.h"
#include "control/steer/claims.h"

namespace tallymesh::steer {

class Trials {
 public:
  explicit Trials(const Clock& clock) : clock_(clock) {}

  void on_doubt(const Route& route, const Claims::Doubt& doubt);
  bool has_any(RouterId egress) const { return by_egress_.contains(egress); }
  // Begins the trial that has waited longest, of a router that the detour avoids. `room` gives the bits a second that
  // copies may take through a router on a route, or 0 if there is to be no trial.
  void on_lossy_detour(const Route& detour, const std::function<double(const Route&, RouterId)>& room);
  // For the router at that position. False if there is no place for another such trial.
  bool try_primary(const Route& primary, size_t position, double bps);

  // visit(egress) for each whose packets may be copied.
  void for_each_tried(const auto& visit) const {
    for (const auto& [egress, trial] : running_) visit(egress);
  }
  // Asked for each packet: the route for a copy of it, or null. Valid until the next call of anything here.
  const Route* route_of_copy(RouterId egress, CustomerId customer, uint32_t flow, size_t bytes) {
    return running_.empty() ? nullptr : take_room(egress, customer, flow, bytes);
  }
  // Returns the router that this copy has cleared for the route's egress.
  // A customer is copied no more once it would have cleared the router, had it been the victim.
  std::optional<RouterId> on_copy(const Route& route, const count::Outcome& outcome);
  // Ends the trials on such routes, and clears nobody.
  void call_off(const std::function<bool(const Route&)>& is_closed);
  void forget_old();

 private:
  struct Doubted {
    Route route;
    size_t position = 0;
    Claims::Whose victim{};
    int times_cleared = 0;
    Instant raised{};
    Instant next_trial{};
    Duration pause{};
  };
  struct Trial {
    Doubted of;
    Instant began;
    std::array<TokenBucket, 2> bytes;  // for the others, of whom one may be the real victim, and for the victim
    bool is_of_primary = false;        // nothing presses, and the victim is not known
    double passed = 0;                 // of the victim's copies
    double excess_loss = 0;            // copies that other queues have dropped, beyond a twentieth
    std::map<CustomerId, double> passed_of_others{};
    std::set<CustomerId> spared{};

    Duration longest() const;
  };

  void begin(const Doubted& doubted, double bps, bool is_of_primary);
  const Route* take_room(RouterId egress, CustomerId customer, uint32_t flow, size_t bytes);
  void end(RouterId egress, bool is_cleared);

  const Clock& clock_;
  std::map<RouterId, std::map<RouterId, Doubted>> by_egress_;  // and by router. None is empty
  std::map<RouterId, Trial> running_;                          // by egress
};

}  // namespace tallymesh::steer
