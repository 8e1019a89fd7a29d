#include "routing/spillways.h"

namespace tallymesh::routing {
namespace {

constexpr size_t kSearchesAtOnce = 6;

}  // namespace

const Route& Spillways::steer(const Route& route, size_t bytes) {
  std::vector<Spill>& spills = spills_[route.back()];
  const auto spill = std::ranges::find(spills, route, &Spill::route);
  return (spill != spills.end() ? *spill : spills.emplace_back(clock_.now(), topology_, table_, chances_, route))
      .steer(bytes);
}

void Spillways::observe(const Route& route, std::span<const Outcome> outcomes) {
  const auto spills = spills_.find(route.back());
  if (spills == spills_.end() || table_.observe_only()) return;
  for (Spill& spill : spills->second) spill.observe(clock_.now(), route, outcomes);
}

void Spillways::distrust(const Route& way) {
  const auto spills = spills_.find(way.back());
  if (spills == spills_.end()) return;
  for (Spill& spill : spills->second) spill.distrust(way);
}

std::vector<Spillways::Relief> Spillways::poll() {
  const Instant now = clock_.now();
  if (!polls_.due(now)) return {};
  if (table_.observe_only()) spills_.clear();
  std::vector<Relief> reliefs;
  std::vector<Spill*> wanting;
  for (auto& [egress, spills] : spills_.in_order()) {
    std::erase_if(spills, [&](const Spill& spill) { return spill.is_idle(now); });
    for (Spill& spill : spills) {
      spill.measure(now);
      if (Route way = spill.settle(now); !way.empty()) {
        reliefs.push_back({spill.route(), std::move(way)});
      } else if (spill.wants_a_way(now)) {
        wanting.push_back(&spill);
      }
    }
  }
  add_ways(std::move(wanting));
  return reliefs;
}

void Spillways::add_ways(std::vector<Spill*> wanting) {
  std::ranges::stable_sort(wanting, std::greater(), &Spill::bps);
  size_t searches = 0;
  for (Spill* spill : wanting) {
    if (searches < kSearchesAtOnce) searches += spill->add_ways(clock_.now());
  }
}

double Spillways::bps_on(const Route& route) const {
  const auto spills = spills_.find(route.back());
  if (spills == spills_.end()) return 0;
  const auto spill = std::ranges::find(spills->second, route, &Spill::route);
  return spill == spills->second.end() ? 0 : spill->bps();
}

}  // namespace tallymesh::routing
