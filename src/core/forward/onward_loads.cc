#include "forward/onward_loads.h"

#include "base/limits.h"

namespace tallymesh::forward {
namespace {

constexpr int64_t period_of(int64_t second) { return second / (limits::kCongestedTime / 1s); }

}  // namespace

void OnwardLoads::add(const wire::Packet& packet, size_t position) {
  const wire::RouteView& route = packet.stamp.route;
  if (position + 2 >= route.size()) return;
  const std::pair link(route[position + 1], route[position + 2]);
  auto load = loads_.find(link);
  if (load == loads_.end()) {
    if (!topology_.edge(link.first, link.second)) return;
    load = loads_.try_emplace(link).first;
  }
  auto& [current, busiest] = load->second;
  if (current.number != second()) {
    Second& kept = busiest[period_of(current.number) % 2];
    if (current.bytes > kept.bytes || period_of(kept.number) != period_of(current.number)) kept = current;
    current = {second()};
  }
  auto* part = std::ranges::find(current.largest, route.ingress(), &Part::ingress);
  if (part == current.largest.end()) {
    part = std::ranges::min_element(current.largest, {}, &Part::bytes);
    *part = {route.ingress()};
  }
  part->bytes += packet.bytes.size();
  current.bytes += packet.bytes.size();
}

OnwardLoads::Second OnwardLoads::busiest(RouterId neighbor, RouterId beyond) const {
  const auto load = loads_.find({neighbor, beyond});
  if (load == loads_.end()) return {};
  Second most;
  for (const Second& one : {load->second.current, load->second.busiest[0], load->second.busiest[1]}) {
    if (period_of(one.number) + 1 >= period_of(second()) && one.bytes > most.bytes) most = one;
  }
  return most;
}

}  // namespace tallymesh::forward
