// Test copies. Once a victim's traffic has left a suspect, copies of it keep going through that suspect by way
// of different neighbours. An attacker that goes on is contradicted by each of them; one that stops has stopped.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "control/context.h"
#include "control/routing/route_table.h"

namespace tallymesh::audit {

class CopyTester {
 public:
  CopyTester(control::Context& context, routing::RouteTable& table) : context_(context), table_(table) {}

  // Begins or widens the copy test for the route's egress. Copies also follow the route itself, until something on
  // it is excluded. `saw_malice`: these victims met with something that no fault can cause.
  void examine(const Route& route, std::span<const CustomerId> victims, std::span<const RouterId> suspects,
               size_t harmed_length, bool saw_malice);
  // One round of copies along a route that is lossy, so that its probation does not pass for want of a victim. It gives
  // way to any copy test. False if there is no room for it now.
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
  // visit(egress, victims) for each whose packets may be copied.
  void for_each_tried(const auto& visit) const {
    for (const auto& [egress, copy_test] : copy_tests_) visit(egress, copy_test.victims);
  }

  bool is_examining(RouterId egress) const { return copy_tests_.contains(egress); }
  bool is_testing_a_suspect(const Route& route) const;
  void poll();

 private:
  struct Suspect {
    std::vector<Route> routes;
    size_t turn = 0;
    int64_t copies_left = limits::kCopies;
    TokenBucket rate{limits::kCopiesPerSecond, limits::kCopiesPerSecond / 20};
    int64_t quick_left = limits::kQuickCopies;
    std::optional<Instant> accused_since;
    Instant next_search{};
  };
  struct CopyTest {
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
  bool is_idle(const CopyTest& copy_test) const;
  bool is_accused(RouterId suspect) const;
  bool is_unfinished(const CopyTest& copy_test) const;
  void dismiss_bystanders(CopyTest& copy_test) const;
  routing::Penalty limit_for(RouterId egress, const CopyTest& copy_test, RouterId suspect) const;
  bool may_use(const Route& route, const CopyTest& copy_test, RouterId suspect) const;
  void plan(RouterId egress, CopyTest& copy_test);
  void tend(RouterId egress, const CopyTest& copy_test, RouterId router, Suspect& suspect);
  void add_routes(RouterId egress, const CopyTest& copy_test, RouterId router, Suspect& suspect);
  bool takes_stand_ins(const Suspect& suspect) const;
  void copy_through(Suspect& suspect, size_t bytes, bool is_victim);
  bool take_room(const Route& route, size_t bytes, bool is_hasty);
  void spare_thin_links(const CopyTest& copy_test, routing::Avoid& avoid) const;
  Route join(RouterId from, RouterId through, RouterId to, routing::Avoid avoid) const;

  control::Context& context_;
  routing::RouteTable& table_;
  std::map<RouterId, CopyTest> copy_tests_;  // by egress
  std::map<LinkId, TokenBucket> room_;       // in bytes
  std::vector<const Route*> copies_;
  uint64_t work_before_ = 0;  // of the route table, as this poll began
};

}  // namespace tallymesh::audit
