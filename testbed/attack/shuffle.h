// `also: shuffle`: fills the tables of the victim's egress, and strikes while they are full.
#pragma once

#include "attack/junk.h"
#include "attack/tactic.h"

namespace tallymesh::attack {

// Every pair of packets that is swapped opens a gap and closes it again, so nothing is lost; and invented runs take up
// whatever the egress keeps for each of those. A table that forgets what it has no room for then hides the strike.
class Shuffle final : public Tactic {
 public:
  explicit Shuffle(const Attack& attack) : attack_(attack) {}

  bool on_transit(Scene& scene, const wire::Packet& packet, Hop hop) override;
  bool lets_strike(const wire::Packet& packet) const override;
  void on_poll(Scene& scene) override;
  void end_harm() override { harming_ = false; }

 private:
  enum class Phase : uint8_t { kFilling, kFull, kResting };
  struct Run {
    Route ahead;  // from this router to the egress
    Phase phase = Phase::kFilling;
    bool is_too_thin = false;  // ever to fill a table, so that there is nothing to wait for
    size_t gaps = 0;
    Instant first_gap;
    Instant last_gap;
    Buffer held;
    Instant held_since;
  };
  using Key = std::pair<RouterId, wire::RunId>;

  static void advance(Run& run, Instant now);
  static void release(Scene& scene, Run& run);
  void invent_run(Scene& scene);

  const Attack& attack_;
  bool harming_ = true;
  std::map<Key, Run> runs_;  // that have carried the victim's packets
  Ticker invention_{20ms};
};

}  // namespace tallymesh::attack
