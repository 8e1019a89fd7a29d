// The operator's word on one router, in the form that the rest of the router uses.
#pragma once

#include <memory>

#include "wire/circuit.h"
#include "wire/features.h"
#include "wire/operator_key.h"

namespace tallymesh::wire {

// Ids are 32 bits wide in messages, and 16 everywhere else.
constexpr bool is_router_id(uint32_t id) { return id < number(kAnyRouter); }
constexpr RouterId router_id(uint32_t id) { return static_cast<RouterId>(id); }
inline Route route_of(const google::protobuf::RepeatedField<uint32_t>& ids) {
  Route route;
  for (const uint32_t id : ids) route.push_back(router_id(id));
  return route;
}

std::optional<crypto::PublicKey> public_key(std::string_view bytes);
// Zeros, with which no exchange succeeds, unless the bytes are a key.
crypto::ExchangeKey exchange_key(std::string_view bytes);

// A link's two certificates differ while the operator changes its capacity. The lower figure counts; 0 is none.
template <typename Bps>
constexpr Bps lower_capacity(Bps a, Bps b) {
  return a == 0 || b == 0 ? a + b : std::min(a, b);
}

// A short hash, which many names share.
uint16_t print_of_name(std::string_view name);

struct Certificate {
  struct Link {
    RouterId neighbor;
    uint32_t cost;
    uint64_t capacity_bps;
  };

  // 0 if there is no such link, or it has no certified capacity.
  uint64_t capacity_to(RouterId neighbor) const;

  RouterId id{};
  std::string name;
  crypto::PublicKey key{};
  uint32_t generation = 0;
  uint32_t serial = 0;
  uint32_t max_adjacent = 0;
  uint32_t max_compromised = 0;
  bool has_prefixes = false;
  std::vector<Link> links;
  crypto::ExchangeKey exchange_key{};
  uint32_t mesh_size = 0;
  uint32_t next_id = 0;
  pb::Signed envelope;
  std::vector<std::pair<RouterId, Circuit>> circuits;  // apart from the links, of which few have any
  std::vector<uint16_t> name_prints;                   // of the neighbours, in the order of `links`
  pb::Certificate::SourceCheck source_check = pb::Certificate::REPORT;
  std::string site;

  // Does not check the signature. Empty if a field is out of range.
  static std::optional<Certificate> read(const pb::Signed& envelope);
  bool is_signed_by(const OperatorKey& operator_key) const;

  // Every router reads the short forms of control messages. A small mesh sends too few for them to be worth the work.
  bool sends_short_forms() const { return mesh_size > 64; }

  // For the fields that are seldom needed.
  pb::Certificate message() const;
  // Empty unless it is a certified neighbour.
  std::string name_of(RouterId neighbor) const;
  // Empty for a plain link.
  std::vector<Circuit> circuits_to(RouterId neighbor) const;
};

// When the operator last wrote its terms from the mesh file.
inline uint32_t serial_of_terms(const pb::Certificate& certificate) {
  return certificate.terms_serial() != 0 ? certificate.terms_serial() : certificate.serial();
}

// Fills in the identity, and signs both.
pb::Signed certify(pb::Certificate certificate, const crypto::SecretKey& operator_key);

// Who a router is, and what it signs with.
struct Self {
  OperatorKey operator_key;
  crypto::SecretKey key;
  Certificate certificate;
  BootId boot{};
  FeatureSet features = 0;

  RouterId id() const { return certificate.id; }
};

}  // namespace tallymesh::wire
