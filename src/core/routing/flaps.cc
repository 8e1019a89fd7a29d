#include "routing/flaps.h"

namespace tallymesh::routing {

void Flaps::on_failure(Instant now, LinkId link) {
  Failures& failures = failures_[link];
  const size_t quick = failures.quick.add(now);
  failures.relapses = until_.contains(link) ? std::min(failures.relapses + 1, kMostRelapses) : 0;
  // A bad minute at its two ends can fail a sound link three times, and the detour may have no room.
  if (failures.all.add(now) > limits::kOccasionsToAct || quick >= limits::kOccasionsToAct || until_.contains(link)) {
    until_[link] = now + limits::kDetourTime;
  }
  for (const auto& [end, other] : {link, LinkId(link.second, link.first)}) {
    Unrest& unrest = unrest_[end];
    std::erase_if(unrest.repeats, [&](const auto& repeat) { return now - repeat.second > kQuick; });
    if (quick > 1) unrest.repeats[other] = now;
    if (unrest.failures.add(now) <= limits::kOccasionsToAct || unrest.repeats.size() <= unrest.most_links) continue;
    unrest.most_links = unrest.repeats.size();
    unrest.until = now + limits::kDetourTime;
  }
}

std::vector<LinkId> Flaps::failed_lately() const {
  std::vector<LinkId> links;
  links.reserve(failures_.size());
  for (const auto& [link, failures] : failures_) links.push_back(link);
  return links;
}

bool Flaps::poll(Instant now) {
  if (!sweeps_.due(now)) return false;
  std::erase_if(failures_, [&](const auto& link) { return !link.second.all.any_since(now - limits::kDetourTime); });
  size_t forgiven = std::erase_if(until_, [&](const auto& link) { return link.second <= now; });
  std::erase_if(unrest_, [&](auto& router) {
    const Unrest& unrest = router.second;
    const bool is_over = unrest.most_links > 0 ? unrest.until <= now : !unrest.failures.any_since(now - kQuick);
    forgiven += is_over && unrest.most_links > 0;
    return is_over;
  });
  return forgiven > 0;
}

std::map<LinkId, size_t> Flaps::to_avoid(size_t f) const {
  std::map<LinkId, size_t> links;
  std::map<RouterId, size_t> counts;
  for (const auto& [link, until] : until_) {
    const auto failures = failures_.find(link);
    links[link] = 1 + (failures == failures_.end() ? 0 : failures->second.relapses);
    for (const RouterId end : {link.first, link.second}) ++counts[end];
  }
  for (const auto& [router, unrest] : unrest_) counts[router] = std::max(counts[router], unrest.most_links);
  for (const auto& [router, count] : counts) {
    if (count > f) links[{router, router}] = 1;
  }
  return links;
}

}  // namespace tallymesh::routing
