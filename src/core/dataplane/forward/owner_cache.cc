#include "dataplane/forward/owner_cache.h"

namespace tallymesh::forward {

// Or the next packet would go by the old standing, however long the control plane has known better, and its flow would
// change its egress after that one.
void OwnerCache::set_revision(uint32_t revision, bool asks_ahead) {
  if (std::exchange(revision_, revision) == revision || !asks_ahead) return;
  for (auto& [owner, known] : standings_.in_order()) {
    if (known.current_at > context_.clock.now() - limits::kLifetime && !std::exchange(known.is_asked, true))
      events_.on(boundary::Miss{boundary::Miss::Of::kStanding, owner});
  }
}

// One that is in use serves on for a while, as a route does.
Standing OwnerCache::standing_of(RouterId owner) {
  Known* known = &standings_[owner];
  if (known->as_of != revision_ && !std::exchange(known->is_asked, true)) {
    events_.on(boundary::Miss{boundary::Miss::Of::kStanding, owner});
    known = &standings_[owner];
  }
  if (known->as_of == revision_) known->current_at = context_.clock.now();
  if (known->current_at > context_.clock.now() - limits::kLifetime) return known->standing;
  has_guessed_ = true;
  return {};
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
  if (!has_guessed_) tell_once({header->source, ingress, *owner});
  return check == pb::Certificate::DROP ? Source::kForged : Source::kAnothers;
}

void OwnerCache::tell_once(const boundary::ForeignSource& event) {
  Named& named = named_[event.ingress];
  const uint32_t serial = context_.table.map.node(event.ingress).version.serial;
  if (std::exchange(named.serial, serial) != serial) named.owners.clear();
  if (named.owners.size() < kMostAlarms && named.owners.insert(event.owner).second) events_.on(event);
}

}  // namespace tallymesh::forward
