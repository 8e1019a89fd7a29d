// All of a router's links, and the way by which the layers above talk to neighbours.
#pragma once

#include <functional>

#include "base/hash_map.h"
#include "control/flood/feeds.h"
#include "dataplane/link/link.h"

namespace tallymesh::link {

class Links {
 public:
  // Sees each message on its way out, and may change it, or hold it back with false.
  using Filter = std::function<bool(RouterId to, pb::Control&)>;

  explicit Links(Context context) : context_(std::move(context)) { follow_certificate(); }

  // Adds and removes links to match the router's own certificate.
  void follow_certificate();
  void set_filter(Filter filter) { filter_ = std::move(filter); }
  void set_footer_edit(FooterEdit edit) { context_.edit_footer = std::move(edit); }
  void set_caught_up() { context_.caught_up = true; }

  // Before a turn that begins with cold caches: see base/prefetch.h.
  void prefetch() const;
  void on_pause(Duration pause) const;
  void on_datagram(Bytes datagram);
  void on_datagrams(wire::Datagrams datagrams, JoinedTrains* joined);
  // Before anything else in a poll.
  void measure_load();
  void on_loans_ended() { context_.pool.on_loans_ended(); }
  // Once a second.
  void trim() {
    context_.pool.trim();
    ShownCertificates::trim(context_.shown_certificates);
  }
  void on_shortage(RouterId witness) {
    context_.overload.on_witness(witness, context_.self.certificate.max_compromised);
  }
  // See Router::ask_to_slow_down.
  void ask_to_slow_down(uint64_t bps);
  void tell_of_discarding(RouterId neighbor);
  void on_discarded_by(RouterId neighbor) const;
  uint64_t lowest_slowdown_bps() const { return slowdowns_.lowest_bps(context_.clock.now()); }
  void on_slow_down(RouterId neighbor, uint64_t bps) const;
  void on_news(size_t routers) { context_.overload.on_news(routers); }
  Feeds& feeds() { return feeds_; }
  crypto::Random& random() const { return context_.random; }
  const Overload& overload() const { return context_.overload; }
  bool shares_core() const { return context_.batch > 0s; }
  // False if the link is down, or its stream is backed up. For a trace or its answer, `segment` holds only the asker.
  bool send(RouterId to, const pb::Control& message, const Route& segment = {});
  // Nothing if no summary of that segment waits for the link.
  std::optional<Instant> summary_waits_since(RouterId neighbor, const Route& segment);

  // Null unless it is a certified neighbour.
  Link* find(RouterId neighbor) const {
    return number(neighbor) < by_neighbor_.size() ? by_neighbor_[number(neighbor)] : nullptr;
  }
  // In the certificate's order.
  const std::vector<std::unique_ptr<Link>>& all() const { return links_; }
  size_t count_at_least(State state) const;
  Duration dead_time() const { return context_.dead_time; }
  Duration longest_dead_time() const { return limits::kMostDeadTimes * context_.dead_time; }
  uint64_t sessions_opened() const { return context_.sessions_opened; }
  bool caught_up() const { return context_.caught_up; }

 private:
  bool send_record(Link& link, const pb::Control& message);

  Context context_;
  std::vector<std::unique_ptr<Link>> links_;
  std::vector<Link*> by_neighbor_;  // by its id, as each packet asks several times
  Feeds feeds_{context_, *this};
  Filter filter_;
  OwnSlowdowns slowdowns_;
  std::string scratch_;
  pb::Control packed_;  // kept only for its memory
  Ticker shortages_{limits::kSlownessHalfLife / 3};
};

}  // namespace tallymesh::link
