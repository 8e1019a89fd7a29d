// Cross-examination. Once a victim's traffic has left a suspect, copies of it keep going through that suspect by way
// of different neighbours. An attacker that goes on is contradicted by each of them; one that stops has stopped.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "routing/route_table.h"
#include "tally/context.h"

namespace tallymesh::audit {

class Examiner {
 public:
  Examiner(tally::Context& context, routing::RouteTable& table) : context_(context), table_(table) {}

  // Begins or widens the examination for the route's egress. Copies also follow the route itself, until something on
  // it is excluded. `saw_malice`: these victims met with something that no fault can cause.
  void examine(const Route& route, std::span<const CustomerId> victims, std::span<const RouterId> suspects,
               size_t harmed_length, bool saw_malice);
  // One round of copies along a route that is lossy, so that its probation does not pass for want of a victim. It gives
  // way to any examination. False if there is no room for it now.
  bool retry(const Route& route, std::span<const CustomerId> victims, size_t harmed_length);
  bool is_retrying(const Route& route) const;
  // Trouble was found at these routers, so more copies through them are worth their cost.
  void encourage(std::span<const RouterId> routers);
  // The same for a route that victims have left.
  void keep_copying(const Route& route);

  // A suspect can read a packet's length, and may pick by that. So each copy is cut or padded to that of a harmed one.
  struct Copies {
    std::span<const Route* const> routes;  // valid until the next call of anything here
    size_t length = 0;
  };
  Copies copies(RouterId egress, CustomerId customer, size_t bytes);

  bool is_examining(RouterId egress) const { return examinations_.contains(egress); }
  bool is_testing_a_suspect(const Route& route) const;
  void poll();

 private:
  struct Suspect {
    std::vector<Route> routes;
    size_t turn = 0;
    int64_t copies_left = limits::kCopies;
    Budget rate{limits::kCopiesPerSecond, limits::kCopiesPerSecond / 20};
    int64_t quick_left = limits::kQuickCopies;
    std::optional<Instant> accused_since;
    Instant next_search{};
  };
  struct Examination {
    std::set<CustomerId> victims;
    std::map<RouterId, Suspect> suspects;  // under our own id: the routes that the victims left
    Instant until;
    Instant last_routed;
    size_t turn = 0;
    size_t harmed_length = 0;  // 0 if no packet is known to be harmed
    int weight = 0;            // of its grounds

    bool is_retrial() const { return weight < 0; }
  };

  bool make_room(int weight);
  bool is_idle(const Examination& examination) const;
  bool is_accused(RouterId suspect) const;
  bool is_unfinished(const Examination& examination) const;
  void dismiss_bystanders(Examination& examination) const;
  routing::Penalty limit_for(RouterId egress, const Examination& examination, RouterId suspect) const;
  bool may_use(const Route& route, const Examination& examination, RouterId suspect) const;
  void plan(RouterId egress, Examination& examination);
  void tend(RouterId egress, const Examination& examination, RouterId router, Suspect& suspect);
  void add_routes(RouterId egress, const Examination& examination, RouterId router, Suspect& suspect);
  bool takes_stand_ins(const Suspect& suspect) const;
  void copy_through(Suspect& suspect, size_t bytes, bool is_victim);
  bool take_room(const Route& route, size_t bytes, bool is_hasty);
  void spare_thin_links(const Examination& examination, routing::Avoid& avoid) const;
  Route join(RouterId from, RouterId through, RouterId to, routing::Avoid avoid) const;

  tally::Context& context_;
  routing::RouteTable& table_;
  std::map<RouterId, Examination> examinations_;  // by egress
  std::map<LinkId, Budget> room_;                 // in bytes
  std::vector<const Route*> copies_;
  uint64_t most_work_ = 0;  // of the route table, by the end of this poll
};

}  // namespace tallymesh::audit
