#include "attack/libel.h"

#include <algorithm>

#include "attack/forgery.h"
#include "base/segments.h"
#include "control/audit/short_answer.h"

namespace tallymesh::attack {
namespace {

constexpr size_t kKept = 8;
constexpr uint32_t kTooMany = 1'000'000;  // packets, for anyone to have sent
constexpr int kAttemptsAtASegment = 16;

template <typename Thing>
void keep(std::deque<Thing>& things, const Thing& thing) {
  things.push_back(thing);
  if (things.size() > kKept) things.pop_front();
}

void accuse(Scene& scene, const pb::Signed& opening, const pb::Signed& answer) {
  pb::Control message;
  message.mutable_record()->set_epoch(proper_epoch(scene));
  pb::Accusation& accusation = *message.mutable_record()->mutable_accusation();
  *accusation.add_summaries() = opening;
  *accusation.add_summaries() = answer;
  const auto says = wire::peek<pb::Summary>(opening).value_or(pb::Summary());
  for (const uint32_t router : says.route()) {
    if (const pb::Signed* certificate = scene.router.certificate_of(static_cast<RouterId>(router))) {
      *accusation.add_certificates() = *certificate;
    }
  }
  scene.broadcast(message);
}

// It would accuse the segment, if the segment's other end had signed it.
pb::Summary damning_answer(const pb::Signed& opening) {
  pb::Summary answer = wire::peek<pb::Summary>(opening).value_or(pb::Summary());
  std::ranges::reverse(*answer.mutable_route());
  std::ranges::reverse(*answer.mutable_generations());
  answer.set_after(wire::digest_of(opening));
  answer.clear_arrived();
  answer.mutable_arrived()->add_packets(kTooMany);
  answer.mutable_arrived()->add_sums(0);
  return answer;
}

// Whoever has seen an opening can restore its short answer.
pb::Signed as_signed(const pb::Signed& envelope, const std::deque<pb::Signed>& earlier) {
  auto answer = verdict::Summary::read(envelope);
  if (!answer || !audit::is_short(*answer)) return envelope;
  for (const pb::Signed& one : earlier) {
    const auto opening = verdict::Summary::read(one);
    if (!opening || opening->is_answer() || opening->route() != reversed(answer->route()) ||
        opening->says.first() != answer->says.first())
      continue;
    audit::restore(*answer, *opening);
    break;
  }
  return answer->envelope;
}

}  // namespace

void Libel::overhear(const pb::Control& message) {
  if (message.has_exchange()) keep(summaries_, as_signed(message.exchange().summary(), summaries_));
  if (message.record().has_accusation()) keep(accusations_, message.record().accusation());
}

void Libel::forge(Scene& scene, RouterId victim) {
  Route sound{victim};
  atlas_.extend(scene, sound, 3);
  const pb::Signed invented = scene.gang.sign(blank_opening(scene, sound));
  accuse(scene, invented, scene.gang.sign(damning_answer(invented)));
  if (!summaries_.empty()) {
    const pb::Signed& real = scene.dice.pick(summaries_);
    pb::Signed edited = summaries_.back();
    accuse(scene, real, edited);  // spliced from two exchanges
    edited.set_body(damning_answer(real).SerializeAsString());
    accuse(scene, real, edited);
    accuse(scene, real, scene.gang.sign(damning_answer(real)));
  }
  // Real accusations, each many times over, as the grounds for convicting the victim.
  pb::Control message;
  message.mutable_record()->set_epoch(proper_epoch(scene));
  pb::Finding& finding = *message.mutable_record()->mutable_finding();
  finding.add_routers(number(victim));
  for (size_t i = 0; i < kKept && !accusations_.empty(); ++i) {
    pb::Accusation& ground = *finding.add_accusations() = accusations_[i % accusations_.size()];
    for (int signer = ground.certificates_size(); signer < ground.statements_size(); ++signer) {
      const auto says = wire::peek<pb::Statement>(ground.statements(signer)).value_or(pb::Statement());
      const pb::Signed* certificate = scene.router.certificate_of(static_cast<RouterId>(says.signer()));
      *ground.add_certificates() = certificate ? *certificate : pb::Signed();
    }
  }
  scene.broadcast(message);
}

void Libel::contradict(Scene& scene, RouterId victim) {
  if (const Route segment = segment_with(scene, victim); !segment.empty()) {
    pb::Summary opening = blank_opening(scene, segment);
    opening.mutable_arrived()->add_packets(kTooMany);
    opening.mutable_arrived()->add_sums(0);
    scene.send(segment[1], as_exchange(scene, opening));
  }
  // From the last slot down, as the first ones are for its links.
  if (const Route segment = segment_with(scene, victim); !segment.empty() && slots_used_ < limits::kSlots / 2) {
    scene.broadcast(declaration(scene, segment, limits::kSlots - ++slots_used_, proper_epoch(scene), "packets lost"));
  }
}

Route Libel::segment_with(Scene& scene, RouterId victim) {
  const size_t longest = scene.gang.me().certificate.max_adjacent() + 2;
  for (int attempt = 0; attempt < kAttemptsAtASegment; ++attempt) {
    Route segment{scene.gang.self()};
    atlas_.extend(scene, segment, 3 + scene.dice.below(longest - 2));
    if (segment.size() >= 3 && std::ranges::count(segment, victim) > 0) return segment;
  }
  return {};
}

}  // namespace tallymesh::attack
