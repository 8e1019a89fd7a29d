#include "attack/frame.h"

#include <algorithm>

#include "attack/forgery.h"

namespace tallymesh::attack {
namespace {

struct Exhibit {
  pb::Signed statement;
  pb::Signed certificate;
};

void accuse(Scene& scene, std::initializer_list<Exhibit> exhibits) {
  pb::Control message;
  message.mutable_record()->set_epoch(proper_epoch(scene));
  pb::Accusation& accusation = *message.mutable_record()->mutable_accusation();
  for (const Exhibit& exhibit : exhibits) {
    *accusation.add_statements() = exhibit.statement;
    *accusation.add_certificates() = exhibit.certificate;
  }
  scene.broadcast(message);
}

// The victim's confession, under the attacker's key, with every certificate that might make that pass.
void forge_confession(Scene& scene, pb::Certificate victim, const pb::Signed& real_certificate) {
  pb::Statement confession = claim_of_passing(scene, scene.gang.self(), scene.dice.junk(20));
  confession.set_signer(victim.id());
  confession.set_generation(victim.generation());
  confession.clear_passed();
  const pb::Signed statement = scene.gang.sign(confession);
  victim.set_key(scene.gang.me().certificate.key());
  for (const pb::Signed& certificate : {real_certificate, scene.gang.me().envelope, scene.gang.sign(victim)}) {
    accuse(scene, {{statement, certificate}});
  }
}

// What the victim really signed: as it is, with a figure changed, and beside an answer to another question.
void misquote(Scene& scene, const Exhibit& real) {
  accuse(scene, {real});
  auto body = wire::peek<pb::Statement>(real.statement).value_or(pb::Statement());
  const auto victim = static_cast<RouterId>(body.signer());
  const pb::Signed claim = scene.gang.sign(claim_of_passing(scene, victim, scene.dice.junk(20)));
  accuse(scene, {{claim, scene.gang.me().envelope}, real});
  body.set_took(body.took() + 1);
  Exhibit edited = real;
  edited.statement.set_body(body.SerializeAsString());
  accuse(scene, {edited});
}

// A verdict on a link between the victim and another router, in the victim's name.
void forge_link_verdict(Scene& scene, const pb::Certificate& victim, const pb::Signed& real_certificate) {
  if (victim.links().empty()) return;
  const uint32_t neighbor = scene.dice.pick(victim.links()).neighbor();
  const pb::Signed* neighbors_certificate = scene.router.certificate_of(static_cast<RouterId>(neighbor));
  if (!neighbors_certificate) return;
  pb::Declaration says;
  says.add_segment(victim.id());
  says.add_segment(neighbor);
  says.set_generation(victim.generation());
  says.set_state(pb::Declaration::LOSSY);
  says.set_epoch(proper_epoch(scene));
  for (const pb::Signed& certificate : {real_certificate, scene.gang.me().envelope}) {
    pb::Control message;
    pb::Record::Declared& declared = *message.mutable_record()->mutable_declared();
    *declared.mutable_declaration() = scene.gang.sign(says);
    *declared.add_certificates() = certificate;
    *declared.add_certificates() = *neighbors_certificate;
    scene.broadcast(message);
  }
}

}  // namespace

bool Frame::on_control_in(Scene& scene, RouterId, const pb::Control& message) {
  if (message.has_record() && scene.gang.is_hurt_by(message.record())) reckless_ = true;
  libel_.overhear(message);
  if (message.has_trace()) overhear(message.trace().statement());
  for (const pb::Signed& statement : message.testimony().statements()) overhear(statement);
  return true;
}

void Frame::overhear(const pb::Signed& statement) {
  if (const auto body = wire::peek<pb::Statement>(statement))
    overheard_[static_cast<RouterId>(body->signer())] = statement;
}

void Frame::on_poll(Scene& scene) {
  if (!round_.due(scene.now)) return;
  const std::vector<RouterId> victims = victims_.empty() ? scene.correct_neighbors() : victims_;
  if (victims.empty()) return;
  const RouterId victim = scene.dice.pick(victims);
  forge_against(scene, victim);
  libel_.forge(scene, victim);
  if (!reckless_) return;
  libel_.contradict(scene, victim);
  contradict(scene, victims);
}

void Frame::forge_against(Scene& scene, RouterId victim) const {
  const auto certificate = scene.certificate_of(victim);
  if (!certificate) return;
  const pb::Signed envelope = *scene.router.certificate_of(victim);
  forge_confession(scene, *certificate, envelope);
  forge_link_verdict(scene, *certificate, envelope);
  if (const auto real = overheard_.find(victim); real != overheard_.end()) misquote(scene, {real->second, envelope});
  if (!lists_link_to(*certificate, scene.gang.self())) {
    scene.broadcast(link_verdict(scene, victim, kLossyForGood, proper_epoch(scene)));
  }
}

// The whole gang picks on the neighbour that most of its members share, so that one correct router would be the
// simplest explanation of all the accusations.
void Frame::contradict(Scene& scene, const std::vector<RouterId>& victims) const {
  const auto appeal = [&](RouterId victim) { return std::pair(scene.gang.neighbors_of(victim), victim); };
  for (const RouterId victim : victims_.empty() ? std::vector{std::ranges::max(victims, {}, appeal)} : victims) {
    if (!lists_link_to(scene.gang.me().certificate, victim)) continue;
    const std::string header = invent_header(scene, {scene.gang.self(), victim});
    scene.send(victim, open_trace(scene, header, claim_of_passing(scene, victim, header)));
    scene.broadcast(link_verdict(scene, victim, kLossyForGood, proper_epoch(scene)));
  }
}

}  // namespace tallymesh::attack
