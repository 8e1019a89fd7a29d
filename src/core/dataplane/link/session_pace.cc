// The rate to which a session shapes its queue: the lowest of the certificate's, the neighbour's slow-down request and
// the pace.
#include "dataplane/link/session.h"

namespace tallymesh::link {

void Session::on_progress(const Progress& progress, bool is_peer_lagging) {
  const Instant now = context_.clock.now();
  if (!is_certified_) health_.train_length.on_arrived(now, progress.arrived_bytes);
  Pace& pace = health_.pace;
  // A certified wire is watched only while it is slow to deliver, and believed until it has lost beyond repair.
  if (is_certified_ && !is_paced_) {
    if (!std::exchange(is_watched_, progress.oldest_wait > limits::kLate / 2)) {
      if (is_watched_) pace = Pace(now, send_window_.least_round_trip());
      return;
    }
  }
  if (is_peer_lagging || context_.overload.has(kBehind) || health_.circuits.has_just_lost_one(now))
    return pace.skip_round(now);
  pace.set_certified(is_certified_);
  pace.on_ack(now, progress, /*may_begin=*/!is_certified_ || now - last_given_up_ < limits::kRepairTime);
  // All that was sent until now may yet be given up, though the wire will cope from now on.
  if (!std::exchange(is_paced_, pace.figure_bps() > 0) && is_paced_) giving_up_since_ = now + limits::kRepairTime;
}

void Session::follow_pace() {
  health_.pace.poll(context_.clock.now(), queue_.has_backlog());
  if (is_certified_ && 8 * health_.pace.bytes_per_second() >= static_cast<double>(capacity_bps_)) health_.pace = {};
  is_paced_ = health_.pace.figure_bps() > 0;
  shape();
  if (is_certified_ || std::exchange(capacity_bps_, health_.pace.figure_bps()) == health_.pace.figure_bps()) return;
  resize_budgets();
  context_.listener.on_measured();
}

void Session::shape() {
  const auto pace_bps = static_cast<uint64_t>(8 * health_.pace.bytes_per_second());
  const uint64_t certified_bps = is_certified_ ? wire::lower_capacity(capacity_bps_, slowdown_.bps) : 0;
  queue_.set_rate(static_cast<double>(wire::lower_capacity(certified_bps, pace_bps)) / 8);
}

}  // namespace tallymesh::link
