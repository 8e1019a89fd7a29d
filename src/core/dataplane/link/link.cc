#include "dataplane/link/link.h"
#include "base/invariant.h"

namespace tallymesh::link {

std::string_view name_of(State state) {
  constexpr std::array<std::string_view, 4> kNames = {"down", "syncing", "held", "up"};
  return kNames[static_cast<size_t>(state)];
}

Link::Link(Context& context, boundary::LinkEvents& events, const wire::Certificate::Link& terms)
    : context_(context), terms_(terms), working_bps_(terms.capacity_bps), health_(terms.capacity_bps), events_(events) {
  set_terms(terms);
}

void Link::on_greeting(Bytes datagram) {
  if (health_.circuits.are_several()) {
    const Instant now = context_.clock.now();
    if (now < last_greeted_ + limits::kGreetingPause / 2 && std::ranges::equal(datagram, last_greeting_)) return;
    last_greeting_.assign(datagram.begin(), datagram.end());
    last_greeted_ = now;
  }
  events_.on(boundary::HandshakeMessage{neighbor(), datagram});
}

void Link::execute(const boundary::RenewKeys& command) {
  if (is_open(command.session)) session_->renew(command.keys);
}

void Link::execute(const boundary::OpenSession& command) {
  const SessionKeys& keys = command.keys;
  close("it began a new session");
  peer_accepts_ = keys.peer_accepts;
  const Incarnation before = std::exchange(context_.last_met[neighbor()], keys.peer);
  const bool has_rebooted = before != Incarnation{} && before != keys.peer;
  if (has_rebooted) health_.slowness = {};  // it was dead, and not slow
  if (before == keys.peer)
    context_.overload.on_stall(neighbor(), slowness(), context_.self.certificate.max_compromised);
  health_.circuits.restart();
  follow_circuits();
  session_ = std::make_unique<Session>(context_, wire::Certificate::Link{neighbor(), terms_.cost, capacity_bps()}, keys,
                                       health_);
  status_ = {.state = State::kSyncing,
             .session = command.session,
             .opened = context_.clock.now(),
             .peer = keys.peer,
             .peer_features = keys.peer_features};
  if (before != Incarnation{}) context_.listener.on_met_again(neighbor());
  tell_of_state();
}

void Link::tell_of_state(std::string_view why) {
  events_.on(boundary::LinkChanged{neighbor(), status_, std::string(why)});
}

void Link::on_sealed(Bytes datagram) {
  if (!session_) return context_.counters.count(Reject::kNoSession);
  session_->on_datagram(datagram);
  notice_rollback();
}

void Link::on_train(wire::Datagrams train, JoinedTrains* joined) {
  if (session_ && session_->on_train(train, joined)) return notice_rollback();
  for (const Bytes datagram : train) on_sealed(datagram);
}

void Link::notice_rollback() {
  if (!session_->was_rolled_back()) return;
  events_.on(boundary::RolledBack{neighbor(), peer_boot()});
  close("its two ends remember different datagrams, as if one was resumed from a snapshot");
}

void Link::on_synced() {
  if (status_.state != State::kSyncing) return;
  status_.state = State::kHeld;
  tell_of_state();
}

// A shortage of CPU that others share would only be made worse.
void Link::on_late_packet() {
  const Overload& overload = context_.overload;
  const bool may_outlive_a_pause = limits::kMostDeadTimes * context_.dead_time > limits::kLifetime;
  const bool has_waited =
      (may_outlive_a_pause && overload.input_wait() > limits::kLifetime) || (session_ && session_->was_just_silent());
  was_interrupted_ |= has_waited && !overload.has(kLagging | kShared);
}

void Link::poll() {
  INVARIANT((status_.state == State::kDown) == !session_);
  if (is_asleep()) return void(health_.sleep.last_poll = context_.clock.now());
  if (std::exchange(was_interrupted_, false)) return close("its packets expired in a pause or a silence");
  if (!session_) return;
  if (const std::string_view why = session_->poll(); !why.empty()) return close(why);
  if (health_.circuits.are_several()) follow_circuits();
  if (status_.state == State::kHeld && context_.caught_up && !is_held_down() && clocks_agree()) {
    status_.state = State::kUp;
    status_.up_since = context_.clock.now();
    status_.came_up = context_.clock.packet_time();
    tell_of_state();
  }
  if (status_.state == State::kUp) session_->sleep_if_idle();
}

bool Link::is_held_long() const {
  const Instant now = context_.clock.now();
  return status_.state == State::kHeld && is_held_down() &&
         now >= held_until_ - hold_down_ + limits::kHoldDownOfOnlyWay;
}

std::string_view Link::why_not_up() const {
  if (status_.state == State::kDown) return "it has no session";
  if (status_.state == State::kSyncing) return "the two ends are comparing ledgers";
  if (status_.state == State::kUp) return {};
  if (context_.clock.now() < held_until_) return "it is held down after a failure";
  if (is_held_down()) return "it lost large datagrams, and none has crossed since";
  return context_.caught_up ? "it is still catching up, or its clock is too far from ours" : "we are still catching up";
}

Duration Link::time_full(Instant from, Instant to) const {
  const uint64_t bytes = health_.fullness.carried(from, to);
  const uint64_t capacity_bps = health_.fullness.capacity_bps();
  if (!explains_overflow(bytes, capacity_bps)) return 0s;
  return std::chrono::duration_cast<Duration>(8.0 * bytes / capacity_bps * 1s);
}

// The meter sees nothing of them. It takes two steps, as one datagram shows it no rate.
void Link::on_discarding() {
  health_.discards_until = context_.clock.now() + limits::kRepairTime;
  FullnessMeter& meter = health_.fullness;
  if (meter.capacity_bps() == 0) meter.set_capacity(requested_bps_);
  const auto half =
      static_cast<size_t>(static_cast<double>(meter.capacity_bps()) / 8 * seconds(limits::kRepairTime / 2));
  meter.add(context_.clock.now(), half);
  meter.add(context_.clock.now(), half);
}

// A link is held so that one side steps. Within one partition none may, and to hold it for longer would gain nothing.
bool Link::clocks_agree() const {
  const auto reading = clock_reading();
  if (!reading || !reading->is_caught_up || !reading->is_usable()) return false;
  return !reading->is_beyond(limits::kFarOff) || context_.clock.now() >= session_->opened() + limits::kStepTime;
}

void Link::close(std::string_view why) {
  if (!session_) return;
  session_->abandon();
  session_.reset();
  health_.sleep = {};
  is_released_ = false;
  if (std::exchange(status_.state, State::kDown) != State::kUp) return tell_of_state(why);

  // Each 10 s of being up halves what earlier failures have built up.
  const Instant now = context_.clock.now();
  const Duration remembered = hold_down_ / (int64_t{1} << std::min<int64_t>((now - status_.up_since) / 10s, 32));
  hold_down_ = std::clamp(4 * remembered, limits::kFirstHoldDown, limits::kLongestHoldDown);
  held_until_ = now + hold_down_;
  ++failures_;
  ++context_.counters.link_failures;
  tell_of_state(why);
}

void Link::set_terms(const wire::Certificate::Link& terms) {
  const uint64_t before_bps = capacity_bps();
  // By our own certificate alone, which the neighbour's queue never exceeds once it has heard of it.
  if (std::exchange(terms_, terms).capacity_bps != terms.capacity_bps) {
    health_.allowance = allowance_for(terms.capacity_bps);
    health_.allowance_from = context_.clock.now() + limits::kDelta * 1s;
  }
  health_.circuits.certify(context_.self.certificate.circuits_to(neighbor()));
  working_bps_ = find_working_bps();
  follow_capacity(before_bps);
}

void Link::on_peers_capacity(uint64_t certified_bps, uint64_t advertised_bps) {
  const uint64_t before_bps = capacity_bps();
  peers_capacity_bps_ = certified_bps;
  follow_capacity(before_bps);
  if (capacity_bps() == 0) health_.fullness.set_capacity(advertised_bps);
}

void Link::follow_capacity(uint64_t before_bps) {
  if (capacity_bps() == before_bps) return;
  health_.fullness.recertify(capacity_bps());
  health_.pace = {};
  if (session_) session_->recertify(capacity_bps());
}

uint64_t Link::find_working_bps() const {
  const Circuits& circuits = health_.circuits;
  return circuits.terms().empty() ? terms_.capacity_bps : wire::capacity_of(circuits.terms(), circuits.up());
}

// By what this router sees of them, and not by the neighbour's advertisement. So to plead overflow at a lower rate, a
// neighbour must make a circuit fail at both ends, where that is logged.
void Link::follow_circuits() {
  const uint64_t before_bps = capacity_bps();
  working_bps_ = find_working_bps();
  if (capacity_bps() != before_bps) {
    expect_at_most(requested_bps_);
    if (session_) session_->resize(capacity_bps());
    if (status_.state == State::kUp) context_.listener.on_measured();
  }
  if (!session_ || context_.clock.now() < session_->opened() + limits::kOpeningGrace) return;
  for (size_t circuit = 0; circuit < health_.circuits.terms().size(); ++circuit) {
    const std::string_view why = health_.circuits.why_not_up(circuit);
    if (why.empty() == ((told_down_ >> circuit & 1) == 0)) continue;
    told_down_ ^= 1 << circuit;
    events_.on(boundary::CircuitChanged{neighbor(), circuit, std::string(why)});
  }
}

bool Link::execute(const boundary::Send& command) {
  if (!is_open(command.session)) return false;
  switch (command.by) {
    case boundary::Send::By::kSummaries:
      return session_->summaries().add(command.subqueue, command.message, context_.clock.now());
    case boundary::Send::By::kTraces:
      return session_->traces().add(command.subqueue, command.message);
    case boundary::Send::By::kStream:
      break;
  }
  return session_->stream().write(command.message);
}

std::optional<Drop> Link::send_frame(const Origin& origin, Bytes frame, size_t data_bytes) {
  if (strands_frames()) context_.listener.on_stranded(frame);
  if (status_.state != State::kUp) return Drop::kLinkDown;
  // We may accept more than the neighbour does. What it refused would look like loss on the wire.
  if (frame.size() > largest_frame_taken(peer_accepts_)) return Drop::kTooBig;
  if (!session_->push(origin, frame, data_bytes)) return Drop::kOverflow;
  return std::nullopt;
}

}  // namespace tallymesh::link
