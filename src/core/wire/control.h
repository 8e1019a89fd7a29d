// What can be told of a control message without parsing it. Parsing is what a hostile one is made to be costly at: a
// megabyte of empty entries takes 50 ms.
#pragma once

#include "base/types.h"
#include "wire/messages.pb.h"

namespace tallymesh::wire {

using ControlKind = pb::Control::KindCase;

// By its first field, from no more than two bytes.
ControlKind kind_of(Bytes start);

// It has no kind that this release knows, but one of the numbers that are kept for features.
bool is_of_a_later_release(const pb::Control& message);

// Of any message of that kind that a correct router sends or relays.
size_t largest_size(ControlKind kind);

// False unless it is well formed, of the kind that it begins with, and has no more fields than its size accounts for.
bool parse_control(pb::Control& message, Bytes bytes);

}  // namespace tallymesh::wire
