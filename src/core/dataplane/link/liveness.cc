#include "dataplane/link/liveness.h"

#include <cmath>

#include "base/invariant.h"
#include "base/pacing.h"

namespace tallymesh::link {

Duration Liveness::on_heard(Instant now, Duration round_trip) {
  const Duration wait = probed_since_ ? now - *probed_since_ - round_trip : 0s;
  if (probed_since_) slowness_.add(now, wait);
  if (now - heard_ > limits::kLate) silent_until_ = now;
  heard_ = grace_until_ = now;
  unanswered_since_.reset();
  probed_since_.reset();
  return wait;
}

void Liveness::on_pause(Duration pause) {
  heard_ += pause;
  grace_until_ += pause;
  if (unanswered_since_) *unanswered_since_ += pause;
  if (probed_since_) *probed_since_ += pause;
}

void Liveness::set_patience(Duration patience, Duration stall) {
  patience_ = patience;
  longest_ = std::clamp(limits::kMostDeadTimes * stall, limits::kMostDeadTimes * configured_,
                        std::min(limits::kMostDeadTimesAmidStalls * configured_, limits::kLongestPatience));
}

Duration Liveness::dead_time(Instant now) const {
  return std::min(configured_ + std::max(2 * slowness_.at(now), patience_), longest_);
}

// However late this router was in asking, the neighbour has half of the dead time to answer.
Instant Liveness::deadline(Instant now, Duration round_trip) const {
  INVARIANT(probed_since_);
  const Duration dead = dead_time(now);
  Instant deadline = heard_ + std::max(limits::kIdleDeadTime + dead - configured_, 2 * dead);
  if (unanswered_since_) deadline = std::min(deadline, *unanswered_since_ + round_trip + dead);
  return std::max({deadline, *probed_since_ + round_trip + dead / 2, grace_until_});
}

bool Liveness::has_expired(Instant now, Duration round_trip) {
  if (!probed_since_ || now <= deadline(now, round_trip)) return false;
  slowness_.add(now, now - *probed_since_ - round_trip);  // if it comes back, it was only slow
  return true;
}

int Liveness::probes_due(Instant now, Duration round_trip) {
  const Duration usual_wait = round_trip + std::min(2 * limits::kAckDelay, 2 * configured_ / 5);
  const bool is_overdue = now > hello_overdue() || (unanswered_since_ && now - *unanswered_since_ > usual_wait);
  if (!is_overdue) return 0;
  if (!probed_since_) {
    probed_since_ = last_probe_ = now;
    return 1;
  }
  // A neighbour that only stalls will have to answer each.
  const bool is_amid_stalls = longest_ > limits::kMostDeadTimes * configured_;
  const Duration left = deadline(now, round_trip) - round_trip - now;
  const int64_t probes = (now - last_probe_) / std::max(left / (is_amid_stalls ? 2 : 16), limits::kProbeSpacing);
  if (probes > 0) last_probe_ = now;
  return static_cast<int>(std::min(probes, limits::kProbeBurst));
}

}  // namespace tallymesh::link
