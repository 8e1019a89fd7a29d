#include "control/steer/handover.h"

#include "control/routing/paths.h"

namespace tallymesh::forward {
namespace {

// The load of links that an ingress does not use is a guess. On thinner ones a few repeats of each ingress overflow.
constexpr double kLeastRoomyBps = 20e6;

double queue_bytes(const routing::Topology& topology, const Route& way) {
  return routing::narrowest(topology, way) / 8 * seconds(limits::kQueueTime);
}

}  // namespace

void Handover::add_to(boundary::SetRoutes& routes) {
  bool has_fault = false;
  const auto is_for_it = [&](const auto& one) { return one.first.way.back() == routes.egress; };
  for (const auto& one : left_) {
    if (!is_for_it(one)) continue;
    routes.left.push_back(one.first);
    has_fault |= one.second == Cause::kFault;
  }
  if (std::erase_if(left_, is_for_it) == 0) return;
  for (boundary::SetRoutes::Bucket& bucket : routes.buckets) {
    const auto& first = *std::ranges::find(routes.buckets, bucket.route, &boundary::SetRoutes::Bucket::route);
    if (bucket.route.empty()) continue;
    bucket.room = &first != &bucket ? first.room : queue_bytes(topology_, bucket.route);
    bucket.most_resent = &first != &bucket ? first.most_resent : most_resent(bucket.route, routes.left, has_fault);
  }
}

// A thinner way on which they do not fit may have too little room even for the packets to come, as one that is full
// has. Planned work moves every ingress at once, and has no budget. So its repeats need room to be through
// before a queue takes them for congestion, and the way that is left must not be busy.
double Handover::most_resent(const Route& way, std::span<const boundary::SetRoutes::Left> left, bool has_fault) const {
  constexpr double kAny = 1 << 30;
  const double room = queue_bytes(topology_, way);
  const auto is_wider = [&](const auto& one) { return queue_bytes(topology_, one.way) > room; };
  const auto is_full = [&](RouterId a, RouterId b) { return prices_.is_congested(link_between(a, b)); };
  if (any_hop(way, is_full)) return 0;
  const double most = std::ranges::any_of(left, is_wider) ? room : kAny;
  if (has_fault) return most;
  const auto is_quiet = [&](const auto& one) { return prices_.has_room(one.way, 0, {}); };
  if (routing::narrowest(topology_, way) < kLeastRoomyBps || !std::ranges::all_of(left, is_quiet)) return 0;
  double fitting = 0;
  for (auto step = static_cast<uint32_t>(kAny); step > 0; step /= 2) {
    const double more = fitting + step;
    if (more <= most && prices_.has_room(way, 8 * more / seconds(limits::kStandingTime), {})) fitting = more;
  }
  return fitting;
}

}  // namespace tallymesh::forward
