// Takes a batch of packets through the forwarder's steps, and fetches ahead of each: see base/prefetch.h. Where one
// load needs another's result, they are a step apart. Without any of the calls named prefetch, it would only be slower.
#include "dataplane/forward/forwarder.h"

namespace tallymesh::forward {

void Forwarder::take(std::span<Offer> offers) {
  const Fib::Hold hold(fib_);
  const auto find_egress = [&](Offer& offer) {
    admit(offer);
    if (!offer.egress) return;
    routes_.prefetch(*offer.egress);
    context_.keys.prefetch_entry(*offer.egress);
  };
  const auto prefetch_bucket = [&](const Offer& offer) {
    if (!offer.egress) return;
    routes_.prefetch(*offer.egress, offer.ip_header.flow);
    ranks_.prefetch(offer.customer, offer.ip_header.flow);
    context_.keys.prefetch_key(*offer.egress);
    recent_.prefetch(*offer.egress);
  };
  const auto find_route = [&](Offer& offer) {
    choose_route(offer);
    if (!offer.route.empty()) offer.key = fib_.key_of(wire::RouteView(offer.route));
  };
  const auto find_entry = [&](Offer& offer) {
    offer.entry = offer.route.empty() ? nullptr : &fib_.find(wire::RouteView(offer.route), offer.key);
    offer.is_cold = offer.entry && (&offer == offers.data() || (&offer)[-1].entry != offer.entry);
    if (!offer.is_cold) return;
    tallies_.ingress.prefetch_run(offer.entry->run);
    tallies_.segment_counters.prefetch(wire::RouteView(offer.route), 0, offer.entry->cached_counters);
  };
  const auto prefetch_cipher = [&](const Offer& offer) {
    if (!offer.is_cold) return;
    tallies_.ingress.prefetch_pending(offer.entry->run);
    context_.keys.prefetch_cipher(self_, offer.route.back(), offer.packet.size());
  };
  pipeline(offers, find_egress, prefetch_bucket, find_route, find_entry, prefetch_cipher, [&](const Offer& offer) {
    if (!offer.route.empty()) enter(offer);
  });
  if (!conditions_.watches_drains) return;
  for (const Offer& offer : offers) events_.on(boundary::Carried{offer.route, 0});
}

void Forwarder::take(RouterId from, Frames& frames) {
  const Fib::Entry* last = nullptr;
  const auto find_entry = [&](Frame& frame) {
    if (!frame.packet) return;
    const wire::RouteView& route = frame.packet->header.route;
    Fib::Entry& entry = *(frame.place.entry = &fib_.find(route, frame.key));
    if (std::exchange(last, &entry) == &entry) return;
    tallies_.segment_counters.prefetch(route, entry.position, entry.cached_counters);
    frame.is_cold_at_egress = frame.ends_here();
    if (!frame.is_cold_at_egress) return;
    tallies_.egress.prefetch_run(entry.run);
    context_.keys.prefetch_entry(route.ingress());
  };
  const auto prefetch_keys = [&](const Frame& frame) {
    if (frame.is_cold_at_egress) context_.keys.prefetch_key(frame.packet->header.route.ingress());
  };
  const auto prefetch_cipher = [&](const Frame& frame) {
    if (frame.is_cold_at_egress)
      context_.keys.prefetch_cipher(frame.packet->header.route.ingress(), self_, frame.packet->payload.size());
  };
  const auto handle = [&](Frame& frame) {
    frame.packet ? on_packet(from, *frame.packet, frame.place) : on_report(from, frame.bytes);
  };
  const auto is_ours = [&](const Frame& frame) { return frame.packet && frame.packet->header.route.egress() == self_; };
  if (std::ranges::any_of(frames, is_ours)) {
    pipeline(std::span(frames), find_entry, prefetch_keys, prefetch_cipher, handle);
  } else {  // transit has two steps, and a pipeline's branches would cost more than it saves
    for (Frame& frame : frames) find_entry(frame);
    for (Frame& frame : frames) handle(frame);
  }
  if (conditions_.watches_drains) show_to_drains(frames);
  frames.clear();
}

}  // namespace tallymesh::forward
