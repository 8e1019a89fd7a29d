#include "attack/oracle.h"

#include "crypto/keys.h"

namespace tallymesh::attack {

Owner Oracle::owner_of(const wire::Packet& packet) { return owner_of_(packet.payload); }

bool Oracle::is_real(const wire::Packet& packet) {
  const wire::PairKey* key = key_of(packet.stamp.route);
  return key && key->check(packet) == wire::Sealed::kReal;
}

const wire::PairKey* Oracle::key_of(const wire::RouteView& route) {
  const std::pair seeds{key_seed_of_(route.ingress()), key_seed_of_(route.egress())};
  auto key = pair_keys_.find(seeds);
  if (key == pair_keys_.end()) {
    const auto shared =
        crypto::SecretKey(seeds.first).shared_with(crypto::SecretKey(seeds.second).public_keys().exchange);
    if (!shared) return nullptr;
    key = pair_keys_.emplace(seeds, wire::PairKey(*shared)).first;
  }
  return &key->second;
}

}  // namespace tallymesh::attack
