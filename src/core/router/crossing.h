// Keeps a worker apart from the control plane, so that each can have a thread: see docs/reference/planes.md.
//
// The worker has its own clock, counters, random streams and table. They follow the control plane's only while it is
// held, which is the barrier. The host's lock on the worker is the only one: commands gather on the control plane's
// side, and run on its thread when a hold begins.
#pragma once

#include "boundary/remote.h"
#include "control/neighbor/neighbors.h"
#include "control/routing/topology.h"
#include "router/event_queue.h"
#include "router/random_streams.h"

namespace tallymesh {

class Crossing final : public boundary::Gate {
 public:
  // For how long a worker runs without word from the control plane. It then stands still, as a paused router does. So
  // it forwards by a table that lacks new blame for no longer than any router may, and its neighbours treat it as
  // they do a router that was that much less late.
  static constexpr Duration kLease = limits::kBarringGrace;

  // What the worker's state follows, and who hears its events.
  struct Control {
    const wire::Self& self;
    const Clock& clock;
    Counters& counters;
    const routing::Topology& topology;
    const verdict::Verdicts& verdicts;
    link::Neighbors& neighbors;
    Worker::Events events;
  };
  // How much the control plane may do. It must not judge silence, or seal, while its input waits in the socket.
  enum class Turn : uint8_t { kNone, kRelay, kWhole };

  // The worker is to be made from state() and events(), before any other call.
  Crossing(Host& host, Worker& worker, Control control, const crypto::Secret& seed, std::function<Duration()> delay);
  Worker::State state() {
    return {self_, clock_, random_.links, random_.audit, counters_, {map_.in_use, verdicts_.in_use}};
  }
  Worker::Events events() { return events_.inlet(); }

  // The worker's side.
  bool is_leased() const { return lease_used_ < kLease || is_poll_granted_; }
  // Before each input.
  void advance(Instant now);
  void poll(Instant now);
  void tell_control(EventQueue::Action action) { events_.add(std::move(action)); }
  bool has_news() const;
  bool has_left() const { return has_left_; }  // as DiskFailure

  // The control plane's side.
  void post(Command command) override;
  void hold() override;
  void release() override;
  // Takes the worker's news, and renews the lease. Returns too how far the worker's time has come. A turn that can do
  // nothing grants the worker only the one poll that the next turn needs.
  std::pair<Turn, Instant> begin_turn(Instant now);
  void deliver_events() { events_.deliver(control_.clock.now()); }
  void end_turn(bool has_left);
  // Before the commands that follow from that.
  void on_verdicts_changed();
  void take_counters();
  void stir(const crypto::Secret& fresh);

 private:
  // A part of the table. To copy or free it takes long in a large mesh, so only the swap is made in a hold.
  template <typename Part>
  struct Copied {
    void prepare(const Part& original) { other = original, is_other_next = true; }
    void swap_in() {
      if (std::exchange(is_other_next, false)) std::swap(in_use, other);
    }

    Part in_use;
    Part other;
    bool is_other_next = false;
  };

  void copy_table();
  void move_clock(Instant now);
  void run_commands();
  void follow_control();

  Host& host_;
  Worker& worker_;
  Control control_;
  std::function<Duration()> delay_;

  // The worker's.
  wire::Self self_;
  Clock clock_;
  RandomStreams random_;
  Counters counters_;
  Copied<routing::Map> map_;
  Copied<verdict::Verdicts> verdicts_;
  EventQueue events_;
  Duration lease_used_{};
  bool is_poll_granted_ = false;
  bool has_left_ = false;
  Instant ran_ = clock_.now();
  Instant polled_ = clock_.now();
  Instant turn_began_ = clock_.now();  // the control plane's last
  bool is_load_unmeasured_ = false;    // at the last poll

  // The control plane's.
  size_t holds_ = 0;
  std::vector<Command> commands_;
  Instant commands_due_ = Instant::max();  // only with a delay
  bool have_verdicts_changed_ = false;
  uint64_t map_writes_ = 0;  // of the topology, when it was last copied
  Counters taken_counters_;
};

}  // namespace tallymesh
