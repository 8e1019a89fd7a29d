// The handshake. Each side offers a fresh nonce under the key that the two certified identities share, and opens a
// session when its own nonce comes back. So a replayed greeting can draw an answer, but never disturbs a session.
#pragma once

#include "link/context.h"

namespace tallymesh::link {

struct SessionKeys {
  crypto::Secret outgoing;
  crypto::Secret incoming;
  Incarnation peer;
};

class Greeter {
 public:
  Greeter(Context& context, RouterId neighbor);

  // Call while there is no session.
  void poll();
  // Returns keys if the greeting opens a new session, which replaces any other.
  std::optional<SessionKeys> on_greeting(Bytes datagram);
  void on_session_closed();
  bool knows_peer() const { return peer_.has_value(); }

 private:
  struct Peer {
    std::string identity;
    uint32_t generation;
    crypto::Secret shared;
  };
  struct Nonces {
    uint64_t mine;
    uint64_t theirs;
  };

  bool recognise(const pb::Signed& identity);
  std::optional<SessionKeys> answer(const pb::Greeting& greeting);
  void greet(Nonces nonces, bool done);
  crypto::Secret session_key(RouterId sender, Nonces nonces) const;

  Context& context_;
  RouterId neighbor_;
  pb::Signed identity_;
  std::optional<Peer> peer_;
  uint64_t offer_;  // this side's nonce for the next session
  std::optional<Nonces> session_;
  Budget answers_{50, 10};
  Budget introductions_{50, 10};  // apart, since they answer greetings that need no key
  Instant next_greeting_{};
  Duration pause_{};
};

}  // namespace tallymesh::link
