#include "attack/link_state.h"

#include "attack/forgery.h"
#include "wire/report.h"

namespace tallymesh::attack {

bool Blink::on_transit(Scene& scene, const wire::Packet&, Hop) {
  self_ = scene.gang.self();
  return true;
}

bool Blink::on_report(Scene& scene, Bytes frame) {
  self_ = scene.gang.self();
  const auto route = wire::Report::route_of(frame);
  if (!route || !comes_straight(*route)) return true;
  held_.emplace_back(frame.begin(), frame.end());
  return false;
}

// The honest core would outbid its own false advertisements, were they flooded back to it.
bool Blink::on_control_in(Scene& scene, RouterId, const pb::Control& message) {
  const auto says = message.has_advertisement() ? wire::peek<pb::Advertisement>(message.advertisement()) : std::nullopt;
  return !says || says->router() != number(scene.gang.self());
}

void Blink::on_poll(Scene& scene) {
  if (!round_.due(scene.now)) return;
  for (const Buffer& report : covered_) scene.router.send_frame(ingress_, report);
  covered_ = std::exchange(held_, {});
  blink(scene);
}

void Blink::blink(Scene& scene) const {
  const auto& links = scene.gang.me().certificate.links();
  const auto link = std::ranges::find(links, number(ingress_), &pb::Certificate::Link::neighbor);
  if (link == links.end()) return;
  const auto index = link - links.begin();
  pb::Advertisement up = all_links_up(scene);
  pb::Advertisement down = up;
  (*down.mutable_up())[index / 8] ^= static_cast<char>(1 << index % 8);
  up.set_sequence(up.sequence() + 1);
  for (const pb::Advertisement& says : {down, up}) scene.send(ingress_, as_control(scene.gang.sign(says)));
}

}  // namespace tallymesh::attack
