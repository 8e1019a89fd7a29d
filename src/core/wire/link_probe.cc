#include "wire/link_probe.h"

namespace tallymesh::wire {

std::optional<LinkProbe> LinkProbe::open(Bytes datagram, const crypto::ShortMac& key) {
  if (!is_one(datagram)) return std::nullopt;
  const Bytes covered = datagram.first(datagram.size() - sizeof(uint64_t));
  if (key(covered) != load<uint64_t>(&datagram[covered.size()])) return std::nullopt;
  Reader reader(covered.subspan(kKindAt));
  return LinkProbe{reader.get<Kind>(), reader.get<uint64_t>(), reader.get<uint32_t>(), reader.rest()};
}

Buffer LinkProbe::seal(RouterId sender, uint8_t circuit, const crypto::ShortMac& key, size_t size) const {
  Buffer datagram(std::max(size, kOverhead + payload.size()));
  datagram[0] = kType;
  store(&datagram[1], sender);
  datagram[kCircuitAt] = circuit;
  store(&datagram[kKindAt], kind);
  store(&datagram[kKindAt + 1], ticket);
  store(&datagram[kKindAt + 1 + sizeof ticket], number);
  std::ranges::copy(payload, &datagram[kOverhead - sizeof(uint64_t)]);
  const Bytes covered = Bytes(datagram).first(datagram.size() - sizeof(uint64_t));
  store(&datagram[covered.size()], key(covered));
  return datagram;
}

}  // namespace tallymesh::wire
