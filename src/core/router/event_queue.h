// Carries the events of a worker that runs apart, in order. It needs no lock of its own: the worker adds to one side,
// and the control plane takes that over while it holds the worker.
#pragma once

#include <deque>
#include <functional>

#include "router/worker.h"

namespace tallymesh {

class EventQueue final : boundary::LinkEvents,
                         boundary::PacketEvents,
                         boundary::KeyEvents,
                         count::Observer,
                         count::DamageListener {
 public:
  using Action = std::function<void()>;

  // Without a `delay`, an event is due at once.
  EventQueue(Worker::Events control, std::function<Duration()> delay) : control_(control), delay_(std::move(delay)) {}

  // The worker's side.
  Worker::Events inlet() { return {*this, *this, *this, *this, *this}; }
  void add(Action action) { add_quietly(std::move(action)), has_news_ = true; }
  // That should not wait for the control plane's next turn.
  bool has_news() const { return has_news_; }

  // The control plane's. Only the first needs the worker held.
  void take();
  void deliver(Instant now);

 private:
  // Anyone can cause these, or one comes with each packet. So a turn takes only so many that are alike.
  enum Flood : uint8_t { kGreetings, kMisrouted, kSurplus, kCarried, kProbes };

  struct Waiting {
    Instant due;
    Action action;
  };

  void add_quietly(Action action) { added_.push_back(std::move(action)); }
  bool admits(Flood kind, uint64_t likeness, size_t most) { return floods_[likeness << 8 | kind]++ < most; }
  // For an event that holds no view.
  void pass(auto& listener, const auto& event) {
    add([&listener, event] { listener.on(event); });
  }

  void on(const boundary::HandshakeMessage& event) override;
  void on(const boundary::OtherVersion& event) override;
  void on(const boundary::LinkChanged& event) override { pass(control_.links, event); }
  void on(const boundary::RolledBack& event) override { pass(control_.links, event); }
  void on(const boundary::CapacityChanged& event) override { pass(control_.links, event); }
  void on(const boundary::CircuitChanged& event) override { pass(control_.links, event); }

  void on(const boundary::Misrouted& event) override;
  void on(const boundary::Surplus& event) override;
  void on(const boundary::Silence& event) override { pass(control_.packets, event); }
  void on(const boundary::Carried& event) override;
  void on(const boundary::ProbePassed& event) override;
  void on(const boundary::Miss& event) override { pass(control_.packets, event); }
  void on(const boundary::Usage& event) override { pass(control_.packets, event); }
  void on(const boundary::Sampled& event) override;
  void on(const boundary::ForeignSource& event) override { pass(control_.packets, event); }

  void on(const boundary::KeyMissing& event) override;

  void on_outcomes(const Route& route, std::span<const count::Outcome> outcomes) override;
  void on_copy(const Route& route, const count::Outcome& outcome) override;
  void on_report(const Route& route, std::span<const wire::Note> notes) override;
  void on_damage(const Route& route, const count::Damage& damage) override;
  void on_disorder(const Route& route, std::string_view why, bool is_reordering) override;
  void on_link_failure(const Route& route, size_t hop) override;
  void on_write_off(const Route& route, const count::WriteOff& packet) override;

  Worker::Events control_;
  std::function<Duration()> delay_;
  std::vector<Action> added_;
  bool has_news_ = false;
  HashMap<uint64_t, size_t> floods_;
  std::vector<Action> taken_;
  std::deque<Waiting> waiting_;
};

}  // namespace tallymesh
