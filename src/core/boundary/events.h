// What a worker tells the control plane. No event has an answer, and its views last only for the call.
#pragma once

#include "base/types.h"

namespace tallymesh::boundary {

// In the neighbour's name. Anyone can send one.
struct HandshakeMessage {
  RouterId neighbor;
  Bytes datagram;
};

// Likewise, of another version of the protocol.
struct OtherVersion {
  RouterId neighbor;
};

// Whatever handshake is under way must begin afresh.
struct LinkClosed {
  RouterId neighbor;
  bool had_session;
};

class LinkEvents {
 public:
  virtual void on(const HandshakeMessage& event) = 0;
  virtual void on(const OtherVersion& event) = 0;
  virtual void on(const LinkClosed& event) = 0;

 protected:
  ~LinkEvents() = default;
};

}  // namespace tallymesh::boundary
