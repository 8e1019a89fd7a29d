#include "lab/node/customers.h"

#include "scenario/stream.h"

namespace tallymesh::lab {

Customers::Customers(const Setup& setup, RouterId self)
    : plan_(setup.plan()),
      background_(plan_, self),
      has_background_(plan_.offered_pps(self) > 0),
      port_(setup.customer_port(self)),
      endpoints_(setup.stream_port(setup.host_of(self))) {
  const std::vector<scenario::Stream>& streams = plan_.scenario().traffic.streams;
  for (size_t i = 0; i < streams.size(); ++i) {
    if (streams[i].from == self) streams_.push_back({i, scenario::sample_packet(plan_, i)});
  }
}

void Customers::apply(const Cue& cue) {
  if (!cue.is(scenario::Event::Kind::kSurge)) return;
  if (const auto customer = plan_.customer(cue.event.customer)) background_.surge(*customer, cue.surge_factor());
}

// A router that starts again was dead until then, and not late.
void Customers::begin(Duration elapsed) { background_.skip_to(elapsed); }

void Customers::offer_background(Daemon& daemon, Duration elapsed) {
  if (!has_background_) return;
  background_.limit_backlog(elapsed);
  background_.expect(elapsed);
  for (Bytes packet; !(packet = background_.next(elapsed)).empty();) daemon.offer(packet);
}

void Customers::offer_streams(Daemon& daemon) {
  if (streams_.empty()) return;
  for (Bytes packet; !(packet = port_.receive()).empty();) daemon.offer(packet);
}

void Customers::deliver(Bytes packet) const {
  if (scenario::stream_of(packet)) port_.send(endpoints_, packet);
}

std::vector<pb::Route> Customers::new_routes(Router& router, double now) {
  std::vector<pb::Route> changed;
  for (Stream& stream : streams_) {
    const Route route = router.route_of(stream.sample);
    if (route.empty() || route == stream.route) continue;
    stream.route = route;
    pb::Route& message = changed.emplace_back();
    message.set_stream(stream.index);
    message.set_since(now);
    for (const RouterId hop : route) message.add_routers(number(hop));
  }
  return changed;
}

}  // namespace tallymesh::lab
