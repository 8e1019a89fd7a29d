// Where each neighbour is. The certificate numbers them and the configuration locates them; the name joins the two.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "operator/circuits.h"
#include "operator/daemon_config.h"
#include "wire/signed.h"

namespace tallymesh {

class Neighbors {
 public:
  explicit Neighbors(const DaemonConfig& config) {
    const auto certificate = wire::peek<pb::Certificate>(config.router.certificate).value();
    self_ = static_cast<RouterId>(certificate.id());
    for (const auto& link : certificate.links()) {
      const auto id = static_cast<RouterId>(link.neighbor());
      for (int circuit = 0; circuit < std::max(link.circuits_size(), 1); ++circuit) {
        const Endpoint& endpoint = endpoints_[{id, circuit}] = config.neighbors.at(circuit_name(link.name(), circuit));
        ids_[endpoint] = id;
        addresses_.insert(endpoint.address);
      }
    }
  }

  RouterId self() const { return self_; }

  const Endpoint* find(std::optional<RouterId> id, uint8_t circuit = 0) const {
    const auto entry = id ? endpoints_.find(std::pair(*id, circuit)) : endpoints_.end();
    return entry == endpoints_.end() ? nullptr : &entry->second;
  }

  // Its circuit with that far address, or else its first.
  const Endpoint* find(std::optional<RouterId> id, const wire::Address& address) const {
    for (uint8_t circuit = 0; const Endpoint* one = find(id, circuit); ++circuit) {
      if (one->address == address) return one;
    }
    return find(id);
  }

  // Anyone can forge a source address, so this proves nothing.
  std::optional<RouterId> at(const Endpoint& endpoint) const {
    const auto entry = ids_.find(endpoint);
    return entry == ids_.end() ? std::nullopt : std::optional(entry->second);
  }

  void for_each(auto visit) const {
    for (const auto& [key, endpoint] : endpoints_) {
      if (key.second == 0) visit(key.first);
    }
  }

  bool has(const wire::Address& address) const { return addresses_.contains(address); }

 private:
  RouterId self_{};
  absl::flat_hash_set<wire::Address> addresses_;
  absl::flat_hash_map<std::pair<RouterId, uint8_t>, Endpoint> endpoints_;  // by circuit
  absl::flat_hash_map<Endpoint, RouterId> ids_;
};

}  // namespace tallymesh
