// A mesh whose clocks go back meets its epochs again, and a liar only says so.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

scenario::Scenario load(const std::string& name) {
  return scenario::load_scenario(TALLYMESH_SOURCE_DIR "/tests/hostile/scenarios/" + name + ".yaml");
}

// Those that were sealed with two different sets, by two routers or by two lives of one.
size_t epochs_in_dispute(const Outcome& outcome) {
  std::map<Epoch, std::set<std::string>> sets;
  for (const auto& [t, event] : outcome.events("epoch")) sets[event.epoch()].insert(event.excluded());
  return std::ranges::count_if(sets, [](const auto& entry) { return entry.second.size() > 1; });
}

size_t epochs_sealed_at_two_times(const Outcome& outcome) {
  std::map<Epoch, std::set<double>> times;
  for (const auto& [t, event] : outcome.events("epoch")) times[event.epoch()].insert(t);
  return std::ranges::count_if(times, [](auto& one) { return *one.second.rbegin() - *one.second.begin() > 1; });
}

// `tail` hangs on one link, so it has all but one attestation at second hand.
scenario::Scenario triangle_with_a_tail(int duration_s, const std::string& events) {
  Sketch map;
  map.line({"tail", "a", "b", "c", "a"}, "cost: 1, delay_ms: 2");
  return map.scenario(1, fmt::format(R"(
duration_s: {}
protocol: {{k: 1, max_compromised: 2}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, from: a, to: b, pps: 1}}]}}
events: [{}])",
                                     duration_s, events));
}

TEST(ARouterWithAnEmptyDiskInAMeshWhoseClocksWentBack, SealsNoEpochASecondTime) {
  EXPECT_EQ(epochs_in_dispute(play(load("empty-disk-seals-twice"))), 0);
}

// The survivor restarts too, so it has the proof from its disk.
TEST(AMeshThatGoesBackTwelveMinutesAndKeepsOneDisk, SealsNoEpochAgain) {
  const Outcome outcome = play(triangle_with_a_tail(1470, R"(
    {at_s: 730, clock_step: {routers: [a, b, c], by_ms: -720000}},
    {at_s: 730, crash: [a, b, c], for_s: 1, disk: empty},
    {at_s: 730, crash: [tail], for_s: 2.5})"));
  EXPECT_EQ(epochs_sealed_at_two_times(outcome), 0);
  EXPECT_GT(outcome.epochs_sealed_since(1460), 5);
}

// Nothing has been attested yet, so the others have only the survivor's word, which a liar could give too.
TEST(AMeshThatGoesBackBeforeItsFirstProofAndKeepsOneDisk, SealsNoEpochAgain) {
  scenario::Scenario scenario = triangle_with_a_tail(82, R"(
    {at_s: 38, clock_step: {routers: [a, b, c, tail], by_ms: -34000}},
    {at_s: 38, crash: [a, b, c], for_s: 1, disk: empty},
    {at_s: 38, crash: [tail], for_s: 1})");
  scenario.protocol.requires_ntp = false;
  const Outcome outcome = play(scenario, kAgreement);
  EXPECT_EQ(epochs_sealed_at_two_times(outcome), 0);
  EXPECT_GT(outcome.epochs_sealed_since(60), 17) << "it is past them at second 52";
}

// How often the routers, all together, sealed the epoch that they sealed most often.
size_t most_seals_when_no_disk_is_kept(bool requires_ntp, bool has_operator = true) {
  scenario::Scenario scenario = triangle_with_a_tail(67, R"(
    {at_s: 42, clock_step: {routers: [a, b, c, tail], by_ms: -37000}},
    {at_s: 42, crash: [a, b, c, tail], for_s: 1, disk: empty})");
  scenario.protocol.requires_ntp = requires_ntp;
  std::map<Epoch, size_t> seals;
  const Outcome outcome =
      has_operator ? play(scenario, kAgreement) : Outcome(sim::Simulation(scenario, {.has_operator = false}).finish());
  for (const auto& [t, event] : outcome.events("epoch")) ++seals[event.epoch()];
  return std::ranges::max_element(seals, {}, [](const auto& sealed) { return sealed.second; })->second;
}

TEST(AMeshThatGoesBackAndKeepsNoDisk, SealsNoEpochAgain) { EXPECT_LE(most_seals_when_no_disk_is_kept(true), 4); }

TEST(AMeshThatGoesBackAndKeepsNoDisk, SealsNoEpochAgainThoughItDoesWithoutNtp) {
  EXPECT_LE(most_seals_when_no_disk_is_kept(false, /*has_operator=*/false), 4);
}

// It sees just what a new mesh would.
TEST(AMeshThatGoesBackAndKeepsNoDisk, SealsNoEpochAgainThoughTheOperatorResumesItByThatTime) {
  const size_t seals = most_seals_when_no_disk_is_kept(false);
  known_bug("empty-disk-seals-twice", [&] { EXPECT_LE(seals, 4); });
}

TEST(AMeshWhoseClocksWentBack, GoesOnSealing) { EXPECT_GT(play(load("clock-step-back")).epochs_sealed_since(660), 0); }

TEST(AMeshWhoseClocksWentBack, StillEndsAProbation) {
  const Outcome outcome = play(load("clock-step-back"));
  ASSERT_THAT(outcome.verdicts(), testing::Contains("unstable:b:c"));
  EXPECT_GT(outcome.events("readmitted").size(), 0);
}

// No disk shows that time to be wrong, so the mesh keeps it, and the verdict is dated an hour ahead.
TEST(AMeshWhoseClocksWentBackToBeforeItsFirstEpoch, StillEndsAProbationAndBlamesNoAuthor) {
  scenario::Scenario scenario = load("clock-step-back");
  scenario.duration = 700s;
  std::ranges::find(scenario.events, scenario::Event::Kind::kClockStep, &scenario::Event::kind)->step = -1h;
  scenario.protocol.requires_ntp = false;
  const Outcome outcome = play(scenario);
  EXPECT_THAT(outcome.verdicts(), testing::ElementsAre("unstable:b:c"));
  EXPECT_EQ(outcome.events("readmitted").size(), 5);
}

// The only disk that knows better is outvoted.
TEST(AMeshThatGoesBackWithMostOfItsDisksEmpty, GoesOnSealing) {
  scenario::Scenario scenario = triangle_with_a_tail(170, R"(
    {at_s: 110, clock_step: {routers: [a, b, c], by_ms: -100000}},
    {at_s: 110, crash: [a, b, c], for_s: 1, disk: empty},
    {at_s: 110, crash: [tail], for_s: 2.5})");
  scenario.protocol.requires_ntp = false;
  EXPECT_GT(play(scenario, kAgreement).epochs_sealed_since(140), 0);
}

// It shows every attestation that it has seen, old and new, and says that all beyond them is spent too.
TEST(ALiarThatReplaysTrueAttestations, StopsNoSealing) {
  RogueRun run("m3", {.f = 1, .duration_s = 110, .background_pps = 0});
  std::deque<pb::Signed> seen;
  run.on_control_in = [&](const pb::Control& message) {
    if (message.has_attestation()) seen.push_back(message.attestation());
    if (seen.size() > 6) seen.pop_front();
    return true;
  };
  pb::Control word;
  for (const Epoch bound : {Epoch{0}, UINT32_MAX}) word.mutable_spent()->add_bounds(bound);
  for (int second = 0; second < 100; ++second, run.wait(980ms)) {
    pb::Control proof;
    proof.mutable_proof()->mutable_attestations()->Add(seen.begin(), seen.end());
    run.act([&](Scene& scene) { scene.broadcast(proof), scene.broadcast(word); });
  }
  ASSERT_FALSE(seen.empty());
  EXPECT_GE(run.finish().epochs_sealed_since(40), 68);
}

}  // namespace
}  // namespace tallymesh::attack
