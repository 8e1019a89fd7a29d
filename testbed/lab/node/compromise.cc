#include "lab/node/compromise.h"

namespace tallymesh::lab {

using Kind = scenario::Event::Kind;

Compromise::Compromise(const scenario::Plan& plan, RouterId self, LabClock clock, const scenario::RunFolder& folder)
    : plan_(plan),
      self_(self),
      clock_(clock),
      harm_file_(folder.harm()),
      transit_file_(folder.transit()),
      oracle_([this](RouterId router) { return plan_.key_seed(router, generation(router)); },
              [this](Bytes packet) { return plan_.owner_of(packet); },
              std::chrono::time_point_cast<Duration>(MeshTime::clock::now())),
      harm_(plan.topology()[self].name, oracle_, [this](const std::string& line) { harm_file_.write(line + "\n"); }),
      transit_(plan.topology()[self].name, [this](const std::string& line) { transit_file_.write(line + "\n"); }),
      attacker_({.self = self,
                 .seed = plan.secret("attacker", number(self)),
                 .owner_of = [this](const wire::Packet& packet) { return owner_of(packet); },
                 .on_harm = [this](const wire::Packet& packet) { harm_.record(packet, clock_.now()); },
                 .on_crossing = [this](const attack::Crossing& crossing) { transit_.record(crossing, clock_.now()); },
                 .on_boot = [this](RouterId egress, BootId boot) { oracle_.on_boot(egress, boot); }}) {}

void Compromise::apply(const Cue& cue) {
  if (cue.is(Kind::kPardon) && cue.begins) {
    for (const RouterId router : cue.targets.routers) {
      ++pardons_[router];
      compromised_.erase(router);
    }
  }
  if (!cue.is(Kind::kAttack)) return;
  if (cue.begins) compromised_.insert(cue.targets.routers.begin(), cue.targets.routers.end());
  if (!compromised_.contains(self_)) return;
  enlist_all();
  if (!cue.strikes(self_)) return;
  if (!cue.begins) return attacker_.end_harm(cue.id);
  attack::Attack attack = cue.event.attack;
  attack.routers = cue.targets.routers;
  attack.victims = cue.targets.victims;
  const auto customer = plan_.customer(attack.customer);
  aims_at_background_ |= customer && static_cast<size_t>(*customer) < plan_.scenario().traffic.customers;
  attacker_.begin(cue.id, attack, clock_.instant_of(cue.t));
}

// The oracle pays a key exchange for each ingress and egress whose packets it opens. At a hub of a large mesh that
// stalls the router for a second just as its attack begins, which is no part of the scenario.
attack::Owner Compromise::owner_of(const wire::Packet& packet) {
  const wire::RouteView& route = packet.header.route;
  const auto has_its_ends = [&](const scenario::Stream& one) {
    return one.from == route.ingress() && one.to == route.egress();
  };
  const bool may_matter = aims_at_background_ || packet.payload.empty() ||
                          std::ranges::any_of(plan_.scenario().traffic.streams, has_its_ends);
  return may_matter ? oracle_.owner_of(packet) : attack::Owner{"(background)"};
}

uint32_t Compromise::generation(RouterId router) const {
  const auto pardons = pardons_.find(router);
  return 1 + (pardons == pardons_.end() ? 0 : pardons->second);
}

void Compromise::enlist_all() {
  for (const RouterId router : compromised_) {
    attacker_.enlist(
        {router, plan_.key_seed(router, generation(router)), plan_.certificate(router, generation(router))});
  }
}

}  // namespace tallymesh::lab
