// All of a router's links. The control plane talks to neighbours through control/neighbor/neighbors.h.
#pragma once

#include "dataplane/link/link.h"

namespace tallymesh::link {

class Links {
 public:
  Links(Context context, boundary::LinkEvents& events) : context_(std::move(context)), events_(events) {}

  void set_footer_edit(FooterEdit edit) { context_.edit_footer = std::move(edit); }
  void set_caught_up() { context_.caught_up = true; }

  void on_pause(Duration pause) const;
  void on_datagram(Bytes datagram);
  void on_datagrams(wire::Datagrams datagrams, JoinedTrains* joined);
  void on_loans_ended() { context_.pool.on_loans_ended(); }
  void on_shortage(RouterId witness) {
    context_.overload.on_witness(witness, context_.self.certificate.max_compromised);
  }
  void on_discarded_by(RouterId neighbor) const;
  void on_slow_down(RouterId neighbor, uint64_t bps) const;
  void on_news(size_t routers) { context_.overload.on_news(routers); }
  crypto::Random& random() const { return context_.random; }
  const Overload& overload() const { return context_.overload; }
  bool shares_core() const { return context_.batch > 0s; }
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

 protected:
  Context& context() { return context_; }
  const Context& context() const { return context_; }
  // Adds and removes links to match the router's own certificate.
  void match_certificate();
  void prefetch_sessions() const;

 private:
  Context context_;
  boundary::LinkEvents& events_;
  std::vector<std::unique_ptr<Link>> links_;
  std::vector<Link*> by_neighbor_;  // by its id, as each packet asks several times
};

}  // namespace tallymesh::link
