// The work on a train's bytes, done for the whole train at once. It needs only copies of a session's keys, and changes
// nothing in the router. So a host may have it done on any thread, while another is in the router.
#pragma once

#include "base/hash_map.h"
#include "dataplane/link/datagram_buffer.h"
#include "dataplane/link/tags.h"
#include "wire/circuit.h"

namespace tallymesh::link {

// Appends the content of what wire::first_train has found. False unless the pieces are those that the tail names.
// Whether the tail is authentic is for the session to say. Tickets are not looked at, since no piece is kept.
bool join_train(const TagKeys& keys, wire::Datagrams train, Buffer& content);

// The trains of one batch of datagrams, joined before the router sees them.
class JoinedTrains {
 public:
  struct Train {
    wire::Datagrams datagrams;
    TagKeys keys;
    Bytes content;
  };

  // The datagrams must stay until the next call.
  void join(wire::Datagrams datagrams);
  const std::vector<Train>& all() const { return trains_; }
  // The content, if just these datagrams were joined under just these keys. If not, the next batch will use the keys.
  std::optional<Bytes> find(wire::Datagrams train, const TagKeys& keys);

 private:
  HashMap<RouterId, TagKeys> keys_;
  std::vector<Train> trains_;
  std::vector<Buffer> contents_;  // by their place in trains_
};

// What the router must be told of a train that its host has sealed.
struct SealedTrain {
  RouterId neighbor{};
  uint64_t number = 0;
  TagKeys keys;
  Seal seal;
};

// A new train with its number and its footer, whose content has yet to be read.
struct UnsealedTrain {
  size_t piece_size() const { return train.piece_bytes + wire::kPieceOverhead; }
  // Of all its datagrams.
  size_t size() const { return content.size() + train.pieces * wire::kPieceOverhead + ends.size() + wire::kTagSize; }
  // Writes those end to end. With `parts` it leaves the content where it is, and writes only what goes round it: then
  // the parts that it lists there, end to end, are the datagrams.
  SealedTrain write(std::span<uint8_t> out, std::vector<Bytes>* parts = nullptr) const;

  RouterId neighbor{};
  uint64_t number = 0;
  SendingKeys keys;
  wire::Train train;
  Bytes content;
  Bytes ends;  // of the tail: its header and footer, with no digest yet
  wire::Lane lane{};
};

}  // namespace tallymesh::link
