// The data plane's switchboard. It takes time, packets, datagrams and commands, and gives packets, datagrams and
// events. It knows nothing of the control plane: see docs/reference/planes.md.
#pragma once

#include "dataplane/forward/forwarder.h"
#include "router/config.h"
#include "router/host.h"

namespace tallymesh {

class Worker final : link::Listener {
 public:
  // On one thread these are the control plane's own.
  struct State {
    const wire::Self& self;
    const Clock& clock;
    crypto::Random& links_random;
    crypto::Random& counts_random;
    Counters& counters;
    boundary::Table table;
  };
  // None is called before the first input.
  struct Events {
    boundary::LinkEvents& links;
    boundary::PacketEvents& packets;
    boundary::KeyEvents& keys;
    count::Observer& outcomes;
    count::DamageListener& damage;
  };

  Worker(const RouterConfig& config, Host& host, State state, Events events);

  void configure(const RouterConfig& config);
  // The last step of a poll: runs the links' timers, and sends what is queued.
  void poll();
  // As Router's.
  void relay() const;
  void forward();
  bool has_backlog() const;

  link::Links links;
  count::Context context;
  count::Tallies tallies;
  forward::Customers customers;
  forward::Forwarder forwarder;

 private:
  void transmit(RouterId to, Bytes datagram) override { host_.send(to, datagram); }
  void transmit_by(RouterId to, wire::Lane lane, Bytes datagram) override { host_.send_by(to, lane, datagram); }
  void transmit_unsealed(const link::UnsealedTrain& train) override { host_.send_unsealed(train); }
  void on_frame(RouterId from, Bytes frame, const wire::FrameMetadata& metadata) override {
    forwarder.on_frame(from, frame, metadata);
  }
  bool on_frames(RouterId from, Bytes content) override { return forwarder.on_frames(from, content); }
  void on_given_up(Bytes frame, const wire::FrameMetadata& metadata) override {
    forwarder.on_given_up(frame, metadata);
  }
  void on_overflow(Bytes frame, const wire::FrameMetadata& metadata) override {
    forwarder.on_overflow(frame, metadata);
  }
  void on_stranded(Bytes frame) override { forwarder.notices().on_stranded(frame); }
  void on_met_again(RouterId neighbor) override { tallies.log.on_reboot(neighbor); }
  void on_measured() override { link_events_.on(boundary::CapacityChanged{}); }

  Host& host_;
  boundary::LinkEvents& link_events_;
};

}  // namespace tallymesh
