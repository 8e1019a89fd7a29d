// Two ways to wear a correct neighbour down with what it is bound to serve. Neither harms a packet in transit, and
// neither claims anything that a correct router could contradict.
#pragma once

#include "attack/junk.h"
#include "attack/tactic.h"

namespace tallymesh::attack {

// `also: provoke`: makes correct routers drop its junk, in ways that may pass for their own fault, and asks about it.
class Provoke final : public Tactic {
 public:
  explicit Provoke(const Attack& attack) : attack_(attack) {}
  void on_poll(Scene& scene) override;

 private:
  struct Siege {
    TokenBucket bytes;  // what the victim will take from this router
    Ticker round{80ms};
    size_t turn = 0;
    std::map<RouterId, Instant> rests_until;  // by the victim's neighbour
  };

  bool overflow(Scene& scene, Siege& siege, RouterId victim, RouterId beyond);
  void tease(Scene& scene, RouterId victim, RouterId beyond);

  const Attack& attack_;
  Atlas atlas_;
  std::map<RouterId, Siege> sieges_;
};

// `also: interrogate`: crowds one moment of a neighbour's packet log, and then has it searched again and again.
class Interrogate final : public Tactic {
 public:
  explicit Interrogate(const Attack& attack) : attack_(attack) {}
  void on_poll(Scene& scene) override;

 private:
  struct Round {
    Instant began;
    Buffer frame;
    double frames_per_second = 0;
    double sent = 0;
    size_t asked = 0;
  };

  Round begin_round(Scene& scene, RouterId victim);

  const Attack& attack_;
  Atlas atlas_;
  std::map<RouterId, Round> rounds_;
  size_t rounds_begun_ = 0;
};

}  // namespace tallymesh::attack
