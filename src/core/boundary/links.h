// A worker's links, as the control plane may use them through a Remote. A method that returns nothing is a command.
#pragma once

#include "boundary/clock_reading.h"
#include "boundary/commands.h"
#include "boundary/inbox.h"
#include "boundary/overload.h"

namespace tallymesh::boundary {

// What changes all the time, and may be known a little late.
struct LinkReport {
  // As link::Link's.
  std::optional<link::ClockReading> clock_reading;
  uint64_t capacity_bps = 0;
  uint64_t measured_bps = 0;
  bool has_circuit_down = false;
  bool is_up_in_doubt = false;
  bool is_held_long = false;
  bool is_asleep = false;
};

enum class WireFault : uint8_t { kNone, kLoss, kCuts };

class Link {
 public:
  virtual void execute(const OpenSession& command) = 0;
  virtual void execute(const RenewKeys& command) = 0;
  // False if the session has ended, or is backed up.
  virtual bool execute(const Send& command) = 0;
  // A handshake message, by each circuit.
  virtual void greet(const Buffer& datagram) = 0;
  virtual void on_synced() = 0;
  // For the only way. A doubt about large datagrams stays until one has crossed, but does not hold this session.
  virtual void end_hold_down() = 0;
  virtual void close(std::string_view why) = 0;
  // As if it had been sent traffic.
  virtual void demand_answer() = 0;
  // The capacity in the neighbour's certificate, and what it advertises for its direction. The latter counts only if
  // the link has no certified capacity.
  virtual void on_peers_capacity(uint64_t certified_bps, uint64_t advertised_bps) = 0;

  // See link/slowdowns.h. The neighbour has been asked to keep to that, or with 0 no longer.
  virtual void expect_at_most(uint64_t bps) = 0;
  // See Router::on_discarding.
  virtual void on_discarding() = 0;
  // These two are the neighbour's words.
  virtual void slow_down(uint64_t bps) = 0;
  virtual void on_discarded() = 0;
  virtual void tell_of_slowing() = 0;
  virtual bool has_slowdown_cost_packets_since(Instant since) const = 0;

  virtual LinkReport report() const = 0;
  // Of the control stream.
  virtual size_t unsent_bytes() const = 0;
  // Null unless that session is open, and something has come.
  virtual link::Inbox* inbox(SessionId session) = 0;
  // Nothing if no summary of that subqueue waits for the link.
  virtual std::optional<Instant> summary_waits_since(const Route& subqueue) = 0;
  // That session is open, and every ACK since then has shown that this router was not resumed from a snapshot.
  virtual bool is_checked_since(SessionId session, MeshTime time) const = 0;
  // What came in between while the link was full, as time at its capacity. 0 if that is too little for any overflow.
  virtual Duration time_full(Instant from, Instant to) const = 0;
  virtual Duration slowness() const = 0;
  // About once a second: see link/wire_loss.h.
  virtual WireFault judge_wire(bool is_excused) = 0;

 protected:
  ~Link() = default;
};

// As in RouterConfig. They never change.
struct LinkSettings {
  Duration dead_time;
  size_t datagram_bytes;
  size_t largest_datagram;
  Duration batch;
};

class Links {
 public:
  virtual LinkSettings settings() const = 0;
  // Adds and removes links to match the router's own certificate. Those that go must have been closed.
  virtual void match_certificate() = 0;
  // Of a certified neighbour. It lasts until it is removed.
  virtual Link& link_to(RouterId neighbor) = 0;
  // Until then no link comes up, and running routers do not heed this one's clock.
  virtual void set_caught_up() = 0;

  // The links on whose control streams something has come since the last call, each as bit_of() its place in the
  // certificate. It spares a poll a look at every link.
  virtual uint64_t take_arrivals() = 0;
  static constexpr uint64_t bit_of(size_t place) { return uint64_t{1} << place % 64; }

  virtual const link::Overload& overload() const = 0;
  // As Overload's.
  virtual void on_news(size_t routers) = 0;
  virtual void on_shortage(RouterId witness) = 0;

 protected:
  ~Links() = default;
};

}  // namespace tallymesh::boundary
