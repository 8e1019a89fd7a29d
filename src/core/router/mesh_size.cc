#include "router/mesh_size.h"

#include "wire/signed.h"

namespace tallymesh {

// `tally keygen --new-mesh` gives every router the exact size, even from a folder that has forgotten the latest ids.
bool MeshSize::predates_founding(const wire::Certificate& one) const {
  return one.founded < self_.certificate.founded && one.serial < self_.certificate.serial;
}

// Ids only grow, and each change has a higher serial than all before, except in a router's first certificate.
bool MeshSize::is_newer(const wire::Certificate& one, const wire::Certificate& other) const {
  return one.mesh_size > 0 && !predates_founding(one) &&
         (predates_founding(other) ||
          std::tie(one.next_id, one.serial, one.mesh_size) > std::tie(other.next_id, other.serial, other.mesh_size));
}

void MeshSize::load(const std::map<std::string, std::string>& stored) {
  const auto entry = stored.find(std::string(verdict::Ledger::kSizeKey));
  pb::Signed envelope;
  if (entry == stored.end() || !wire::parse(envelope, as_bytes(entry->second))) return;
  const auto kept = wire::Certificate::read(envelope);
  is_on_disk_ = kept && wire::is_signed_by(envelope, *pb::Certificate::descriptor(), self_.operator_key);
  if (is_on_disk_ && is_newer(*kept, newest_)) newest_ = *kept;
}

void MeshSize::poll() {
  if (std::exchange(certificates_seen_, topology_.certificates_seen()) == topology_.certificates_seen()) return;
  const wire::Certificate* newest = &newest_;
  for (size_t id = 0; id < topology_.size(); ++id) {
    const wire::Certificate* other = topology_.certificate(wire::router_id(id));
    if (other && is_newer(*other, *newest)) newest = other;
  }
  if (newest == &newest_) return;
  newest_ = *newest;
  is_on_disk_ |= newest_.mesh_size != self_.certificate.mesh_size;
  if (is_on_disk_) ledger_.store_aside(verdict::Ledger::kSizeKey, newest_.envelope.SerializeAsString());
}

}  // namespace tallymesh
