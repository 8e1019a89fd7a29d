// The stories that an attacker can tell about the packets that it harmed.
#pragma once

#include <memory>

#include "attack/actions.h"
#include "attack/tactic.h"

namespace tallymesh::attack {

// A trace about a packet in transit, whose honest answer would give away this router or an accomplice.
struct Inquiry {
  Deed deed;
  const pb::Statement& asker;  // the previous router's
};

class Story : public Tactic {
 public:
  virtual void on_strike(Scene&, const wire::Packet&, Hop, Weapon::Fate) {}
  // Turns what the router's log says into what it will sign.
  virtual void tell(Scene& scene, const Inquiry& inquiry, pb::Statement& statement) = 0;
  // As a segment's end it says that it has not counted yet, as after a restart. No count that it could sign
  // would do as well: it cannot know what the far end has counted.
  virtual void summarise(pb::Summary& summary);
};

std::unique_ptr<Story> make_story(const Attack& attack, Instant began);

// True if a statement that agrees with the router's log would contradict the asker's.
bool would_contradict(const pb::Statement& asker, const pb::Statement& statement);

}  // namespace tallymesh::attack
