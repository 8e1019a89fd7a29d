// Agreement without a quorum. Whatever one router had by T, every router connected to it has by T + kSealWait; so two
// routers that seal T then, and got nothing for T after T, hold the same set. model/epochs.pml checks this rule.
#pragma once

#include <map>
#include <optional>

#include "base/limits.h"
#include "control/ledger/excluded_set.h"

namespace tallymesh::verdict {

class Epochs {
 public:
  // The epoch whose seal falls due during `now`.
  static Epoch due_at(Epoch now) { return now - std::min(now, limits::kSealWait); }

  struct Reach {
    Epoch from;                    // the first epoch that a record counts for
    Epoch held_from = UINT32_MAX;  // the first that it counted for already, if it has only come with an earlier date
  };
  // Whether a record is late for the epochs that it counted for already.
  enum class Repeats { kLate, kHarmless };

  // During `now` this router took in a record of `source`.
  void on_record(Reach reach, const Source& source, Epoch now) {
    Reach& widest = arrivals_[now].try_emplace(source, reach).first->second;
    widest = {std::min(widest.from, reach.from), std::max(widest.held_from, reach.held_from)};
  }
  // The sources of records that count for this open epoch, and came after it had begun.
  Sources late_for(Epoch epoch, Repeats repeats) const {
    Sources late;
    for (auto at = arrivals_.lower_bound(epoch); at != arrivals_.end(); ++at) {
      for (const auto& [source, reach] : at->second) {
        if (reach.from <= epoch && (repeats == Repeats::kLate || epoch < reach.held_from)) late.insert(source);
      }
    }
    return late;
  }

  // The router may have missed something: it seals nothing until resume().
  void suspend() { first_ = UINT32_MAX; }
  bool is_suspended() const { return first_ == UINT32_MAX; }
  // It has been level with a neighbour since some time during `now`.
  void resume(Epoch now) {
    first_ = now + 1;
    last_ = std::min(last_, due_at(now));  // its clock may have been stepped back
    for (auto ahead = arrivals_.upper_bound(now); ahead != arrivals_.end(); ahead = arrivals_.erase(ahead)) {
      for (const auto& [source, reach] : ahead->second) on_record(reach, source, now);  // or they would come again
    }
  }
  // The first epoch since which it can have missed nothing. 0 while it is suspended.
  Epoch first() const { return is_suspended() ? 0 : first_; }
  bool may_seal(Epoch epoch) const { return epoch >= first_; }

  // Each epoch is due once, if at all, unless the clock is stepped back.
  std::optional<Epoch> poll(Epoch now) {
    if (due_at(now) <= last_) return std::nullopt;
    last_ = due_at(now);
    arrivals_.erase(arrivals_.begin(), arrivals_.lower_bound(last_));
    return last_;
  }

 private:
  Epoch first_ = UINT32_MAX;
  Epoch last_ = 0;
  std::map<Epoch, std::map<Source, Reach>> arrivals_;  // by when they came
};

}  // namespace tallymesh::verdict
