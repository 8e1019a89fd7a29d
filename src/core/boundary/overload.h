// Whether this router, or the mesh around it, is short of CPU. The answer is one state: a set of symptoms.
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
#include "boundary/slowness.h"

namespace tallymesh::link {

// A set, and not a scale, because they differ in who can bring them about, and so in what each may excuse.
enum Symptoms : uint8_t {
  kFit = 0,
  kPaused = 1,     // one long gap between polls. The router is then itself the reason why its links fail
  kLagging = 2,    // most of its time passes in gaps that are too long
  kShedding = 4,   // so much so that it turns its customers' packets away
  kStorm = 8,      // more news than the mesh can check. Faulty routers can cause this one
  kShortage = 16,  // more neighbours stall than could be pretending, or enough of them say that they see that

  kBehind = kPaused | kLagging,  // a delay may be its own
  kShared = kStorm | kShortage,  // a link that fails is more likely slow than dead, and to say so is work for all
  // Short of these, no packet expires by this router's delays.
  kSevere = kPaused | kShedding | kStorm,
};

constexpr Symptoms operator|(Symptoms a, Symptoms b) { return static_cast<Symptoms>(uint8_t{a} | uint8_t{b}); }

class Overload {
 public:
  explicit Overload(const Clock& clock) : clock_{&clock}, polled_(clock.now()) {}

  // Once for each poll, when all input has been read. Only where routers share cores does it pay to shed for longer.
  void on_poll(uint64_t packets_offered, bool shares_core = false);
  // A new record or advertisement, which all those routers must check.
  void on_news(size_t routers);
  // A neighbour has answered a probe so late.
  void on_late_answer(Duration wait) { answers_.add(clock_.now(), wait); }
  // Once it has ended. Until then it could be a crash.
  void on_stall(RouterId neighbor, Duration length, size_t f);
  // It has answered late, or says that it is behind.
  void on_stalled_neighbor(RouterId neighbor, size_t f);
  // That neighbour is_witness().
  void on_witness(RouterId neighbor, size_t f);

  // Lag and shortage fade only as of the last poll: a wait for the next, however long, is no sign that they are over.
  Symptoms state() const {
    return static_cast<Symptoms>(
        (since(clock_.now() - limits::kLagMemory) & kSevere) | (since(polled_ - limits::kLagMemory) & kLagging) |
        (since(polled_ - limits::kSlownessHalfLife) & kShortage) | (is_input_stale() ? kPaused : kFit));
  }
  // Whether it has any of these, and whether it has shown any since then.
  bool has(Symptoms any) const { return (state() & any) != 0; }
  bool had(Symptoms any, Instant from) const { return (since(from) & any) != 0; }
  Symptoms since(Instant from) const {
    const auto if_since = [&](Instant seen, Symptoms symptom) { return seen >= from ? symptom : kFit; };
    return if_since(paused_at_, kPaused) | if_since(lagged_at_, kLagging) | if_since(shed_at_, kShedding) |
           if_since(storm_at_, kStorm) | if_since(shortage_at_, kShortage);
  }

  // How much of its customers' traffic it can take on, up to 1.
  double admitted_fraction() const { return std::clamp(admitted_, limits::kLeastShare, 1.0); }
  // How much longer things may take, by the longest of its own recent turns and of its neighbours' answers. So much
  // news slows nothing where there is CPU to spare. At any sign of a shortage there is no limit, as waits then grow by
  // leaps.
  Duration patience() const { return has(kLagging | kShortage) ? kEndless : patience_; }
  // Of late: its own, or one that more than f neighbours have had, so that a correct router has stalled for as long.
  // 0 unless more than f neighbours see a shortage: the routers that judge this one's links then probably know of it.
  Duration longest_stall() const { return is_shortage_wide() ? stalls_.longest.at(clock_.now()) : 0s; }
  // Or that neighbour's, if it is longer. It may be feigned, so it bears only on the link to it.
  Duration longest_stall(RouterId neighbor) const;
  // In such a shortage it has just stalled, or more than f neighbours have. Then delay and loss say little of a route.
  bool is_amid_stalls() const { return is_shortage_wide() && stalls_.last >= clock_.now() - limits::kStallMemory; }
  // From one poll to the next.
  const UsualSlowness& turns() const { return usual_turns_; }
  // What is read now may have waited in the socket.
  Duration input_wait() const { return clock_.now() - polled_; }
  bool is_input_stale() const { return input_wait() > limits::kNoticeablePause; }

  // Whether, short of CPU, it stood still at some time between, for so long that packets may have expired.
  bool stood_still(Instant from, Instant to) const;
  // Of late.
  bool has_stalled(RouterId neighbor) const;
  // It sees a shortage for itself, and not by any other router's word, so it may tell its neighbours.
  bool is_witness() const { return witnessed_at_ >= clock_.now() - limits::kLagMemory; }

 private:
  static constexpr Duration kEndless = 1h;

  using Neighbors = std::map<RouterId, Instant>;
  // The control plane's copy of a worker's state goes on by its own clock.
  struct OwnClock {
    const Clock* clock;

    explicit OwnClock(const Clock* own) : clock(own) {}
    OwnClock(const OwnClock&) = default;

    // NOLINTNEXTLINE(bugprone-unhandled-self-assignment): it changes nothing
    OwnClock& operator=(const OwnClock& /*other*/) { return *this; }
    Instant now() const { return clock->now(); }
  };
  struct Stalls {
    Slowness longest;
    Instant last = Instant::never();

    void add(Instant now, Duration length) { longest.add(now, length), last = now; }
  };

  bool is_shortage_wide() const { return told_at_ >= polled_ - limits::kSlownessHalfLife; }
  void note_standstill();
  size_t count_in(Neighbors& recent, RouterId neighbor) const;

  OwnClock clock_;
  Instant polled_;
  // When each symptom was last seen.
  Instant paused_at_ = Instant::never();
  Instant lagged_at_ = Instant::never();
  Instant shed_at_ = Instant::never();
  Instant storm_at_ = Instant::never();
  Instant shortage_at_ = Instant::never();

  std::map<Instant, Instant> standstills_;  // when each began, by its end
  Slowness control_queue_;
  UsualSlowness usual_turns_;
  Slowness answers_;
  Stalls stalls_;  // that faulty neighbours cannot have feigned
  std::map<RouterId, Stalls> neighbors_stalls_;
  Duration patience_{};
  double ease_ = limits::kLagInHand;      // it lags while this is under 1,
  double admitted_ = limits::kLagInHand;  // and sheds while this is
  uint64_t offered_ = 0;
  Neighbors stalled_;
  Neighbors witnesses_;
  Instant witnessed_at_ = Instant::never();
  Instant told_at_ = Instant::never();
  Instant saw_stalls_at_ = Instant::never();
  TokenBucket news_{limits::kStormWork, limits::kStormWork};
};

}  // namespace tallymesh::link
