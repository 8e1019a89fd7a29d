#include "dataplane/link/silence.h"

namespace tallymesh::link {
namespace {

constexpr int kSilenceProbes = 3;  // so that one lost datagram, or two, are no silence

}  // namespace

void Silence::on_answer(Instant now, Instant due) {
  due = std::max(due, grace_until_);
  if (due < now - kLeastJitter) lateness_.add(now, now - due);
  probes_ = hellos_ = 0;
  is_silent_ = false;
}

// Hellos still come over a link that is cut one way, but not two so soon. Then a datagram was lost, and will be
// repaired.
void Silence::on_hello(Instant now, Instant due) {
  if (probes_ == 0 || is_silent_ || ++hellos_ < 2) return;
  on_answer(now, due);
  grace_until_ = now + limits::kAckDelay;
}

void Silence::on_loss(Instant now, int64_t datagrams) {
  bursts_.add(now, kLeastJitter * (1 + std::min(datagrams, limits::kLongestLag / kLeastJitter)));
}

// One jitter after the ACK was due, the probes begin. Their answer may be as late again, and all takes three at
// least.
bool Silence::poll(Instant now, Instant due, Duration round_trip, const UsualSlowness& own_turns) {
  due = std::max(due, grace_until_);
  if (is_silent_ || due > now - kLeastJitter) return false;
  const Duration jitter = std::max({kLeastJitter, lateness_.at(now), bursts_.at(now), own_turns.at(now)});
  if (probes_ == 0) {
    if (now < due + jitter) return false;
    first_probe_ = now;
  }
  is_silent_ = now >= first_probe_ + std::max(round_trip, jitter) + jitter;
  if (is_silent_ || probes_ == kSilenceProbes || now < first_probe_ + probes_ * jitter / kSilenceProbes) return false;
  ++probes_;
  return true;
}

}  // namespace tallymesh::link
