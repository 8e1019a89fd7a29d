// A router on a trace's way back can leave off the last statements, so that the trouble seems to lie far beyond it.
#include "control/audit/witness.h"
#include "hostile/sketch.h"

namespace tallymesh::attack {
namespace {

// A ladder of twelve rungs from s to t. x is a hub, and the shortest way from s onto each of the first five.
Sketch ladder_with_a_hub() {
  Sketch map;
  for (const char* side : {"a", "b"}) {
    map.line({"s", nth(side, 1)}, "cost: 100, delay_ms: 1").line({nth(side, 12), "t"});
    for (int rung = 1; rung < 12; ++rung) map.line({nth(side, rung), nth(side, rung + 1)});
    for (int rung = 1; rung <= 5; ++rung) map.line({"x", nth(side, rung)});
  }
  for (int rung = 1; rung <= 12; ++rung) map.line({nth("a", rung), nth("b", rung)});
  return map.line({"s", "x"});
}

// It withholds the reports, so that the ingress asks about packets that have arrived. Of those that it has dropped it
// says nothing.
ON_THREE_SEEDS_WITH_A_CONTROL(ADropperThatCutsTracesShortFarAway);
TEST_P(ADropperThatCutsTracesShortFarAway, IsLeftForGood) {
  const Sketch map = ladder_with_a_hub();
  RogueRun run({map["x"]}, map.scenario(seed(), R"(
duration_s: 100
protocol: {k: 2, max_compromised: 2}
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: s, to: t, pps: 50}]})"));
  const auto is_picked = [](const wire::RouteHeader& header) { return header.sequence % 40 == 20; };
  size_t cuts = 0;
  run.wait(5s);
  run.on_transit = [&](Scene&, const wire::Packet& packet) { return !is_picked(packet.header); };
  run.on_report = [](Scene&, Bytes) { return false; };
  run.on_control_in = [&](const pb::Control& message) {
    const auto subject = audit::Subject::read(pb::MISSING, as_bytes(message.trace().subject()), map["x"]);
    return !message.has_exchange() && !(subject && is_picked(subject->header));
  };
  run.on_control_out = [&](pb::Control& message) {
    const int statements = message.testimony().statements_size();
    if (!plays() || statements < 7) return;
    message.mutable_testimony()->mutable_statements()->DeleteSubrange(statements - 3, 3);
    ++cuts;
  };
  const Outcome outcome = run.finish();
  EXPECT_EQ(cuts > 0, plays());
  EXPECT_GT(loss_between(outcome, 5, 10), 0);
  EXPECT_EQ(loss_between(outcome, 35, 99), 0);
  EXPECT_THAT(sound_exclusions(outcome), testing::IsEmpty());
}

}  // namespace
}  // namespace tallymesh::attack
