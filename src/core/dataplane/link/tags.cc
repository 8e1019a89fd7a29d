#include "dataplane/link/tags.h"

namespace tallymesh::link {
namespace {

template <size_t kSize>
Bytes bytes_of(const std::array<uint64_t, kSize>& words) {
  return {reinterpret_cast<const uint8_t*>(words.data()), sizeof words};
}

uint32_t checksum_under(const crypto::ShortMac& key, wire::Content kind, const ContentHash& tail,
                        const wire::Train& train) {
  if (tail.bytes + train.bytes() == 0) return 0;
  const std::array<uint64_t, 4> all{tail.value[0], tail.value[1], tail.bytes << 8 | static_cast<uint8_t>(kind),
                                    load<uint64_t>(train.digest.data())};
  return static_cast<uint32_t>(key(bytes_of(all)));
}

uint64_t ticket_under(const crypto::ShortMac& key, const wire::Piece& piece) {
  const std::array<uint64_t, 2> all{piece.number,
                                    piece.bytes.size() << 24 | piece.attempt << 16 | piece.index << 8 | piece.pieces};
  return key(bytes_of(all).first(13)) & ((uint64_t{1} << 8 * wire::kTicketSize) - 1);
}

Seal seal_under(const TagKeys& tags, const crypto::ShortMac& checksums, wire::Content kind, Bytes content,
                wire::Train train) {
  if (train.pieces > 0) train.digest = tags.digest(content.first(train.bytes()));
  const ContentHash tail = tags.hash(content.subspan(train.bytes()));
  return {train.digest, tail, checksum_under(checksums, kind, tail, train)};
}

}  // namespace

TagKeys::TagKeys(const crypto::Secret& secret)
    : hash_(crypto::derive(secret, "link hash")), mac_(crypto::derive(secret, "link tag")) {}

wire::Tag TagKeys::tag(Bytes header, const ContentHash& content, Bytes footer) const {
  return mac({hash_(footer, content.value), content.bytes}, header, header.size() + content.bytes + footer.size());
}

wire::Tag TagKeys::digest(Bytes pieces) const { return mac(hash(pieces), std::array<uint8_t, wire::kHeaderSize>(), 0); }

wire::Tag TagKeys::mac(const ContentHash& hash, Bytes header, size_t covered_bytes) const {
  std::array<uint8_t, 20 + wire::kHeaderSize> input;
  store(input.data(), hash.value);
  store(&input[16], static_cast<uint16_t>(hash.bytes));
  store(&input[18], static_cast<uint16_t>(covered_bytes));
  std::memcpy(&input[20], header.data(), wire::kHeaderSize);
  return load<wire::Tag>(mac_(input).data());
}

Seal SendingKeys::seal(Bytes frames, const wire::Train& train) const {
  return seal_under(tags, checksums, wire::Content::kFrames, frames, train);
}

uint64_t SendingKeys::ticket(const wire::Piece& piece) const { return ticket_under(tickets, piece); }

SessionTags::SessionTags(const SessionKeys& keys)
    : current_(keys.keys, 0),
      checksums_(crypto::derive(std::min(keys.keys.outgoing, keys.keys.incoming), "checksum")),
      outgoing_tickets_(crypto::derive(keys.keys.outgoing, "ticket")),
      incoming_tickets_(crypto::derive(keys.keys.incoming, "ticket")) {}

void SessionTags::renew(const SessionKeys& keys) {
  other_.emplace(keys.keys, ++renewals_);
  other_is_next_ = !keys.peer_has_them;
  if (keys.peer_has_them) std::swap(current_, *other_);
}

void SessionTags::seal(DatagramBuffer& buffer) const {
  buffer.renewal = current_.renewal;
  buffer.take(seal_under(current_.outgoing, checksums_, buffer.content, buffer.body(), buffer.train));
}

void SessionTags::lend(DatagramBuffer& buffer) const {
  buffer.renewal = current_.renewal;
  buffer.tail.bytes = buffer.body().size() - buffer.train.bytes();  // the footer has what that leaves
  buffer.is_lent = true;
}

bool SessionTags::sends_under(const TagKeys& keys) const {
  return keys.is_copy_of(current_.outgoing) || (other_ && keys.is_copy_of(other_->outgoing));
}

// A buffer lives for seconds, and a correct neighbour renews after minutes.
wire::Tag SessionTags::tag(Bytes covered, const DatagramBuffer& buffer) const {
  const bool is_older = buffer.renewal != current_.renewal && other_;
  return (is_older ? *other_ : current_).outgoing.tag(covered, buffer.tail);
}

std::optional<ContentHash> SessionTags::check(const wire::SealedDatagram& sealed) {
  const auto check_under = [&](const TagKeys& keys) {
    const ContentHash hash = keys.hash(sealed.content);
    return crypto::same(keys.tag(sealed.covered, hash), sealed.tag) ? std::optional(hash) : std::nullopt;
  };
  auto hash = check_under(current_.incoming);
  if (hash || !other_) return hash;
  hash = check_under(other_->incoming);
  if (hash && std::exchange(other_is_next_, false)) std::swap(current_, *other_);
  return hash;
}

bool SessionTags::has_digest(Bytes content, const wire::Train& train) const {
  const auto fits = [&](const Pair& keys) {
    return crypto::same(keys.incoming.digest(content.first(train.bytes())), train.digest);
  };
  return fits(current_) || (other_ && fits(*other_));
}

uint32_t SessionTags::checksum(wire::Content kind, const ContentHash& tail, const wire::Train& train) const {
  return checksum_under(checksums_, kind, tail, train);
}

uint64_t SessionTags::ticket(const wire::Piece& piece) const { return ticket_under(outgoing_tickets_, piece); }

bool SessionTags::has_ticket(const wire::Piece& piece) const {
  return ticket_under(incoming_tickets_, piece) == piece.ticket;
}

}  // namespace tallymesh::link
