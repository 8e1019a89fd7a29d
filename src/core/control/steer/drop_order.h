// Finds a router that pleads overflow, but does not drop as a queue does. Every other packet is drop-eligible, and a
// correct queue drops one of the rest only when its line holds none of those. So if it drops such a packet and passes
// eligible ones on both sides of it, that drop was out of turn, or the line was very short.
#pragma once

#include "control/steer/claims.h"

namespace tallymesh::steer {

class DropOrder {
 public:
  explicit DropOrder(const Clock& clock) : clock_(clock) {}

  // `was_in_a_long_line` is asked of a packet that a queue has dropped.
  std::optional<Claims::Doubt> on_outcomes(const Route& route, std::span<const count::Outcome> outcomes,
                                           const std::function<bool(const count::Outcome&)>& was_in_a_long_line);
  void forget_old();

 private:
  struct Series {
    int drops = 0;
    wire::HeaderTime last{};
  };

  bool add(const Route& route, const count::Outcome& loss);

  const Clock& clock_;
  HashMap<std::pair<RouterId, RouterId>, Series> series_;  // by egress and router
};

}  // namespace tallymesh::steer
