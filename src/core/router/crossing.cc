#include "router/crossing.h"

#include "base/invariant.h"
#include "router/router.h"

namespace tallymesh {

// The worker's copy of `self` has no secret of the router's.
Crossing::Crossing(Host& host, Worker& worker, Control control, const crypto::Secret& seed,
                   std::function<Duration()> delay)
    : host_(host),
      worker_(worker),
      control_(control),
      delay_(std::move(delay)),
      self_{{}, crypto::SecretKey(crypto::Secret{}), control.self.certificate, {}, control.self.features},
      clock_(control.clock),
      random_(seed),
      events_(control.events, delay_ ? [this] { return delay_(); } : std::function<Duration()>()) {}

// A pause of the whole router uses up little of the lease, or the worker would stop for the control plane's sake just
// when its neighbours wait for it.
void Crossing::advance(Instant now) {
  if (now == ran_) return;  // the packets of one instant make a batch
  move_clock(now);
  const Duration pause = clock_.now() - std::exchange(ran_, clock_.now());
  lease_used_ += std::min(pause, 2 * kPollPeriod);
  if (pause >= limits::kNoticeablePause) worker_.links.on_pause(pause);
}

void Crossing::move_clock(Instant now) {
  worker_.forwarder.flush();
  clock_.advance(std::max(now, clock_.now()));
}

// A router's turn has ended only when both planes have had theirs. So if either lags, the router does.
void Crossing::poll(Instant now) {
  if (!is_leased()) return;
  advance(now);
  is_poll_granted_ = false;
  worker_.forwarder.flush();
  // With the table that they speak of, or a route would be cleared again by the old verdicts, and stay so.
  if (delay_ && now >= commands_due_) copy_table(), run_commands();
  polled_ = clock_.now();
  is_load_unmeasured_ = polled_ - turn_began_ > kPollPeriod;
  if (!is_load_unmeasured_) worker_.links.measure_load();
  worker_.links.on_loans_ended();
  worker_.poll();
}

bool Crossing::has_news() const {
  return events_.has_news() || std::ranges::any_of(worker_.links.all(), &link::Link::has_unread);
}

void Crossing::post(Command command) { holds_ > 0 ? command() : commands_.push_back(std::move(command)); }

// Each hold is a barrier, even one within another: the clock may have been stepped in between.
void Crossing::hold() {
  if (holds_++ == 0) {
    copy_table();
    host_.hold_worker();
  }
  move_clock(control_.clock.now());
  run_commands();
  follow_control();
}

void Crossing::release() {
  if (--holds_ == 0) host_.release_worker();
}

void Crossing::copy_table() {
  const routing::Topology& topology = control_.topology;
  if (std::exchange(map_writes_, topology.writes()) != topology.writes()) map_.prepare(topology);
  if (std::exchange(have_verdicts_changed_, false)) verdicts_.prepare(control_.verdicts);
}

// The table goes first, as a command may name a route that is new in it.
void Crossing::run_commands() {
  map_.swap_in();
  verdicts_.swap_in();
  commands_due_ = Instant::max();
  if (commands_.empty()) return;
  for (const Command& command : std::exchange(commands_, {})) command();
}

void Crossing::follow_control() {
  const Instant now = clock_.now();
  clock_ = control_.clock;
  clock_.advance(now);
  self_.boot = control_.self.boot;
  if (self_.certificate.serial != control_.self.certificate.serial) self_.certificate = control_.self.certificate;
}

std::pair<Crossing::Turn, Instant> Crossing::begin_turn(Instant now) {
  const boundary::Hold held(this);
  move_clock(now);
  turn_began_ = now = clock_.now();
  is_poll_granted_ = now - ran_ > limits::kNoticeablePause;
  if (is_poll_granted_) return {Turn::kNone, now};
  lease_used_ = 0s;
  const bool has_polled = now - polled_ <= limits::kNoticeablePause;
  if (has_polled && std::exchange(is_load_unmeasured_, false)) worker_.links.measure_load();
  events_.take();
  control_.neighbors.take_reports();
  take_counters();
  return {has_polled ? Turn::kWhole : Turn::kRelay, now};
}

void Crossing::end_turn(bool has_left) {
  post([this, has_left] { has_left_ = has_left; });
  const Duration delay = delay_ ? delay_() : 0s;
  if (delay > 0s) {
    copy_table();
    commands_due_ = control_.clock.now() + delay;
    return;
  }
  const boundary::Hold held(this);
  if (is_leased()) worker_.relay();
}

void Crossing::on_verdicts_changed() {
  have_verdicts_changed_ = true;
  if (holds_ > 0) copy_table(), run_commands();
}

void Crossing::take_counters() {
  using Words = std::array<uint64_t, sizeof(Counters) / sizeof(uint64_t)>;
  const boundary::Hold held(this);
  const auto now = std::bit_cast<Words>(counters_);
  const auto before = std::bit_cast<Words>(std::exchange(taken_counters_, counters_));
  auto all = std::bit_cast<Words>(control_.counters);
  for (size_t at = 0; at < all.size(); ++at) all[at] += now[at] - before[at];
  control_.counters = std::bit_cast<Counters>(all);
}

void Crossing::stir(const crypto::Secret& fresh) {
  post([this, fresh] { random_.stir(fresh); });
}

}  // namespace tallymesh
