// Two tricks by which a dropper might get no verdict at all.
#include "hostile/sketch.h"
#include "wire/report.h"

namespace tallymesh::attack {
namespace {

constexpr std::string_view kOneStreamFromAToZ =
    "traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: a, to: z, pps: 300}]}";

ON_THREE_SEEDS_WITH_A_CONTROL(ADropperThatShowsASavedCertificateEveryFewSeconds);

TEST_P(ADropperThatShowsASavedCertificateEveryFewSeconds, IsExcluded) {
  Sketch map;
  map.line({"a", "b", "rogue", "c", "z"});
  const scenario::Scenario scenario = map.scenario(seed(), fmt::format("duration_s: 45\n{}", kOneStreamFromAToZ));
  const scenario::Plan plan(scenario);
  RogueRun run({map["rogue"]}, scenario);
  run.on_summary = [](pb::Summary&) {};
  run.wait(10s);
  run.on_transit = [](Scene& scene, const wire::Packet& packet) {
    if (scene.dice() % 2 == 0) return true;
    scene.router.note_loss(packet, pb::Statement::REFUSED);
    return false;
  };
  RouterConfig config = plan.config(plan.topology().find("rogue").value());
  pb::Certificate says = wire::peek<pb::Certificate>(config.certificate).value();
  for (; plays() && run.now() < 42s; run.wait(2500ms)) {
    says.set_serial(says.serial() + 1);
    config.certificate = wire::certify(says, plan.operator_key());
    ASSERT_EQ(run.router("rogue").reconfigure(config), "");
  }
  const Outcome outcome = run.finish();
  EXPECT_LT(excluded_at(outcome, "a", "rogue", {"a", "b", "rogue", "c", "z"}), 40);
  EXPECT_THAT(sound_exclusions(outcome), testing::IsEmpty());
}

// With so many idle routers. Above 64 in all, reports take their short form.
class ADropperThatForgesANoteOnEveryReport : public testing::TestWithParam<int> {};

TEST_P(ADropperThatForgesANoteOnEveryReport, IsAccused) {
  Sketch map;
  map.line({"a", "b", "rogue", "c", "z"}).line({"a", "i0", "z"}, "cost: 50, delay_ms: 5");
  for (int idle = 1; idle <= GetParam(); ++idle) map.line({nth("i", (idle - 1) / 6), nth("i", idle)});
  RogueRun run({map["rogue"]}, map.scenario(1, fmt::format("duration_s: 12\n{}", kOneStreamFromAToZ)));
  run.wait(6s);
  run.on_transit = [](Scene& scene, const wire::Packet&) { return scene.dice() % 50 != 0; };
  run.on_report = [&](Scene& scene, Bytes frame) {
    const wire::Report report = wire::Report::parse(frame).value();
    const size_t position = report.route.position_of(map["rogue"]).value();
    Buffer noted(frame.begin(), frame.end());
    report.add_note(noted, {static_cast<uint8_t>(position + 1)}, scene.key_shared_with(map["a"]).value());
    return !scene.router.send_frame(report.route[position - 1], noted);
  };
  EXPECT_THAT(run.finish().verdicts(), testing::Contains(testing::MatchesRegex("accused:.*rogue.*")));
}

INSTANTIATE_TEST_SUITE_P(Among, ADropperThatForgesANoteOnEveryReport, testing::Values(4, 64));

}  // namespace
}  // namespace tallymesh::attack
