// What only a packet's ingress and egress can know of it. The oracle belongs to the lab, and holds everyone's keys.
// An attacker is told whose packet it holds, so that no result rests on its having to guess. It is never told whether
// the packet is a copy made for copy tests: only the record of its harm is.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "attack/attack.h"
#include "wire/pair_key.h"

namespace tallymesh::attack {

class Oracle {
 public:
  // The seed of the key that a router holds now.
  using KeySeedOf = std::function<crypto::Secret(RouterId)>;
  using OwnerOf = std::function<Owner(Bytes ip_packet)>;

  // `now` is as for a PairKey.
  Oracle(KeySeedOf key_seed_of, OwnerOf owner_of, MeshTime now = {})
      : key_seed_of_(std::move(key_seed_of)), owner_of_(std::move(owner_of)), now_(now) {}

  // Packets to this router may be sealed for this boot, or still for one of the last few before it.
  void on_boot(RouterId egress, BootId boot);
  // The same for a copy as for its original.
  Owner owner_of(const wire::Packet& packet);
  // Neither a copy, nor invented or altered on the way.
  bool is_real(const wire::Packet& packet);

 private:
  wire::Sealed open(const wire::Packet& packet);
  const wire::PairKey* key_of(const wire::RouteView& route);

  KeySeedOf key_seed_of_;
  OwnerOf owner_of_;
  MeshTime now_;
  Buffer payload_;
  std::map<RouterId, std::deque<BootId>> boots_;  // the latest first
  std::map<std::pair<crypto::Secret, crypto::Secret>, wire::PairKey> pair_keys_;
};

}  // namespace tallymesh::attack
