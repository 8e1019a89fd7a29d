#include "dataplane/forward/route_filter.h"

#include "boundary/long_routes.h"
#include "boundary/verdicts.h"

namespace tallymesh::forward {
namespace {

Duration wait_at(size_t position, size_t routers) {
  const Duration step = std::min(limits::kBarringStep, limits::kLongestBarring / static_cast<int64_t>(routers));
  return limits::kBarringGrace + step * static_cast<int64_t>(position);
}

}  // namespace

RouteFilter::RouteFilter(count::Context& context)
    : context_(context), hash_(crypto::derive(context.secret, "routes")) {}

// The most links that news must cross to reach a router, if convicts pass none on.
size_t RouteFilter::depth_of_mesh() const {
  const routing::Map& map = context_.table.map;
  if (depth_as_of_ == map.revision()) return depth_;
  std::vector<size_t> links(map.size(), SIZE_MAX);
  std::vector<RouterId> reached{context_.self.id()};
  links.at(number(reached[0])) = 0;
  for (size_t next = 0; next < reached.size(); ++next) {
    const RouterId router = reached[next];
    if (next > 0 && context_.table.verdicts.is_convicted(router)) continue;
    for (const routing::Edge& edge : map.node(router).edges) {
      if (!edge.up || links[number(edge.to)] != SIZE_MAX) continue;
      links[number(edge.to)] = links[number(router)] + 1;
      reached.push_back(edge.to);
    }
  }
  depth_as_of_ = map.revision();
  return depth_ = links[number(reached.back())];
}

// What a conviction takes beyond other news to cross so many links, if it is too large to be sent unasked. It takes the
// shortest way, however long a route a convict makes up.
Duration RouteFilter::offering_time(size_t links) const {
  constexpr Duration kForEachLink = 120ms;  // an offer, a request and the finding, each with a batch at both ends
  if (!verdict::is_large_finding(size_t{context_.self.certificate.max_compromised} + 1)) return 0s;
  return std::min(kForEachLink * static_cast<int64_t>(std::min(links, depth_of_mesh())), limits::kLongestBarring / 2);
}

// The news must reach a far ingress, which takes twice as long as its last packets do to come back. But no router
// waits longer than the next.
Duration RouteFilter::wait_at_the_blame(std::span<const RouterId> route, size_t position) const {
  const Duration extra = routing::extra_time(context_.table.map, route.first(position + 1));
  return std::min(limits::kBarringGrace + 3 * extra + offering_time(position), wait_at(position, route.size()));
}

RouteFilter::Ruling RouteFilter::judge(const Route& route, size_t position, ClearedRoutes::AsOf& cleared) {
  const auto refusal = context_.refusal_of(route);
  const Ruling ruling = rule_on(route, position, refusal);
  if (!refusal && !ruling.objection) cleared = cleared_.latest();
  return ruling;
}

// No account counts reports, so every router may refuse them as early as an ingress. But those on the last packets of a
// far ingress must get through, or it would take its customers for victims.
bool RouteFilter::refuses_report(const wire::RouteView& view, ClearedRoutes::AsOf& cleared) {
  const Ruling ruling = check(view, 0, cleared);
  if (!ruling.is_enforced || ruling.objection != Drop::kBarred) return ruling.is_enforced;
  const Route route = view.copy();
  const Duration wait =
      limits::kBarringGrace + 4 * routing::extra_time(context_.table.map, route) + offering_time(route.size());
  return was_barred(route, wait) == Barred::kThroughout;
}

RouteFilter::Ruling RouteFilter::rule_on(const Route& route, size_t position, std::optional<Drop> refusal) const {
  if (!refusal) {
    if (context_.is_newly_certified(route)) return {Drop::kBadRoute};
    // A conviction can replace what barred the route, and a router further on may not have heard of it yet.
    return {was_barred(route, limits::kLate) != Barred::kNever ? std::optional(Drop::kBarred) : std::nullopt};
  }
  // All the segments that would miss the packet hold the link by which it came. If that is blamed, they are not sound.
  const bool is_at_the_blame = position > 0 && context_.table.verdicts.worst_in(std::span(route).subspan(
                                                   position - 1, 2)) >= verdict::Verdict::kAccused;
  const Duration wait = is_at_the_blame ? wait_at_the_blame(route, position) : wait_at(position, route.size());
  const bool is_enforced = !observes() && was_barred(route, wait) == Barred::kThroughout;
  // The router before this one gives no credit until it too has heard that a link was taken out.
  if (refusal == Drop::kBadRoute) {
    return {refusal, is_enforced || context_.refusal_of(route, context_.known_to_all()) == Drop::kBadRoute};
  }
  if (is_enforced) return {refusal, true};
  return {may_be_refused_further_on(route, position, wait) ? refusal : std::nullopt};
}

// The inner routers of our segments cannot have heard long before us, unless a link to them was down. But they do not
// wait for a router that only observes.
bool RouteFilter::may_be_refused_further_on(const Route& route, size_t position, Duration wait) const {
  const size_t end = std::min<size_t>(position + context_.self.certificate.max_adjacent + 1, route.size() - 1);
  for (size_t inner = position + 1; inner < end; ++inner) {
    if (observes() && !context_.table.map.node(route[inner]).observes_only) return true;
    if (!context_.table.map.was_up_since(route[inner - 1], route[inner], context_.known_to_all() - wait)) return true;
  }
  return false;
}

// Observers before this router give no credit for what it refuses until they have heard that it does.
void RouteFilter::set_observe_only(bool observe_only) {
  observes_until_ = observe_only ? Instant::max() : std::min(observes_until_, context_.clock.now());
}

// What a router learns before it has caught up, the others have long been enforcing.
void RouteFilter::poll() {
  const Instant now = context_.clock.now();
  if (!has_blame_changed_ || barred_at_ > now - limits::kBarringTick) return;
  has_blame_changed_ = false;
  barred_at_ = context_.links.caught_up() ? now : Instant::never();
  blocked_routes_.forget_before(now - limits::kBarringGrace - limits::kLongestBarring);
  blocked_routes_.set(context_.table.verdicts, barred_at_);
}

}  // namespace tallymesh::forward
