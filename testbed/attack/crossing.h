// What the lab is told of each packet that passes through an attacker. It takes no keys to know, so copies and junk
// count too: they are a segment's traffic like any other.
#pragma once

#include "wire/packet.h"

namespace tallymesh::attack {

struct Crossing {
  const wire::Packet& packet;
  Route segment;              // the attackers in a row that it crosses here, and the router on either side
  bool is_destroyed = false;  // dropped, altered, or held until it expires
  bool is_full = false;       // the queue to its next router
};

}  // namespace tallymesh::attack
