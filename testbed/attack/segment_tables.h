// Attacks on the tables in which routers count each segment's packets: an end that has no room for a segment is blind
// to it, and one that has room for all can be made to spend it.
#pragma once

#include "attack/junk.h"
#include "attack/tactic.h"

namespace tallymesh::attack {

// `also: crowd`: fills the tables that its neighbours `victims` keep for their links to it. The junk claims to have
// come over links that it keeps down, so no summary is ever due for it. `effort`: packets for each segment, in every
// third interval.
class Crowd final : public Tactic {
 public:
  explicit Crowd(const Attack& attack) : attack_(attack) {}

  void on_poll(Scene& scene) override;

 private:
  // The two routers before the attacker.
  struct Way {
    RouterId far;
    RouterId near;
  };

  void choose_ways(Scene& scene);

  const Attack& attack_;
  Atlas atlas_;
  std::vector<RouterId> kept_down_;
  std::vector<Way> ways_;
  Stopwatch stopwatch_;
  double owed_ = 0;
  uint32_t sent_ = 0;
};

// `also: wander`: as an ingress, sends `effort` well-sealed packets a second, each of one byte and on a new long route.
// Every segment that one crosses needs a record and a summary.
class Wander final : public Tactic {
 public:
  explicit Wander(const Attack& attack) : attack_(attack) {}

  void on_poll(Scene& scene) override;

 private:
  void send_on_a_new_route(Scene& scene);

  const Attack& attack_;
  Atlas atlas_;
  std::map<RouterId, std::optional<wire::PairKey>> keys_;  // by egress
  Stopwatch stopwatch_;
  double owed_ = 0;
  uint32_t runs_ = 0;
};

}  // namespace tallymesh::attack
