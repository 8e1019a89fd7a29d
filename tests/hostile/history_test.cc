// When routers whose stores are not proven whole may seal and answer again.
#include "hostile/open_bugs.h"
#include "hostile/row.h"
#include "hostile/sealing.h"

namespace tallymesh::attack {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Five idle routers in a line, a to e.
class IdleLine {
 public:
  IdleLine(int duration_s, const std::string& events, const std::string& protocol = "", const std::string& more = "",
           const sim::Options& options = {})
      : run(Sketch()
                .line({"a", "b", "c", "d", "e"})
                .scenario(
                    1, fmt::format("duration_s: {}\nprotocol: {{{}}}\ntraffic: {{pps_per_router: 0}}\nevents: [{}]\n{}",
                                   duration_s, protocol, events, more)),
            options) {}

  pb::Status status(std::string_view router) { return run.router(router)->status(Router::Detail::kBrief); }
  // Those that were last found sealing must make a seal in the rest of their wait.
  ~IdleLine() {
    run.run_until(run.now() + scenario::kTimeToSeal);
    for (const char name : sealing_) EXPECT_GT(status(std::string(1, name)).sealed_epoch(), 0) << name;
  }
  // Of each router in turn, whether it is running and has begun to seal since its start.
  std::string sealing(std::string_view routers) {
    std::string all;
    for (const char name : routers) {
      const pb::Status one = status(std::string(1, name));
      EXPECT_TRUE(one.state() == "running" || !has_begun_to_seal(one)) << name;
      if (one.state() == "running" && has_begun_to_seal(one)) all += name;
    }
    return sealing_ = all;
  }
  std::vector<std::string> alarms_at_the_end(const std::string& router) {
    std::vector<std::string> alarms;
    const scenario::Records records = run.finish();
    for (const auto& [t, event] : records.events.at(router)) {
      if (event.event() == "alarm") alarms.push_back(event.detail());
    }
    return alarms;
  }

  sim::Simulation run;

 private:
  std::string sealing_;
};

// The copies are from second 0.
TEST(TwoDisksFromAMomentAgoThatReachOnlyEachOther, SealNothing) {
  IdleLine line(30, "{at_s: 3, partition: [a, b]}, {at_s: 4, crash: [a, b], for_s: 1, disk: old}");
  line.run.run_until(30s);
  EXPECT_EQ(line.sealing("ab"), "");
}

TEST(OldDisksThatAreMostOfTheMesh, SealNothingBehindACutAndAllOnceItHeals) {
  IdleLine line(45, "{at_s: 3, partition: [a, b, c], for_s: 32}, {at_s: 4, crash: [a, b, c], for_s: 16, disk: old}");
  line.run.run_until(35s);
  EXPECT_EQ(line.sealing("abc"), "");
  line.run.run_until(45s);
  EXPECT_EQ(line.sealing("abc"), "abc");
}

TEST(ASiteWhoseDaemonsRestartBehindACut, SealsHoweverLongTheyWereDown) {
  IdleLine line(72, "{at_s: 3, partition: [a, b]}, {at_s: 4, crash: [a, b], for_s: 60}");
  line.run.run_until(72s);
  EXPECT_EQ(line.sealing("ab"), "ab");
}

// b has sealed for a while without a, and may have lost verdicts that a never had.
TEST(ARouterThatWasStoppedForLong, GivesEmptyDisksNoHistoryBehindACut) {
  IdleLine line(45, R"({at_s: 8, crash: [a], for_s: 20}, {at_s: 25, partition: [a, b], for_s: 12},
                       {at_s: 26, crash: [b], for_s: 1, disk: empty})");
  line.run.run_until(36s);
  EXPECT_EQ(line.sealing("ab"), "a");
  line.run.run_until(45s);
  EXPECT_EQ(line.sealing("ab"), "ab");
}

TEST(ARouterThatWasStoppedForLong, PassesOnTheWordOfOneThatHasStayedUp) {
  sim::Simulation run(Sketch().line({"a", "b", "c", "d", "e", "f"}).scenario(1, R"(
duration_s: 36
traffic: {pps_per_router: 0}
events:
  - {at_s: 8, crash: [b], for_s: 20}
  - {at_s: 25, partition: [a, b, c]}
  - {at_s: 26, crash: [a], for_s: 1, reboot: true})"));
  run.run_until(36s + scenario::kTimeToSeal);
  EXPECT_GT(run.router("a")->status(Router::Detail::kBrief).sealed_epoch(), 0);
}

TEST(AMeshThatWasStoppedForLong, NeedsNoOperatorForALaterRebootThoughOneRouterStaysOff) {
  IdleLine line(45, R"({at_s: 8, crash: [e]}, {at_s: 8, crash: [a, b, c, d], for_s: 20},
                       {at_s: 35, crash: [a], for_s: 1, reboot: true})");
  line.run.run_until(45s);
  EXPECT_EQ(line.sealing("abcd"), "abcd");
}

// b has the inputs of AnEmptyDiskBesideOneThatHasStayedUp.
TEST(ARouterThatHasRunOnBehindACut, GivesNoHistoryToAnEmptyDiskThatHasLostAVerdictOfThatTime) {
  IdleLine line(32, R"({at_s: 3, cut: [[a, b]], for_s: 18}, {at_s: 19, cut: [[b, c]]},
                       {at_s: 4, cut: [[d, e]], for_s: 2.5}, {at_s: 9, cut: [[d, e]], for_s: 2.5},
                       {at_s: 14, cut: [[d, e]], for_s: 2.5},
                       {at_s: 20, crash: [b], for_s: 1, disk: empty})");
  line.run.run_until(18s);
  ASSERT_THAT(line.status("b").exclusions(), testing::Not(IsEmpty()));
  line.run.run_until(32s);
  ASSERT_THAT(line.status("b").exclusions(), IsEmpty());
  const std::string sealing = line.sealing("b");
  known_bug("empty-pair-votes", [&] { EXPECT_EQ(sealing, ""); });
}

TEST(ASiteWhoseHostsRebootBehindACut, IsResumedOnlyAtTheOperatorsRisk) {
  IdleLine line(30, "{at_s: 3, partition: [a, b]}, {at_s: 4, crash: [a, b], for_s: 1, reboot: true}");
  line.run.run_until(12s);
  EXPECT_THAT(line.run.router("a")->resume(false), HasSubstr("only 2 of about 5 routers"));
  line.run.run_until(20s);
  EXPECT_EQ(line.sealing("ab"), "");
  EXPECT_EQ(line.run.router("a")->resume(true), "");
  line.run.run_until(26s);
  EXPECT_EQ(line.sealing("ab"), "ab");
}

TEST(AMeshAfterAPowerCut, SealsAtTheOperatorsWordOnceEveryRouterIsBack) {
  IdleLine line(
      30, "{at_s: 3, crash: [a, b, c, d], for_s: 1, reboot: true}, {at_s: 3, crash: [e], for_s: 12, reboot: true}");
  line.run.run_until(17s);
  for (const char* router : {"a", "e"})
    EXPECT_EQ(line.status(router).state(), "catching_up") << "records may be on their way";
  line.run.run_until(24s);
  EXPECT_EQ(line.sealing("abcde"), "abcde");
  EXPECT_THAT(line.alarms_at_the_end("a"), IsEmpty());
}

class AMeshThatIsAllBackAfterAPowerCut : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(Disks, AMeshThatIsAllBackAfterAPowerCut, testing::Values("kept", "old", "empty"));

TEST_P(AMeshThatIsAllBackAfterAPowerCut, AsksForTheOperatorsWordAndSealsNothingWithoutIt) {
  IdleLine line(100, "{at_s: 3, crash: [a, b, c, d, e], for_s: 1, reboot: true, disk: " + GetParam() + "}", "", "",
                {.has_operator = false});
  line.run.run_until(60s);
  EXPECT_EQ(line.sealing("abcde"), "");
  for (const char* router : {"a", "e"}) EXPECT_TRUE(line.status(router).needs_resume_for_history()) << router;
  EXPECT_EQ(line.run.router("b")->resume(false), "");
  line.run.run_until(90s);
  EXPECT_EQ(line.sealing("abcde"), "abcde");
  for (const char* router : {"a", "e"}) EXPECT_FALSE(line.status(router).needs_resume_for_history()) << router;
  EXPECT_THAT(line.alarms_at_the_end("e"), ElementsAre(HasSubstr("run `tally resume` on one router")));
}

// With empty disks that is a new mesh, of which e is never started.
class AMeshOfWhichOneRouterStaysOff : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(Disks, AMeshOfWhichOneRouterStaysOff, testing::Values("kept", "empty"));

TEST_P(AMeshOfWhichOneRouterStaysOff, NamesItAndSealsOnlyAfterTheOperatorsWordToOneRouter) {
  IdleLine line(50, "{at_s: 3, crash: [e]}, {at_s: 3, crash: [a, b, c, d], for_s: 1, reboot: true, disk: " +
                        GetParam() + "}, {at_s: 40, crash: [a, b, c, d], for_s: 1}");
  line.run.run_until(30s);
  EXPECT_EQ(line.sealing("abcd"), "");
  EXPECT_THAT(line.status("a").waits_for(), ElementsAre("e"));
  EXPECT_THAT(line.run.router("b")->resume(false), HasSubstr("--size-from"));
  EXPECT_EQ(line.run.router("b")->resume(false, 5), "");
  line.run.run_until(36s);
  EXPECT_EQ(line.sealing("abcd"), "abcd");
  EXPECT_THAT(line.status("a").waits_for(), IsEmpty());
  line.run.run_until(49s);
  EXPECT_EQ(line.sealing("abcd"), "abcd") << "a restart needs no second word";
  EXPECT_THAT(line.alarms_at_the_end("a"), ElementsAre(HasSubstr("it cannot reach e,")));
}

TEST(AMeshThatRebootsWithoutOneRouter, GoesOnSealing) {
  IdleLine line(20, "{at_s: 3, crash: [e]}, {at_s: 3, crash: [a, b, c, d], for_s: 1, reboot: true}");
  line.run.run_until(20s);
  const std::string sealing = line.sealing("abcd");
  known_bug("waits-for-the-operator", [&] { EXPECT_EQ(sealing, "abcd"); });
}

TEST(AMeshThatRebootsWhileOneRouterKeepsRestarting, StillRaisesTheAlarm) {
  std::string events = "{at_s: 3, crash: [a, b, c, d, e], for_s: 1, reboot: true}";
  for (int at_s = 6; at_s < 30; at_s += 3) events += fmt::format(", {{at_s: {}, crash: [e], for_s: 2}}", at_s);
  IdleLine line(29, events);
  line.run.run_until(29s);
  ASSERT_EQ(line.sealing("abcd"), "");
  EXPECT_THAT(line.alarms_at_the_end("a"), ElementsAre(HasSubstr("it cannot reach e,")));
}

// Or random scenarios could hide a mesh that waits without cause.
TEST(TheSimulatorsOperator, ResumesAMeshThatWaitsOnlyIfAnAttackerCanBeTheCause) {
  const auto sealing_without_e = [](std::string_view attacker) {
    IdleLine line(40,
                  fmt::format(R"({{at_s: 1, attack: {{routers: [{}], action: none}}}}, {{at_s: 3, crash: [e]}},
                                 {{at_s: 3, crash: [a, b, c, d], for_s: 1, reboot: true}})",
                              attacker),
                  "", "operator_resumes: true");
    line.run.run_until(23s);
    EXPECT_EQ(line.sealing("abc"), "") << "no alarm has asked yet";
    line.run.run_until(32s);
    return line.sealing("bc");
  };
  EXPECT_EQ(sealing_without_e("e"), "bc");
  EXPECT_EQ(sealing_without_e("d"), "bc");
  EXPECT_EQ(sealing_without_e("a"), "");
}

TEST(AnEmptyDiskThatHearsOnlyALiar, SealsNothingWithoutThePardonThatTheLiarWithholds) {
  Arena arena{.f = 1, .duration_s = 22, .background_pps = 0};
  arena.events = {"{at_s: 2, pardon: [m2]}", "{at_s: 9, cut: [[s3, s2], [s3, s4], [s3, m4]]}",
                  "{at_s: 10, crash: [s3], for_s: 1, disk: empty}"};
  RogueRun run({id("m3")}, arena.scenario());
  run.wait(9s);
  run.on_control_out = [](pb::Control& message) {
    if (message.has_record()) message.mutable_spent();
  };
  const Outcome outcome = run.finish();
  std::map<std::string, size_t> logged;
  for (const auto& [t, event] : outcome.records().events.at("s3")) logged[event.event()] += second_of(outcome, t) > 11;
  ASSERT_EQ(logged["stored"], 0);
  known_bug("empty-pair-votes", [&] { EXPECT_EQ(logged["epoch"], 0); });
}

TEST(TheOperatorsWord, DoesNotOutlastTheNextPowerCut) {
  IdleLine line(30, R"({at_s: 3, crash: [e]}, {at_s: 3, crash: [a, b, c, d], for_s: 1, reboot: true},
                       {at_s: 15, crash: [a, b, c, d], for_s: 1, reboot: true})");
  line.run.run_until(8s);
  ASSERT_EQ(line.run.router("b")->resume(false, 5), "");
  line.run.run_until(14s);
  ASSERT_EQ(line.sealing("abcd"), "abcd");
  line.run.run_until(30s);
  EXPECT_EQ(line.sealing("abcd"), "");
}

constexpr const char* kPowerCutWithStoppedClocks =
    "{at_s: 3, clock_step: {routers: [a, b, c, d, e], by_ms: 60000}}, "
    "{at_s: 3, crash: [a, b, c, d, e], for_s: 1, reboot: true}";

TEST(AMeshWithNoSynchronisedClock, WaitsAfterAPowerCutForAWordToEachRouterAndSaysSo) {
  IdleLine line(80, kPowerCutWithStoppedClocks);
  line.run.run_until(20s);
  EXPECT_EQ(line.sealing("abcde"), "");
  EXPECT_EQ(line.run.router("c")->resume(false), "");
  line.run.run_until(50s);
  EXPECT_EQ(line.sealing("abcde"), "c");
  EXPECT_TRUE(line.status("a").needs_resume_for_clock());
  for (const char* router : {"a", "b", "d", "e"}) EXPECT_EQ(line.run.router(router)->resume(false), "");
  line.run.run_until(80s);
  EXPECT_EQ(line.sealing("abcde"), "abcde");
  EXPECT_THAT(line.alarms_at_the_end("a"), ElementsAre(HasSubstr("on one router"), HasSubstr("`require_ntp: false`")));
}

TEST(AMeshWithNoSynchronisedClock, NeedsOnlyOneWordIfTheOperatorHasWaivedThat) {
  IdleLine line(15, kPowerCutWithStoppedClocks, "require_ntp: false");
  line.run.run_until(15s);
  EXPECT_EQ(line.sealing("abcde"), "abcde");
}

// The parameter is what else happens at the power cut.
class AMeshThatWaitsForTheOperator : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(Causes, AMeshThatWaitsForTheOperator,
                         testing::Values(R"(crash: ["off"])", R"(crash: ["off"], for_s: 1, reboot: true)",
                                         "clock_step: {routers: [a, p1, q1, y, p2, q2], by_ms: 60000}"));

TEST_P(AMeshThatWaitsForTheOperator, StillConvictsAndLeavesAnAttacker) {
  Sketch map;
  map.line({"a", "p1", "q1", "y", "off"}).line({"a", "p2", "q2", "y"}, "cost: 11, delay_ms: 5");
  map.line({"p2", "p1", "q2"}, "cost: 30, delay_ms: 5");
  const scenario::Scenario scenario = map.scenario(1, R"(
duration_s: 35
protocol: {k: 1, max_compromised: 1}
traffic: {pps_per_router: 0, streams: [{name: acme, from: a, to: y, pps: 200}]}
events:
  - {at_s: 1, )" + GetParam() + R"(}
  - {at_s: 1, crash: [a, p1, q1, y, p2, q2], for_s: 1, reboot: true}
  - {at_s: 10, attack: {routers: [p1], action: drop, rate: 0.02, customer: acme, cover: lie}})");
  const Outcome outcome(sim::Simulation(scenario, {.has_operator = false}).finish());
  EXPECT_THAT(outcome.blame(), testing::Contains("convicted:p1"));
  EXPECT_EQ(outcome.loss_since(25), 0);
  const auto is_after_the_cut = [&](const auto& row) { return second_of(outcome, row.t) > 1.5; };
  EXPECT_EQ(std::ranges::count_if(outcome.events("epoch"), is_after_the_cut), 0);
}

std::string state_of(Row& row, size_t node) { return row.nodes[node].router->status(Router::Detail::kBrief).state(); }

void reboot_with_disks(Row& row) {
  for (Row::Node& node : row.nodes) node.start.stored = node.disk;
  for (uint16_t id = 0; id < 3; ++id) row.restart(id, 1h);
  row.run(25s);
}

// Only the last router's certificate has the new size, and that one stays off. The sizes are before and after.
class TwoRoutersOfAMeshThatHasChanged : public testing::TestWithParam<std::pair<uint32_t, uint32_t>> {};
INSTANTIATE_TEST_SUITE_P(Sizes, TwoRoutersOfAMeshThatHasChanged,
                         testing::Values(std::pair(3, 5), std::pair(4, 3), std::pair(3, 6)));

TEST_P(TwoRoutersOfAMeshThatHasChanged, SealAfterAPowerCutOnlyOnceTheyAreResumed) {
  Row row;
  for (uint16_t id = 0; id < 3; ++id) {
    row.nodes[id].amend = [size = id == 2 ? GetParam().second : GetParam().first](auto& terms) {
      terms.mesh_size = size;
    };
    row.restart(id);
  }
  row.run(8s);
  ASSERT_EQ(state_of(row, 0), "running");
  row.nodes[2].is_paused = true;
  reboot_with_disks(row);
  for (const size_t node : {0, 1}) {
    EXPECT_FALSE(has_begun_to_seal(row.nodes[node].router->status(Router::Detail::kBrief)));
    EXPECT_THAT(row.nodes[node].alarms, ElementsAre(HasSubstr("it cannot reach c,")));
  }
  EXPECT_NE(row.nodes[0].router->resume(false), "") << "the size that they know may be old";
  const uint32_t listed = GetParam().second;
  EXPECT_EQ(row.nodes[0].router->resume(false, listed).empty(), listed < 4);
  row.nodes[0].router->resume(true);
  row.run(6s + scenario::kTimeToSeal);
  for (const size_t node : {0, 1}) EXPECT_GT(row.nodes[node].router->status(Router::Detail::kBrief).sealed_epoch(), 0);
}

// As if c showed its certificate from before it was linked to four more.
TEST(ASiteThatOnlyItsGatewaysOldCertificateCloses, BeginsNoHistory) {
  Row row;
  row.has_operator = false;
  for (Row::Node& node : row.nodes) node.amend = [](CertificateTerms& terms) { terms.mesh_size = 7; };
  reboot_with_disks(row);
  EXPECT_EQ(state_of(row, 0), "catching_up");
  EXPECT_THAT(row.nodes[0].alarms, ElementsAre(HasSubstr("tally resume")));
  EXPECT_THAT(row.nodes[0].router->resume(false), HasSubstr("only 3 of about 7 routers"));
}

// The mesh has grown at c, which comes back with its files from before.
TEST(ASiteThatWasOnceTheWholeMeshAndHasItsFilesOfThen, BeginsNoHistory) {
  Row row;
  row.has_operator = false;
  for (Row::Node& node : row.nodes) node.amend = [](CertificateTerms& terms) { terms.mesh_size = 3; };
  const auto before = row.nodes[2].amend;
  row.nodes[2].amend = [](CertificateTerms& terms) {
    terms.links.push_back({RouterId{3}, "d", 1});
    terms.mesh_size = 5;
    terms.serial = 2;
  };
  reboot_with_disks(row);
  ASSERT_EQ(state_of(row, 0), "catching_up");
  row.nodes[2].amend = before;
  reboot_with_disks(row);
  EXPECT_EQ(state_of(row, 0), "catching_up");
  EXPECT_THAT(row.nodes[0].router->resume(false, 7), HasSubstr("only 3 of 7 routers"));
}

TEST(TwoRoutersThatAreResumedFromSnapshots, DoNotVouchForEachOther) {
  Row row;
  row.run(5s);
  ASSERT_EQ(state_of(row, 0), "running");
  row.nodes[2].is_paused = true;
  for (const size_t node : {0, 1}) row.nodes[node].router->on_restore(row.now(), {7}, "a test");
  row.run(15s);
  EXPECT_EQ(state_of(row, 0), "catching_up");
  EXPECT_FALSE(row.nodes[0].has_mark);
  row.nodes[2].is_paused = false;
  row.run(10s);
  EXPECT_EQ(state_of(row, 0), "running");
  EXPECT_TRUE(row.nodes[0].has_mark);
}

// c is listed, but has never been started. a and b restart in turn with a lower f.
class LoweringFWhileARouterIsMissing : public testing::Test {
 protected:
  LoweringFWhileARouterIsMissing() {
    row.nodes[2].is_paused = true;
    for (const uint16_t id : {0, 1}) restart(id, 2, false);
    row.run(1s);
    row.nodes[0].router->resume(false, 3);
    restart(0, 1, true);
    restart(1, 1, true);
    row.run(25s);
  }

  void restart(uint16_t id, uint32_t f, bool is_whole) {
    row.run(4s);
    Row::Node& node = row.nodes[id];
    node.amend = [f](CertificateTerms& terms) { terms.max_compromised = f, terms.serial = 4 - f; };
    node.start.is_whole = is_whole;
    node.start.stored = is_whole ? node.disk : decltype(node.disk)();
    std::erase_if(node.start.stored, [](const auto& entry) { return entry.second.empty(); });
    row.restart(id);
  }

  Row row;
};

TEST_F(LoweringFWhileARouterIsMissing, LeavesARouterThatWasRunningToSealByTheHigherOne) {
  const pb::Status status = row.nodes[0].router->status(Router::Detail::kBrief);
  EXPECT_EQ(status.state(), "running");
  EXPECT_TRUE(has_a_fresh_seal(status, 2));
  EXPECT_THAT(row.nodes[0].alarms, ElementsAre(HasSubstr("keeps max_compromised at 2, as it has no certificate of c")));
}

TEST_F(LoweringFWhileARouterIsMissing, GivesAnEmptyDiskNoHistoryUntilThatRouterHasStarted) {
  restart(1, 1, false);
  row.run(10s);
  EXPECT_EQ(state_of(row, 1), "catching_up");
  row.nodes[2].is_paused = false;
  restart(2, 1, false);
  row.run(6s);
  for (size_t node = 0; node < 3; ++node) EXPECT_EQ(state_of(row, node), "running") << node;
  EXPECT_EQ(row.nodes[0].disk.at("f"), "1");
}

}  // namespace
}  // namespace tallymesh::attack
