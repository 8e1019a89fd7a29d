// What became of a packet at this router? All that a statement claims must be read in one step, or a packet could come
// between the looks at the queue and at the log, and be signed as passed on: see model/lookup.pml.
#pragma once

#include <numeric>

#include "wire/packet.h"

namespace tallymesh::count {

// What the log holds of some packets.
struct Logged {
  // The first four are those of pb::Statement::Reason.
  enum class Fate : uint8_t { kOverflow, kUnroutable, kExpired, kRefused, kUnsure };

  bool blind = false;  // the counts prove nothing about the link that the packets came by
  // Nor about the next one, and all are 0. No neighbour can cause this, or it could make us look forgetful to
  // another.
  bool is_void = false;
  uint32_t took = 0;
  std::array<uint32_t, 5> fates{};
  uint32_t age_ms = 0;  // as in pb::Statement

  uint32_t others() const { return took - std::reduce(fates.begin(), fates.end()); }
};

}  // namespace tallymesh::count

namespace tallymesh::boundary {

struct Lookup {
  enum class Search : uint8_t {
    kNone,      // of the next link, which is then taken to hold the packet
    kOnce,      // and the log is read in any case
    kUntilLeft  // the log is read only if the link does not hold it, as the question will come again
  };

  Bytes subject;                    // a route header, or a whole packet
  const wire::RouteHeader& header;  // at its beginning
  const wire::Packet* packet;       // null for all packets with that route header
  size_t position;                  // this router's
  Search search;
};

struct LookupResult {
  count::Logged logged;
  bool may_be_held = true;  // in the next link's queue, or waiting for its ACK
  size_t searched = 0;      // frames, for which someone must pay
  Duration round_trip{};    // of that link
  // Of the neighbours before and after, by their last sessions. Empty without such a link.
  std::optional<BootId> upstream_boot;
  std::optional<BootId> downstream_boot;
  bool is_blind_downstream = false;  // as count::PacketLog::is_blind_to
  bool is_in_doubt = false;          // it may have left under an ACK that could not be checked
};

}  // namespace tallymesh::boundary
