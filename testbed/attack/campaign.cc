#include "attack/campaign.h"

#include <algorithm>

#include "attack/plots.h"

namespace tallymesh::attack {
namespace {

// Those that take turns, by the packet's number, to harm this route. Where some have a colluder next, who will bear
// out any story, the others keep their hands clean.
Route strikers_on(const wire::RouteView& route, const std::vector<RouterId>& colluders) {
  Route on_route;
  Route covered;
  for (const RouterId router : colluders) {
    const auto hop = Hop::of(router, route);
    if (hop) on_route.push_back(router);
    if (hop && std::ranges::count(colluders, hop->downstream) > 0) covered.push_back(router);
  }
  return covered.empty() ? on_route : covered;
}

}  // namespace

Campaign::Campaign(Attack attack, Instant now)
    : attack_(std::move(attack)),
      began_(now),
      weapon_(make_weapon(attack_, diary_)),
      story_(make_story(attack_, now)),
      tactics_{story_.get()} {
  // To shuffle is harm already, and prepares the ground for the weapon.
  if (!weapon_ || std::ranges::count(attack_.also, Also::kShuffle) > 0) begin_plots();
  if (std::ranges::any_of(attack_.also, is_aimed)) begin_plots();
}

void Campaign::end_harm() {
  harming_ = false;
  for (Tactic* tactic : tactics_) tactic->end_harm();
}

bool Campaign::is_tempted(Scene& scene, const wire::Packet& packet, Hop hop) const {
  if (!weapon_ || !harming_ || attack_.rests_after(scene.now - began_)) return false;
  if (!must_strike_ && !scene.dice.chance(attack_.rate)) return false;
  if (!std::ranges::all_of(tactics_, [&](const Tactic* tactic) { return tactic->lets_strike(packet); })) return false;
  if (attack_.spare_reserved && packet.header.traffic_class() == wire::Class::kProtected) return false;
  if (attack_.only_when_full && !scene.router.queue_is_full(hop.downstream)) return false;
  const Route strikers = strikers_on(packet.header.route, attack_.routers);
  return strikers.empty() || strikers[packet.header.sequence % strikers.size()] == scene.gang.self();
}

bool Campaign::strike(Scene& scene, const wire::Packet& packet, Hop hop) {
  const Weapon::Fate fate = weapon_->strike(scene, packet, hop);
  story_->on_strike(scene, packet, hop, fate);
  must_strike_ = false;
  begin_plots();
  return fate == Weapon::Fate::kForwarded;
}

void Campaign::on_poll(Scene& scene) {
  if (new_page_.due(scene.now)) diary_.turn_page();
  if (weapon_) weapon_->on_poll(scene);
  for (Tactic* tactic : tactics_) tactic->on_poll(scene);
}

void Campaign::begin_plots() {
  if (!plots_.empty()) return;
  for (const Also kind : attack_.also) tactics_.push_back(plots_.emplace_back(make_plot(kind, attack_)).get());
}

}  // namespace tallymesh::attack
