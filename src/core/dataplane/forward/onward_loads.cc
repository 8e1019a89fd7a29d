#include "dataplane/forward/onward_loads.h"

#include "base/limits.h"
#include "base/prefetch.h"

namespace tallymesh::forward {
namespace {

constexpr size_t kMostPassages = 4096;  // posting them takes under a millisecond

constexpr int64_t period_of(int64_t second) { return second / (limits::kCongestedTime / 1s); }

}  // namespace

void OnwardLoads::open(const wire::RouteView& route, size_t position, uint32_t& meter) {
  if (meter > 0 || unposted_second_ != second() || unposted_.size() == kMostPassages) post();
  unposted_second_ = second();
  second_ends_ = Instant((unposted_second_ + 1) * 1s);
  unposted_.push_back({route[position + 1], route[position + 2], route.ingress(), &meter});
}

void OnwardLoads::post() const {
  const auto prefetch = [&](const Passage& passage) {
    prefetch_line(passage.meter);
    loads_.prefetch({passage.neighbor, passage.beyond});
  };
  pipeline(std::span(unposted_), prefetch, [&](const Passage& passage) { post(passage); });
  unposted_.clear();
}

void OnwardLoads::post(const Passage& passage) const {
  const uint32_t bytes = std::exchange(*passage.meter, 0);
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
  part->bytes += bytes;
  current.bytes += bytes;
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
