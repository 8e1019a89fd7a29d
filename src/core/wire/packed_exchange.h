// A summary's short form on a link. Field numbers, lengths and usual values are a fifth of an Exchange. The receiver
// restores the very bytes that were signed, so nothing above the link knows of this form. Numbers are varints.
//
//   signature (64) | tag (8) | shape (1) | route | first (4) | after (1), if flagged | sent | arrived | the rest
//   shape:     from the lowest bit: routers - 3 (2 bits), intervals - 1 (3 bits), saw_full, every generation is 1,
//              `after` has one byte
//   a count:   9 x bins + intervals (1) | packets in each bin | by_interval
//              | sums (4 each), unless it has no intervals
//   the rest:  a Summary with all other fields
#pragma once

#include "wire/messages.pb.h"

namespace tallymesh::wire {

// Moves `summary` and `tag` into `packed`. A message that this form cannot hold stays as it is.
void pack(pb::Exchange& message);

// False if `packed` is malformed. A message without it stays as it is.
bool unpack(pb::Exchange& message);

}  // namespace tallymesh::wire
