// Stands between the planes as threads would: the worker has a copy of the table, which comes late, and its packet
// events come late too. Each queue keeps its order. Only the simulator asks for this.
#pragma once

#include <deque>
#include <functional>

#include "boundary/events.h"
#include "boundary/table.h"
#include "control/routing/topology.h"

namespace tallymesh {

class DelayedQueues final : public boundary::PacketEvents {
 public:
  using Action = std::function<void()>;

  DelayedQueues(const Clock& clock, std::function<Duration()> delay, boundary::PacketEvents& control)
      : clock_(clock), delay_(std::move(delay)), control_(control) {}

  boundary::Table table() const { return {map_, verdicts_}; }
  // If it has changed.
  void publish(const routing::Topology& topology) {
    if (std::exchange(writes_, topology.writes()) == topology.writes()) return;
    to_worker([this, map = routing::Map(topology)] { map_ = map; });
  }
  void publish(const verdict::Verdicts& verdicts) {
    to_worker([this, verdicts] { verdicts_ = verdicts; });
  }
  void to_worker(Action action) { down_.push_back({clock_.now() + delay_(), std::move(action)}); }

  // Each runs what is due by then.
  void run_worker(Instant until) { run(down_, until); }
  void run_control(Instant until) { run(up_, until); }

 private:
  struct Waiting {
    Instant due;
    Action action;
  };

  static void run(std::deque<Waiting>& queue, Instant until) {
    while (!queue.empty() && queue.front().due <= until) {
      const Action action = std::move(queue.front().action);
      queue.pop_front();
      action();
    }
  }
  void to_control(Action action) { up_.push_back({clock_.now() + delay_(), std::move(action)}); }

  void on(const boundary::Misrouted& event) override {
    to_control([this, event] { control_.on(event); });
  }
  void on(const boundary::Surplus& event) override {
    to_control([this, bytes = Buffer(event.packet.bytes.begin(), event.packet.bytes.end())] {
      control_.on(boundary::Surplus{wire::Packet::parse(bytes).value()});
    });
  }
  void on(const boundary::Silence& event) override {
    to_control([this, notice = event.notice] { control_.on(boundary::Silence{notice}); });
  }
  void on(const boundary::Carried& event) override {
    to_control([this, route = event.route, position = event.position] {
      control_.on(boundary::Carried{route, position});
    });
  }
  void on(const boundary::ProbePassed& event) override {
    to_control([this, event] { control_.on(event); });
  }

  const Clock& clock_;
  std::function<Duration()> delay_;
  boundary::PacketEvents& control_;
  routing::Map map_;
  verdict::Verdicts verdicts_;
  uint64_t writes_ = 0;  // of the topology, when it was last published
  std::deque<Waiting> down_;
  std::deque<Waiting> up_;
};

}  // namespace tallymesh
