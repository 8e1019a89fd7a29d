// A seam for the lab: code that stands between a Daemon and the world. tallyd installs none.
#pragma once

#include <optional>

#include "operator/json.h"
#include "router/stage.h"
#include "wire/features.h"

namespace tallymesh {

class Daemon;

// Hooks run one at a time, though not all on one thread. Each that returns a bool lets the thing go on its way with
// true.
class Wrapper {
 public:
  virtual ~Wrapper() = default;

  // Asked once, while the Daemon is being constructed.
  virtual Stage* stage() { return nullptr; }
  // Else the daemon does not probe them, nor answer its neighbours' probes.
  virtual bool uses_the_kernels_wires() const { return false; }
  // Those of the release, and any that the stage adds.
  virtual std::span<const wire::Feature> features() const { return wire::kFeatures; }
  // Event times stay true whatever the offset.
  virtual Duration wall_clock_offset() const { return {}; }
  virtual bool is_wall_clock_synchronised(bool by_the_kernels_word) const { return by_the_kernels_word; }

  // Of the Daemon, these four may call only now() and config().
  virtual bool on_deliver(Bytes /*packet*/) { return true; }
  virtual void on_event(const pb::Event&) {}
  virtual void on_write(std::string_view /*key*/) {}  // to the store
  // `from` is the neighbour whose address sent it, if any.
  virtual bool on_receive(std::optional<RouterId> /*from*/, Bytes /*datagram*/) { return true; }

  // A turn is: read the socket and TUN, before_poll, Router::poll, after_poll, flush the socket.
  virtual void before_poll(Daemon&) {}
  // Returns when the next turn is wanted, if that may be sooner than it would come anyway: after `batch_ms`, or
  // without batching after kPollPeriod. Extra turns make emptier datagrams.
  virtual Instant after_poll(Daemon&) { return Instant::max(); }

  // Sees each request on the control socket first. An empty result leaves it to the daemon; an exception's text
  // becomes the refusal.
  virtual std::optional<Json> on_command(Daemon&, const Json& /*request*/) { return std::nullopt; }
};

}  // namespace tallymesh
