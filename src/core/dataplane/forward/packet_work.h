// The packets' part of router/prework.h: their fingerprints for the log, their encryption at the ingress, and their
// decryption at the egress.
#pragma once

#include "base/pile.h"
#include "dataplane/count/packet_log.h"
#include "wire/pair_key.h"

namespace tallymesh::forward {

class PacketWork {
 public:
  // A frame from a neighbour. Only a packet's says anything.
  struct Arrival {
    count::PacketLog::Prints prints{};
    const crypto::Gcm* cipher = nullptr;  // with which the next two were found, if any
    wire::Sealed sealed = wire::Sealed::kForged;
    Bytes payload;
  };
  // A packet from a customer.
  struct Stamped {
    std::span<uint8_t> frame;
    Bytes payload;
    size_t cipher = 0;
    wire::Sealed as{};
    count::PacketLog::Prints prints{};
  };

  // Outside the router.
  Bytes keep(Bytes packet) { return frames_.copy(packet); }  // until it is encrypted
  void encrypt();
  void forget_arrivals();
  void examine(Bytes frames);

  // Inside it. The first must come before any other.
  void learn(RouterId self, const count::PacketLog::Printer& printer);
  void learn(RouterId ingress, const crypto::Gcm& cipher) { new_ciphers_.try_emplace(ingress, cipher); }
  void add(Bytes header, Bytes payload, const crypto::Gcm& cipher, wire::Sealed as);
  const std::vector<Stamped>& encrypted() const { return stamped_; }
  void forget_encrypted();
  // One for each frame, or null if these very bytes were not examined.
  const Arrival* arrivals_in(Bytes frames) const;

  bool keeps(Bytes packet) const { return frames_.holds(packet); }
  bool holds(Bytes payload) const { return payloads_.holds(payload); }

 private:
  Arrival examine(const wire::Packet& packet, const count::PacketLog::Printer& printer);

  RouterId self_{};
  std::optional<count::PacketLog::Printer> printer_;
  HashMap<RouterId, crypto::Gcm> ciphers_;      // that each ingress last used
  HashMap<RouterId, crypto::Gcm> new_ciphers_;  // they wait until no arrival points at the old

  std::vector<Arrival> arrivals_;
  std::vector<std::pair<Bytes, size_t>> examined_;  // with the place of its first arrival
  Pile payloads_;

  std::vector<Stamped> stamped_;
  std::vector<crypto::Gcm> stamped_ciphers_;
  Pile frames_;
};

}  // namespace tallymesh::forward
