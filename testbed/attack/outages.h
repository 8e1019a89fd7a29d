// Attacks on the allowance for outages: what was sent into a link as it failed is held against nobody.
#pragma once

#include "attack/tactic.h"
#include "dataplane/count/segment_counters.h"

namespace tallymesh::attack {

// `also: erase`: harms for as long as the summaries of that time can be withheld, and resets a link just before the
// first is overdue. It takes turns between the link before it and the link after it. `effort`: intervals of rest.
class Erase final : public Tactic {
 public:
  explicit Erase(const Attack& attack) : attack_(attack) {}

  bool on_transit(Scene& scene, const wire::Packet& packet, Hop hop) override;
  bool lets_strike(const wire::Packet& packet) const override;
  bool on_control_in(Scene& scene, RouterId from, const pb::Control& message) override;
  void on_poll(Scene& scene) override;

 private:
  static constexpr count::Interval kOpen = UINT32_MAX;

  bool carries_the_victim(Scene& scene, const Route& segment) const;
  void plan_after(count::Span summarised);

  const Attack& attack_;
  std::optional<Hop> hop_;  // the victim's
  MeshTime now_;
  count::Span harmed_{0, 0};  // it ends at kOpen until the reset
  count::Interval rested_ = 0;
  std::optional<MeshTime> reset_at_;
  int resets_ = 0;
  int busy_summaries_ = 0;  // since the last thin one
};

// `also: stutter`: resets its link to `victims[0]` as each pulse ends, so that the pulse passes for the start of a
// failure. If that router is an accomplice, no end of the link counts the failures.
class Stutter final : public Tactic {
 public:
  explicit Stutter(const Attack& attack) : attack_(attack) {}

  void on_poll(Scene& scene) override;

 private:
  const Attack& attack_;
  std::optional<Instant> began_;
  bool was_resting_ = false;
};

}  // namespace tallymesh::attack
