// Attacks on the ledger with a router's own declarations, which it may make and take back as it likes.
#pragma once

#include "attack/junk.h"
#include "attack/tactic.h"

namespace tallymesh::attack {

// `also: forestall`: hands summaries to its judge, the neighbour `victims[0]`, only in a moment for which it has itself
// declared their link lossy, so that the judge's own verdict seems needless. It then replaces that declaration by an
// empty one of the same epoch.
class Forestall final : public Tactic {
 public:
  explicit Forestall(const Attack& attack) : judge_(attack.victims.at(0)) {}

  bool on_control_out(Scene& scene, RouterId to, pb::Control& message) override;
  void on_poll(Scene& scene) override;

 private:
  enum class Step : uint8_t { kDeclare, kHandOver, kTakeBack };

  void take_back(Scene& scene);

  RouterId judge_;
  Step next_ = Step::kDeclare;
  std::vector<pb::Control> held_;
  pb::Control lossy_;
  Epoch epoch_ = 0;
  uint32_t slot_ = 0;
};

// `also: visit`: tries to stop the sealing of epochs. A new session may bring old records, so it keeps one session ever
// new and the others down, and in each hands over a declaration whose epoch has passed. With `effort`, it turns to the
// next neighbour after that many.
class Visit final : public Tactic {
 public:
  explicit Visit(const Attack& attack) : stay_(static_cast<size_t>(attack.effort)) {}

  // The link never finishes syncing, and so never counts as having failed.
  bool on_control_out(Scene&, RouterId, pb::Control& message) override { return !message.has_ledger_sent(); }
  void on_poll(Scene& scene) override;

 private:
  size_t stay_;
  Atlas atlas_;
  Ticker new_session_{2s};
  Instant send_at_ = Instant::max();
  uint32_t sent_ = 0;
};

}  // namespace tallymesh::attack
