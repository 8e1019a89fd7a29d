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
  std::map<Epoch, std::set<double>> times;
  for (const auto& [t, event] : outcome.events("epoch")) times[event.epoch()].insert(t);
  EXPECT_EQ(std::ranges::count_if(times, [](auto& one) { return *one.second.rbegin() - *one.second.begin() > 1; }), 0);
  EXPECT_GT(outcome.epochs_sealed_since(1460), 5);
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
