#include "attack/forgery.h"

namespace tallymesh::attack {

std::string invent_stamp(Scene& scene, const Route& route) {
  Buffer stamp;
  wire::Stamp::put(stamp, route, static_cast<wire::RunId>(scene.dice()), 0, wire::stamp_time(scene.router.mesh_time()));
  return std::string(as_text(stamp));
}

pb::Statement claim_of_passing(Scene& scene, RouterId victim, const std::string& stamp) {
  pb::Statement statement;
  statement.set_signer(number(scene.gang.self()));
  statement.set_generation(scene.gang.me().certificate.generation());
  statement.set_boot(static_cast<uint64_t>(scene.router.boot()));
  statement.set_question(pb::MISSING);
  statement.set_subject(std::string(as_text(crypto::sha256(as_bytes(stamp)))));
  statement.mutable_downstream()->set_router(number(victim));
  statement.mutable_downstream()->set_boot(static_cast<uint64_t>(scene.router.boot_of(victim)));
  statement.set_took(1);
  statement.set_passed(1);
  return statement;
}

pb::Control open_trace(Scene& scene, const std::string& stamp, const pb::Statement& statement) {
  pb::Control message;
  pb::Trace& trace = *message.mutable_trace();
  trace.set_subject(stamp);
  *trace.mutable_opening() = *trace.mutable_statement() = scene.gang.sign(statement);
  return message;
}

pb::Control idle_trace(Scene& scene, RouterId neighbor, const std::string& stamp) {
  pb::Statement statement = claim_of_passing(scene, neighbor, stamp);
  statement.clear_took();
  statement.clear_passed();
  return open_trace(scene, stamp, statement);
}

pb::Control link_verdict(Scene& scene, RouterId neighbor, uint32_t version, Epoch epoch) {
  pb::LinkVerdict verdict;
  verdict.set_author(number(scene.gang.self()));
  verdict.set_generation(scene.gang.me().certificate.generation());
  verdict.set_neighbor(number(neighbor));
  verdict.set_version(version);
  verdict.set_epoch(epoch);
  verdict.set_reason("packets lost on the wire");
  pb::Control message;
  *message.mutable_record()->mutable_lossy()->mutable_verdict() = scene.gang.sign(verdict);
  *message.mutable_record()->mutable_lossy()->mutable_certificate() = scene.gang.me().envelope;
  return message;
}

Epoch proper_epoch(const Scene& scene) { return scene.epoch() + limits::kDelta + 1; }

pb::Advertisement all_links_up(Scene& scene) {
  const pb::Certificate& certificate = scene.gang.me().certificate;
  pb::Advertisement advertisement;
  advertisement.set_router(certificate.id());
  advertisement.set_serial(certificate.serial());
  advertisement.set_sequence(scene.router.mesh_time().time_since_epoch().count());
  advertisement.mutable_up()->resize((certificate.links_size() + 7) / 8);
  for (int link = 0; link < certificate.links_size(); ++link) (*advertisement.mutable_up())[link / 8] |= 1 << link % 8;
  return advertisement;
}

pb::Control as_control(const pb::Signed& advertisement) {
  pb::Control message;
  *message.mutable_advertisement() = advertisement;
  return message;
}

}  // namespace tallymesh::attack
