// Each checker is shown a clean run, and then one that breaks its promise alone.
#include "checks/checks.h"

#include <gmock/gmock.h>

#include "scenario/samples.h"

namespace tallymesh::scenario {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The way through b, which is compromised, is the shorter and has no limit.
Plan with_sound_way_of(uint64_t sound_bps, const std::string& more = "") {
  Scenario scenario = square(more);
  scenario.traffic.pps_per_router = 0;
  scenario.topology = {};
  for (const char* name : {"a", "b", "c", "d"}) scenario.topology.add_router({.name = name});
  for (const RouterId end : {kA, kC}) {
    scenario.topology.add_link({.ends = {end, kB}, .cost = 1});
    scenario.topology.add_link({.ends = {end, kD}, .cost = 5, .capacity_bps = sound_bps});
  }
  return Plan(scenario);
}

class Checks : public testing::Test {
 protected:
  Checks() {
    records.run = {0, 100, "sim", {"a", "b", "c", "d"}, {"b"}};
    for (const std::string& router : records.run.routers) seal(router, 90, "none");
    for (int second = 0; second < 100; ++second) records.streams.push_back({1.0 * second, "s", 100, 100});
  }

  pb::Event& log(const std::string& router, double t, const std::string& what, const std::string& id = "") {
    auto& rows = records.events[router];
    pb::Event& event = rows.insert(std::ranges::upper_bound(rows, t, {}, &EventRow::t), {t})->event;
    event.set_event(what);
    event.set_id(id);
    return event;
  }

  void seal(const std::string& router, Epoch epoch, const std::string& set) {
    pb::Event& event = log(router, epoch + 3, "epoch");
    event.set_epoch(epoch);
    event.set_excluded(set);
  }

  void convict(const std::string& router, double t, const std::string& culprit, const std::string& what = "excluded") {
    pb::Event& event = log(router, t, what, "convicted:" + culprit);
    event.set_verdict("convicted");
    event.add_routers(culprit);
  }

  std::vector<std::string> broken() { return broken(plan); }
  std::vector<std::string> broken(const Plan& judged) {
    judge(judged, records);
    std::vector<std::string> names;
    for (const Check& check : records.report.checks) {
      if (!check.violations.empty()) names.push_back(check.name);
    }
    return names;
  }

  Plan plan{square("events: [{at_s: 20, crash: [a], for_s: 5}]")};
  Records records;
};

TEST_F(Checks, OnlyACompromisedRouterMayBeConvicted) {
  convict("a", 10, "b");
  EXPECT_THAT(broken(), IsEmpty());
  convict("a", 10, "d");
  EXPECT_THAT(broken(), ElementsAre("no correct router is blamed"));
}

TEST_F(Checks, HarmThatLastsMustBeExcludedByAllWithinAMinute) {
  records.faults.push_back({.t = 5, .kind = "attack", .routers = {"b"}});
  records.faults.push_back({0, 40, "drain", {"d"}});
  for (int second = 5; second < 40; ++second) records.harm.push_back({1.0 * second, "b", 2, {{kA, kB, kC}}});
  convict("a", 64, "b");
  convict("c", 64, "b");
  convict("d", 66, "b");
  EXPECT_THAT(broken(), ElementsAre("lasting harm is excluded"));
  convict("d", 64, "b");
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checks, AVerdictDoesNotExcuseKeepingVictimsThatHaveAnotherWay) {
  records.faults.push_back({.t = 5, .kind = "attack", .routers = {"b"}});
  for (int second = 5; second < 40; ++second) records.harm.push_back({1.0 * second, "b", 2, {{kA, kB, kC}}});
  for (const char* router : {"a", "c", "d"}) convict(router, 6, "b");
  EXPECT_THAT(broken(), ElementsAre("lasting harm is excluded"));
}

TEST_F(Checks, AVictimMayStayOnlyIfTheOtherWayWouldLoseFarMore) {
  records.faults.push_back({.t = 5, .kind = "attack", .routers = {"b"}, .event = 0});
  for (int second = 5; second < 40; ++second) records.harm.push_back({1.0 * second, "b", 2, {{kA, kB, kC}}});
  for (const char* router : {"a", "c", "d"}) convict(router, 6, "b");
  const auto under = [](const std::string& cover) {
    return "events: [{at_s: 5, attack: {routers: [b], action: drop, rate: 0.02, cover: " + cover + "}}]";
  };
  EXPECT_THAT(broken(with_sound_way_of(400'000, under("congestion"))), ElementsAre("lasting harm is excluded"));
  EXPECT_THAT(broken(with_sound_way_of(340'000, under("congestion"))), IsEmpty());
  EXPECT_THAT(broken(with_sound_way_of(340'000, under("wire"))), ElementsAre("lasting harm is excluded"));
}

TEST_F(Checks, DisturbedWitnessesSpeakOnlyForRoutersThatAttackersCutOff) {
  records.faults.push_back({.t = 5, .kind = "attack", .routers = {"b"}});
  records.faults.push_back({40, 41, "pause", {"a"}});
  for (int second = 5; second < 40; ++second) records.harm.push_back({1.0 * second, "b", 2, {{kA, kB, kC}}});
  records.run.compromised = {"b", "d"};
  EXPECT_THAT(broken(), ElementsAre("lasting harm is excluded"));
  convict("a", 20, "b");
  EXPECT_THAT(broken(), IsEmpty());
  records.run.compromised = {"b"};
  EXPECT_THAT(broken(), ElementsAre("lasting harm is excluded"));
}

TEST_F(Checks, NoStoryExcusesAnAttackerOnTheOnlyWay) {
  records.run.compromised = {"b", "d"};
  records.report.routers["b"].queue_drops = 1000;
  records.faults.push_back({.t = 5, .kind = "attack", .routers = {"b"}, .event = 0});
  for (int second = 5; second < 45; second += 7) records.harm.push_back({1.0 * second, "b", 1, {{kA, kB, kC}}});
  for (const std::string cover : {"congestion", "restart", "silence"}) {
    plan =
        Plan(square("network: {congestion_loss: 0.01}\nevents: [{at_s: 5, attack: {routers: [b], action: drop, rate: "
                    "0.02, cover: " +
                    cover + "}}]"));
    EXPECT_THAT(broken(), ElementsAre("lasting harm is excluded")) << cover;
  }
}

TEST_F(Checks, HarmIsOwedAnExclusionWhereverCorrectRoutersEncloseIt) {
  records.run.compromised = {"b", "d"};
  records.faults.push_back({.t = 5, .kind = "attack", .routers = {"b"}});
  for (int second = 5; second < 40; ++second) records.harm.push_back({1.0 * second, "b", 2, {{kD, kB, kC}}});
  EXPECT_THAT(broken(), IsEmpty());
  for (HarmRow& harm : records.harm) harm.routes = {{kD, kA, kB, kC}};
  EXPECT_THAT(broken(), ElementsAre("lasting harm is excluded"));
}

TEST_F(Checks, NothingIsAnnouncedBeforeItIsStored) {
  log("a", 10, "announced", "x");
  log("a", 11, "stored", "x");
  EXPECT_THAT(broken(), ElementsAre("verdicts are durable"));
}

TEST_F(Checks, BlameIsLiftedOnlyByAPardon) {
  convict("a", 30, "b", "readmitted");
  EXPECT_THAT(broken(), ElementsAre("verdicts are durable"));
  records.faults.push_back({.t = 29, .kind = "pardon", .routers = {"b"}});
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checks, ARestartedRouterRemembersBeforeItHasALink) {
  records.faults.push_back({20, 25, "crash", {"a"}, 0});
  convict("a", 10, "b");
  log("a", 26, "link_up");
  EXPECT_THAT(broken(), ElementsAre("verdicts are durable"));
  convict("a", 25, "b");
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checks, EpochsMayDifferOnlyAcrossAPartition) {
  seal("a", 50, "one");
  seal("c", 50, "another");
  EXPECT_THAT(broken(), ElementsAre("epochs agree"));
  records.faults.push_back({40, 60, "partition", {"a"}});
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checks, ARouterThatStopsSealingIsNoticed) {
  records.events["d"].clear();
  EXPECT_THAT(broken(), ElementsAre("epochs agree"));
}

TEST_F(Checks, AnOutageIsExcusedOnlyWithoutASoundPath) {
  for (int second = 50; second < 57; ++second) records.streams[second].delivered = 0;
  EXPECT_THAT(broken(), ElementsAre("traffic keeps flowing"));
  records.faults.push_back({50, 57, "pause", {"d"}});
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checks, AnAttackExcusesOnlyItsOwnVictimsOutage) {
  for (int second = 50; second < 57; ++second) {
    records.streams[second].delivered = 0;
    records.harm.push_back({1.0 * second, "b", 2, {}, {"another"}});
  }
  EXPECT_THAT(broken(), ElementsAre("traffic keeps flowing"));
  for (HarmRow& harm : records.harm) harm.customers = {plan.scenario().traffic.streams.front().customer};
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checks, AnOutageMayOutlastItsFaultByThreeSecondsOnly) {
  records.faults.push_back({50, 53, "crash", {"a", "c", "d"}});
  for (int second = 50; second < 57; ++second) records.streams[second].delivered = 0;
  EXPECT_THAT(broken(), IsEmpty());
  records.streams[57].delivered = 0;
  EXPECT_THAT(broken(), ElementsAre("traffic keeps flowing"));
}

TEST_F(Checks, LossFarFromAnyFaultCountsOnEachSideOfAPartition) {
  records.run.compromised.clear();
  records.faults.push_back({50, 70, "partition", {"a", "b", "c"}});
  records.streams[51].delivered = 90;
  EXPECT_THAT(broken(), IsEmpty());
  records.streams[54].delivered = 90;
  EXPECT_THAT(broken(), ElementsAre("traffic keeps flowing"));
}

// The stream is 0.32 Mbit/s, and b, on the short way, is compromised.
TEST_F(Checks, OnThinLinksAStreamIsOwedHalfOrMostOfItsFairShare) {
  const auto is_out = [&](uint64_t sound_bps, uint64_t delivered) {
    for (StreamRow& row : records.streams) row.delivered = delivered;
    return !broken(with_sound_way_of(sound_bps)).empty();
  };
  EXPECT_TRUE(is_out(320'000, 49));
  EXPECT_FALSE(is_out(320'000, 51));
  // With its headers, 30% of the stream.
  EXPECT_TRUE(is_out(115'200, 19));
  EXPECT_FALSE(is_out(115'200, 21));
}

TEST_F(Checks, CapacitiesExcuseLastingLossOnlyIfNoSoundPathHasRoom) {
  for (StreamRow& row : records.streams) row.delivered = 97;
  EXPECT_THAT(broken(with_sound_way_of(1'000'000)), ElementsAre("traffic keeps flowing"));
  EXPECT_THAT(broken(with_sound_way_of(400'000)), IsEmpty());
}

TEST_F(Checks, AStreamMayNotGoOnLosingTwoPercent) {
  for (StreamRow& row : records.streams) row.delivered = 98;
  EXPECT_THAT(broken(), ElementsAre("traffic keeps flowing"));
}

}  // namespace
}  // namespace tallymesh::scenario
