// What late records, and words about time, do to the sealing of epochs.
#include "control/ledger/record.h"
#include "hostile/disputes.h"
#include "hostile/sketch.h"
#include "known_bug.h"

namespace tallymesh::attack {
namespace {

using testing::IsEmpty;

// It sends a late declaration together with a datagram that breaks the control stream. So the session is gone by the
// time that the record is on disk, and its author is judged.
size_t epochs_sealed_beside_a_late_author(bool slams_the_door) {
  RogueRun run("m3", {.f = 1, .duration_s = 70, .background_pps = 0});
  bool is_slamming = false;
  run.on_footer = [&](RouterId, wire::Footer& footer) {
    if (is_slamming) footer.content = wire::Content::kChunk;
  };
  run.on_datagram = [&](RouterId from, RouterId to) {  // it talks to one neighbour, and is heard of no other way
    return (from != id("m3") || to == id("m2")) && (to != id("m3") || from == id("m2"));
  };
  run.on_control_out = [](pb::Control& message) {  // and never lets that link come up
    if (message.has_ledger_sent()) message.mutable_spent();
  };
  run.wait(kAttackTime);
  for (uint32_t turn = 0; turn < 32; ++turn) {
    run.act([&](Scene& scene) {
      scene.send(id("m2"), declaration(scene, route({"m3"}), turn, scene.epoch() - 10, ""));
      is_slamming = slams_the_door;
      if (slams_the_door) scene.router.send_unshaped(id("m2"), as_bytes("junk, and no chunk"));
      is_slamming = false;
    });
    run.wait(1980ms);
  }
  return run.finish().epochs_sealed_since(15);
}

TEST(ALateAuthorThatEndsItsSessionAtOnce, StopsNoSealingForLong) {
  ASSERT_GE(epochs_sealed_beside_a_late_author(false), 35) << "the control";
  EXPECT_GE(epochs_sealed_beside_a_late_author(true), 35);
}

// x has a link to each of the spokes, and so has the hub.
scenario::Scenario wheel(int spokes, int duration_s) {
  std::string routers = "{name: x, customers: false}, {name: hub}";
  std::vector<std::string> links;
  for (int spoke = 0; spoke < spokes; ++spoke) {
    routers += fmt::format(", {{name: r{}}}", spoke);
    links.push_back(fmt::format("{{ends: [hub, r{}], cost: 1, delay_ms: 2}}", spoke));
    links.push_back(fmt::format("{{ends: [x, r{}], cost: 9, delay_ms: 2}}", spoke));
  }
  return scenario::parse_scenario(fmt::format(R"(
duration_s: {}
topology: {{routers: [{}], links: [{}]}}
protocol: {{k: 1, max_compromised: 1}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, customer: acme, from: r0, to: r1, pps: 20}}]}})",
                                              duration_s, routers, fmt::join(links, ", ")));
}

// It has a session with one neighbour at a time, and hands it one late declaration. So no neighbour sees many lapses
// while it has a session.
size_t epochs_sealed_beside_a_visitor_of(int neighbors) {
  constexpr RouterId kRogue{0};
  RogueRun run({kRogue}, wheel(neighbors, 190));
  RouterId host{2};
  run.on_datagram = [&](RouterId from, RouterId to) {
    return (from != kRogue || to == host) && (to != kRogue || from == host);
  };
  run.on_control_out = [](pb::Control& message) {  // no link comes up, so none fails
    if (message.has_ledger_sent()) message.mutable_spent();
  };
  run.wait(kAttackTime);
  for (uint32_t turn = 0; turn < 72; ++turn) {
    host = static_cast<RouterId>(2 + turn % neighbors);
    run.wait(2400ms);
    run.act([&](Scene& scene) {
      scene.send(host, declaration(scene, {kRogue}, turn % limits::kSlots, scene.epoch() - limits::kDelta, ""));
    });
    run.wait(100ms);
  }
  return run.finish().epochs_sealed_since(30);
}

TEST(ALateAuthorThatVisitsManyNeighbours, StopsNoSealingForLong) {
  ASSERT_GE(epochs_sealed_beside_a_visitor_of(4), 80) << "the control";
  EXPECT_GE(epochs_sealed_beside_a_visitor_of(28), 80) << "the mean in Harrowgate";
}

// left - middle - right, and the rogue has a link to each. It uses up what `middle` may relay of its declarations, with
// versions that the other two never store. Then all three get ten more, and `left` an eleventh, all in good time.
// `middle` releases the ten first, which `right` has already, so nothing tells `right` that it lacks one.
Outcome after_draining_a_relay(bool drains) {
  constexpr RouterId kRogue{0}, kLeft{1}, kMiddle{2}, kRight{3};
  RogueRun run({kRogue}, scenario::parse_scenario(R"(
duration_s: 50
topology:
  routers: [{name: x}, {name: left}, {name: middle}, {name: right}]
  links: [{ends: [left, middle], cost: 1, delay_ms: 30}, {ends: [middle, right], cost: 1, delay_ms: 30},
          {ends: [x, left], cost: 9, delay_ms: 2}, {ends: [x, middle], cost: 9, delay_ms: 2},
          {ends: [x, right], cost: 9, delay_ms: 2}]
protocol: {k: 1, max_compromised: 1}
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: left, to: right, pps: 20}]})"));
  run.wait(kAttackTime);
  run.act([&](Scene& scene) {
    for (uint32_t slot = 0; slot < limits::kSlots; ++slot) {
      std::array versions{declaration(scene, {kRogue}, slot, scene.epoch() + 2, "one"),
                          declaration(scene, {kRogue}, slot, scene.epoch() + 2, "another")};
      std::ranges::sort(versions, {}, [](const pb::Control& message) {
        return verdict::declaration_key(message.record().declared().declaration());
      });
      if (drains) scene.send(kMiddle, versions[0]);
      scene.broadcast(versions[1]);
    }
  });
  run.wait(1500ms);
  run.act([&](Scene& scene) {
    for (uint32_t slot = 10; slot < 20; ++slot)
      scene.broadcast(declaration(scene, {kRogue}, slot, scene.epoch() + 2, ""));
    scene.send(kLeft, declaration(scene, {kRogue, kRight}, 9, scene.epoch() + 2, ""));
  });
  return run.finish();
}

TEST(ARogueThatDrainsOneRelaysBudget, SplitsNoEpoch) {
  ASSERT_THAT(disputes_in(after_draining_a_relay(false)), IsEmpty()) << "the control";
  const Outcome outcome = after_draining_a_relay(true);
  EXPECT_THAT(disputes_in(outcome), IsEmpty());
}

void hand_on_late_declarations(RogueRun& run, RouterId accomplice, RouterId to) {
  run.wait(kAttackTime);
  for (uint32_t turn = 0; turn < 32; ++turn) {
    run.act([&](Scene& scene) {
      const Gang::Identity& author = scene.gang.members().at(accomplice);
      pb::Declaration says;
      says.add_segment(number(accomplice));
      says.set_generation(1);
      says.set_slot(turn);
      says.set_epoch(scene.epoch() - limits::kDelta);
      pb::Control message;
      *message.mutable_record()->mutable_declared()->add_certificates() = author.envelope;
      *message.mutable_record()->mutable_declared()->mutable_declaration() = wire::sign(says, author.key);
      scene.send(to, message);
    });
    run.wait(1980ms);
  }
}

// m1 hands on late declarations under m5's key, and m5 is switched off.
TEST(TwoKeys, StopNoSealingForLong) {
  const Arena arena{.f = 2, .duration_s = 70, .background_pps = 0, .events = {"{at_s: 1, crash: [m5]}"}};
  RogueRun run({id("m1"), id("m5")}, arena.scenario());
  hand_on_late_declarations(run, id("m5"), id("m0"));
  EXPECT_GE(run.finish().epochs_sealed_since(20), 35);
}

// The same, but the author has no correct neighbour that could speak against it.
TEST(TwoKeysOfWhichOneHasNoCorrectNeighbour, StopNoSealingForLong) {
  Sketch map;
  map.line({"author", "carrier", "a", "b", "c", "a"});
  RogueRun run(map.route({"carrier", "author"}), map.scenario(1, R"(
duration_s: 70
protocol: {k: 2, max_compromised: 2}
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: a, to: c, pps: 20}]})"));
  hand_on_late_declarations(run, map["author"], map["a"]);
  const Outcome outcome = run.finish();
  EXPECT_GE(outcome.epochs_sealed_since(20), 35);
}

// Each of its records spoils all the open epochs, and comes just as they are over.
TEST(AnAuthorThatIsSeldomLateButByALot, SpoilsNoMoreThanAQuarterOfTheEpochs) {
  for (const Duration period : {21s, 45s, 110s}) {
    Sketch map;
    map.line({"x", "a", "b", "c", "d", "a"});
    RogueRun run(map.route({"x"}), map.scenario(1, R"(
duration_s: 630
protocol: {k: 1, max_compromised: 1}
traffic: {pps_per_router: 0})"));
    run.wait(30s);
    for (uint32_t slot = 0; run.now() + period < 630s; ++slot, run.wait(period))
      run.act(
          [&](Scene& scene) { scene.broadcast(declaration(scene, map.route({"x"}), slot, scene.epoch() - 30, "")); });
    const Outcome outcome = run.finish();
    EXPECT_GE(outcome.epochs_sealed_since(0), 630 * 3 / 4) << period / 1s;
    EXPECT_THAT(disputes_in(outcome), IsEmpty());
  }
}

// Two correct routers cannot defer anyone, and seal the epochs that they judge.
TEST(ALateAuthorBesideTooFewCorrectRouters, LeavesThemSomeEpochs) {
  Sketch map;
  map.line({"author", "a", "b"});
  RogueRun run(map.route({"author"}), map.scenario(1, R"(
duration_s: 70
protocol: {k: 1, max_compromised: 3}
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: a, to: b, pps: 20}]})"));
  hand_on_late_declarations(run, map["author"], map["a"]);
  const Outcome outcome = run.finish();
  EXPECT_GE(outcome.epochs_sealed_since(30), 2 * (40 / limits::kJudges));
  EXPECT_THAT(disputes_in(outcome), IsEmpty());
}

// Each flood has the relays complain, dated back. That makes their own records late, twice within a few seconds.
TEST(TwoKeysThatFloodInTurn, GetNoCorrectRouterDeferred) {
  Sketch map;
  map.line({"a", "b", "c", "d", "e", "f", "g", "a"}).line({"x", "a"}).line({"y", "d"});
  RogueRun run(map.route({"x", "y"}), map.scenario(1, R"(
duration_s: 50
protocol: {k: 1, max_compromised: 2}
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: a, to: c, pps: 20}]})"));
  run.wait(kAttackTime);
  for (const std::string rogue : {"x", "y"}) {
    for (int version = 0; version < 2; ++version, run.wait(1s)) {
      run.on_poll = [&, slot = 0U](Scene& scene) mutable {
        for (; slot < limits::kSlots && scene.gang.self() == map[rogue]; ++slot)
          scene.broadcast(declaration(scene, {map[rogue]}, slot, scene.epoch() + limits::kDelta + 1, ""));
      };
    }
    run.on_poll = {};
    run.wait(4s);
  }
  const Outcome outcome = run.finish();
  std::set<std::string> left_out;
  for (const auto& [t, event] : outcome.events("epoch")) left_out.insert(event.detail());
  EXPECT_THAT(left_out, testing::IsSubsetOf({"", "without the records of x", "without the records of x, y"}));
  EXPECT_THAT(left_out, testing::Contains("without the records of x, y"));
  EXPECT_GE(outcome.epochs_sealed_since(25), 24);
  known_bug("late-records-worse", [&] {
    EXPECT_THAT(left_out, testing::ElementsAre("", "without the records of x", "without the records of x, y"));
  });
}

// One declaration, dated so far from now. The rest of each seal has a correct router's verdict on a link.
class OneMisdatedDeclaration : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seconds, OneMisdatedDeclaration, testing::Values(-10, 9, 18));

TEST_P(OneMisdatedDeclaration, SpoilsOnlyItsAuthorsPartOfAnySeal) {
  Sketch map;
  map.line({"a", "b", "c", "d", "e", "a", "x", "c"});
  RogueRun run({map["x"]}, map.scenario(1, R"(
duration_s: 60
protocol: {k: 1, max_compromised: 1}
traffic: {pps_per_router: 0}
events: [{at_s: 11, cut: [[d, e]], for_s: 2.5}, {at_s: 16, cut: [[d, e]], for_s: 2.5},
         {at_s: 21, cut: [[d, e]], for_s: 2.5}])"));
  run.wait(40s);
  run.act([&](Scene& scene) { scene.broadcast(declaration(scene, {map["x"]}, 0, scene.epoch() + GetParam(), "")); });
  const Outcome outcome = run.finish();
  for (const std::string router : {"a", "b", "c"}) {
    std::map<Epoch, pb::Event> seals;
    for (const auto& [t, event] : outcome.records().events.at(router)) {
      EXPECT_TRUE(!scenario::is_seal(event) || seals.emplace(event.epoch(), event).second);
    }
    EXPECT_EQ(seals.rbegin()->first - seals.begin()->first + 1, seals.size()) << router << " has left epochs out";
  }
  std::set<std::string> left_out;
  for (const auto& [t, event] : outcome.events("local_seal")) left_out.insert(event.detail());
  EXPECT_THAT(left_out, testing::ElementsAre("without the records of x"));
  EXPECT_THAT(disputes_in(outcome), IsEmpty());
}

// One message, to one neighbour, in the first ten minutes of the mesh.
TEST(ALiarThatCallsAllEpochsSpent, StopsNoSealingForLong) {
  RogueRun run("m3", {.f = 1, .duration_s = 70, .background_pps = 0});
  run.wait(kAttackTime);
  run.act([](Scene& scene) {
    pb::Control message;
    for (const Epoch bound : {Epoch{0}, UINT32_MAX}) message.mutable_spent()->add_bounds(bound);
    scene.send(id("m2"), message);
  });
  const Outcome outcome = run.finish();
  EXPECT_GE(outcome.epochs_sealed_since(20), 35);
  RogueRun without_the_lie("m3", {.f = 1, .duration_s = 70, .background_pps = 0});
  const auto sealed = without_the_lie.finish().epochs_sealed_since(20);
  known_bug("spent-liar", [&] { EXPECT_GE(outcome.epochs_sealed_since(20) + 1, sealed); });
}

// No attacker. A site hangs on the link from `gate` to `near`, which is cut for 4 s in every 5. In each cut one of the
// site's routers fails for the second time, so `gate` declares that link unstable, and `near` hears of it late.
TEST(ASiteWhoseOnlyLinkIsCutEveryFiveSeconds, SplitsNoEpochAfterwards) {
  Sketch map;
  map.line({"p", "near", "gate"}, "cost: 1, delay_ms: 2");
  std::vector<std::string> site;
  for (int index = 0; index < 10; ++index)
    map.line({"gate", site.emplace_back(nth("r", index))}, "cost: 1, delay_ms: 2");
  std::string events = fmt::format("{{at_s: 8, crash: [{}], for_s: 2}}", fmt::join(site, ", "));
  for (int index = 0; index < 10; ++index) {
    events += fmt::format(", {{at_s: {}, partition: [gate, {}], for_s: 4}}", 20 + 5 * index, fmt::join(site, ", "));
    events += fmt::format(", {{at_s: {}, crash: [{}], for_s: 2}}", 19.5 + 5 * index, site[index]);
  }
  const Outcome outcome(sim::Simulation(map.scenario(1, fmt::format(R"(
duration_s: 150
protocol: {{k: 1, max_compromised: 1}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, from: p, to: gate, pps: 50}}]}}
events: [{}])",
                                                                    events)))
                            .finish());
  EXPECT_EQ(disputes_in(outcome).size(), 0);
}

// `line` leads to a. From there x carries the traffic to `out`, by way of b or c, and z is the way round x.
Sketch two_witnesses_behind(std::vector<std::string> line) {
  line.insert(line.end(), {"a", "x", "b", "out"});
  Sketch map;
  map.line(line).line({"x", "c", "out"}, "cost: 15, delay_ms: 5");
  map.line({"a", "z", "out"}, "cost: 90, delay_ms: 5");
  return map;
}

// As `tally keygen` does, with a higher serial. Each router takes its new certificate when it next starts.
void reissue(sim::Simulation& run, uint32_t f) {
  scenario::Protocol& protocol = const_cast<scenario::Scenario&>(run.plan().scenario()).protocol;
  protocol.max_compromised = f;
  ++protocol.reissues;
}

// x is convicted by two witnesses. Then the operator raises f, which takes a restart, and has got as far as `spare`.
TEST(ARollingRestartThatRaisesF, SplitsNoEpoch) {
  const Sketch map = two_witnesses_behind({"spare"});
  sim::Simulation run(map.scenario(1, R"(
duration_s: 60
protocol: {k: 1, max_compromised: 1}
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: a, to: out, pps: 200}]}
events:
  - {at_s: 6, attack: {routers: [x], action: drop, rate: 0.1, customer: acme, cover: lie}}
  - {at_s: 30, crash: [spare], for_s: 1})"));
  run.run_until(29s);
  ASSERT_TRUE(run.router("spare")->evidence("convicted:x"));
  reissue(run, 2);
  const Outcome outcome(run.finish());
  EXPECT_THAT(disputes_in(outcome), IsEmpty());
}

// Two witnesses convict x only once the last certificate with f = 2 has gone. `far` hears of them only through `spare`.
TEST(ARollingRestartThatLowersF, SplitsNoEpochAndConvictsAtItsEnd) {
  const Sketch map = two_witnesses_behind({"far", "spare"});
  sim::Simulation run(map.scenario(1, R"(
duration_s: 100
protocol: {k: 1, max_compromised: 3}
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: a, to: out, pps: 200}]}
events:
  - {at_s: 6, attack: {routers: [x], action: drop, rate: 0.1, customer: acme, cover: lie}}
  - {at_s: 30, crash: [spare, b], for_s: 1}
  - {at_s: 40, crash: [x, z, c], for_s: 1}
  - {at_s: 50, crash: [a, out], for_s: 1}
  - {at_s: 70, crash: [far], for_s: 1})"));
  run.run_until(29s);
  reissue(run, 1);
  run.run_until(69s);
  EXPECT_FALSE(run.router("a")->evidence("convicted:x"));
  run.run_until(80s);
  for (const char* name : {"far", "a", "out"}) EXPECT_TRUE(run.router(name)->evidence("convicted:x")) << name;
  for (const char* name : {"far", "a", "out"}) {  // an outsider goes by the f in the evidence
    const pb::Evidence evidence = run.router(name)->evidence("convicted:x").value();
    for (const pb::Accusation& accusation : evidence.accusations()) {
      for (const pb::Signed& signer : accusation.certificates())
        EXPECT_EQ(wire::Certificate::read(signer).value().max_compromised, 1) << name;
    }
  }
  const Outcome outcome(run.finish());
  EXPECT_THAT(disputes_in(outcome), IsEmpty());
  const auto lifts_blame = [](const auto& row) { return row.event.id() == "convicted:x"; };
  EXPECT_EQ(std::ranges::count_if(outcome.events("readmitted"), lifts_blame), 0);
}

// The accusations come with the lower f already, and only `far` still has the higher one.
size_t convictions_while_f_is_being_lowered(const std::string& faults) {
  const Sketch map = two_witnesses_behind({"far", "spare"});
  sim::Simulation run(map.scenario(1, fmt::format(R"(
duration_s: 50
protocol: {{k: 1, max_compromised: 3}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, customer: acme, from: a, to: out, pps: 200}}]}}
events: [{{at_s: 5, crash: [spare, a, x, b, c, z, out], for_s: 1}},
  {{at_s: 20, attack: {{routers: [x], action: drop, rate: 0.1, customer: acme, cover: lie}}}}, {}])",
                                                  faults)));
  run.run_until(4s);
  reissue(run, 1);
  const Outcome outcome(run.finish());
  const auto convicts = [](const auto& row) { return row.event.id() == "convicted:x"; };
  return std::ranges::count_if(outcome.events("excluded"), convicts);
}

TEST(ARollingRestartThatLowersF, LetsNoRouterThatStartsAgainMeanwhileConvictTooSoon) {
  EXPECT_EQ(convictions_while_f_is_being_lowered("{at_s: 40, crash: [out], for_s: 1}"), 0);
  EXPECT_EQ(convictions_while_f_is_being_lowered("{at_s: 40, crash: [out], for_s: 1, disk: empty}"), 0);
  EXPECT_EQ(convictions_while_f_is_being_lowered("{at_s: 40, crash: [spare, a, x, b, c, z, out], for_s: 1}"), 0);
}

TEST(ARollingRestartThatLowersF, LetsNoRoutersThatAllStartAgainBehindACutConvictTooSoon) {
  const size_t convictions = convictions_while_f_is_being_lowered(
      "{at_s: 39, partition: [far], for_s: 8}, {at_s: 40, crash: [spare, a, x, b, c, z, out], for_s: 1}");
  EXPECT_EQ(convictions, 0);
}

TEST(ARouterFromAnImageOfBeforeFWasLowered, JudgesByTheLowerOne) {
  const Sketch map = two_witnesses_behind({"old"});
  sim::Simulation run(map.scenario(1, R"(
duration_s: 45
protocol: {k: 1, max_compromised: 3}
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: a, to: out, pps: 200}]}
events:
  - {at_s: 5, crash: [old, a, x, b, c, z, out], for_s: 1}
  - {at_s: 12, attack: {routers: [x], action: drop, rate: 0.1, customer: acme, cover: lie}}
  - {at_s: 30, crash: [old], for_s: 1, disk: empty})"));
  run.run_until(4s);
  const scenario::Protocol before = run.plan().scenario().protocol;
  reissue(run, 1);
  run.run_until(29s);
  ASSERT_TRUE(run.router("old")->evidence("convicted:x"));
  const_cast<scenario::Scenario&>(run.plan().scenario()).protocol = before;
  run.run_until(44s);
  EXPECT_TRUE(run.router("old")->evidence("convicted:x"));
  EXPECT_THAT(disputes_in(Outcome(run.finish())), IsEmpty());
}

}  // namespace
}  // namespace tallymesh::attack
