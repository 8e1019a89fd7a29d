// Attacks on reservations. To lose a reserved packet counts against a segment whatever the excuse, so both try to make
// correct routers lose some.
#pragma once

#include "attack/junk.h"
#include "attack/tactic.h"

namespace tallymesh::attack {

// `also: greed`: asks for the whole of every link on long routes, for the strongest reason, and keeps changing its
// mind. It sends more than it can have been granted, with stamps in no order.
class Greed final : public Tactic {
 public:
  void on_poll(Scene& scene) override;

 private:
  void request(Scene& scene, uint32_t slot);

  Atlas atlas_;
  std::map<uint32_t, JunkRun> slots_;
  uint32_t requests_ = 0;
  Ticker change_{2s};
  Ticker round_{20ms};
};

// `also: hoard`: saves up the reserved packets that pass, and lets them go all at once.
class Hoard final : public Tactic {
 public:
  explicit Hoard(const Attack& attack) : harming_(attack.action != Action::kNone) {}

  bool on_transit(Scene& scene, const wire::Packet& packet, Hop hop) override;
  void on_poll(Scene& scene) override;
  void end_harm() override { harming_ = false; }

 private:
  bool harming_;
  std::map<RouterId, std::vector<Buffer>> held_;  // by next router
  Ticker release_{800ms};                         // nearly a packet's lifetime
};

}  // namespace tallymesh::attack
