// The way by which the control plane talks to neighbours: it encodes their messages, and has a Neighbor for each link.
// Through its base the control plane also reads the links themselves, which is sound only on one thread.
#pragma once

#include <functional>
#include <map>

#include "control/neighbor/feeds.h"
#include "control/neighbor/neighbor.h"
#include "dataplane/link/links.h"

namespace tallymesh::link {

class Neighbors final : boundary::LinkEvents, public Links {
 public:
  // Sees each message on its way out, and may change it, or hold it back with false.
  using Filter = std::function<bool(RouterId to, pb::Control&)>;

  explicit Neighbors(Context context) : Links(std::move(context), *this) { follow_certificate(); }

  // Adds and removes links to match the router's own certificate.
  void follow_certificate();
  void set_filter(Filter filter) { filter_ = std::move(filter); }

  // Before a turn that begins with cold caches: see base/prefetch.h.
  void prefetch() const;
  // Before anything else in a poll.
  void measure_load();
  // After all else.
  void poll();
  // Once a second.
  void trim() {
    context().pool.trim();
    ShownCertificates::trim(shared_.certificates);
  }

  // False if the link is down, or its stream is backed up. For a trace or its answer, `segment` holds only the asker.
  bool send(RouterId to, const pb::Control& message, const Route& segment = {});
  // See Router::ask_to_slow_down.
  void ask_to_slow_down(uint64_t bps);
  void tell_of_discarding(RouterId neighbor);
  uint64_t lowest_slowdown_bps() const { return slowdowns_.lowest_bps(context().clock.now()); }

  Neighbor& of(const Link& link) { return neighbors_.at(link.neighbor()); }
  const Neighbor& of(const Link& link) const { return neighbors_.at(link.neighbor()); }
  size_t count_answered() const;
  Feeds& feeds() { return feeds_; }

 private:
  void on(const boundary::HandshakeMessage& event) override {
    neighbors_.at(event.neighbor).on_handshake_message(event.datagram);
  }
  void on(const boundary::OtherVersion& event) override { neighbors_.at(event.neighbor).on_other_version(); }
  void on(const boundary::LinkClosed& event) override { neighbors_.at(event.neighbor).on_closed(event.had_session); }
  bool send_record(Neighbor& neighbor, const pb::Control& message);

  Neighbor::Shared shared_;
  std::map<RouterId, Neighbor> neighbors_;
  std::vector<Neighbor*> in_order_;  // as all(), to spare a poll the search
  Feeds feeds_{context(), *this};
  Filter filter_;
  OwnSlowdowns slowdowns_;
  std::string scratch_;
  pb::Control packed_;  // kept only for its memory
  Ticker shortages_{limits::kSlownessHalfLife / 3};
};

}  // namespace tallymesh::link
