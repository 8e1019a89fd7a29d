// What a worker tells the control plane. No event has an answer, and its views last only for the call.
// What became of an ingress's packets is in outcomes.h.
#pragma once

#include "wire/notice.h"
#include "wire/packet.h"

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

// The neighbour sent a packet over a link that is not on its route.
struct Misrouted {
  RouterId neighbor;
};

// A packet that ended here was forged or doubled, and is in the logs.
struct Surplus {
  const wire::Packet& packet;
};

// A link is said to be silent, or no longer, on a route that this ingress uses.
struct Silence {
  const wire::Notice& notice;
};

// A packet with a payload. `position` is this router's.
struct Carried {
  const Route& route;
  size_t position;
};

// In transit.
struct ProbePassed {};

class PacketEvents {
 public:
  virtual void on(const Misrouted& event) = 0;
  virtual void on(const Surplus& event) = 0;
  virtual void on(const Silence& event) = 0;
  virtual void on(const Carried& event) = 0;
  virtual void on(const ProbePassed& event) = 0;

 protected:
  ~PacketEvents() = default;
};

}  // namespace tallymesh::boundary
