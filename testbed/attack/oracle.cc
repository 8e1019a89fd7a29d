#include "attack/oracle.h"

#include "crypto/keys.h"

namespace tallymesh::attack {

void Oracle::on_boot(RouterId egress, BootId boot) {
  constexpr size_t kBootsKept = 4;
  std::deque<BootId>& boots = boots_[egress];
  if (std::ranges::count(boots, boot) > 0) return;
  boots.push_front(boot);
  if (boots.size() > kBootsKept) boots.pop_back();
}

Owner Oracle::owner_of(const wire::Packet& packet) {
  if (open(packet) == wire::Sealed::kForged || payload_.empty()) return {};
  return owner_of_(payload_);
}

bool Oracle::is_real(const wire::Packet& packet) { return open(packet) == wire::Sealed::kReal; }

wire::Sealed Oracle::open(const wire::Packet& packet) {
  const wire::PairKey* key = key_of(packet.header.route);
  if (!key) return wire::Sealed::kForged;
  for (const BootId boot : boots_[packet.header.route.egress()]) {
    if (const wire::Sealed as = key->open(packet, payload_, boot); as != wire::Sealed::kForged) return as;
  }
  return wire::Sealed::kForged;
}

const wire::PairKey* Oracle::key_of(const wire::RouteView& route) {
  const std::pair seeds{key_seed_of_(route.ingress()), key_seed_of_(route.egress())};
  auto key = pair_keys_.find(seeds);
  if (key == pair_keys_.end()) {
    const auto shared =
        crypto::SecretKey(seeds.first).shared_with(crypto::SecretKey(seeds.second).public_keys().exchange);
    if (!shared) return nullptr;
    key = pair_keys_.emplace(seeds, wire::PairKey(*shared, now_)).first;
  }
  return &key->second;
}

}  // namespace tallymesh::attack
