// Which of an ingress's traffic should be reserved for: a customer that a trace found harmed, a customer or a flow that
// loses far more than the rest of its route, and last a route that goes on losing. A congestion mark counts as a loss.
#pragma once

#include <functional>

#include "base/clock.h"
#include "base/hash_map.h"
#include "tally/observer.h"
#include "wire/messages.pb.h"

namespace tallymesh::steer {

// All packets, or one customer's, or one flow's.
struct Whose {
  CustomerId customer = kAllCustomers;
  std::optional<uint32_t> flow{};

  bool operator==(const Whose&) const = default;
  bool includes(CustomerId of, uint32_t in) const {
    return (customer == kAllCustomers || customer == of) && flow.value_or(in) == in;
  }
};

struct Claim {
  Whose whose;
  pb::Request::Reason reason;
  Route route;  // a victim's claim follows it: this is where it last went, or empty if that is no longer allowed
  Instant until;
};

class Claims {
 public:
  explicit Claims(const Clock& clock) : clock_(clock) {}

  void on_outcomes(const Route& route, std::span<const tally::Outcome> outcomes);
  void on_suspicion(const Route& route);
  void forget_old();

  // The strongest claim that covers such a packet, or null.
  Claim* find(const Route& route, CustomerId customer, uint32_t flow);
  // Victims of that egress must leave the routes that fail the test.
  void check_routes(RouterId egress, const std::function<bool(const Route&)>& is_allowed);

 private:
  struct Count {
    double sent = 0;
    double lost = 0;
  };
  // From one loss, for as long as the losses stay above kClaimedLoss of the packets (Page's CUSUM).
  struct Watch {
    Whose whose;
    wire::StampTime last_loss;
    size_t occasions = 1;
    Count own{};
    Count others{};
    bool is_unexplained = false;
  };
  struct Losses {
    std::vector<Watch> watches;  // the heavy hitters among the route's lost packets
    Instant last_loss{};
    bool is_suspected = false;
  };

  static void watch(Losses& losses, Whose whose, const tally::Outcome& loss);
  void judge(const Route& route, Losses& losses);
  void add(const Route& route, Whose whose, pb::Request::Reason reason);

  const Clock& clock_;
  HashMap<Route, Losses> losses_;
  HashMap<RouterId, std::vector<Claim>> claims_;  // by egress, the strongest first
};

}  // namespace tallymesh::steer
