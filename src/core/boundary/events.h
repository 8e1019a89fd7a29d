// What a worker tells the control plane. No event has an answer, and its views last only for the call.
// What became of an ingress's packets is in outcomes.h.
#pragma once

#include "boundary/commands.h"
#include "boundary/routes.h"
#include "wire/notice.h"
#include "wire/packet.h"

namespace tallymesh::link {

enum class State : uint8_t { kDown, kSyncing, kHeld, kUp };  // see link/link.h

}  // namespace tallymesh::link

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

// The rest is of its last session. The worker dates that, as it goes on with the old one until it has the keys.
struct LinkState {
  link::State state = link::State::kDown;
  SessionId session{};
  Instant opened{};
  Instant up_since{};
  MeshTime came_up{};  // in packet time
  link::Incarnation peer;
  wire::FeatureSet peer_features = 0;

  bool was_up_since(Instant since) const { return state == link::State::kUp && up_since <= since; }
};

struct LinkChanged {
  RouterId neighbor;
  LinkState link;
  std::string why;  // it is down
};

// The session with that boot of the neighbour is about to end, as one end has forgotten part of it.
struct RolledBack {
  RouterId neighbor;
  BootId its_boot;
};

// The figure of a link's Pace has changed, or the capacity of its circuits that are up.
struct CapacityChanged {};

struct CircuitChanged {
  RouterId neighbor;
  size_t circuit;
  std::string why;  // empty if it has come up
};

class LinkEvents {
 public:
  virtual void on(const HandshakeMessage& event) = 0;
  virtual void on(const OtherVersion& event) = 0;
  virtual void on(const LinkChanged& event) = 0;
  virtual void on(const RolledBack& event) = 0;
  virtual void on(const CapacityChanged& event) = 0;
  virtual void on(const CircuitChanged& event) = 0;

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
  wire::Notice notice;
  Duration flight;     // how long a packet may take on its route
  Instant kept_after;  // all later packets can be resent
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
  virtual void on(const Miss& event) = 0;
  virtual void on(const Usage& event) = 0;
  virtual void on(const Sampled& event) = 0;
  virtual void on(const ForeignSource& event) = 0;

 protected:
  ~PacketEvents() = default;
};

}  // namespace tallymesh::boundary
