#include "dataplane/forward/owner_cache.h"

namespace tallymesh::forward {

Standing OwnerCache::standing_of(RouterId owner) {
  if (const auto known = standings_.find(owner); known != standings_.end()) return known->second;
  events_.on(boundary::Miss{boundary::Miss::Of::kStanding, owner});
  return standings_[owner];
}

// An error is never answered, and path MTU discovery needs it from any address.
Source OwnerCache::source_of(Bytes packet, RouterId ingress) {
  const auto header = wire::IpHeader::parse(packet);
  if (!header) return Source::kOwn;
  const auto owner = prefixes().other_owner(header->source, ingress, [this](RouterId one) { return standing_of(one); });
  if (!owner) return Source::kOwn;
  const auto check = context_.self.certificate.source_check;
  if (check == pb::Certificate::ALLOW || wire::is_icmp_error(packet) || prefixes_->has_way_in(header->source, ingress))
    return Source::kAnothers;
  tell_once({header->source, ingress, *owner});
  return check == pb::Certificate::DROP ? Source::kForged : Source::kAnothers;
}

void OwnerCache::tell_once(const boundary::ForeignSource& event) {
  Named& named = named_[event.ingress];
  const uint32_t serial = context_.table.map.node(event.ingress).version.serial;
  if (std::exchange(named.serial, serial) != serial) named.owners.clear();
  if (named.owners.size() < kMostAlarms && named.owners.insert(event.owner).second) events_.on(event);
}

}  // namespace tallymesh::forward
