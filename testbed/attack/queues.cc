#include "attack/queues.h"

#include <set>

#include "dataplane/count/segment_counters.h"

namespace tallymesh::attack {
namespace {

constexpr int kPadding = 117;              // sums: about as many as the largest real summary has
constexpr double kSummaryBytes = 620;      // with those
constexpr double kOwnLoad = 0.8;           // of the attacker's link, which must not overflow first
constexpr double kSummariesPerSecond = 4;  // the guess at what a router relays for one segment
constexpr size_t kMostFeeders = 14;        // of one link: enough to fill it
constexpr size_t kSignatureBytes = 64;

pb::Control padded_summary(Scene& scene, const Route& segment, bool is_answer) {
  pb::Summary says;
  for (const RouterId router : segment) {
    says.add_route(number(router));
    says.add_generations(1);
  }
  says.set_first(count::interval_of(scene.router.packet_time() - 2s) - 1);
  says.set_intervals(1);
  if (is_answer) says.set_after("x");
  says.mutable_sent()->mutable_sums()->Resize(kPadding, 1);
  pb::Control message;
  message.mutable_exchange()->mutable_summary()->set_body(says.SerializeAsString());
  message.mutable_exchange()->mutable_summary()->set_signature(std::string(kSignatureBytes, 'x'));
  return message;
}

}  // namespace

// Each segment has an opening, and then an answer.
void Chatter::on_poll(Scene& scene) {
  if (outlets_.empty()) plan(scene);
  const double elapsed = stopwatch_.lap(scene.now);
  for (auto& [neighbor, outlet] : outlets_) {
    const double most = kOwnLoad * atlas_.bytes_per_second(scene, scene.gang.self(), neighbor) / kSummaryBytes;
    outlet.owed += elapsed * std::min(most, kSummariesPerSecond * static_cast<double>(outlet.segments.size()));
    for (; outlet.owed >= 1; outlet.owed -= 1, ++outlet.sent) {
      const Route& segment = outlet.segments[outlet.sent / 2 % outlet.segments.size()];
      scene.send(neighbor, padded_summary(scene, segment, outlet.sent % 2 == 1));
    }
  }
}

void Chatter::plan(Scene& scene) {
  const auto own = atlas_.neighbors(scene, scene.gang.self());
  Route lasts(attack_.victims.begin() + 1, attack_.victims.end());  // before the target
  for (const RouterId one : atlas_.neighbors(scene, attack_.victims.at(0))) {
    if (static_cast<double>(lasts.size()) < attack_.effort && holds(own, one) && !holds(lasts, one))
      lasts.push_back(one);
  }
  for (const RouterId last : lasts) plan_through(scene, last, lasts);
  for (auto& [neighbor, outlet] : outlets_) {
    auto& segments = outlet.segments;
    for (size_t left = segments.size(); left > 1; --left)
      std::swap(segments[left - 1], segments[scene.dice.below(left)]);
  }
}

// The segments of five routers that hold the attacker, and later the link from `last` to the target.
void Chatter::plan_through(Scene& scene, RouterId last, const Route& lasts) {
  const RouterId self = scene.gang.self();
  const RouterId target = attack_.victims.at(0);
  const auto befores = atlas_.neighbors(scene, self);
  const auto beyonds = atlas_.neighbors(scene, target);
  auto feeders = atlas_.neighbors(scene, last);
  std::erase_if(feeders, [&](RouterId one) { return !holds(befores, one) || one == target || holds(lasts, one); });
  feeders.resize(std::min(feeders.size(), kMostFeeders));
  for (const RouterId feeder : feeders) {
    for (const RouterId beyond : beyonds) add(feeder, {self, feeder, last, target, beyond});
    for (const RouterId before : befores) add(feeder, {before, self, feeder, last, target});
  }
  if (!holds(befores, last)) return;
  for (const RouterId beyond : beyonds) {
    for (const RouterId before : befores) add(last, {before, self, last, target, beyond});
  }
}

void Chatter::add(RouterId outlet, Route segment) {
  const bool has_no_loop = std::set(segment.begin(), segment.end()).size() == segment.size();
  if (has_no_loop) outlets_[outlet].segments.push_back(std::move(segment));
}

bool Impostor::on_control_in(Scene&, RouterId, const pb::Control& message) {
  return !message.has_trace() || message.trace().question() != pb::SURPLUS;
}

void Impostor::on_poll(Scene& scene) {
  const Route ahead(std::ranges::find(route_, scene.gang.self()), route_.end());
  if (ahead.size() < 2) return;
  owed_bytes_ += stopwatch_.lap(scene.now) * atlas_.bytes_per_second(scene, ahead[0], ahead[1]);
  for (Barrage barrage(scene, ahead[1]); owed_bytes_ > 0;) {
    const auto kind = scene.dice.chance(attack_.rate) ? wire::Class::kExpedited : wire::Class::kOrdinary;
    const Buffer probe = unsealed_junk(scene, route_, wire::run_id(1, kind), ++sent_, 0);
    owed_bytes_ -= static_cast<double>(probe.size());
    barrage.add(probe);
  }
}

}  // namespace tallymesh::attack
