// Attackers that play with the epochs that their own records name.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "attack/rogue.h"

namespace tallymesh::attack {
namespace {

// When the rogue's clock is next this far into a second.
void act_at(RogueRun& run, Duration moment, const std::function<void(Scene&)>& action) {
  for (bool has_acted = false; !has_acted;) {
    run.act([&](Scene& scene) {
      const Duration into_second = scene.router.mesh_time().time_since_epoch() % 1s;
      has_acted = into_second > moment && into_second < moment + 50ms;
      if (has_acted) action(scene);
    });
  }
}

pb::Control confession(Scene& scene, Epoch epoch) {
  pb::Statement says = claim_of_passing(scene, id("m2"), "any stamp");
  says.clear_passed();
  pb::Control message;
  message.mutable_record()->set_epoch(epoch);
  *message.mutable_record()->mutable_accusation()->add_statements() = scene.gang.sign(says);
  *message.mutable_record()->mutable_accusation()->add_certificates() = scene.gang.me().envelope;
  return message;
}

// m2 boots with a clock that is a little ahead. The epoch is within its horizon and beyond that of all its neighbours,
// which give the accusation an earlier one.
TEST(ARedaterThatConfessesAtTheEdgeOfOneRoutersHorizon, SplitsNoEpoch) {
  RogueRun run("m3",
               {.duration_s = 36,
                .background_pps = 0,
                .network = "clock_skew_ms: 0",
                .events = {"{at_s: 1, clock_step: {routers: [m2], by_ms: 250}}", "{at_s: 2, crash: [m2], for_s: 1}"}});
  run.wait(10s);
  act_at(run, 850ms,
         [](Scene& scene) { scene.send(id("m2"), confession(scene, scene.epoch() + 1 + limits::kRecordHorizon)); });
  const Outcome outcome = run.finish();
  EXPECT_THAT(outcome.blame(), testing::ElementsAre("convicted:m3"));
  EXPECT_TRUE(outcome.keeps_the_promises());
}

// The rogue has a link to each of many routers, which all reach the far side over the one link from `near` to `far`.
scenario::Scenario funnel(int spokes) {
  std::string routers = "{name: rogue}, {name: near}, {name: far}, {name: end}";
  std::string links = "{ends: [near, far], cost: 1, delay_ms: 2}, {ends: [far, end], cost: 1, delay_ms: 2}";
  for (int spoke = 0; spoke < spokes; ++spoke) {
    routers += fmt::format(", {{name: r{}}}", spoke);
    for (const char* hub : {"rogue", "near"}) {
      links += fmt::format(", {{ends: [r{}, {}], cost: 1, delay_ms: 2}}", spoke, hub);
    }
  }
  return scenario::parse_scenario(fmt::format(R"(
duration_s: 36
topology: {{routers: [{}], links: [{}]}}
protocol: {{k: 1, max_compromised: 1}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, customer: acme, from: r0, to: end, pps: 50}}]}})",
                                              routers, links));
}

// Each version of each register, from each epoch in turn, is news that every router verifies, stores and passes on.
// Meanwhile it asks questions that would wait behind all that.
TEST(AnAntedaterThatSignsEveryVersionForEveryEpoch, HoldsUpNoCorrectLink) {
  const Route way{RouterId{0}, RouterId{4}, RouterId{1}, RouterId{2}, RouterId{3}};
  RogueRun run({way.front()}, funnel(20));
  run.wait(kAttackTime);
  constexpr uint32_t kEpochs = limits::kRecordHorizon - 1;
  run.on_poll = [&, turn = 0U, pace = Ticker(15ms)](Scene& scene) mutable {
    if (!pace.due(scene.now)) return;  // any faster, and one write to the disk would cover several
    const uint32_t version = 1 + turn / kEpochs;
    const Epoch epoch = scene.epoch() + kEpochs - turn++ % kEpochs;
    if (version > kLossyForGood) return;
    for (const RouterId neighbor : scene.router.neighbors_up()) {
      scene.send(neighbor, link_verdict(scene, neighbor, version, epoch));
    }
  };
  for (int turn = 0; turn < 40; ++turn) {
    const std::string stamp = run.send_packet(way);
    run.wait(400ms);
    run.ask(stamp);
  }
  const Outcome outcome = run.finish();
  EXPECT_TRUE(outcome.keeps_the_promises());
  EXPECT_EQ(outcome.failures_of_correct_links(), 0);
  EXPECT_GE(outcome.epochs_sealed_since(26), 8);
}

// It hands one neighbour so many corrections that passing them all on would take longer than agreement allows. Only the
// last, by arrival and by key, excludes anything.
TEST(AnAntedaterThatCorrectsAllItsVerdictsAtOnce, SplitsNoEpoch) {
  constexpr RouterId kConfidant{4};
  constexpr RouterId kLast{9};
  RogueRun run({RouterId{0}}, funnel(36));
  const auto sign_all = [&](Scene& scene, Epoch epoch) {
    for (const RouterId neighbor : scene.router.neighbors_up()) {
      for (uint32_t version = 1; version <= kLastCleanVersion; ++version) {
        scene.send(kConfidant, link_verdict(scene, neighbor, version, epoch));
      }
    }
    scene.send(kConfidant, link_verdict(scene, kLast, kLossyForGood, epoch));
  };
  run.wait(kAttackTime);
  run.act([&](Scene& scene) { sign_all(scene, scene.epoch() + limits::kRecordHorizon - 1); });
  run.wait(11s);  // until the early records have all been offered again
  act_at(run, 400ms, [&](Scene& scene) { sign_all(scene, scene.epoch() + 1); });
  const Outcome outcome = run.finish();
  EXPECT_THAT(outcome.verdicts(), testing::Contains("lossy:rogue:r5"));
  EXPECT_GE(outcome.epochs_sealed_since(20), 16) << "all but those that the corrections came late for";
  EXPECT_TRUE(outcome.keeps_the_promises());
}

}  // namespace
}  // namespace tallymesh::attack
