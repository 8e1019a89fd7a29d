// Attackers that play with the epochs that their own records name.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "attack/rogue.h"
#include "control/ledger/record.h"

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
    std::string header;
    run.act([&](Scene& scene) {  // its sends fail once its neighbours have shut it out
      const Buffer frame = seal_packet(scene, way);
      header = as_text(wire::Packet::parse(frame).value().header.bytes);
      scene.router.send_frame(way[1], frame);
    });
    run.wait(400ms);
    run.ask(header);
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
  EXPECT_THAT(outcome.verdicts(), testing::Contains("lossy:rogue"));
  EXPECT_GE(outcome.epochs_sealed_since(20), 16) << "all but those that the corrections came late for";
  EXPECT_TRUE(outcome.keeps_the_promises());
}

// One record a second, in slots that have rested, and each just in time for its neighbours but too late for the rest.
TEST(ALateAuthorThatKeepsWithinItsSlots, StopsNoSealingForLong) {
  RogueRun run("m1", {.duration_s = 45, .background_pps = 0, .network = "clock_skew_ms: 0, jitter_ms: 20"});
  run.wait(kAttackTime);
  for (uint32_t turn = 0; turn < 36; ++turn) {
    act_at(run, 930ms, [&](Scene& scene) {
      const Route segment = route({"m1", "m2", turn % 2 ? "n2" : "s2"});
      scene.broadcast(declaration(scene, segment, turn % limits::kSlots, scene.epoch() + 1, ""));
    });
    run.wait(500ms);
  }
  const Outcome outcome = run.finish();
  EXPECT_TRUE(outcome.keeps_the_promises());
  EXPECT_GE(outcome.epochs_sealed_since(15), 27);
}

size_t stored_at(const Outcome& outcome, std::string_view router) {
  const auto& events = outcome.records().events.at(std::string(router));
  return std::ranges::count_if(events, [](const auto& row) { return row.event.event() == "stored"; });
}

// Every half minute since long ago has a version for each slot, so each record outranks the last, and none is provably
// too many. It signs them with an accomplice's key, so that its neighbours cannot tell it from a correct relay.
// The accomplice's own router lifts the verdicts among them if it hears them, and is then a second source of records.
void expect_a_flooder_to_be_cut(bool does_accomplice_hear) {
  const int duration_s = does_accomplice_hear ? 90 : 60;  // its last lifting comes after a minute
  RogueRun run({id("m1"), id("m5")}, Arena{.duration_s = duration_s, .background_pps = 10}.scenario());
  run.wait(kAttackTime);
  run.on_control_in = [&](const pb::Control& message) {
    const auto says = wire::peek<pb::Declaration>(message.record().declared().declaration());
    return does_accomplice_hear || !says || says->segment().empty() || says->segment(0) != number(id("m5"));
  };
  std::set<std::string> liftings;  // of the made-up versions, which have no number
  run.on_control_out = [&](pb::Control& message) {
    const pb::Signed& envelope = message.record().declared().declaration();
    const auto says = wire::peek<pb::Declaration>(envelope);
    if (says && says->version() > 0 && says->segment_size() == 1 && says->segment(0) == number(id("m5")))
      liftings.insert(envelope.body());
  };
  run.on_poll = [&, turn = 0U, pace = Ticker(10ms)](Scene& scene) mutable {
    if (scene.gang.self() != id("m1") || !pace.due(scene.now)) return;
    const Gang::Identity& author = scene.gang.members().at(id("m5"));
    pb::Declaration says;
    says.add_segment(number(id("m5")));
    says.set_generation(1);
    says.set_slot(turn % limits::kSlots);
    says.set_epoch(limits::kSlotRest * (1 + turn++ / limits::kSlots));
    pb::Control message;
    pb::Record::Declared& declared = *message.mutable_record()->mutable_declared();
    *declared.add_certificates() = author.envelope;
    if (turn % 3 == 0) {
      says.add_segment(number(id("m6")));
      says.set_state(pb::Declaration::LOSSY);
      *declared.add_certificates() = *scene.router.certificate_of(id("m6"));
    }
    *declared.mutable_declaration() = wire::sign(says, author.key);
    scene.send(id("m0"), message);
  };
  for (int turn = 0; turn < 40; ++turn) {  // questions that would wait behind all that
    const std::string header = run.send_packet(route({"m1", "m0", "n0", "n1", "n2"}));
    run.wait(400ms);
    run.ask(header);
  }
  run.on_poll = nullptr;
  const Outcome outcome = run.finish();
  EXPECT_TRUE(outcome.keeps_the_promises());
  EXPECT_EQ(outcome.failures_of_correct_links(), 0);
  const auto& statuses = outcome.records().statuses;
  EXPECT_EQ(statuses.at("s4").exclusions_size(), statuses.at("m0").exclusions_size());
  EXPECT_EQ(statuses.at("s4").ledger_records(), statuses.at("m0").ledger_records()) << "what was held back has come";
  EXPECT_GE(stored_at(outcome, "m0"), 1000);
  EXPECT_LE(liftings.size(), does_accomplice_hear ? 2 * limits::kSlots : 0) << "each slot rests between them";
  EXPECT_LE(stored_at(outcome, "s4") - liftings.size(),
            2 * limits::kSlots + 54 * limits::kSlots / limits::kSlotRest + 6)
      << "a burst, one a second, and six complaints";
  EXPECT_GE(outcome.epochs_sealed_since(18), duration_s - 20);
}

TEST(AFlooderThatHandsOnAnAccomplicesPast, IsCutToOneRecordASecondAndSplitsNoEpoch) {
  expect_a_flooder_to_be_cut(/*does_accomplice_hear=*/false);
}

TEST(AFlooderThatHandsOnAnAccomplicesPast, IsCutSoTooWhileTheAccomplicesRouterLiftsThatPast) {
  expect_a_flooder_to_be_cut(/*does_accomplice_hear=*/true);
}

TEST(ABeggarThatAsksForEverythingAgainAndAgain, IsAnsweredOnce) {
  RogueRun run("m3", {.duration_s = 15, .background_pps = 0});
  std::string key;
  size_t answers = 0;
  run.wait(kAttackTime);
  run.on_control_in = [&](const pb::Control& message) {
    if (message.record().has_declared()) key = verdict::declaration_key(message.record().declared().declaration());
    answers += message.has_certificate() || message.has_advertisement() || message.has_record();
    return true;
  };
  run.act([](Scene& scene) { scene.send(id("m2"), link_verdict(scene, id("m2"), 1, proper_epoch(scene))); });
  run.wait(1s);
  ASSERT_FALSE(key.empty());
  answers = 0;
  for (int turn = 0; turn < 200; ++turn) {
    run.act([&](Scene& scene) {
      std::array<pb::Control, 3> requests;
      requests[0].mutable_inventory();
      requests[1].set_certificate_request(turn % 21);
      requests[2].set_record_request(key);
      for (const pb::Control& request : requests) scene.send(id("m2"), request);
    });
  }
  run.wait(3s);
  EXPECT_GE(answers, 1);
  EXPECT_LE(answers, 21 + 1);
}

TEST(AFlooder, IsShutOutByEachNeighbourAndComesBackAMinuteAfterItStops) {
  RogueRun run("n3", {.duration_s = 75, .victim_pps = 10, .background_pps = 0});
  run.wait(kAttackTime);
  run.act([](Scene& scene) {
    for (const RouterId neighbor : scene.router.neighbors_up()) {
      for (int junk = 0; junk < 1000; ++junk) scene.router.send_control(neighbor, as_bytes("\xff"));
    }
  });
  const auto links_up = [&] {
    const pb::Status status = run.router("n3").status(Router::Detail::kBrief);
    return std::ranges::count(status.neighbors(), "up", &pb::Neighbor::state);
  };
  run.wait(limits::kDistrustTime - 1s);
  EXPECT_EQ(links_up(), 0);
  run.wait(6s);
  EXPECT_EQ(links_up(), 4);
  const Outcome outcome = run.finish();
  EXPECT_THAT(outcome.verdicts(), testing::Contains("lossy:n3"));
  EXPECT_TRUE(outcome.keeps_the_promises());
}

TEST(APhantomsOffer, IsAskedAboutOnceAndThenGivenUp) {
  RogueRun run("m3", {.duration_s = 75, .victim_pps = 10, .background_pps = 0});
  size_t questions = 0;
  run.on_control_in = [&](const pb::Control& message) {
    questions += message.certificate_request() == 999;
    return true;
  };
  run.act([](Scene& scene) {
    pb::Advertisement says = all_links_up(scene);
    says.set_router(999);
    scene.send(id("n3"), as_control(scene.gang.sign(says)));
  });
  const Outcome outcome = run.finish();
  EXPECT_EQ(questions, 1);
  EXPECT_THAT(outcome.events("link_down"), testing::SizeIs(1));
}

// With f = 2, two accusers convict the second attacker, as the first explains the rest.
TEST(OneAttackerMoreThanF, LiftsNoConvictionAndRaisesTheAlarmEverywhere) {
  Arena arena{.f = 2, .duration_s = 24};
  arena.events = {"{at_s: 1, attack: {routers: [m1], action: none, also: [frame], victims: [m0]}}",
                  "{at_s: 1, attack: {routers: [m5], action: none, also: [frame], victims: [n5, s5]}}",
                  "{at_s: 8, attack: {routers: [n3], action: none, also: [frame], victims: [n2]}}",
                  "{at_s: 12, crash: [s3], for_s: 1, disk: empty}"};
  const Outcome outcome(arena);
  EXPECT_THAT(outcome.events("readmitted"),
              testing::Each(testing::ResultOf([](const auto& row) { return row.event.verdict(); },
                                              testing::AnyOf("lossy", "unstable"))));
  for (const auto& [router, status] : outcome.records().statuses) {
    EXPECT_TRUE(status.too_many_faulty()) << router;
    EXPECT_EQ(std::ranges::count(status.exclusions(), "convicted:m5", &pb::Exclusion::id), 1) << router;
  }
  EXPECT_GE(outcome.events("alarm").size(), 18);
}

}  // namespace
}  // namespace tallymesh::attack
