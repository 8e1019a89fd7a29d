// Faults of the network under a link that would otherwise show only as a bad wire: a smaller MTU than the configuration
// assumes, a lower rate than the certificate's, or loss that is being repaired. They are only named: no route or
// verdict rests on this.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"

namespace tallymesh {

// Finds the largest datagram that arrives, by probes that the neighbour answers (compare RFC 8899).
class SizeSearch {
 public:
  explicit SizeSearch(size_t wanted) : wanted_(wanted) {}

  // The sizes to probe in this round: none while all is known to be well.
  std::vector<size_t> next_round();
  void on_answer(size_t size);
  // Datagrams were lost, so the way may have changed.
  void doubt() { is_sure_ = false; }
  // One was lost beyond repair, so the search begins without a round for the full size alone.
  void hurry() { is_sure_ = false, rounds_ = std::max(rounds_, 1); }

  bool has_begun() const { return rounds_ > 0; }
  // Long before the limit is known, and so for a moment on a lossy wire too.
  bool may_be_limited() const { return rounds_ > 1; }
  // Empty unless larger ones keep getting lost.
  std::optional<size_t> limit() const;

 private:
  size_t wanted_;
  bool is_sure_ = false;
  size_t largest_ = 0;  // that was answered
  int rounds_ = 0;
  int confirmations_ = 0;
};

// Judges a link's seconds, one after another. Loss alone may be a bad wire's at any rate, and a longer round trip alone
// may be that of a longer way. So a link is called full only on both, or if its datagrams wait in the kernel.
class RateWatch {
 public:
  struct Second {
    double capacity_bps = 0;
    double sent_bps = 0;
    double received_bps = 0;
    double repaired_share = 0;
    Duration round_trip{};
    bool waited_in_kernel = false;
  };

  // Averages over a few seconds in which the link did badly, although it was below its capacity.
  struct Spell {
    double carried_bps = 0;
    double repaired_share = 0;
    Duration round_trip{};
    Duration least_round_trip{};
  };

  void on_second(const Second& second);
  // The latest of each kind, for ten minutes. The last two are empty while the first is not.
  std::optional<double> full_at_bps() const;
  std::optional<Spell> loss() const { return full_at_bps() ? std::nullopt : recall(loss_); }
  std::optional<Spell> delay() const { return full_at_bps() ? std::nullopt : recall(delay_); }

 private:
  struct Memory {
    Spell spell;
    int64_t until = 0;
  };

  std::optional<Spell> recall(const Memory& memory) const;
  void judge_spell();
  void follow_way(const Second& second);
  bool has_long_queue(const Second& second) const;
  bool does_badly(const Second& second) const;

  Duration least_round_trip_ = 1h;
  Duration steady_round_trip_{};
  int steady_seconds_ = 0;
  double most_unqueued_bps_ = 0;
  int64_t seconds_ = 0;
  std::vector<Second> bad_seconds_;  // in a row, and not yet judged
  Memory full_;
  Memory loss_;
  Memory delay_;
};

}  // namespace tallymesh
