#include "wire/pair_key.h"

namespace tallymesh::wire {

PairKey::PairKey(const crypto::Secret& shared)
    : hash_(crypto::derive(shared, "hash")),
      seal_(crypto::derive(shared, "seal")),
      tag_(crypto::derive(shared, "tag")) {}

// Hash, then PRF: unlike GMAC it needs no nonce, so a restart cannot weaken it.
uint64_t PairKey::finish(const crypto::UniversalHash::Value& hash, size_t length, Sealed as) const {
  std::array<uint8_t, 21> input;
  store(input.data(), hash);
  store(input.data() + 16, static_cast<uint32_t>(length));
  store(input.data() + 20, as);
  return seal_(input);
}

uint64_t PairKey::seal(Bytes stamp, Bytes payload, Sealed as) const {
  return finish(hash_(payload, hash_(stamp)), payload.size(), as);
}

Sealed PairKey::check(const Packet& packet) const {
  const auto hash = hash_(packet.payload, hash_(packet.stamp.bytes));
  for (const Sealed as : {Sealed::kReal, Sealed::kCopy}) {
    if (finish(hash, packet.payload.size(), as) == packet.seal) return as;
  }
  return Sealed::kForged;
}

}  // namespace tallymesh::wire
