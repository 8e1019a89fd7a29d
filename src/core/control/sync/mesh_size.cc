#include "control/sync/mesh_size.h"

namespace tallymesh {
namespace {

constexpr std::string_view kMeshSizeKey = "aside/mesh-size";

// Each change takes a serial above all in the operator's folder.
bool was_issued_later(const wire::Certificate& one, const wire::Certificate& other) {
  return one.serial > other.serial;
}

}  // namespace

void MeshSize::load(const std::map<std::string, std::string>& stored) {
  const auto entry = stored.find(std::string(kMeshSizeKey));
  pb::Signed envelope;
  if (entry == stored.end() || !envelope.ParseFromString(entry->second)) return;
  heard_ = wire::Certificate::read(envelope);
  if (heard_ && !heard_->is_signed_by(self_.operator_key)) heard_.reset();
  is_on_disk_ = heard_.has_value();
}

void MeshSize::poll() {
  if (std::exchange(certificates_seen_, topology_.certificates_seen()) == topology_.certificates_seen()) return;
  const wire::Certificate* latest = &newest();
  for (size_t id = 0; id < topology_.size(); ++id) {
    const wire::Certificate* other = topology_.certificate(wire::router_id(id));
    if (other && other->mesh_size != 0 && was_issued_later(*other, *latest)) latest = other;
  }
  if (latest == &newest()) return;
  heard_ = *latest;
  is_on_disk_ |= heard_->mesh_size != self_.certificate.mesh_size;
  if (is_on_disk_) ledger_.store_aside(kMeshSizeKey, heard_->envelope.SerializeAsString());
}

const wire::Certificate& MeshSize::newest() const {
  return heard_ && was_issued_later(*heard_, self_.certificate) ? *heard_ : self_.certificate;
}

}  // namespace tallymesh
