// A short report's form on a link. Its route is a third of it, though the link's two ends know their own ids, and no id
// needs all of its bits. The receiver restores the frame that the sender had.
//
//   0 (1) | routers - 1, and 16 x the receiver's position (1) | bits | what follows the route in the report
//   bits, from the lowest:  (width - 10) / 2 (2) | the id of each other router (width) | zeros, to fill a byte
#pragma once

#include "wire/report.h"

namespace tallymesh::wire {

using SmallFrame = absl::InlinedVector<uint8_t, 192>;

inline bool is_packed_report(Bytes frame) { return !frame.empty() && frame[0] == 0; }

// Of a short report that has been skimmed, for the link to the router at that position.
SmallFrame pack_report(Bytes frame, size_t receiver);

// Empty if it is malformed.
SmallFrame unpack_report(Bytes packed, RouterId sender, RouterId receiver);

}  // namespace tallymesh::wire
