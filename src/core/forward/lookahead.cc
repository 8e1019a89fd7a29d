// Takes a batch of packets through the forwarder's steps, and fetches ahead of each: see base/prefetch.h. Where one
// load needs another's result, they are a step apart. Without any of the calls named expect, it would only be slower.
#include "forward/forwarder.h"

namespace tallymesh::forward {

void Forwarder::take(std::span<Offer> offers) {
  const Fib::Hold hold(fib_);
  for (Offer& offer : offers) offer.customer = customers_.count(offer.header.source);
  const auto find_egress = [&](Offer& offer) {
    admit(offer);
    if (!offer.egress) return;
    steering_.expect(*offer.egress);
    context_.keys.expect_entry(*offer.egress);
  };
  const auto expect_bucket = [&](const Offer& offer) {
    if (!offer.egress) return;
    steering_.expect(*offer.egress, offer.customer, offer.header.flow);
    context_.keys.expect_key(*offer.egress);
    recent_.expect(*offer.egress);
  };
  const auto find_route = [&](Offer& offer) {
    choose_route(offer);
    if (!offer.route.empty()) offer.key = fib_.key_of(wire::RouteView(offer.route));
  };
  const auto find_entry = [&](Offer& offer) {
    offer.entry = offer.route.empty() ? nullptr : &fib_.find(wire::RouteView(offer.route), offer.key);
    offer.is_cold = offer.entry && (&offer == offers.data() || (&offer)[-1].entry != offer.entry);
    if (!offer.is_cold) return;
    auditor_.ingress.expect_run(offer.entry->run);
    auditor_.census.expect(wire::RouteView(offer.route), 0, offer.entry->slates);
  };
  const auto expect_cipher = [&](const Offer& offer) {
    if (!offer.is_cold) return;
    auditor_.ingress.expect_pending(offer.entry->run);
    context_.keys.expect_cipher(self_, offer.route.back(), offer.packet.size());
  };
  pipeline(offers, find_egress, expect_bucket, find_route, find_entry, expect_cipher, [&](const Offer& offer) {
    if (!offer.route.empty()) enter(offer);
  });
  if (!auditor_.drains.is_watching()) return;
  for (const Offer& offer : offers) auditor_.drains.on_packet(offer.route, 0);
}

void Forwarder::take(RouterId from, Frames& frames) {
  const Fib::Entry* last = nullptr;
  const auto find_entry = [&](Frame& frame) {
    if (!frame.packet) return;
    const wire::RouteView& route = frame.packet->stamp.route;
    Fib::Entry& entry = *(frame.place.entry = &fib_.find(route, frame.key));
    if (std::exchange(last, &entry) == &entry) return;
    auditor_.census.expect(route, entry.position, entry.slates);
    frame.is_cold_at_egress = frame.ends_here();
    if (!frame.is_cold_at_egress) return;
    auditor_.egress.expect_run(entry.run);
    context_.keys.expect_entry(route.ingress());
  };
  const auto expect_keys = [&](const Frame& frame) {
    if (frame.is_cold_at_egress) context_.keys.expect_key(frame.packet->stamp.route.ingress());
  };
  const auto expect_cipher = [&](const Frame& frame) {
    if (frame.is_cold_at_egress)
      context_.keys.expect_cipher(frame.packet->stamp.route.ingress(), self_, frame.packet->payload.size());
  };
  pipeline(std::span(frames), find_entry, expect_keys, expect_cipher, [&](Frame& frame) {
    frame.packet ? on_packet(from, *frame.packet, frame.place) : on_report(from, frame.bytes);
  });
  if (auditor_.drains.is_watching()) show_to_drains(frames);
  frames.clear();
}

}  // namespace tallymesh::forward
