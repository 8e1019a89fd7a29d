#include "control/probe/hop_tracer.h"

namespace tallymesh::probe {
namespace {

constexpr Duration kAnswerTime = 1s;
constexpr Duration kQuietTime = 10s;  // a box that rations its answers gives one sooner
constexpr size_t kTriesOfAHop = 3;
constexpr size_t kMostSilentInARow = 6;
constexpr size_t kMostFailedChecks = 8;  // a box may have spent its ration on others
constexpr int kHasteAfterALoss = 8;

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
  return std::ranges::all_of(ports_, &Port::is_settled) ? next_check(now) : next_search(now);
}

std::optional<HopTracer::Question> HopTracer::next_search(Instant now) {
  const bool is_quiet = now > last_learnt_.value_or(now) + kQuietTime;
  last_learnt_ = last_learnt_.value_or(now);
  for (size_t tried = 0; tried < ports_.size(); ++tried) {
    Port& port = ports_[in_turn_ = (in_turn_ + 1) % ports_.size()];
    if (now < port.next_question) continue;
    port.is_settled |= is_quiet && port.unanswered >= kTriesOfAHop * port.unknown_hops();
    if (port.is_settled) continue;
    if (port.asked == 0) port.traced = port.last_check = now;
    const uint8_t last = port.last_in_question();
    for (uint8_t step = 0; step < last; ++step) {
      port.asked = port.asked % last + 1;
      if (!port.hops[port.asked]) break;
    }
    ++port.unanswered;
    return ask(now, port);
  }
  return std::nullopt;
}

std::optional<HopTracer::Question> HopTracer::next_check(Instant now) {
  for (Port& port : ports_) {
    if (!port.check || now < port.next_question) continue;
    const bool has_answered_before = port.hops[port.asked] || port.asked == port.reached_with;
    if (port.check->tries >= (has_answered_before ? kTriesOfAHop : 1)) {
      if (has_answered_before && port.check->missed == 0) port.check->missed = port.asked;
      check_next_hop(port);
    }
    if (port.check) return ask(now, port);
  }
  if (!checks_.due(now)) return std::nullopt;
  Port& port = *std::ranges::max_element(ports_, {}, [&](const Port& one) {
    return one.check ? Duration::min() : (now - one.last_check) * (one.has_lost ? kHasteAfterALoss : 1);
  });
  if (port.check) return std::nullopt;
  port.check = Check{};
  port.last_check = now;
  port.has_lost = false;
  port.asked = 1;
  return ask(now, port);
}

HopTracer::Question HopTracer::ask(Instant now, Port& port) {
  if (port.check) ++port.check->tries;
  port.is_waiting = true;
  port.next_question = now + kAnswerTime;
  return {static_cast<size_t>(&port - ports_.data()), port.asked};
}

// Where a hop is missed and a later one answers, the port may have moved to a silent box.
void HopTracer::on_same_answer(Instant now, Port& port) {
  if (!port.check) return;
  port.next_question = now;
  if (port.check->missed == 0) return check_next_hop(port);
  if (++port.failed_checks >= kMostFailedChecks) port.hops[port.check->missed].reset();
  port.check.reset();
}

// Silence from some hop to the end leaves the path as it was, since that is how a box looks that drops everything.
void HopTracer::check_next_hop(Port& port) {
  if (port.asked < (port.reached_with > 0 ? port.reached_with : port.last_in_question())) {
    ++port.asked;
    port.check->tries = 0;
    return;
  }
  port.check.reset();
  port.failed_checks = 0;
  port.traced = port.last_check;
}

void HopTracer::on_hop(Instant now, size_t port, const wire::Address& address) {
  if (port >= ports_.size() || !std::exchange(ports_[port].is_waiting, false)) return;
  Port& known = ports_[port];
  std::optional<wire::Address>& hop = known.hops[known.asked];
  if (hop == address) return on_same_answer(now, known);
  if (hop || known.asked == known.reached_with) return begin_again(now);
  hop = address;
  on_learnt(now, known);
}

void HopTracer::on_reached(Instant now, size_t port) {
  if (port >= ports_.size() || !std::exchange(ports_[port].is_waiting, false)) return;
  Port& known = ports_[port];
  if (known.asked == known.reached_with) return on_same_answer(now, known);
  if (known.asked <= known.last_answered()) return begin_again(now);
  known.reached_with = known.asked;
  on_learnt(now, known);
}

void HopTracer::on_learnt(Instant now, Port& port) {
  last_learnt_ = now;
  for (Port& any : ports_) any.unanswered = 0;
  port.next_question = now;
  port.check.reset();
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
