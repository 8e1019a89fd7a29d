#include "lab/node/compromise.h"

namespace tallymesh::lab {

using Kind = scenario::Event::Kind;

Compromise::Compromise(const scenario::Plan& plan, RouterId self, LabClock clock,
                       const std::filesystem::path& harm_file)
    : plan_(plan),
      self_(self),
      clock_(clock),
      harm_file_(harm_file),
      harm_(
          plan.topology()[self].name, [this](RouterId router) { return plan_.key_seed(router, generation(router)); },
          [this](const std::string& line) { harm_file_.write(line + "\n"); }),
      attacker_({.self = self,
                 .seed = plan.secret("attacker", number(self)),
                 .customer_of = [this](Bytes packet) { return customer_of(packet); },
                 .on_harm =
                     [this](const wire::Packet& packet) {
                       harm_.record(packet, customer_of(packet.payload), clock_.now());
                     }}) {}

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
  attacker_.begin(cue.id, attack, clock_.instant_of(cue.t));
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

std::string_view Compromise::customer_of(Bytes packet) const {
  const auto customer = scenario::customer_of(packet);
  if (!customer || static_cast<size_t>(*customer) >= plan_.customers().size()) return {};
  return plan_.customers()[static_cast<size_t>(*customer)];
}

}  // namespace tallymesh::lab
