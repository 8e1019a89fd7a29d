#include "dataplane/link/circuits.h"

#include <utility>

#include "wire/train.h"

namespace tallymesh::link {
namespace {

// A circuit gets the link's datagrams for this long at a time, so that the kernel can still send many as one.
constexpr Duration kCircuitTurn = 100us;
constexpr Duration kLongestTrain = Circuits::kCheckPeriod / 2;
constexpr Duration kSpareMemory = 4 * limits::kLate;  // until it has taken over, and all that was lost is acknowledged
constexpr Duration kFirstCircuitHoldDown = 1s;        // from when it works again. It doubles with each failure
constexpr Duration kLongestCircuitHoldDown = 64s;
constexpr Duration kBundleSpread = 10ms;  // a bundle's members get no checks of their own, and their queues differ
constexpr Duration kLaggingCheckPatience = 30s;  // under overload, seconds can pass without a check

}  // namespace

void Circuits::certify(std::vector<wire::Circuit> terms) {
  if (terms == terms_) return;
  terms_ = std::move(terms);
  each_.resize(std::max<size_t>(terms_.size(), theirs_.round > 0 ? theirs_.circuits : 0));
  turn_left_ = 0;
  decide(last_check_);
}

void Circuits::restart() {
  each_.resize(terms_.size());
  for (One& one : each_) one.missed = kMissedChecks;
  theirs_ = {};
  heard_ = accepted_ = 0;
  up_ = 1;
  turn_left_ = 0;
}

uint8_t Circuits::next_circuit() const {
  if (turn_left_ > 0) return current_;
  uint8_t next = std::countr_zero(up_);
  for (size_t other = next + 1; other < terms_.size(); ++other) {
    if (is_up(other) && each_[other].busy_s < each_[next].busy_s) next = other;
  }
  return next;
}

bool Circuits::is_too_much_for_next(size_t bytes) const {
  return terms_.size() > 1 && 8.0 * static_cast<double>(bytes) >
                                  static_cast<double>(terms_[next_circuit()].capacity_bps) * seconds(kLongestTrain);
}

wire::Lane Circuits::choose(size_t bytes) {
  if (turn_left_ <= 0) {
    current_ = next_circuit();
    each_[current_].source_port = (each_[current_].source_port + 1) % terms_[current_].source_ports;
    const double turn = static_cast<double>(terms_[current_].capacity_bps) / 8 * seconds(kCircuitTurn);
    turn_left_ = static_cast<int64_t>(std::min<double>(turn, wire::kTrainBytes));
  }
  One& one = each_[current_];
  turn_left_ -= static_cast<int64_t>(bytes);
  one.totals.bytes_sent += bytes;
  one.busy_s += 8.0 * static_cast<double>(bytes) / static_cast<double>(terms_[current_].capacity_bps);
  return {current_, one.source_port};
}

wire::Lane Circuits::next_in_turn() {
  if (terms_.empty()) return {};
  do {
    in_turn_ = (in_turn_ + 1) % terms_.size();
  } while (!is_up(in_turn_));
  return {in_turn_};
}

std::vector<wire::CircuitCheck> Circuits::poll(Instant now, bool is_lagging) {
  const Duration patience = is_lagging ? kLaggingCheckPatience : limits::kIdleDeadTime;
  if (theirs_.round > 0 && now > last_check_ + patience) restart();  // it now has a plain link
  std::vector<wire::CircuitCheck> checks;
  if (!rounds_.due(now)) return checks;
  const wire::CircuitCheck check{0,         static_cast<uint8_t>(terms_.size()),     ++round_, heard_,
                                 accepted_, static_cast<uint8_t>(own_spread() / 1ms)};
  checks.resize(terms_.size(), check);
  for (size_t circuit = 0; circuit < checks.size(); ++circuit) checks[circuit].circuit = circuit;
  return checks;
}

size_t Circuits::on_check(Instant now, const wire::CircuitCheck& check) {
  each_.resize(std::max<size_t>(each_.size(), check.circuits));
  const size_t lost = check.round > theirs_.round ? begin_round(now, check) : 0;
  if (theirs_.round == 0) return lost;
  if (const uint32_t behind = theirs_.round - check.round; behind >= kMissedChecks - 1)
    return on_late_check(now, behind), lost;
  One& one = each_[check.circuit];
  const Duration lag = std::min(now - round_began_[check.round % kMissedChecks], kWidestSpread);
  if (std::exchange(one.missed, 0) == kMissedChecks) {
    one.accepted_from = now + one.hold_down;
    one.lag = lag;
  }
  one.lag += (lag - one.lag) / 8;
  last_check_ = now;
  decide(now);
  return lost;
}

// Once the quick circuits are cut the spare seems to catch up, so the greatest lag is kept.
void Circuits::on_late_check(Instant now, uint32_t rounds_behind) {
  const Duration lag = std::min<Duration>((int64_t{rounds_behind} + 1) * kCheckPeriod, limits::kLate / 2);
  spares_lag_ = std::max(lag, spares_lag(now));
  spare_known_until_ = now + kSpareMemory;
}

// Rounds that no circuit has brought are held against none.
size_t Circuits::begin_round(Instant now, const wire::CircuitCheck& check) {
  theirs_ = check;
  round_began_.resize(kMissedChecks, now);
  round_began_[check.round % kMissedChecks] = now;
  size_t lost = 0;
  for (size_t circuit = 0; circuit < each_.size(); ++circuit) {
    One& one = each_[circuit];
    if (circuit == check.circuit) continue;
    if (one.missed == kMissedChecks) {
      lost += circuit < check.circuits;
    } else if (++one.missed == kMissedChecks) {
      const bool is_forgiven = now > one.accepted_from + 2 * kLongestCircuitHoldDown;
      one.hold_down = std::clamp(is_forgiven ? 0s : 2 * one.hold_down, kFirstCircuitHoldDown, kLongestCircuitHoldDown);
      lost_one_ = now;
    }
  }
  return lost;
}

// Both ends come to the same set. A hold-down gives way if nothing else works.
void Circuits::decide(Instant now) {
  heard_ = accepted_ = 0;
  for (size_t circuit = 0; circuit < each_.size(); ++circuit) {
    if (each_[circuit].missed == kMissedChecks) continue;
    heard_ |= 1 << circuit;
    if (now >= each_[circuit].accepted_from) accepted_ |= 1 << circuit;
  }
  const int own = (1 << terms_.size()) - 1;
  const std::array choices{own & theirs_.accepted & accepted_, own & theirs_.heard & heard_, own & theirs_.heard, 1};
  const wire::CircuitSet before = std::exchange(up_, *std::ranges::find_if(choices, std::identity()));
  if (up_ == before) return;
  if ((up_ & before) == 0) lengthening_ = 2 * spares_lag(now);
  turn_left_ = 0;
  for (size_t circuit = 0; circuit < each_.size(); ++circuit) {
    each_[circuit].busy_s = 0;
    each_[circuit].totals.failures += (before & ~up_) >> circuit & 1;
  }
}

Duration Circuits::own_spread() const {
  Duration widest{};
  for (const One& one : each_) widest = std::max(widest, one.missed < kMissedChecks ? one.lag : 0s);
  return widest;
}

Duration Circuits::spread() const {
  const bool has_bundle = std::ranges::any_of(terms_, [](const wire::Circuit& one) { return one.source_ports > 1; });
  return own_spread() + std::min<Duration>(theirs_.spread_ms * 1ms, kWidestSpread) + (has_bundle ? kBundleSpread : 0s);
}

// A spare's checks must first overtake the last of the others', and then be alone for some rounds.
Duration Circuits::failover_time(Instant now) const {
  if (!are_several()) return 0s;
  const Duration lag = spares_lag(now);
  return std::max(spread(), lag > 0s ? 3 * lag + kMissedChecks * kCheckPeriod : 0s);
}

std::string_view Circuits::why_not_up(size_t circuit) const {
  if (is_up(circuit)) return {};
  if ((heard_ >> circuit & 1) == 0) return "nothing comes by it";
  return (theirs_.heard >> circuit & 1) == 0 ? "our datagrams do not arrive by it" : "it is held down after a failure";
}

}  // namespace tallymesh::link
