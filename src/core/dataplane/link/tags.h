// A session's keys at work. Content is read once, by GHASH. Its tag, its checksum and a train's digest are all SipHash
// of that hash, so the hash itself is never revealed, even if a router that was resumed from a snapshot uses a counter
// twice. The argument is in journal/decisions/trains.md, under "Why the tags are sound".
#pragma once

#include "boundary/commands.h"
#include "crypto/fast.h"
#include "dataplane/link/datagram_buffer.h"
#include "wire/train.h"

namespace tallymesh::link {

// One direction's keys from one handshake.
class TagKeys {
 public:
  explicit TagKeys(const crypto::Secret& secret);

  ContentHash hash(Bytes content) const { return {hash_(content), content.size()}; }
  // `covered` is the datagram up to its tag.
  wire::Tag tag(Bytes covered, const ContentHash& content) const {
    return tag(covered.first(wire::kHeaderSize), content, covered.subspan(wire::kHeaderSize + content.bytes));
  }
  wire::Tag tag(Bytes header, const ContentHash& content, Bytes footer) const;
  wire::Tag digest(Bytes pieces) const;
  void prefetch(size_t bytes) const { hash_.prefetch(bytes); }
  bool is_copy_of(const TagKeys& other) const { return hash_.is_copy_of(other.hash_); }

 private:
  wire::Tag mac(const ContentHash& hash, Bytes header, size_t covered_bytes) const;

  crypto::UniversalHash hash_;
  crypto::WideMac mac_;
};

// A copy of all that it takes to send a new train.
struct SendingKeys {
  Seal seal(Bytes frames, const wire::Train& train) const;
  uint64_t ticket(const wire::Piece& piece) const;

  TagKeys tags;
  crypto::ShortMac checksums;
  crypto::ShortMac tickets;
};

// Through a renewal two sets of keys are valid, so that no datagram is lost to it. A buffer keeps the set that it was
// first sent under, so both ends arrive at the same checksum whichever of its transmissions gets through.
class SessionTags {
 public:
  explicit SessionTags(const SessionKeys& keys);

  void renew(const SessionKeys& keys);
  // See base/prefetch.h.
  void prefetch_outgoing(size_t bytes) const { current_.outgoing.prefetch(bytes); }
  void prefetch_incoming(size_t bytes) const { current_.incoming.prefetch(bytes); }

  // Reads the buffer's content, whose train must be laid out, and fills in all that follows from it.
  void seal(DatagramBuffer& buffer) const;
  wire::Tag tag(Bytes covered, const DatagramBuffer& buffer) const;
  uint64_t ticket(const wire::Piece& piece) const;
  // In place of seal(), for a buffer that is sealed elsewhere.
  void lend(DatagramBuffer& buffer) const;
  SendingKeys sending_keys() const { return {current_.outgoing, checksums_, outgoing_tickets_}; }
  bool sends_under(const TagKeys& keys) const;

  // Empty if the tag is wrong.
  std::optional<ContentHash> check(const wire::SealedDatagram& sealed);
  bool has_ticket(const wire::Piece& piece) const;
  const TagKeys& incoming() const { return current_.incoming; }
  bool has_digest(Bytes content, const wire::Train& train) const;

  // Tells a buffer from another that a router sends under the same number, after it is resumed from a snapshot. Any
  // ingress chooses the bytes, so it depends on them all, under keys that only the session's two ends have.
  uint32_t checksum(wire::Content kind, const ContentHash& tail, const wire::Train& train) const;

 private:
  struct Pair {
    Pair(const crypto::NoiseKK::Keys& keys, uint32_t renewal)
        : outgoing(keys.outgoing), incoming(keys.incoming), renewal(renewal) {}
    TagKeys outgoing;
    TagKeys incoming;
    uint32_t renewal;
  };

  Pair current_;
  // From the first handshake. Nothing is taken on their word.
  crypto::ShortMac checksums_;
  crypto::ShortMac outgoing_tickets_;
  crypto::ShortMac incoming_tickets_;
  std::optional<Pair> other_;
  bool other_is_next_ = false;  // else it is the previous one
  uint32_t renewals_ = 0;
};

}  // namespace tallymesh::link
