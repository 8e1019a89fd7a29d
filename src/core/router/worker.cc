#include "router/worker.h"

namespace tallymesh {

Worker::Worker(const RouterConfig& config, Host& host, State state, Events events)
    : links({.self = state.self,
             .clock = state.clock,
             .random = state.links_random,
             .counters = state.counters,
             .listener = *this,
             .dead_time = config.dead_time,
             .datagram_bytes = config.datagram_bytes,
             .largest_datagram = config.largest_datagram(),
             .batch = config.batch,
             .host_seals_trains = host.seals_trains()},
            events.links),
      context{{state.self, state.clock, state.counts_random, state.counters, state.table, config.interval,
               config.dead_time},
              links,
              {state.self, state.clock, state.table.map}},
      tallies(context, events.outcomes, events.damage),
      forwarder(context, tallies, events.packets, customers, customer_mtu(config.datagram_bytes),
                config.reroute_buffer_bytes,
                {std::bind_front(&Host::deliver_guarded, &host), std::bind_front(&Host::next_hops, &host),
                 std::bind_front(&Host::is_own, &host)}),
      host_(host),
      link_events_(events.links) {
  context.keys.tell(events.keys);
}

void Worker::configure(const RouterConfig& config) {
  forwarder.filter().set_observe_only(config.observe_only);
  forwarder.set_batch(config.batch);
  context.summaries_only = config.summaries_only;
  customers.configure(config.customers);
}

void Worker::poll() {
  links.poll();
  forwarder.notices().poll();
}

void Worker::relay() const {
  for (const auto& link : links.all()) {
    if (link->session()) link->session()->flush();
  }
}

void Worker::forward() {
  forwarder.flush();
  for (const auto& link : links.all()) {
    if (link->session()) link->session()->forward();
  }
}

bool Worker::has_backlog() const {
  return std::ranges::any_of(links.all(),
                             [](const auto& link) { return link->session() && link->session()->has_backlog(); });
}

}  // namespace tallymesh
