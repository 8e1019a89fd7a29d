// What the forwarder fetches ahead for a batch: see base/prefetch.h. Without this file it would only be slower.
//
// Where one load needs another's result, the step has a short loop of its own. The processor then runs several
// packets' loads side by side.
#include "forward/forwarder.h"

namespace tallymesh::forward {

void Forwarder::expect(std::span<const Offer> offers) const {
  const auto for_each = [&](auto visit) {
    for (const Offer* last = nullptr; const Offer& offer : offers) {
      if (!offer.route.empty() && (!last || last->egress != offer.egress)) visit(offer);
      last = &offer;
    }
  };
  for_each([&](const Offer& offer) { auditor_.ingress.expect(offer.route); });
  for_each([&](const Offer& offer) { context_.keys.expect(self_, offer.egress, offer.packet.size()); });
  const wire::StampTime now = wire::stamp_time(context_.clock.mesh());
  for_each([&](const Offer& offer) { auditor_.census.expect(wire::RouteView(offer.route), 0, now); });
}

void Forwarder::expect(std::span<const Frame> frames) const {
  const auto for_each_that_ends_here = [&](auto visit) {
    for (std::optional<wire::RunId> last; const Frame& frame : frames) {
      if (!frame.packet || frame.place.position + 1 != frame.packet->stamp.route.size()) continue;
      if (std::exchange(last, frame.packet->stamp.run) != frame.packet->stamp.run) visit(*frame.packet);
    }
  };
  for (const auto& [bytes, packet, place] : frames) {
    if (packet) auditor_.census.expect(packet->stamp.route, place.position, packet->stamp.time);
  }
  for_each_that_ends_here([&](const wire::Packet& packet) { auditor_.egress.expect(packet.stamp); });
  for_each_that_ends_here([&](const wire::Packet& packet) {
    context_.keys.expect(packet.stamp.route.ingress(), self_, packet.payload.size());
  });
}

}  // namespace tallymesh::forward
