#include "dataplane/forward/notices.h"

#include <set>

namespace tallymesh::forward {
namespace {

constexpr Duration kNoticeSpacing = 250ms;  // on one route: the packets that were under way have come by then
constexpr size_t kMostToldRoutes = 4096;    // of one link. Further ones are told all the same, and not remembered
constexpr size_t kRoutersAtOnce = 4096;     // on the routes of the notices that one poll heeds

}  // namespace

void Notices::on_stranded(Bytes frame) {
  const auto header = wire::RouteHeader::parse(frame);
  const auto position = header ? header->route.position_of(context_.self.id()) : std::nullopt;
  if (!header || !position || *position + 1 == header->route.size()) return;
  wire::Notice notice{header->route.copy(), header->run, static_cast<uint8_t>(*position), true, header->time};
  auto& routes = told_[header->route[*position + 1]];
  const auto last = routes.find(notice.route);
  if (last != routes.end() && context_.clock.now() < last->second.when + kNoticeSpacing) return;
  if (last != routes.end() || routes.size() < kMostToldRoutes)
    routes[notice.route] = {notice.run, notice.position, context_.clock.now()};
  unsent_.push_back(std::move(notice));
}

void Notices::on_frame(RouterId from, Bytes frame) {
  const auto notice = wire::Notice::parse(frame);
  if (!notice) return context_.counters.count(Reject::kMalformed);
  const Route& route = notice->route;
  const size_t position = std::ranges::find(route, context_.self.id()) - route.begin();
  if (position >= notice->position || route[position + 1] != from || context_.refusal_of(route))
    return context_.counters.count(Reject::kOffRoute);
  pass_back(*notice, position);
}

link::Link* Notices::pass_back(const wire::Notice& notice, size_t own_position) {
  if (own_position == 0) {
    arrived_.push_back(notice);
    return nullptr;
  }
  const Route& route = notice.route;
  link::Link* link = context_.links.find(route[own_position - 1]);
  const link::Origin origin{
      .router = route.back(), .hops = static_cast<uint8_t>(route.size() - own_position), .is_report = true};
  return link && !link->send_frame(origin, notice.write(), 0) ? link : nullptr;
}

void Notices::take_back_ended() {
  const bool sweeps = sweeps_.due(context_.clock.now());
  const Instant heeded_since = context_.clock.now() - context_.links.longest_dead_time();
  for (auto& [neighbor, routes] : told_) {
    if (sweeps) routes.erase_if([&](const auto& one) { return one.second.when < heeded_since; });
    const link::Link* link = context_.links.find(neighbor);
    if (!link || link->strands_frames()) continue;
    for (const auto& [route, told] : routes.in_order()) unsent_.push_back({route, told.run, told.position, false});
    routes.clear();
  }
  std::erase_if(told_, [](const auto& one) { return one.second.empty(); });
}

void Notices::poll() {
  if (!told_.empty()) send_unsent();
  if (!arrived_.empty()) heed_arrived();
}

// Each takes a backup and repeats, and a dark site sends a large ingress a thousand at once. A quarter is always
// heeded, so that none waits long.
void Notices::heed_arrived() {
  size_t routers = 0;
  size_t count = 0;
  for (; count < arrived_.size() && (routers < kRoutersAtOnce || count < arrived_.size() / 4); ++count)
    routers += arrived_[count].route.size();
  std::vector<wire::Notice> due =
      std::exchange(arrived_, {arrived_.begin() + static_cast<ptrdiff_t>(count), arrived_.end()});
  for (const wire::Notice& notice : std::span(due).first(count)) on_arrival_(notice);
  for (const auto& link : context_.links.all()) {
    if (link->session()) link->session()->flush();  // the repeats
  }
}

void Notices::send_unsent() {
  take_back_ended();
  std::set<RouterId> neighbors;
  for (const wire::Notice& notice : std::exchange(unsent_, {})) {
    if (const link::Link* link = pass_back(notice, notice.position)) neighbors.insert(link->neighbor());
  }
  for (const RouterId neighbor : neighbors) context_.links.find(neighbor)->poll();  // or they would wait a whole turn
}

}  // namespace tallymesh::forward
