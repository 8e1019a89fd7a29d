#include "attack/forgery.h"

#include "dataplane/count/segment_counters.h"

namespace tallymesh::attack {

std::string invent_header(Scene& scene, const Route& route) {
  Buffer header;
  wire::RouteHeader::put(header, route, wire::run_id(scene.dice(), wire::Class::kOrdinary), 0,
                         wire::header_time(scene.router.packet_time()));
  return std::string(as_text(header));
}

pb::Statement claim_of_passing(Scene& scene, RouterId victim, const std::string& header) {
  pb::Statement statement;
  statement.set_signer(number(scene.gang.self()));
  statement.set_generation(scene.gang.me().certificate.generation());
  statement.set_boot(static_cast<uint64_t>(scene.router.boot()));
  statement.set_question(pb::MISSING);
  statement.set_subject(std::string(as_text(crypto::sha256(as_bytes(header)))));
  statement.mutable_downstream()->set_router(number(victim));
  statement.mutable_downstream()->set_boot(static_cast<uint64_t>(scene.router.boot_of(victim)));
  statement.set_took(1);
  statement.set_passed(1);
  return statement;
}

pb::Control open_trace(Scene& scene, const std::string& header, const pb::Statement& statement) {
  pb::Control message;
  pb::Trace& trace = *message.mutable_trace();
  trace.set_subject(header);
  *trace.mutable_opening() = *trace.mutable_statement() = scene.gang.sign(statement);
  return message;
}

pb::Control idle_trace(Scene& scene, RouterId neighbor, const std::string& header) {
  pb::Statement statement = claim_of_passing(scene, neighbor, header);
  statement.clear_took();
  statement.clear_passed();
  return open_trace(scene, header, statement);
}

pb::Summary blank_opening(Scene& scene, const Route& segment) {
  pb::Summary summary;
  for (const RouterId router : segment) {
    summary.add_route(number(router));
    summary.add_generations(scene.certificate_of(router).value_or(pb::Certificate()).generation());
  }
  summary.set_first(count::interval_of(scene.router.packet_time() - limits::kSummaryDelay - limits::kLifetime) - 1);
  summary.set_intervals(1);
  return summary;
}

pb::Control as_exchange(Scene& scene, const pb::Summary& summary) {
  pb::Control message;
  const pb::Signed& envelope = *message.mutable_exchange()->mutable_summary() = scene.gang.sign(summary);
  if (const auto key = scene.key_shared_with(static_cast<RouterId>(*summary.route().rbegin()))) {
    message.mutable_exchange()->set_tag(key->tag(as_bytes(wire::digest_of(envelope) + envelope.signature())));
  }
  return message;
}

pb::Control declaration(Scene& scene, const Route& segment, uint32_t slot, Epoch epoch, const std::string& reason) {
  pb::Declaration says;
  pb::Control message;
  pb::Record::Declared& declared = *message.mutable_record()->mutable_declared();
  for (const RouterId router : segment) {
    says.add_segment(number(router));
    if (const pb::Signed* certificate = scene.router.certificate_of(router))
      *declared.add_certificates() = *certificate;
  }
  says.set_generation(scene.gang.me().certificate.generation());
  says.set_slot(slot);
  says.set_epoch(epoch);
  says.set_state(segment.size() > 1 ? pb::Declaration::LOSSY : pb::Declaration::FREE);
  says.set_reason(reason);
  *declared.mutable_declaration() = scene.gang.sign(says);
  return message;
}

pb::Control link_verdict(Scene& scene, RouterId neighbor, uint32_t version, Epoch epoch) {
  const auto& links = scene.gang.me().certificate.links();
  const auto slot = std::ranges::find(links, number(neighbor), &pb::Certificate::Link::neighbor) - links.begin();
  const Route segment = version % 2 == 1 ? Route{scene.gang.self(), neighbor} : Route{scene.gang.self()};
  return declaration(scene, segment, slot % limits::kSlots, epoch, "packets lost, " + std::to_string(version));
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
