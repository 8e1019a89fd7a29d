// A certified link to one neighbour, through all its sessions.
//
//   down --handshake--> syncing --ledgers exchanged--> held --hold-down over, caught up, clocks agree--> up
//
// Any state falls back to down. Control messages flow from syncing on; packets are sent only when up.
#pragma once

#include <memory>

#include "boundary/events.h"
#include "dataplane/link/session.h"

namespace tallymesh::link {

enum class State : uint8_t { kDown, kSyncing, kHeld, kUp };
std::string_view name_of(State state);

class Link {
 public:
  Link(Context& context, boundary::LinkEvents& events, const wire::Certificate::Link& terms);

  // See base/prefetch.h.
  void prefetch_sleep() const { prefetch_memory(this, bytes_between(this, &health_.sleep + 1)); }
  void prefetch() const { prefetch_memory(this, bytes_between(this, &came_up_ + 1)); }
  // It is idle, and a poll would do nothing.
  bool is_asleep() const { return context_.clock.now() < health_.sleep.until; }
  void on_greeting(Bytes datagram);
  void on_sealed(Bytes datagram);
  void on_other_version() { events_.on(boundary::OtherVersion{neighbor()}); }
  void on_train(wire::Datagrams train, JoinedTrains* joined);
  void execute(const boundary::OpenSession& command);
  void execute(const boundary::RenewKeys& command);
  // False if the session has ended, or is backed up.
  bool execute(const boundary::Send& command);
  void on_synced();
  void poll();
  // It waits only for its hold-down, and has done so for as long as the only way may be held.
  bool is_held_long() const;
  Duration slowness() const { return health_.slowness.at(context_.clock.now()); }
  // For the only way. A doubt about large datagrams stays until one has crossed, but does not hold this session.
  void end_hold_down() {
    held_until_ = {};
    is_released_ = true;
  }
  // It is in use only because it was the only way.
  bool is_up_in_doubt() const { return state_ == State::kUp && health_.doubted_bytes > 0; }
  void close(std::string_view why);
  // A packet that it brought is too late to count. If that is because this router did not run, or the link was cut, it
  // is reset at its next poll: a long dead time would otherwise leave the debit with no failure to explain it.
  void on_late_packet();
  bool is_about_to_reset() const { return was_interrupted_; }
  // Counts one message of a kind that a correct neighbour seldom sends. Too many close the link, and keep it closed.
  void on_waste();
  bool is_shut() const { return context_.clock.now() < shut_until_; }
  void set_terms(const wire::Certificate::Link& terms);

  // Empty if the frame was queued; else why not. Arguments as for Queue::push.
  std::optional<Drop> send_frame(const Origin& origin, Bytes frame, size_t data_bytes);
  bool strands_frames() const { return state_ != State::kUp || session_->is_silent(); }
  bool has_room() const { return session_ && session_->has_room(); }

  RouterId neighbor() const { return terms_.neighbor; }
  const wire::Certificate::Link& terms() const { return terms_; }
  // The lower of the two certificates', or that of the circuits that are up. Both ends shape to it and vouch by it.
  uint64_t capacity_bps() const { return wire::lower_capacity(working_bps_, peers_capacity_bps_); }
  bool has_circuit_down() const { return working_bps_ < terms_.capacity_bps; }
  State state() const { return state_; }
  // In words for the operator. Empty if it is up. Only the handshake knows why there is no session.
  std::string_view why_not_up() const;
  // The neighbour has caught up, and its clock is near enough to ours for the link to come up.
  bool clocks_agree() const;
  // As Session's; empty when down.
  std::optional<ClockReading> clock_reading() const { return session_ ? session_->clock_reading() : std::nullopt; }
  bool was_up_since(Instant since) const { return state_ == State::kUp && up_since_ <= since; }
  // And its ends have remembered the same since. As the clock stood then: its later slews change nothing.
  bool came_up_before(MeshTime time) const { return state_ == State::kUp && came_up_ < time && !is_in_doubt(time); }
  // An ACK since then could not be checked, so this router would not know if it had been resumed from a snapshot.
  bool is_in_doubt(MeshTime since) const { return session_ && !session_->is_checked_since(since); }
  BootId peer_boot() const { return peer_.boot; }
  uint32_t peer_generation() const { return peer_.generation; }
  wire::FeatureSet peer_features() const { return peer_features_; }
  uint32_t failures() const { return failures_; }
  // As Queue::load.
  double load() const { return session_ ? session_->load() : 0; }
  // What came in between while the link was full, as time at its capacity. 0 if that is too little for any overflow.
  Duration time_full(Instant from, Instant to) const;
  void on_certified_by_peer(uint64_t capacity_bps);
  // The neighbour advertises this for its direction. It counts only if the link has no certified capacity.
  void on_measured_by_peer(uint64_t capacity_bps) {
    if (this->capacity_bps() == 0) health_.fullness.set_capacity(capacity_bps);
  }
  // The neighbour has been asked to keep to that, or with 0 no longer. Then the link is full at that rate.
  void expect_at_most(uint64_t bps) {
    requested_bps_ = bps;
    if (capacity_bps() > 0) health_.fullness.recertify(wire::lower_capacity(capacity_bps(), bps));
  }
  // See Router::on_discarding.
  void on_discarding();
  // Whether what it is giving up counts as overflow.
  bool pleads_given_up() const { return measured_bps() > 0 || (session_ && session_->slowdown().is_writing_off); }
  // What to advertise in place of a certified capacity, or 0.
  uint64_t measured_bps() const { return capacity_bps() == 0 ? health_.pace.figure_bps() : 0; }
  const Health& health() const { return health_; }
  void use_small_datagrams(bool is_wanted) { health_.uses_small_datagrams = is_wanted; }
  WireLoss& wire_loss() { return health_.wire_loss; }
  // Null when down.
  Session* session() const { return session_.get(); }

 private:
  bool is_held_down() const {
    return context_.clock.now() < held_until_ || (health_.doubted_bytes > 0 && !is_released_);
  }
  bool is_open(boundary::SessionId session) const { return session_ && session == session_id_; }
  void notice_rollback();
  void follow_capacity(uint64_t before_bps);
  uint64_t find_working_bps() const;
  void follow_circuits();
  void end_session(std::string_view why);

  Context& context_;
  State state_ = State::kDown;
  std::unique_ptr<Session> session_;
  wire::Certificate::Link terms_;
  uint64_t peers_capacity_bps_ = 0;
  uint64_t working_bps_;
  Health health_;
  TokenBucket waste_{limits::kWastePerSecond, 10 * limits::kWastePerSecond};
  boundary::SessionId session_id_{};
  Instant shut_until_{};
  Incarnation peer_;  // of the last session
  size_t peer_accepts_ = 0;
  wire::FeatureSet peer_features_ = 0;
  uint32_t failures_ = 0;
  bool was_interrupted_ = false;
  bool is_released_ = false;
  Instant up_since_{};
  MeshTime came_up_{};

  // A turn seldom reads these: see expect().
  boundary::LinkEvents& events_;
  Duration hold_down_{};
  Instant held_until_{};
  uint64_t requested_bps_ = 0;  // as in expect_at_most()
  wire::CircuitSet told_down_ = 0;
  Buffer last_greeting_;  // only over several circuits, each of which brings a copy
  Instant last_greeted_{};
};

}  // namespace tallymesh::link
