// A packet's way through one router.
//
//   customer -> route -> stamp -------------------------+-> queue for the next link -> fingerprint as sent
//   neighbour -> predecessor? -> fingerprint as received -+-> customer
#pragma once

#include <functional>

#include "audit/auditor.h"
#include "forward/customers.h"
#include "routing/route_table.h"

namespace tallymesh::forward {

// The largest IP packet that fits in one datagram on the longest route.
constexpr size_t customer_mtu(size_t datagram_bytes) {
  return datagram_bytes - wire::kDatagramOverhead - wire::kFrameOverhead - wire::packet_overhead(wire::kMaxRoute);
}

class Forwarder {
 public:
  Forwarder(audit::Auditor& auditor, routing::RouteTable& table, size_t mtu, std::function<void(Bytes)> deliver);

  // It returns false for a packet that it has taken over.
  void set_on_transit(std::function<bool(const wire::Packet&)> hook) { on_transit_ = std::move(hook); }

  void on_customer_packet(Bytes packet);
  // As link::Listener's.
  size_t on_frame(RouterId from, Bytes frame);

  // Enters a packet in this router's sets as if it had been sent on.
  void claim_sent(const wire::Packet& packet);
  Route route_of(Bytes packet);

 private:
  void on_oversize(Bytes packet);
  void originate(const Route& route, Bytes payload);
  void on_packet(RouterId from, const wire::Packet& packet);
  void pass_on(const wire::Packet& packet, size_t position, const crypto::Digest& digest);

  audit::Auditor& auditor_;
  audit::Context& context_;
  Counters& counters_;
  RouterId self_;
  routing::RouteTable& table_;
  size_t mtu_;
  std::function<void(Bytes)> deliver_;
  std::function<bool(const wire::Packet&)> on_transit_;
  uint32_t sequence_ = 0;
  Budget icmp_{1000, 100};
  Buffer frame_;
};

}  // namespace tallymesh::forward
