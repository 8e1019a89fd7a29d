// Agreement without a quorum. Whatever one router had by T, every router connected to it has by T + delta; so two
// routers that seal T at T + delta, and got nothing for T after T, hold the same set. model/ checks this rule.
#pragma once

#include <optional>
#include <set>

#include "base/limits.h"

namespace tallymesh::verdict {

class Epochs {
 public:
  // A record that counts from `epoch` became durable during `now`.
  void on_record(Epoch epoch, Epoch now) {
    for (Epoch late = std::max(epoch, now - std::min(now, limits::kDelta + 1)); late <= now; ++late)
      spoiled_.insert(late);
  }

  // The router may have missed something: it seals nothing until resume().
  void suspend() { first_ = UINT32_MAX; }
  bool is_suspended() const { return first_ == UINT32_MAX; }
  // It has been level with a neighbour since some time during `now`.
  void resume(Epoch now) {
    first_ = now + 1;
    last_ = std::min(last_, now);  // its clock may have been stepped back
  }

  struct Due {
    Epoch epoch;
    bool may_seal;
  };
  // Each epoch is due once, if at all, unless the clock is stepped back.
  std::optional<Due> poll(Epoch now) {
    if (now <= last_ + limits::kDelta) return std::nullopt;
    last_ = now - limits::kDelta;
    const bool may_seal = last_ >= first_ && !spoiled_.contains(last_);
    spoiled_.erase(spoiled_.begin(), spoiled_.upper_bound(last_));
    return Due{last_, may_seal};
  }

 private:
  Epoch first_ = UINT32_MAX;
  Epoch last_ = 0;
  std::set<Epoch> spoiled_;
};

}  // namespace tallymesh::verdict
