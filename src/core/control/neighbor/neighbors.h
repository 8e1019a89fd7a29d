// The way by which the control plane talks to neighbours: it encodes their messages, and has a Neighbor for each link.
#pragma once

#include <functional>

#include "control/neighbor/feeds.h"
#include "control/neighbor/neighbor.h"
#include "control/neighbor/own_slowdowns.h"

namespace tallymesh::link {

class Neighbors final : public boundary::LinkEvents {
 public:
  // Sees each message on its way out, and may change it, or hold it back with false.
  using Filter = std::function<bool(RouterId to, pb::Control&)>;

  Neighbors(NeighborContext context, boundary::Remote<boundary::Links> links);
  Neighbors(const Neighbors&) = delete;

  // Adds and removes links to match the router's own certificate.
  void follow_certificate();
  void set_filter(Filter filter) { filter_ = std::move(filter); }
  void set_caught_up();

  // Before a turn, from a worker that runs apart, and after its events.
  void take_reports();
  // As boundary::Links's, but it may name any.
  uint64_t take_arrivals() { return links_.is_apart() ? UINT64_MAX : links_.at_hand().take_arrivals(); }
  // Early in a poll.
  void tell_of_shortage();
  // After all else, but before the worker polls its links.
  void tend_handshakes();
  // Once a second.
  void trim() { ShownCertificates::trim(context_.certificates); }

  // False if the link is down, or its stream is backed up. For a trace or its answer, `segment` holds only the asker.
  bool send(RouterId to, const pb::Control& message, const Route& segment = {});
  // Nothing if no summary of that segment waits for the link.
  std::optional<Instant> summary_waits_since(RouterId neighbor, const Route& segment) const;

  // See Router::ask_to_slow_down.
  void ask_to_slow_down(uint64_t bps);
  void tell_of_discarding(RouterId neighbor);
  uint64_t lowest_slowdown_bps() const { return slowdowns_.lowest_bps(context_.clock.now()); }
  void on_slow_down(RouterId neighbor, uint64_t bps) const;
  void on_discarded_by(RouterId neighbor) const;

  const Overload& overload() const { return *context_.overload; }
  void on_shortage(RouterId witness) const { links_.tell(&boundary::Links::on_shortage, witness); }
  void on_news(size_t routers) const { links_.tell(&boundary::Links::on_news, routers); }

  // Null unless it is a certified neighbour.
  Neighbor* find(RouterId neighbor) const {
    const size_t place = number(neighbor) < places_.size() ? places_[number(neighbor)] : all_.size();
    return place < all_.size() ? all_[place].get() : nullptr;
  }
  // In the certificate's order.
  const std::vector<std::unique_ptr<Neighbor>>& all() const { return all_; }
  size_t count_at_least(State state) const;
  size_t count_answered() const;
  uint64_t sessions_opened() const { return context_.sessions_opened; }
  bool caught_up() const { return is_caught_up_; }
  bool shares_core() const { return context_.settings.batch > 0s; }
  Duration dead_time() const { return context_.settings.dead_time; }
  Duration longest_dead_time() const { return limits::kMostDeadTimes * dead_time(); }
  crypto::Random& random() const { return context_.random; }
  Feeds& feeds() { return feeds_; }

 private:
  // Its link may have left the certificate since.
  void pass_on(const auto& event) {
    if (Neighbor* neighbor = find(event.neighbor)) neighbor->on(event);
  }
  void on(const boundary::HandshakeMessage& event) override { pass_on(event); }
  void on(const boundary::OtherVersion& event) override { pass_on(event); }
  void on(const boundary::LinkChanged& event) override { pass_on(event); }
  void on(const boundary::RolledBack& event) override { context_.listener.on_rollback(event.neighbor, event.its_boot); }
  void on(const boundary::CapacityChanged& /*event*/) override { context_.listener.on_measured(); }
  void on(const boundary::CircuitChanged& event) override {
    context_.listener.on_circuit(event.neighbor, event.circuit, event.why);
  }

  bool send_record(Neighbor& neighbor, const pb::Control& message);

  NeighborContext context_;
  boundary::Remote<boundary::Links> links_;
  std::unique_ptr<Overload> overload_;  // a copy, if the worker runs apart
  bool is_caught_up_ = false;
  std::vector<std::unique_ptr<Neighbor>> all_;
  std::vector<uint16_t> places_;  // in that, by id
  Feeds feeds_{context_, *this};
  Filter filter_;
  OwnSlowdowns slowdowns_;
  std::string scratch_;
  pb::Control packed_;  // kept only for its memory
  Ticker shortages_{limits::kSlownessHalfLife / 3};
};

}  // namespace tallymesh::link
