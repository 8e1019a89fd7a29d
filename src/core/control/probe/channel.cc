#include "control/probe/channel.h"

#include "wire/signed.h"

namespace tallymesh::probe {
namespace {

constexpr size_t kPieceBytes = 256;
constexpr size_t kMostPieces = 64;
constexpr size_t kPortsForWords = 16;

}  // namespace

Channel::Channel(Ends its_ends, const crypto::SecretKey& own_key, const crypto::Secret& seed, Outlet& its_outlet)
    : ends(std::move(its_ends)), key(own_key), random(seed), outlet(its_outlet) {
  if (const auto shared = key.shared_with(ends.neighbor.exchange_key))
    tags_.emplace(crypto::derive(*shared, "link probes"));
}

bool Channel::send(const wire::LinkProbe& probe, const Envelope& envelope, size_t size) {
  return tags_ && outlet.send(envelope, probe.seal(ends.own.id, ends.circuit, *tags_, size));
}

size_t Channel::tell(const wire::LinkProbe& word) {
  send(word, {random.below(kPortsForWords)});
  return wire::LinkProbe::kOverhead + word.payload.size() + wire::kUnderlayOverhead;
}

size_t Channel::tell(wire::LinkProbe::Kind kind, uint64_t ticket, const pb::Signed& message) {
  const std::string bytes = message.SerializeAsString();
  const size_t pieces = (bytes.size() + kPieceBytes - 1) / kPieceBytes;
  size_t on_the_wire = 0;
  for (size_t index = 0; index < pieces; ++index) {
    const std::string_view piece = std::string_view(bytes).substr(index * kPieceBytes, kPieceBytes);
    on_the_wire += tell({kind, ticket, static_cast<uint32_t>(pieces << 8 | index), as_bytes(piece)});
  }
  return on_the_wire;
}

std::optional<pb::Signed> Pieces::add(const wire::LinkProbe& piece) {
  const size_t pieces = piece.number >> 8;
  const auto index = static_cast<uint8_t>(piece.number);
  if (pieces > kMostPieces || index >= pieces || piece.payload.size() > kPieceBytes) return std::nullopt;
  by_index_[index] = as_text(piece.payload);
  if (by_index_.size() < pieces) return std::nullopt;
  std::string bytes;
  for (const auto& one : std::exchange(by_index_, {})) bytes += one.second;
  pb::Signed message;
  if (!wire::parse(message, as_bytes(bytes))) return std::nullopt;
  message.DiscardUnknownFields();
  return message;
}

}  // namespace tallymesh::probe
