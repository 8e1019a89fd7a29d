// The control plane's half of a link: the handshake, what is known of the link's state, and what is remembered of the
// messages that cross.
//
// Events tell it the state, and may come late. But only this opens sessions, and it takes a session for ended from the
// moment that it closes it or opens the next. So the session that it knows may have ended, but no other has begun.
#pragma once

#include <memory>

#include "boundary/events.h"
#include "boundary/remote.h"
#include "control/neighbor/awaited.h"
#include "control/neighbor/handshake.h"

namespace tallymesh::link {

class Neighbor {
 public:
  Neighbor(NeighborContext& context, RouterId neighbor, boundary::Remote<boundary::Link> link);

  // Returns when that is next due.
  Instant tend_handshake() {
    if (context_.clock.now() >= handshake_due_) poll_handshake();
    return handshake_due_;
  }
  void on(const boundary::HandshakeMessage& event);
  void on(const boundary::OtherVersion& /*event*/) { handshake_.on_other_version(); }
  void on(const boundary::LinkChanged& event);
  // While a worker that runs apart is held.
  void take_report();

  RouterId neighbor() const { return neighbor_; }
  State state() const { return known_.state; }
  bool has_session() const { return state() != State::kDown; }
  // These are of the last session.
  Instant opened() const { return known_.opened; }
  BootId peer_boot() const { return known_.peer.boot; }
  uint32_t peer_generation() const { return known_.peer.generation; }
  wire::FeatureSet peer_features() const { return known_.peer_features; }
  bool was_up_since(Instant since) const { return known_.was_up_since(since); }
  // And its ends have remembered the same since. As the clock stood then: its later slews change nothing. The worker
  // is asked, as it ends a session when it finds that they have not, and that news may be on its way.
  bool came_up_before(MeshTime time) const {
    return state() == State::kUp && known_.came_up < time && link_->is_checked_since(known_.session, time);
  }

  boundary::LinkReport report() const { return copy_ ? copy_->report : link_.at_hand().report(); }
  // Empty when down.
  std::optional<ClockReading> clock_reading() const { return has_session() ? report().clock_reading : std::nullopt; }
  bool is_up_in_doubt() const { return state() == State::kUp && report().is_up_in_doubt; }
  bool has_room() const { return has_session() && unsent_bytes() < kStreamRoom; }
  bool has_unsent() const { return unsent_bytes() > 0; }
  // Null if nothing waits to be read.
  Inbox* inbox() {
    if (!has_session()) return nullptr;
    if (!copy_) return link_.at_hand().inbox(known_.session);
    return copy_->inbox.has_unread() ? &copy_->inbox : nullptr;
  }
  // For all else. But close() is here.
  const boundary::Remote<boundary::Link>& link() const { return link_; }

  // False if the link is down, or backed up. Of a worker that runs apart, the latter is known only for the stream.
  bool send_message(Bytes message, boundary::Send::By by = boundary::Send::By::kStream, const Route& subqueue = {});
  void on_synced() const {
    if (state() == State::kSyncing) link_.tell(&boundary::Link::on_synced);
  }
  void close(std::string_view why);
  // Counts one message of a kind that a correct neighbour seldom sends. Too many close the link, and keep it closed.
  void on_waste();
  bool is_shut() const { return context_.clock.now() < shut_until_; }

  // In words for the operator. Empty if it has one.
  std::string_view why_no_session() const;
  // It has been heard from since this router started.
  bool has_answered() const { return handshake_.knows_peer(); }
  // For the public-key operations that its messages cause.
  TokenBucket& work() { return work_; }
  Awaited& awaited() { return awaited_; }
  // In this session.
  ShownCertificates& shown_to_it() { return shown_to_it_; }
  ShownCertificates& shown_by_it() { return shown_by_it_; }

 private:
  // What has been taken from a worker that runs apart.
  struct Copy {
    boundary::LinkReport report;
    size_t unsent_bytes = 0;  // with those of the commands since, so it errs on the high side
    Inbox inbox;
  };

  size_t unsent_bytes() const { return copy_ ? copy_->unsent_bytes : link_.at_hand().unsent_bytes(); }
  State enter(State state);  // returns the last
  void poll_handshake();
  void complain();
  bool post(const boundary::Send& command);
  void end_session(std::string_view why);
  void on_closed(std::string_view why);

  NeighborContext& context_;
  boundary::Remote<boundary::Link> link_;
  std::unique_ptr<Copy> copy_;
  Instant handshake_due_{};
  RouterId neighbor_;
  boundary::LinkState known_;
  // A poll needs none of these while there is a session.
  std::optional<boundary::SessionId> session_;  // from when it is told to open
  Handshake handshake_;
  TokenBucket waste_{limits::kWastePerSecond, 10 * limits::kWastePerSecond};
  Instant shut_until_{};
  TokenBucket work_{limits::kPublicKeyWorkPerLink, 8 * limits::kPublicKeyWorkPerLink};
  Awaited awaited_;
  ShownCertificates shown_to_it_;
  ShownCertificates shown_by_it_;
  Instant next_complaint_;
  std::optional<Obstacle> complained_of_;
};

}  // namespace tallymesh::link
