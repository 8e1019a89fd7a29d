#include "forward/onward_loads.h"

#include "base/limits.h"
#include "base/prefetch.h"

namespace tallymesh::forward {
namespace {

constexpr size_t kMostPassages = 8192;

constexpr int64_t period_of(int64_t second) { return second / (limits::kCongestedTime / 1s); }

}  // namespace

void OnwardLoads::add(const wire::Packet& packet, size_t position) {
  const wire::RouteView& route = packet.stamp.route;
  if (position + 2 >= route.size()) return;
  if (unposted_second_ != second() || unposted_.size() == kMostPassages) post();
  unposted_second_ = second();
  unposted_.push_back(
      {route[position + 1], route[position + 2], route.ingress(), static_cast<uint16_t>(packet.bytes.size())});
  prefetch_line(&unposted_.back(), kCacheLine);
}

void OnwardLoads::post() const {
  for (const Passage& passage : unposted_) post(passage);
  unposted_.clear();
}

void OnwardLoads::post(const Passage& passage) const {
  const std::pair link(passage.neighbor, passage.beyond);
  auto load = loads_.find(link);
  if (load == loads_.end()) {
    if (!topology_.edge(link.first, link.second)) return;
    load = loads_.try_emplace(link).first;
  }
  auto& [current, busiest] = load->second;
  if (current.number != unposted_second_) {
    Second& kept = busiest[period_of(current.number) % 2];
    if (current.bytes > kept.bytes || period_of(kept.number) != period_of(current.number)) kept = current;
    current = {unposted_second_};
  }
  auto* part = std::ranges::find(current.largest, passage.ingress, &Part::ingress);
  if (part == current.largest.end()) {
    part = std::ranges::min_element(current.largest, {}, &Part::bytes);
    *part = {passage.ingress};
  }
  part->bytes += passage.bytes;
  current.bytes += passage.bytes;
}

OnwardLoads::Second OnwardLoads::busiest(RouterId neighbor, RouterId beyond) const {
  post();
  const auto load = loads_.find({neighbor, beyond});
  if (load == loads_.end()) return {};
  Second most;
  for (const Second& one : {load->second.current, load->second.busiest[0], load->second.busiest[1]}) {
    if (period_of(one.number) + 1 >= period_of(second()) && one.bytes > most.bytes) most = one;
  }
  return most;
}

}  // namespace tallymesh::forward
