#include "attack/campaign.h"

#include <algorithm>

#include "attack/plots.h"

namespace tallymesh::attack {

Campaign::Campaign(Attack attack, Instant now)
    : attack_(std::move(attack)),
      began_(now),
      weapon_(make_weapon(attack_, diary_)),
      story_(make_story(attack_.cover)),
      tactics_{story_.get()} {
  if (!weapon_) begin_plots();
}

// Colluders take turns by the packet's number, so that together they harm the attack's share, and no packet twice.
bool Campaign::is_tempted(Scene& scene, const wire::Packet& packet, Hop hop) const {
  if (!weapon_ || !harming_ || is_resting(scene.now) || !scene.dice.chance(attack_.rate)) return false;
  if (attack_.only_when_full && !scene.router.queue_is_full(hop.downstream)) return false;
  Route on_route;
  for (const RouterId router : attack_.routers) {
    if (Hop::of(router, packet.stamp.route)) on_route.push_back(router);
  }
  return on_route.empty() || on_route[packet.stamp.sequence % on_route.size()] == scene.gang.self();
}

bool Campaign::strike(Scene& scene, const wire::Packet& packet, Hop hop) {
  const Weapon::Fate fate = weapon_->strike(scene, packet, hop);
  story_->on_strike(scene, packet, hop, fate);
  begin_plots();
  return fate == Weapon::Fate::kForwarded;
}

void Campaign::on_poll(Scene& scene) {
  if (new_page_.is_due(scene.now)) diary_.turn_page();
  if (weapon_) weapon_->on_poll(scene);
  for (Tactic* tactic : tactics_) tactic->on_poll(scene);
}

bool Campaign::is_resting(Instant now) const {
  return attack_.off > 0s && (now - began_) % (attack_.on + attack_.off) >= attack_.on;
}

void Campaign::begin_plots() {
  if (!plots_.empty()) return;
  for (const Also kind : attack_.also) tactics_.push_back(plots_.emplace_back(make_plot(kind, attack_)).get());
}

}  // namespace tallymesh::attack
