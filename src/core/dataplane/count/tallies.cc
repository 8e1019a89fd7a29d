#include "dataplane/count/tallies.h"

namespace tallymesh::count {

boundary::LookupResult Tallies::look_up(const boundary::Lookup& lookup) {
  using Search = boundary::Lookup::Search;
  const wire::RouteView& route = lookup.header.route;
  const bool has_next = lookup.position + 1 < route.size();
  const link::Link* ahead = has_next ? context.links.find(route[lookup.position + 1]) : nullptr;
  const link::Session* session = ahead ? ahead->session() : nullptr;

  boundary::LookupResult result;
  if (lookup.search != Search::kNone) result.may_be_held = session && session->holds(lookup.subject, &result.searched);
  if (session) result.round_trip = session->round_trip();
  if (lookup.search == Search::kUntilLeft && result.may_be_held) return result;

  const RouterId from = route[std::max<size_t>(lookup.position, 1) - 1];
  result.logged = lookup.packet ? log.account(from, *lookup.packet) : log.account(from, lookup.header);
  if (const link::Link* behind = context.links.find(from)) result.upstream_boot = behind->peer_boot();
  result.is_blind_downstream = has_next && log.is_blind_to(route[lookup.position + 1], lookup.header);
  if (!ahead) return result;
  result.downstream_boot = ahead->peer_boot();
  const MeshTime stamped = wire::nearest(lookup.header.time, context.clock.packet_time());
  result.is_in_doubt = ahead->is_in_doubt(stamped - limits::kLongestLifetime - limits::kLargestSkew);
  return result;
}

std::set<RouterId> Tallies::egresses() const {
  std::set<RouterId> all;
  ingress.for_each([&](const Route& route, const auto&) { all.insert(route.back()); });
  return all;
}

void Tallies::poll() {
  context.keys.poll();
  log.poll();
  notes.poll();
  segment_counters.poll();
  overflows.poll();
}

void Tallies::forget() {
  log.clear();
  segment_counters.clear();
  egress.clear();
  overflows.clear();
}

}  // namespace tallymesh::count
