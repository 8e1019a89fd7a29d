#include "wire/certificate.h"

#include <algorithm>
#include <set>
#include <utility>

#include "wire/abridged.h"

namespace tallymesh::wire {

std::optional<crypto::PublicKey> public_key(std::string_view bytes) {
  crypto::PublicKey key;
  if (bytes.size() != key.size()) return std::nullopt;
  std::ranges::copy(bytes, key.begin());
  return key;
}

crypto::ExchangeKey exchange_key(std::string_view bytes) { return {public_key(bytes).value_or(crypto::PublicKey())}; }

uint16_t print_of_name(std::string_view name) {
  uint32_t print = 0;
  for (const uint8_t letter : as_bytes(name)) print = (print + letter) * 0x9e37'79b9U;
  return print >> 16;
}

std::optional<Certificate> Certificate::read(const pb::Signed& envelope) {
  const auto message = peek<pb::Certificate>(envelope);
  if (!message || !is_router_id(message->id()) || message->name().empty()) return std::nullopt;
  const auto key = public_key(message->key());
  if (!key) return std::nullopt;
  Certificate certificate{router_id(message->id()),
                          message->name(),
                          *key,
                          message->generation(),
                          message->serial(),
                          message->max_adjacent(),
                          message->max_compromised(),
                          !message->prefixes().empty()};
  certificate.exchange_key = wire::exchange_key(message->exchange_key());
  certificate.mesh_size = message->mesh_size();
  certificate.next_id = message->next_id();
  certificate.source_check = message->source_check();
  certificate.site = message->site();
  std::set<uint32_t> seen{message->id()};
  certificate.links.reserve(message->links_size());
  for (const auto& link : message->links()) {
    if (!is_router_id(link.neighbor()) || !seen.insert(link.neighbor()).second) return std::nullopt;
    if (link.cost() < 1 || link.cost() > UINT16_MAX) return std::nullopt;
    certificate.links.push_back({router_id(link.neighbor()), link.cost(), link.capacity_bps()});
    if (std::cmp_greater(link.circuits_size(), kMostCircuits)) return std::nullopt;
    for (const auto& one : link.circuits()) {
      if (one.capacity_bps() == 0 || one.source_ports() == 0 || one.source_ports() > kMostSourcePorts)
        return std::nullopt;
      certificate.circuits.push_back({router_id(link.neighbor()), {one.capacity_bps(), one.source_ports()}});
    }
    certificate.name_prints.push_back(print_of_name(link.name()));
  }
  certificate.envelope.set_body(envelope.body());
  certificate.envelope.set_signature(envelope.signature());
  return certificate;
}

bool Certificate::is_signed_by(const OperatorKey& operator_key) const {
  return operator_key.has_signed(envelope, *pb::Certificate::descriptor());
}

pb::Certificate Certificate::message() const { return peek<pb::Certificate>(envelope).value_or(pb::Certificate()); }

uint64_t Certificate::capacity_to(RouterId neighbor) const {
  const auto link = std::ranges::find(links, neighbor, &Link::neighbor);
  return link == links.end() ? 0 : link->capacity_bps;
}

std::vector<Circuit> Certificate::circuits_to(RouterId neighbor) const {
  std::vector<Circuit> found;
  for (const auto& [to, circuit] : circuits) {
    if (to == neighbor) found.push_back(circuit);
  }
  return found;
}

std::string Certificate::name_of(RouterId neighbor) const {
  const pb::Certificate brief = abridged(*this, 0);
  for (const auto& link : brief.links()) {
    if (link.neighbor() == number(neighbor)) return link.name();
  }
  return {};
}

pb::Signed certify(pb::Certificate certificate, const crypto::SecretKey& operator_key) {
  pb::Identity identity;
  identity.set_id(certificate.id());
  identity.set_key(certificate.key());
  identity.set_exchange_key(certificate.exchange_key());
  identity.set_generation(certificate.generation());
  *certificate.mutable_identity() = sign(identity, operator_key);
  return sign(certificate, operator_key);
}

}  // namespace tallymesh::wire
