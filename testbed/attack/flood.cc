#include "attack/flood.h"

#include "attack/forgery.h"

namespace tallymesh::attack {
namespace {

// How often each badly signed message is in a batch. They cost the attacker nothing, and ask for more signature checks
// than a link is allowed, so that the stream stays backed up.
constexpr int kSpoiledResends = 8;

void spoil(Scene& scene, pb::Signed& envelope) { (*envelope.mutable_signature())[scene.dice.below(32)] ^= 1; }

Route random_walk(Scene& scene, RouterId first_hop) {
  Route route{scene.gang.self(), first_hop};
  for (size_t steps = 1 + scene.dice.below(8); steps > 0; --steps) {
    const auto last = scene.certificate_of(route.back());
    if (!last || last->links().empty()) break;
    const auto next = static_cast<RouterId>(scene.dice.pick(last->links()).neighbor());
    if (std::ranges::find(route, next) == route.end()) route.push_back(next);
  }
  return route;
}

// A well-sealed packet of a new run on a new route, which the egress must keep a tally for.
void spray_route(Scene& scene, RouterId neighbor) {
  const Route route = random_walk(scene, neighbor);
  const auto key = scene.key_shared_with(route.back());
  if (!key) return;
  const std::string header = invent_header(scene, route);
  const std::string payload = scene.dice.junk(40);
  Buffer frame(header.begin(), header.end());
  scene.seal(*key, frame, as_bytes(payload));
  scene.router.send_frame(neighbor, frame);
}

void send_junk_report(Scene& scene, RouterId neighbor) {
  Route route = random_walk(scene, neighbor);
  std::ranges::reverse(route);
  Buffer frame;
  wire::put_route(frame, wire::FrameKind::kReport, route);
  append(frame, as_bytes(scene.dice.junk(scene.dice.below(64))));
  scene.router.send_frame(neighbor, frame);
}

// Each of these is a new write for every router: `clean` in each version, from an ever earlier epoch.
pb::Control next_clean_verdict(Scene& scene, RouterId neighbor, uint32_t turn) {
  constexpr uint32_t kEpochs = limits::kRecordHorizon - limits::kDelta - 1;
  const uint32_t version = std::min(2 + 2 * (turn / kEpochs), kLastCleanVersion);
  return link_verdict(scene, neighbor, version, scene.epoch() + limits::kRecordHorizon - 1 - turn % kEpochs);
}

Route random_segment(Scene& scene, RouterId neighbor) {
  Route segment = random_walk(scene, neighbor);
  segment.resize(std::min<size_t>(segment.size(), scene.gang.me().certificate.max_adjacent() + 2));
  return segment;
}

// The far end must find room for a new segment, and sign an answer.
pb::Control idle_opening(Scene& scene, RouterId neighbor) {
  pb::Summary opening = blank_opening(scene, random_segment(scene, neighbor));
  opening.set_blind(true);
  return as_exchange(scene, opening);
}

// The most that an author may have every router store, and keep out of its path searches.
void fill_slots(Scene& scene) {
  const auto neighbors = scene.correct_neighbors();
  for (uint32_t slot = 0; slot < limits::kSlots && !neighbors.empty(); ++slot) {
    const Route segment = random_segment(scene, scene.dice.pick(neighbors));
    scene.broadcast(declaration(scene, segment, slot, proper_epoch(scene), std::string(100, 'x')));
  }
}

}  // namespace

void Flood::on_poll(Scene& scene) {
  if (slots_.due(scene.now)) fill_slots(scene);
  if (!batch_.due(scene.now)) return;
  const pb::Signed advertisement = scene.gang.sign(all_links_up(scene));
  for (const RouterId neighbor : scene.correct_neighbors()) {
    spray_route(scene, neighbor);
    send_junk_report(scene, neighbor);
    for (const std::string& message : make_batch(scene, neighbor, advertisement)) {
      if (!scene.router.send_control(neighbor, as_bytes(message))) break;
    }
  }
  ++batches_;
}

std::vector<std::string> Flood::make_batch(Scene& scene, RouterId neighbor, const pb::Signed& advertisement) {
  pb::Control announcement = as_control(advertisement);
  pb::Control verdict = next_clean_verdict(scene, neighbor, batches_);
  pb::Control trace = idle_trace(scene, neighbor, invent_header(scene, random_walk(scene, neighbor)));
  pb::Control opening = idle_opening(scene, neighbor);
  pb::Control request;
  request.set_certificate_request(number(neighbor));
  pb::Control inventory;  // an empty one asks for all that the neighbour knows
  inventory.mutable_inventory();

  std::vector<std::string> batch{scene.dice.junk(scene.dice.below(1000))};
  for (const auto* message : {&announcement, &verdict, &trace, &opening, &request, &inventory}) {
    batch.push_back(message->SerializeAsString());
  }
  announcement.mutable_advertisement()->mutable_body()->append("\x18\xff\xff\xff\xff\xff\xff\xff\xff\x7f");  // newest
  verdict = link_verdict(scene, neighbor, kLossyForGood, proper_epoch(scene));
  spoil(scene, *verdict.mutable_record()->mutable_declared()->mutable_declaration());
  spoil(scene, *trace.mutable_trace()->mutable_statement());
  for (const auto* message : {&announcement, &verdict, &trace}) {
    batch.insert(batch.end(), kSpoiledResends, message->SerializeAsString());
  }
  for (size_t last = batch.size() - 1; last > 0; --last) std::swap(batch[last], batch[scene.dice.below(last + 1)]);
  return batch;
}

}  // namespace tallymesh::attack
