// What more than f keys can do to a correct router.
#pragma once

#include "attack/rogue.h"
#include "operator/authority.h"

namespace tallymesh::attack {

// Each of the rogues has kept one of the victim's statements, and contradicts it.
inline pb::Control frame_up(RouterId victim, const Route& rogues, const Arena& arena, Scene& scene) {
  pb::Control message;
  pb::Finding& finding = *message.mutable_record()->mutable_finding();
  finding.add_routers(number(victim));
  for (const RouterId rogue : rogues) {
    pb::Statement says;
    says.set_signer(number(victim));
    says.set_generation(1);
    says.mutable_downstream()->set_router(number(rogue));
    says.set_took(1);
    says.set_passed(1);
    pb::Accusation& accusation = *finding.add_accusations();
    *accusation.add_statements() =
        wire::sign(says, crypto::SecretKey(scenario::Plan(arena.scenario()).key_seed(victim)));
    says.Clear();
    says.set_signer(number(rogue));
    says.set_generation(1);
    says.mutable_upstream()->set_router(number(victim));
    says.set_after(wire::digest_of(accusation.statements(0)));
    *accusation.add_statements() = wire::sign(says, scene.gang.members().at(rogue).key);
    for (const RouterId signer : {victim, rogue}) *accusation.add_certificates() = *scene.router.certificate_of(signer);
  }
  return message;
}

// To m1 alone, where a scenario's pardon goes to every router. With no `pardoned`, it kills no key.
inline void hand_over_pardon(RogueRun& run, const Arena& arena, std::optional<RouterId> pardoned,
                             const Generations& lifted = {}) {
  pb::Certificate renewed;
  renewed.set_id(number(pardoned.value_or(RouterId{})));
  renewed.set_generation(pardoned ? 2 : 0);
  Router& router = run.router("m1");
  const MeshTime now(std::lround(router.status(Router::Detail::kBrief).mesh_time()) * 1s);
  const scenario::Scenario scenario = arena.scenario();
  EXPECT_EQ(router.submit_pardon(issue_pardon(renewed, now, scenario::Plan(scenario).operator_key(), {}, lifted)), "");
}

}  // namespace tallymesh::attack
