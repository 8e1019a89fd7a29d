// The routes on which a router forwards: simple, certified, and not barred. Every correct router refuses the rest, so a
// convicted router can send only in its own name, and a packet crosses each real link once at most.
//
// A packet that one correct router passes on must not be refused by the next, or the segment would need a credit, and
// credited junk that does arrive covers a dropper. So new blame is enforced later at each place along a route.
#pragma once

#include "crypto/short_hash.h"
#include "dataplane/count/context.h"
#include "dataplane/forward/blocked_routes.h"
#include "dataplane/forward/cleared_routes.h"
#include "dataplane/forward/resends.h"

namespace tallymesh::forward {

class RouteFilter {
 public:
  explicit RouteFilter(count::Context& context);

  struct Ruling {
    std::optional<Drop> objection;
    bool is_enforced = false;  // if not, a router further on may be enforcing it already
  };
  // `position` is this router's, and `cleared` is kept with the route from one packet to the next.
  Ruling check(const wire::RouteView& route, size_t position, ClearedRoutes::AsOf& cleared) {
    if (cleared_.is_still_clear(route, cleared, context_.table.map.certificates_seen())) return {};
    return judge(route.copy(), position, cleared);
  }
  bool refuses_report(const wire::RouteView& view, ClearedRoutes::AsOf& cleared);
  // A secret one, by which a kept packet names its route.
  RouteHash hash_of(const wire::RouteView& route) const { return RouteHash{hash_(route.bytes())}; }

  // For each router, link or segment that is newly blamed.
  void on_blamed(const Route& routers) { cleared_.forget(routers); }
  void on_blame_changed() {
    has_blame_changed_ = true;
    depth_as_of_.reset();
  }
  void set_observe_only(bool observe_only);
  void poll();

 private:
  using Barred = BlockedRoutes::Barred;

  Ruling judge(const Route& route, size_t position, ClearedRoutes::AsOf& cleared);
  Ruling rule_on(const Route& route, size_t position, std::optional<Drop> refusal) const;
  size_t depth_of_mesh() const;
  Duration offering_time(size_t links) const;
  Duration wait_at_the_blame(std::span<const RouterId> route, size_t position) const;
  bool observes() const { return observes_until_ > context_.known_to_all(); }
  Barred was_barred(const Route& route, Duration lately) const {
    return blocked_routes_.since(context_.clock.now() - lately, route);
  }
  bool may_be_refused_further_on(const Route& route, size_t position, Duration wait) const;

  count::Context& context_;
  ClearedRoutes cleared_;
  crypto::ShortHash<wire::kMaxRoute * sizeof(RouterId)> hash_;
  BlockedRoutes blocked_routes_;
  Instant barred_at_ = Instant::never();  // when those last changed
  bool has_blame_changed_ = false;        // since then
  Instant observes_until_ = Instant::never();
  mutable std::optional<uint64_t> depth_as_of_;  // the map's revision
  mutable size_t depth_ = 0;
};

}  // namespace tallymesh::forward
