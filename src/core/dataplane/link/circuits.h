// Spreads a link's datagrams over its parallel circuits, by their capacities, and finds out which of them work. The
// link keeps one session and one numbering, so its order and repair hide the circuits from every flow, and from the
// audit.
//
// A circuit is judged only against the others: it is down once it has missed several rounds of checks that another has
// brought. So no stall takes one down, and the last one fails only with the link.
#pragma once

#include <utility>

#include "base/pacing.h"
#include "wire/circuit.h"

namespace tallymesh::link {

class Circuits {
 public:
  static constexpr Duration kCheckPeriod = 20ms;
  static constexpr uint32_t kMissedChecks = 6;
  static constexpr Duration kWidestSpread = (kMissedChecks - 1) * kCheckPeriod;  // a slower circuit counts as down

  struct Totals {
    uint64_t bytes_sent = 0;
    uint32_t failures = 0;
  };

  // Empty for a plain link.
  void certify(std::vector<wire::Circuit> terms);
  const std::vector<wire::Circuit>& terms() const { return terms_; }
  // With each session. The first circuit is used until checks have come.
  void restart();

  // For so many bytes on the wire, which stay together.
  wire::Lane lane_for(size_t bytes) { return terms_.empty() ? wire::Lane() : choose(bytes); }
  // The circuit whose turn it is would be busy with so many bytes for too long, and its checks would come late.
  bool is_too_much_for_next(size_t bytes) const;
  // For a probe or its answer, of which not all may be lost with one circuit.
  wire::Lane next_in_turn();

  // Its checks are to be sent now, each on its own circuit. `is_lagging` is of either end.
  std::vector<wire::CircuitCheck> poll(Instant now, bool is_lagging);
  // Returns how many of the neighbour's checks were lost on circuits that are down, since the last call.
  size_t on_check(Instant now, const wire::CircuitCheck& check);

  // By either end's certificate. Datagrams then overtake each other as a matter of course.
  bool are_several() const { return !each_.empty(); }
  // What that can add to a round trip.
  Duration spread() const;
  // For how much longer than a round trip an answer may take, should only the slowest circuit be left.
  Duration failover_time(Instant now) const;
  // By how much the round trip has grown since the last call, as a slow spare has taken over.
  Duration take_lengthening() { return std::exchange(lengthening_, 0s); }
  // What the neighbour sent on it until it heard of that is no sign of a bad wire.
  bool has_just_lost_one(Instant now) const { return lost_one_ > now - limits::kLate; }
  wire::CircuitSet up() const { return up_; }
  // In words for the operator. Empty if it is up.
  std::string_view why_not_up(size_t circuit) const;
  const Totals& totals(size_t circuit) const { return each_[circuit].totals; }

 private:
  struct One {
    uint32_t missed = kMissedChecks;
    Duration lag{};
    Duration hold_down{};
    Instant accepted_from{};
    double busy_s = 0;  // for how long all that it was given would fill it
    uint8_t source_port = 0;
    Totals totals;
  };

  uint8_t next_circuit() const;
  wire::Lane choose(size_t bytes);
  void on_late_check(Instant now, uint32_t rounds_behind);
  Duration spares_lag(Instant now) const { return now < spare_known_until_ ? spares_lag_ : 0s; }
  size_t begin_round(Instant now, const wire::CircuitCheck& check);
  void decide(Instant now);
  Duration own_spread() const;
  bool is_up(size_t circuit) const { return (up_ >> circuit & 1) != 0; }

  std::vector<wire::Circuit> terms_;
  std::vector<One> each_;  // as many as either end has
  wire::CircuitSet up_ = 1;
  wire::CircuitSet heard_ = 0;
  wire::CircuitSet accepted_ = 0;
  wire::CircuitCheck theirs_;  // of the latest round
  std::vector<Instant> round_began_;
  Instant last_check_{};
  Instant lost_one_ = Instant::never();
  Duration spares_lag_{};  // of a circuit that works, but is too slow to be used beside the others
  Instant spare_known_until_{};
  Duration lengthening_{};
  uint32_t round_ = 0;
  Ticker rounds_{kCheckPeriod};

  uint8_t current_ = 0;
  int64_t turn_left_ = 0;  // bytes
  uint8_t in_turn_ = 0;
};

}  // namespace tallymesh::link
