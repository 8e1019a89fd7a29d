// Whether this router's processor keeps up.
//
// A processor that falls behind is a queue with no bound and no loss notes: packets in it look held up, and answers
// look withheld. So a router that lags sheds its own customers' packets, and holds nothing but contradictions against
// others. That excuses nothing, since an attacker could say the same: it only keeps neighbours from blaming the wire.
//
// Flooded news is work for every router at once. So one that sees a storm of it knows, without anybody's word, that its
// neighbours are busy too. And one that keeps up while more of its neighbours fall behind than could be pretending
// knows that the shortage is around it. It tells the others, since those with few links could never see that for
// themselves.
#pragma once

#include <map>

#include "base/clock.h"
#include "base/limits.h"
#include "base/pacing.h"
#include "link/liveness.h"

namespace tallymesh::link {

class Strain {
 public:
  explicit Strain(const Clock& clock) : clock_(clock), polled_(clock.now()) {}

  // Once for each poll, when all input has been read.
  void on_poll(uint64_t packets_offered);

  // How much of its customers' traffic it can take on, up to 1.
  double share() const { return std::clamp(share_, limits::kLeastShare, 1.0); }
  // What is read now may have waited in the socket.
  Duration input_wait() const { return clock_.now() - polled_; }
  bool is_input_stale() const { return input_wait() > limits::kNoticeablePause; }
  // From one poll to the next.
  const Slowness& turns() const { return turns_; }

  bool has_lagged_since(Instant since) const { return lagged_at_ >= since; }
  // As of the last poll: a wait for the next, however long, is no sign that it keeps up again.
  bool is_lagging() const { return has_lagged_since(polled_ - limits::kLagMemory); }
  // More than a lag: it has paused, shed packets or seen a storm. Short of that, no packet expires by its delays.
  bool has_struggled_since(Instant since) const { return std::max({paused_at_, shed_at_, stormed_at_}) >= since; }
  // Then it is itself the reason why its links fail.
  bool has_just_paused() const { return is_input_stale() || paused_at_ >= clock_.now() - limits::kLagMemory; }
  bool is_behind() const { return is_lagging() || has_just_paused(); }

  // It has answered late, or says that it is behind.
  void on_stalled_neighbor(RouterId neighbor, size_t f);
  // It has done so of late.
  bool stalls(RouterId neighbor) const;
  // For itself, and not by any other router's word of a shortage.
  bool sees_stalls() const { return witnessed_at_ >= clock_.now() - limits::kLagMemory; }
  // That neighbour sees_stalls().
  void on_witness(RouterId neighbor, size_t f);
  bool was_amid_stalls_since(Instant since) const { return amid_stalls_at_ >= since; }
  bool is_amid_stalls() const { return was_amid_stalls_since(polled_ - limits::kSlownessHalfLife); }
  // Then a link that fails is more likely slow than dead, and its advertisements are work for all who are short of CPU.
  bool is_shortage_shared() const { return is_in_storm() || is_amid_stalls(); }
  // A neighbour has answered a probe so late.
  void on_late_answer(Duration wait) { answers_.add(clock_.now(), wait); }
  // How much longer things may take, by the longest of its own recent turns and of its neighbours' answers. So much
  // news slows nothing where there is CPU to spare. At any sign of a shortage there is no limit, as waits then grow by
  // leaps.
  Duration patience() const { return is_lagging() || is_amid_stalls() ? kEndless : patience_; }

  // A new record or advertisement, which all those routers must check.
  void on_news(size_t routers);
  bool is_in_storm() const { return stormed_at_ >= clock_.now() - limits::kLagMemory; }

 private:
  static constexpr Duration kEndless = 1h;

  using Neighbors = std::map<RouterId, Instant>;

  size_t count_in(Neighbors& recent, RouterId neighbor) const;

  const Clock& clock_;
  Instant polled_;
  Slowness turns_;
  Slowness answers_;
  Duration patience_{};
  double ease_ = limits::kLagInHand;  // it lags while this is under 1
  uint64_t offered_ = 0;
  double share_ = limits::kLagInHand;
  Instant lagged_at_ = Instant::min();
  Instant paused_at_ = Instant::min();
  Instant shed_at_ = Instant::min();
  Neighbors stalled_;
  Neighbors witnesses_;
  Instant witnessed_at_ = Instant::min();
  Instant saw_stalls_at_ = Instant::min();
  Instant amid_stalls_at_ = Instant::min();
  Budget news_{limits::kStormWork, limits::kStormWork};
  Instant stormed_at_ = Instant::min();
};

}  // namespace tallymesh::link
