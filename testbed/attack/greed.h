// Attacks on the protected class, which queues favour.
#pragma once

#include "attack/junk.h"
#include "attack/tactic.h"

namespace tallymesh::attack {

// `also: greed`: fills long routes with protected junk, with route headers in no order, and keeps changing the routes.
// `effort`, if given, is the share of each link that it fills. It rests when the attack does.
class Greed final : public Tactic {
 public:
  explicit Greed(const Attack& attack) : attack_(attack) {}

  void on_poll(Scene& scene) override;

 private:
  void begin_run(Scene& scene, uint32_t slot);

  const Attack& attack_;
  std::optional<Instant> began_;
  Atlas atlas_;
  std::map<uint32_t, JunkRun> slots_;
  uint32_t runs_ = 0;
  Ticker change_{2s};
  Ticker round_{20ms};
};

// `also: hoard`: saves up the protected packets that pass, and lets them go all at once.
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
