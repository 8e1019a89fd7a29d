// What a router that has just been pardoned gains by its young sessions.
#include <gmock/gmock.h>

#include "attack/rogue.h"

namespace tallymesh::attack {
namespace {

// m2 alters every packet for 30 s. It lets only every fifth opening through, and resets a link before each of those.
TEST(APardonedRouter, CannotMakeHalfAMinuteOfLiesPassForTwoStrikes) {
  RogueRun run(route({"m2"}), scenario::parse_scenario(R"(
duration_s: 130
topology:
  routers: [{name: m0}, {name: m1}, {name: m2}, {name: m3}, {name: m4}]
  links:
    - {ends: [m0, m1], cost: 1, delay_ms: 3}
    - {ends: [m1, m2], cost: 1, delay_ms: 3}
    - {ends: [m2, m3], cost: 1, delay_ms: 3}
    - {ends: [m3, m4], cost: 1, delay_ms: 3}
protocol: {k: 1, max_compromised: 1}
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: m0, to: m4, pps: 200, size: 200}]}
events: [{at_s: 20, pardon: [m2]}])"));
  run.wait(25s);
  MeshTime now;
  run.act([&](Scene& scene) { now = scene.router.packet_time(); });
  run.wait(limits::kSummaryInterval - now.time_since_epoch() % limits::kSummaryInterval + 100ms);
  const Duration start = run.now();
  const auto is_between = [&](Duration from, Duration to) {
    return start + from <= run.now() && run.now() < start + to;
  };
  run.on_transit = [&](Scene& scene, const wire::Packet& packet) {
    if (!is_between(0s, 29800ms) || packet.payload.empty()) return true;
    Buffer bytes(packet.bytes.begin(), packet.bytes.end());
    bytes.back() ^= 1;
    scene.router.send_frame(id("m3"), bytes);
    return false;
  };
  run.on_control_in = [&](const pb::Control& message) {
    return !message.has_trace() && !(message.has_exchange() && (is_between(7s, 21s) || is_between(24500ms, 34s)));
  };
  const auto reset_link = [&](Duration at, const char* neighbor) {
    run.wait(start + at - run.now());
    run.act([&](Scene& scene) { scene.router.reset_link(id(neighbor)); });
  };
  reset_link(16s, "m3");
  reset_link(31s, "m1");
  const auto verdicts = run.finish().verdicts();
  EXPECT_THAT(verdicts, testing::Contains(testing::HasSubstr("m2")));
}

}  // namespace
}  // namespace tallymesh::attack
