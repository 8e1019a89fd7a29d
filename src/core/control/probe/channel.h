// What the two halves of a probed circuit share: who its ends are, and a way to the far one.
#pragma once

#include <map>

#include "control/probe/round.h"

namespace tallymesh::probe {

struct Envelope {
  size_t port = 0;  // a number for one of the host's source ports
  uint8_t dscp = 0;
  uint8_t hop_limit = 0;  // 0 for the usual one
};

// All that probes can do to the world.
class Outlet {
 public:
  // False if it has not left the host.
  virtual bool send(const Envelope& envelope, Bytes datagram) = 0;
  virtual uint16_t number_of_port(size_t port) = 0;
  // Grows whenever the host itself may have lost a datagram that had reached it.
  virtual uint64_t own_losses() = 0;
  // Both ends have signed it.
  virtual void on_round(const pb::ProbeRound& signed_round, Round round) = 0;

 protected:
  ~Outlet() = default;
};

struct Ends {
  wire::Certificate own;
  wire::Certificate neighbor;
  uint8_t circuit = 0;
};

class Channel {
 public:
  // The key and the outlet must outlive it.
  Channel(Ends ends, const crypto::SecretKey& key, const crypto::Secret& seed, Outlet& outlet);

  // Empty if the neighbour's key is unusable.
  const std::optional<crypto::ShortMac>& tags() const { return tags_; }
  bool send(const wire::LinkProbe& probe, const Envelope& envelope, size_t size = 0);
  // From another port each time, to get round a box that drops all. These two return the bytes on the wire.
  size_t tell(const wire::LinkProbe& word);
  // In small pieces, since large datagrams may be what is lost.
  size_t tell(wire::LinkProbe::Kind kind, uint64_t ticket, const pb::Signed& message);

  const Ends ends;
  const crypto::SecretKey& key;
  crypto::Random random;
  Outlet& outlet;

 private:
  std::optional<crypto::ShortMac> tags_;
};

// Puts together what Channel::tell has cut up, from any of its tries.
class Pieces {
 public:
  // Empty until it is whole. Then it begins afresh.
  std::optional<pb::Signed> add(const wire::LinkProbe& piece);

 private:
  std::map<uint8_t, std::string> by_index_;
};

}  // namespace tallymesh::probe
