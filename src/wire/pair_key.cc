#include "wire/pair_key.h"

namespace tallymesh::wire {

PairKey::PairKey(const crypto::Secret& shared)
    : hash_(crypto::derive(shared, "hash")),
      seal_(crypto::derive(shared, "seal")),
      tag_(crypto::derive(shared, "tag")) {}

// Hash, then PRF: unlike GMAC it needs no nonce, so a restart cannot weaken it.
uint64_t PairKey::finish(Bytes stamp, const crypto::UniversalHash::Value& hash, size_t length, Sealed as) const {
  constexpr size_t kFixed = 21;
  std::array<uint8_t, kFixed + packet_overhead(kMaxRoute)> input;
  const size_t stamp_size = std::min(stamp.size(), input.size() - kFixed);
  store(input.data(), hash);
  store(input.data() + 16, static_cast<uint32_t>(length));
  store(input.data() + 20, as);
  std::memcpy(input.data() + kFixed, stamp.data(), stamp_size);
  return seal_(Bytes(input).first(kFixed + stamp_size));
}

uint64_t PairKey::seal(Bytes stamp, Bytes payload, Sealed as) const {
  return finish(stamp, hash_(payload), payload.size(), as);
}

Sealed PairKey::check(const Packet& packet) const {
  const auto hash = hash_(packet.payload);
  for (const Sealed as : {Sealed::kReal, Sealed::kCopy}) {
    if (finish(packet.stamp.bytes, hash, packet.payload.size(), as) == packet.seal) return as;
  }
  return Sealed::kForged;
}

}  // namespace tallymesh::wire
