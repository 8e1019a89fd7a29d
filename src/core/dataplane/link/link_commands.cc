// The control plane's lesser commands to a link, and its questions.
#include "dataplane/link/link.h"

namespace tallymesh::link {

void Link::greet(const Buffer& datagram) {
  for (wire::Lane lane; lane.circuit < std::max<size_t>(health_.circuits.terms().size(), 1); ++lane.circuit) {
    context_.counters.bytes.control += datagram.size();
    context_.counters.control.greetings.add(datagram.size());
    context_.listener.transmit_by(neighbor(), lane, datagram);
  }
}

void Link::end_hold_down() {
  held_until_ = {};
  is_released_ = true;
}

void Link::demand_answer() {
  if (session_) session_->demand_answer();
}

// The link is then full at that rate.
void Link::expect_at_most(uint64_t bps) {
  requested_bps_ = bps;
  if (capacity_bps() > 0) health_.fullness.recertify(wire::lower_capacity(capacity_bps(), bps));
}

void Link::slow_down(uint64_t bps) {
  if (session_) session_->slow_down(bps);
}

void Link::on_discarded() {
  if (session_) session_->on_discarded();
}

void Link::tell_of_slowing() {
  if (session_) session_->tell_of_slowing();
}

bool Link::has_slowdown_cost_packets_since(Instant since) const {
  return session_ && session_->slowdown().has_cost_packets_since(since, context_.clock.now());
}

boundary::LinkReport Link::report() const {
  return {clock_reading(),  capacity_bps(), measured_bps(), has_circuit_down(),
          is_up_in_doubt(), is_held_long(), is_asleep()};
}

Inbox* Link::inbox(boundary::SessionId session) {
  return has_unread() && is_open(session) ? &session_->stream() : nullptr;
}

std::optional<Instant> Link::summary_waits_since(const Route& subqueue) {
  return session_ ? session_->summaries().waits_since(subqueue) : std::nullopt;
}

boundary::WireFault Link::judge_wire(bool is_excused) {
  if (is_excused) health_.wire_loss.excuse();
  if (!health_.wire_loss.judge()) return boundary::WireFault::kNone;
  return health_.wire_loss.was_cut() ? boundary::WireFault::kCuts : boundary::WireFault::kLoss;
}

}  // namespace tallymesh::link
