// A worker's side of boundary/prefixes.h: where a customer's packet leaves the mesh, and whether one that has come may
// have its source. If the source is another router's than the ingress, that could have this router's customers answer a
// third. But a customer may have two ways in, so the operator certifies those too. See journal/bugs/forged-sources.md.
#pragma once

#include <set>

#include "boundary/events.h"
#include "dataplane/count/context.h"

namespace tallymesh::forward {

enum class Source {
  kOwn,       // the ingress's, or nobody's
  kAnothers,  // customers may have the packet, but the host itself may not
  kForged,    // nobody may
};

class OwnerCache {
 public:
  static constexpr size_t kMostAlarms = 16;  // about one certificate, since its router can send from any address

  OwnerCache(const count::Context& context, boundary::PacketEvents& events) : context_(context), events_(events) {}

  void set_revision(uint32_t revision) {
    if (std::exchange(revision_, revision) != revision) standings_.clear();
  }
  void set(const boundary::SetPrefixes& command) { prefixes_ = command.prefixes; }
  void set(const boundary::SetStanding& command) { standings_[command.owner] = command.standing; }

  // See base/prefetch.h.
  void prefetch(const wire::IpHeader& header, const wire::NextHops& next_hops) const {
    prefixes_->table().prefetch(next_hops.empty() ? header.destination : next_hops.front());
  }
  std::optional<RouterId> egress_of(const wire::IpHeader& header, const wire::NextHops& next_hops) {
    return prefixes().egress_of(header.destination, next_hops, [this](RouterId owner) { return standing_of(owner); });
  }
  Source source_of(Bytes packet, RouterId ingress);

 private:
  struct Named {
    uint32_t serial = 0;  // of the ingress's certificate
    std::set<RouterId> owners;
  };

  // Apart, they follow the map unasked, within a turn of the control plane.
  const Prefixes& prefixes() {
    const uint64_t seen = context_.table.map.certificates_seen();
    if (prefixes_->certificates_seen() < seen && std::exchange(asked_for_, seen) != seen)
      events_.on(boundary::Miss{boundary::Miss::Of::kPrefixes});
    return *prefixes_;
  }
  Standing standing_of(RouterId owner);
  void tell_once(const boundary::ForeignSource& event);

  std::shared_ptr<const Prefixes> prefixes_ = std::make_shared<Prefixes>();
  uint64_t asked_for_ = 0;  // so many certificates
  uint32_t revision_ = 1;
  const count::Context& context_;
  boundary::PacketEvents& events_;
  HashMap<RouterId, Standing> standings_;
  std::map<RouterId, Named> named_;  // by ingress
};

}  // namespace tallymesh::forward
