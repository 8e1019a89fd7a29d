// The things that an attacker can do to a customer's packet.
#pragma once

#include <memory>

#include "attack/attack.h"
#include "attack/diary.h"
#include "attack/scene.h"

namespace tallymesh::attack {

class Weapon {
 public:
  // What became of the packet itself.
  enum class Fate : uint8_t { kGone, kForwarded };

  virtual ~Weapon() = default;
  virtual Fate strike(Scene& scene, const wire::Packet& packet, Hop hop) = 0;
  virtual void on_poll(Scene&) {}
};

// Null for Action::kNone. The weapon enters all that it does in `diary`.
std::unique_ptr<Weapon> make_weapon(const Attack& attack, Diary& diary);

}  // namespace tallymesh::attack
