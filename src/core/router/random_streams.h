// One random stream for each part of a router, so that a part can draw more or less without moving what any other
// draws. A change to one part then leaves the others' choices in a simulated run as they were.
#pragma once

#include "crypto/keys.h"

namespace tallymesh {

struct RandomStreams {
  // The seed is not kept, as the keys of past sessions could be drawn from it again.
  explicit RandomStreams(const crypto::Secret& seed)
      : router(crypto::derive(seed, "router")),
        links(crypto::derive(seed, "links")),
        steering(crypto::derive(seed, "steering")),
        audit(crypto::derive(seed, "audit")) {}

  // After a restore from a snapshot, so that no stream repeats what it gave since that was taken.
  void stir(const crypto::Secret& fresh) {
    for (crypto::Random* stream : {&router, &links, &steering, &audit})
      *stream = crypto::Random(crypto::derive(stream->secret(), "restore", fresh));
  }

  crypto::Random router;
  crypto::Random links;
  crypto::Random steering;
  crypto::Random audit;
};

}  // namespace tallymesh
