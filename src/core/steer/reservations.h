// The ingress's side of a reservation. It asks for room on whichever route the steering loop gives claimed packets,
// and sends them as reserved, up to the grant. No correct queue drops those, so "congestion" no longer excuses it.
#pragma once

#include "steer/claims.h"
#include "steer/grants.h"

namespace tallymesh::steer {

class Reservations {
 public:
  Reservations(tally::Context& context, Claims& claims, Grants& grants)
      : context_(context), claims_(claims), grants_(grants) {}

  // Where a victim's packet goes instead of that route, or null. It keeps to its reservation for as long as that has
  // room: each move would leave it unprotected until the next grant.
  const Route* kept_route(const Route& route, CustomerId customer, uint32_t flow, size_t bytes) const;
  // For each customer's packet, just before it is stamped: whether it goes as reserved.
  bool covers(const Route& route, CustomerId customer, uint32_t flow, size_t bytes);
  // A copy shares the reservation that its route has, and opens none. An ordinary one could be dropped as congestion.
  bool covers_copy(const Route& route, size_t bytes);
  void poll();
  // Together with the grants.
  void clear() { slots_.clear(); }

  // Whose packets this router's reservation on that route is chiefly for.
  CustomerId customer_of(const Route& route) const;

 private:
  struct Slot {
    Route route;
    pb::Request::Reason reason{};  // the strongest among its packets
    CustomerId customer = kAllCustomers;
    Instant taken{};
    Instant used{};
    double bytes = 0;  // of claimed packets, and the time in which they came: both fade
    double time = 0;
    double since_asked = 0;  // bytes
    double peak = 0;         // bytes a second, since the last request
    pb::Request asked{};
  };

  Slot* slot_for(const Route& route, const Claim& claim);
  bool use(Slot& slot, size_t bytes, pb::Request::Reason reason);
  bool is_due(const Slot& slot) const;
  void ask(Slot& slot, double bytes_per_second);

  tally::Context& context_;
  Claims& claims_;
  Grants& grants_;
  std::vector<Slot> slots_;
  Instant polled_ = context_.clock.now();
};

}  // namespace tallymesh::steer
