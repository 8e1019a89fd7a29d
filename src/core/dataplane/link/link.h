// A certified link to one neighbour, through all its sessions.
//
//   down --handshake--> syncing --ledgers exchanged--> held --hold-down over, caught up, clocks agree--> up
//
// Any state falls back to down. Control messages flow from syncing on; packets are sent only when up.
#pragma once

#include <memory>

#include "boundary/events.h"
#include "boundary/links.h"
#include "dataplane/link/session.h"

namespace tallymesh::link {

std::string_view name_of(State state);

class Link final : public boundary::Link {
 public:
  Link(Context& context, boundary::LinkEvents& events, const wire::Certificate::Link& terms);

  // See base/prefetch.h.
  void prefetch_sleep() const { prefetch_memory(this, bytes_between(this, &health_.sleep + 1)); }
  void prefetch() const { prefetch_memory(this, bytes_between(this, &is_released_ + 1)); }
  // It is idle, and a poll would do nothing.
  bool is_asleep() const { return context_.clock.now() < health_.sleep.until; }
  void on_greeting(Bytes datagram);
  void on_sealed(Bytes datagram);
  void on_other_version() { events_.on(boundary::OtherVersion{neighbor()}); }
  void on_train(wire::Datagrams train, JoinedTrains* joined);
  void poll();

  void execute(const boundary::OpenSession& command) override;
  void execute(const boundary::RenewKeys& command) override;
  bool execute(const boundary::Send& command) override;
  void greet(const Buffer& datagram) override;
  void on_synced() override;
  void end_hold_down() override;
  void close(std::string_view why) override;
  void demand_answer() override;
  void on_peers_capacity(uint64_t certified_bps, uint64_t advertised_bps) override;
  void expect_at_most(uint64_t bps) override;
  void on_discarding() override;
  void slow_down(uint64_t bps) override;
  void on_discarded() override;
  void tell_of_slowing() override;
  bool has_slowdown_cost_packets_since(Instant since) const override;
  boundary::LinkReport report() const override;
  size_t unsent_bytes() const override { return session_ ? session_->unsent_bytes() : 0; }
  Inbox* inbox(boundary::SessionId session) override;
  std::optional<Instant> summary_waits_since(const Route& subqueue) override;
  bool is_checked_since(boundary::SessionId session, MeshTime time) const override {
    return is_open(session) && session_->is_checked_since(time);
  }
  Duration time_full(Instant from, Instant to) const override;
  Duration slowness() const override { return health_.slowness.at(context_.clock.now()); }
  boundary::WireFault judge_wire(bool is_excused) override;

  // It waits only for its hold-down, and has done so for as long as the only way may be held.
  bool is_held_long() const;
  // It is in use only because it was the only way.
  bool is_up_in_doubt() const { return status_.state == State::kUp && health_.doubted_bytes > 0; }
  // A packet that it brought is too late to count. If that is because this router did not run, or the link was cut, it
  // is reset at its next poll: a long dead time would otherwise leave the debit with no failure to explain it.
  void on_late_packet();
  void set_terms(const wire::Certificate::Link& terms);

  // Empty if the frame was queued; else why not. Arguments as for Queue::push.
  std::optional<Drop> send_frame(const Origin& origin, Bytes frame, size_t data_bytes);
  bool has_unread() const { return !is_asleep() && session_ && session_->stream().has_unread(); }
  bool strands_frames() const { return status_.state != State::kUp || session_->is_silent(); }

  RouterId neighbor() const { return terms_.neighbor; }
  const wire::Certificate::Link& terms() const { return terms_; }
  // The lower of the two certificates', or that of the circuits that are up. Both ends shape to it and vouch by it.
  uint64_t capacity_bps() const { return wire::lower_capacity(working_bps_, peers_capacity_bps_); }
  bool has_circuit_down() const { return working_bps_ < terms_.capacity_bps; }
  State state() const { return status_.state; }
  // In words for the operator. Empty if it is up. Only the handshake knows why there is no session.
  std::string_view why_not_up() const;
  // The neighbour has caught up, and its clock is near enough to ours for the link to come up.
  bool clocks_agree() const;
  // As Session's; empty when down.
  std::optional<ClockReading> clock_reading() const { return session_ ? session_->clock_reading() : std::nullopt; }
  bool was_up_since(Instant since) const { return status_.was_up_since(since); }
  // An ACK since then could not be checked, so this router would not know if it had been resumed from a snapshot.
  bool is_in_doubt(MeshTime since) const { return session_ && !session_->is_checked_since(since); }
  BootId peer_boot() const { return status_.peer.boot; }
  uint32_t peer_generation() const { return status_.peer.generation; }
  uint32_t failures() const { return failures_; }
  // As Queue::load.
  double load() const { return session_ ? session_->load() : 0; }
  // Whether what it is giving up counts as overflow.
  bool pleads_given_up() const { return measured_bps() > 0 || (session_ && session_->slowdown().is_writing_off); }
  // What to advertise in place of a certified capacity, or 0.
  uint64_t measured_bps() const { return capacity_bps() == 0 ? health_.pace.figure_bps() : 0; }
  const Health& health() const { return health_; }
  void set_place(size_t place) { health_.arrival_bit = boundary::Links::bit_of(place); }
  void use_small_datagrams(bool is_wanted) { health_.uses_small_datagrams = is_wanted; }
  // Null when down.
  Session* session() const { return session_.get(); }

 private:
  bool is_held_down() const {
    return context_.clock.now() < held_until_ || (health_.doubted_bytes > 0 && !is_released_);
  }
  bool is_open(boundary::SessionId session) const { return session_ && session == status_.session; }
  void notice_rollback();
  void follow_capacity(uint64_t before_bps);
  uint64_t find_working_bps() const;
  void follow_circuits();
  void tell_of_state(std::string_view why = {});

  Context& context_;
  std::unique_ptr<Session> session_;
  boundary::LinkState status_;
  wire::Certificate::Link terms_;
  uint64_t peers_capacity_bps_ = 0;
  uint64_t working_bps_;
  Health health_;
  size_t peer_accepts_ = 0;
  uint32_t failures_ = 0;
  bool was_interrupted_ = false;
  bool is_released_ = false;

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
