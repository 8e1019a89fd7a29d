// The control plane's half of a link: the handshake, and what is remembered of the messages that cross. It gives the
// link its keys and its messages as commands.
#pragma once

#include "control/neighbor/awaited.h"
#include "control/neighbor/handshake.h"
#include "control/neighbor/shown_certificates.h"
#include "dataplane/link/link.h"

namespace tallymesh::link {

class Neighbor {
 public:
  // What all of a router's neighbours share.
  struct Shared {
    ShownCertificates::Pool certificates;
    uint64_t last_session = 0;
  };

  Neighbor(Context& context, Shared& shared, Link& link);

  // See base/prefetch.h.
  void prefetch() const { prefetch_memory(this, bytes_between(this, handshake_.polled_end())); }
  // And its link.
  void poll();
  void on_handshake_message(Bytes datagram);
  void on_other_version() { handshake_.on_other_version(); }
  void on_closed(bool had_session);

  // False if the link is down, or backed up.
  bool send_message(Bytes message, boundary::Send::By by = boundary::Send::By::kStream, const Route& subqueue = {});

  // In words for the operator. Empty if the link is up.
  std::string_view why_not_up() const;
  // It has been heard from since this router started.
  bool has_answered() const { return handshake_.knows_peer(); }
  // For the public-key operations that its messages cause.
  TokenBucket& work() { return work_; }
  Awaited& awaited() { return awaited_; }
  // In this session.
  ShownCertificates& shown_to_it() { return shown_to_it_; }
  ShownCertificates& shown_by_it() { return shown_by_it_; }

 private:
  void complain();
  void forget_shown() { shown_to_it_ = shown_by_it_ = ShownCertificates(&shared_.certificates); }

  Context& context_;
  Link& link_;
  Handshake handshake_;

  // A poll needs none of these while there is a session.
  Shared& shared_;
  boundary::SessionId session_{};
  TokenBucket work_{limits::kPublicKeyWorkPerLink, 8 * limits::kPublicKeyWorkPerLink};
  Awaited awaited_;
  ShownCertificates shown_to_it_;
  ShownCertificates shown_by_it_;
  Instant next_complaint_;
  std::optional<Obstacle> complained_of_;
};

}  // namespace tallymesh::link
