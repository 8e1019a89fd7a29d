// Takes a batch of packets through the forwarder's steps, and fetches ahead of each: see base/prefetch.h. Where one
// load needs another's result, they are a step apart. Without any of the calls named expect, it would only be slower.
#include "forward/forwarder.h"

namespace tallymesh::forward {

void Forwarder::take(std::span<Offer> offers) {
  const tally::Heading now =
      auditor_.census.heading_of(wire::stamp_time(context_.clock.packet_time()), wire::Class::kOrdinary);
  for (Offer& offer : offers)
    offer.customer = customers_.count(offer.header.source);  // side by side, as half still miss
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
    offer.is_cold = !offer.route.empty() && (&offer == offers.data() || (&offer)[-1].egress != offer.egress);
    if (!offer.is_cold) return;
    offer.run_key = auditor_.ingress.expect(offer.route);
    filter_.hash_of(wire::RouteView(offer.route));
    auditor_.census.expect(wire::RouteView(offer.route), 0, now);
  };
  const auto expect_run = [&](Offer& offer) {
    if (offer.is_cold) offer.run = auditor_.ingress.expect_run(offer.run_key);
  };
  const auto expect_cipher = [&](const Offer& offer) {
    if (!offer.is_cold) return;
    auditor_.ingress.expect_pending(offer.run);
    context_.keys.expect_cipher(self_, offer.route.back(), offer.packet.size());
  };
  pipeline(offers, find_egress, expect_bucket, find_route, expect_run, expect_cipher, [&](const Offer& offer) {
    if (!offer.route.empty()) enter(offer);
  });
  if (!auditor_.drains.is_watching()) return;
  for (const Offer& offer : offers) auditor_.drains.on_packet(offer.route, 0);
}

void Forwarder::take(RouterId from, Frames& frames) {
  std::optional<wire::RunId> last_run;
  const auto expect_slates = [&](Frame& frame) {
    if (!frame.packet) return;
    const wire::Stamp& stamp = frame.packet->stamp;
    if (!frame.ends_here()) frame.place.route = filter_.hash_of(stamp.route);
    if (std::exchange(last_run, stamp.run) == stamp.run) return;
    auditor_.census.expect(stamp.route, frame.place.position,
                           auditor_.census.heading_of(stamp.time, stamp.traffic_class()));
    frame.is_cold_at_egress = frame.ends_here();
    if (!frame.is_cold_at_egress) return;
    auditor_.egress.expect(stamp);
    context_.keys.expect_entry(stamp.route.ingress());
  };
  const auto expect_keys = [&](const Frame& frame) {
    if (!frame.is_cold_at_egress) return;
    const wire::Stamp& stamp = frame.packet->stamp;
    auditor_.egress.expect_run(stamp);
    context_.keys.expect_key(stamp.route.ingress());
  };
  const auto expect_cipher = [&](const Frame& frame) {
    if (frame.is_cold_at_egress)
      context_.keys.expect_cipher(frame.packet->stamp.route.ingress(), self_, frame.packet->payload.size());
  };
  pipeline(std::span(frames), expect_slates, expect_keys, expect_cipher, [&](Frame& frame) {
    frame.packet ? on_packet(from, *frame.packet, frame.place) : on_report(from, frame.bytes);
  });
  if (auditor_.drains.is_watching()) show_to_drains(frames);
  frames.clear();
}

}  // namespace tallymesh::forward
