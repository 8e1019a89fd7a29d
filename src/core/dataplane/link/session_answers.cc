// What a fresh datagram tells of the neighbour: whether it hears us, whether it lags, and its time.
#include "dataplane/link/session.h"

namespace tallymesh::link {
namespace {

// Up to here, a cut of one direction fails the link within a second although all but probes count as answers.
constexpr Duration kLongRoundTrip = 120ms;

}  // namespace

// Returns how late it was, if it is an answer. A probe is none: it is all that comes from a neighbour that has noticed
// that it no longer hears us. On a long link, to wait for that would take more time than an outage is credited. There
// the wait runs from the first datagram without an ACK, and once that is overdue the neighbour must show that it
// hears us: by an ACK, or by hellos so close together that they answer our probes.
Duration Session::take_as_answer(const wire::Footer& footer, bool is_news) {
  if (footer.probe) return 0s;
  const Instant now = context_.clock.now();
  const bool is_long = send_window_.is_measured() && send_window_.least_round_trip() > kLongRoundTrip;
  if (!is_long || footer.is_lagging) return liveness_.on_heard(now, longest_round_trip());
  const bool answers_probes =
      footer.content == wire::Content::kNothing && std::exchange(last_hello_, now) > now - limits::kHelloPeriod / 2;
  const bool is_overdue = !is_news && send_window_.ack_due() < now;
  if (is_overdue && !answers_probes) return 0s;
  const Duration wait = liveness_.on_heard(now, longest_round_trip());
  if (const auto since = send_window_.unacked_since(); since && !is_overdue) liveness_.expect_answer(*since);
  return wait;
}

// One that was overtaken may have been held back, and so does not show that the neighbour is still alive.
void Session::on_fresh(const wire::Footer& footer, bool is_news) {
  const Duration wait = take_as_answer(footer, is_news);
  if (wait > 0s) context_.overload.on_late_answer(wait);
  context_.overload.on_stall(neighbor_, wait, context_.self.certificate.max_compromised);
  const bool is_late = wait > limits::kStalledAnswer;
  // One pause makes it say for kLagMemory that it is behind, and a whole host may pause for a moment.
  is_peer_lagging_ = footer.is_lagging;
  if (!footer.is_lagging) peer_kept_up_ = context_.clock.now();
  const bool stays_behind = context_.clock.now() > peer_kept_up_ + limits::kLagMemory + limits::kLifetime;
  if (is_late || (stays_behind && lag_notes_.due(context_.clock.now())))
    context_.overload.on_stalled_neighbor(neighbor_, context_.self.certificate.max_compromised);
  if (footer.is_lagging) liveness_.forget_silence();  // that was no cut, and a neighbour that paused resets for itself
  if (footer.time && (!lag_in_ || !context_.overload.is_input_stale()))
    lag_in_ = context_.clock.packet_time() - *footer.time;
  if (footer.time) peers_shift_ = footer.shift;
  if (footer.lag) lag_out_ = footer.lag;
  if (footer.time && footer.lag && lag_in_) wire_delay_.on_time(*lag_in_, *footer.lag);
  is_peer_caught_up_ = footer.is_caught_up;
  if (footer.probe) send_empty(false);
}

}  // namespace tallymesh::link
