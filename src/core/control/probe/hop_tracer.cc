#include "control/probe/hop_tracer.h"

namespace tallymesh::probe {
namespace {

constexpr Duration kAnswerTime = 1s;
constexpr Duration kQuietTime = 10s;  // a box that rations its answers gives one sooner
constexpr size_t kTriesOfAHop = 3;
constexpr size_t kMostSilentInARow = 6;

}  // namespace

uint8_t HopTracer::Port::last_answered() const {
  uint8_t last = kMostHops;
  while (last > 0 && !hops[last]) --last;
  return last;
}

uint8_t HopTracer::Port::last_in_question() const {
  return reached_with > 0 ? reached_with - 1 : std::min(kMostHops, last_answered() + kMostSilentInARow + 1);
}

size_t HopTracer::Port::unknown_hops() const {
  return std::count(hops.begin() + 1, hops.begin() + 1 + last_in_question(), std::nullopt);
}

std::optional<HopTracer::Question> HopTracer::next(Instant now) {
  const bool is_quiet = now > last_learnt_.value_or(now) + kQuietTime;
  last_learnt_ = last_learnt_.value_or(now);
  const bool only_checks = has_every_path();
  for (size_t tried = 0; tried < ports_.size(); ++tried) {
    Port& port = ports_[in_turn_ = (in_turn_ + 1) % ports_.size()];
    if (now < port.next_question) continue;
    port.is_settled |= is_quiet && port.unanswered >= kTriesOfAHop * port.unknown_hops();
    if (port.is_settled && !only_checks) continue;
    const uint8_t last = only_checks && port.reached_with > 0 ? port.reached_with : port.last_in_question();
    for (uint8_t step = 0; step < last; ++step) {
      port.asked = port.asked % last + 1;
      if (only_checks || !port.hops[port.asked]) break;
    }
    ++port.unanswered;
    port.is_waiting = true;
    port.next_question = now + kAnswerTime;
    return Question{in_turn_, port.asked};
  }
  return std::nullopt;
}

void HopTracer::on_hop(Instant now, size_t port, const wire::Address& address) {
  if (port >= ports_.size() || !std::exchange(ports_[port].is_waiting, false)) return;
  Port& known = ports_[port];
  std::optional<wire::Address>& hop = known.hops[known.asked];
  if (hop == address) return;
  if (hop || known.asked == known.reached_with) return begin_again(now);
  hop = address;
  on_learnt(now, known);
}

void HopTracer::on_reached(Instant now, size_t port) {
  if (port >= ports_.size() || !std::exchange(ports_[port].is_waiting, false)) return;
  Port& known = ports_[port];
  if (known.asked == known.reached_with) return;
  if (known.asked <= known.last_answered()) return begin_again(now);
  known.reached_with = known.asked;
  on_learnt(now, known);
}

void HopTracer::on_learnt(Instant now, Port& port) {
  last_learnt_ = now;
  for (Port& any : ports_) any.unanswered = 0;
  port.next_question = now;
  port.is_settled = port.unknown_hops() == 0;
}

// Whatever has moved one port has probably moved others, and their loss must not be laid to their old hops.
void HopTracer::begin_again(Instant now) {
  ports_.assign(ports_.size(), {.next_question = now + kAnswerTime});
  last_learnt_ = now;
}

// A path that never reaches the neighbour ends in one silent hop.
std::vector<std::optional<Path>> HopTracer::paths() const {
  std::vector<std::optional<Path>> all;
  for (const Port& port : ports_) {
    std::optional<Path>& path = all.emplace_back();
    if (!port.is_settled) continue;
    path.emplace();
    const size_t length = port.reached_with > 0 ? port.reached_with - 1 : port.last_answered() + 1;
    for (uint8_t place = 1; place <= std::min(length, kMostHops); ++place) {
      const std::optional<wire::Address>& address = port.hops[place];
      path->push_back(address ? Hop{*address} : Hop{.silent_at = place});
    }
  }
  return all;
}

}  // namespace tallymesh::probe
