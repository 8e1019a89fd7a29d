// All of a router's links. The control plane talks to neighbours through control/neighbor/neighbors.h.
#pragma once

#include "dataplane/link/link.h"

namespace tallymesh::link {

class Links final : public boundary::Links {
 public:
  Links(Context context, boundary::LinkEvents& events) : context_(std::move(context)), events_(events) {
    match_certificate();
  }
  Links(const Links&) = delete;

  void set_footer_edit(FooterEdit edit) { context_.edit_footer = std::move(edit); }
  // Before a turn that begins with cold caches: see base/prefetch.h.
  void prefetch() const;
  void on_pause(Duration pause) const;
  void on_datagram(Bytes datagram);
  void on_datagrams(wire::Datagrams datagrams, JoinedTrains* joined);
  // Once for each poll of the whole router, before all else.
  void measure_load() { context_.overload.on_poll(context_.counters.packets_offered, context_.batch > 0s); }
  void on_loans_ended() { context_.pool.on_loans_ended(); }
  void poll() const {
    for (const auto& link : links_) link->poll();
  }
  // Once a second.
  void trim() { context_.pool.trim(); }

  boundary::LinkSettings settings() const override {
    return {context_.dead_time, context_.datagram_bytes, context_.largest_datagram, context_.batch};
  }
  void match_certificate() override;
  boundary::Link& link_to(RouterId neighbor) override { return *find(neighbor); }
  uint64_t take_arrivals() override { return std::exchange(context_.arrivals, 0); }
  void set_caught_up() override { context_.caught_up = true; }
  const Overload& overload() const override { return context_.overload; }
  void on_news(size_t routers) override { context_.overload.on_news(routers); }
  void on_shortage(RouterId witness) override {
    context_.overload.on_witness(witness, context_.self.certificate.max_compromised);
  }

  // Null unless it is a certified neighbour.
  Link* find(RouterId neighbor) const {
    return number(neighbor) < by_neighbor_.size() ? by_neighbor_[number(neighbor)] : nullptr;
  }
  // In the certificate's order.
  const std::vector<std::unique_ptr<Link>>& all() const { return links_; }
  Duration dead_time() const { return context_.dead_time; }
  Duration longest_dead_time() const { return limits::kMostDeadTimes * context_.dead_time; }
  bool caught_up() const { return context_.caught_up; }

 private:
  Context context_;
  boundary::LinkEvents& events_;
  std::vector<std::unique_ptr<Link>> links_;
  std::vector<Link*> by_neighbor_;  // by its id, as each packet asks several times
};

}  // namespace tallymesh::link
