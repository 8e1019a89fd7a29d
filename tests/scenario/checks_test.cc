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
    pb::Event& event = log(router, epoch + limits::kSealWait, "epoch");
    event.set_epoch(epoch);
    event.set_excluded(set);
  }

  void convict(const std::string& router, double t, const std::string& culprit, const std::string& what = "excluded") {
    pb::Event& event = log(router, t, what, "convicted:" + culprit);
    event.set_verdict("convicted");
    event.add_routers(culprit);
  }

  void declare(const std::string& verdict, double t, const std::string& about, const std::string& what = "excluded") {
    for (const char* router : {"a", "c", "d"}) {
      pb::Event& event = log(router, t, what, verdict + ":" + about);
      event.set_verdict(verdict);
      event.add_routers(about);
    }
  }

  // From second 5 to 44, with no other way. b does as `second` says in every `period`th, and forwards in the others.
  void attack(TransitRow second, int period = 1) {
    records.faults = {{.t = 5, .kind = "attack", .routers = {"b"}, .event = 0}, {0, 50, "drain", {"d"}}};
    records.harm.clear();
    records.transit.clear();
    second.router = "b";
    second.segment = {kA, kB, kC};
    for (int t = 5; t < 45; ++t) {
      second.t = t;
      const bool strikes = (t - 5) % period == 0;
      records.transit.push_back(strikes ? second : TransitRow{second.t, "b", second.segment, second.packets});
      if (strikes) records.harm.push_back({second.t, "b", second.destroyed, {second.segment}});
    }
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

TEST_F(Checks, AStreamThatLosesNothingMustLeaveWhatIsCongestedIfAnotherWayHasRoom) {
  const auto cross_until = [&](int end) {
    records.transit.clear();
    for (int second = 0; second < end; ++second)
      records.transit.push_back({.t = 1.0 * second, .router = "b", .segment = {kA, kB, kC}, .ends = {{kA, kC}}});
  };
  const Plan roomy = with_sound_way_of(100'000'000);
  cross_until(100);
  EXPECT_THAT(broken(roomy), IsEmpty());
  declare("congested", 10, "b");
  EXPECT_THAT(broken(roomy), ElementsAre("traffic leaves what is congested"));
  EXPECT_THAT(broken(with_sound_way_of(400'000)), IsEmpty());
  cross_until(70);
  EXPECT_THAT(broken(roomy), IsEmpty());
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

Plan attacking(const std::string& keys) {
  Scenario scenario = square("events: [{at_s: 5, attack: {routers: [b], " + keys + "}}]");
  Topology limited;
  for (const Node& node : scenario.topology.routers()) limited.add_router(node);
  for (Link link : scenario.topology.links()) limited.add_link((link.capacity_bps = 8'000'000, link));
  scenario.topology = limited;
  return Plan(scenario);
}

Plan dropping(const std::string& keys) { return attacking("action: drop, " + keys); }

TEST_F(Checks, TheHarmedShareIsMeasuredWhateverTheAttacksKeysSay) {
  const Plan modest = dropping("rate: 0.001, spare_reserved: true");
  attack({.packets = 1000, .destroyed = 20});
  EXPECT_THAT(broken(modest), ElementsAre("lasting harm is excluded"));
  attack({.packets = 1000, .destroyed = 19});
  EXPECT_THAT(broken(modest), IsEmpty());
}

TEST_F(Checks, TwoPercentOfOneCustomerIsOwedAnExclusionHoweverMuchElseCrosses) {
  attack({.packets = 100'000, .destroyed = 2});
  EXPECT_THAT(broken(dropping("rate: 0.02, customer: c0")), ElementsAre("lasting harm is excluded"));
}

TEST_F(Checks, AShufflerIsOwedAnExclusionOnlyIfItAlsoDestroysButMustBeLeftEitherWay) {
  const Plan shuffling = dropping("rate: 0.02, customer: c0, also: [shuffle]");
  attack({.packets = 100'000, .destroyed = 2});
  EXPECT_THAT(broken(shuffling), ElementsAre("lasting harm is excluded"));
  for (TransitRow& row : records.transit) row.destroyed = row.t < 10 ? 0 : 2;
  EXPECT_THAT(broken(shuffling), ElementsAre("lasting harm is excluded"));
  for (TransitRow& row : records.transit) row.destroyed = 0;
  EXPECT_THAT(broken(shuffling), IsEmpty());
  records.faults.pop_back();  // the other way is no longer drained
  EXPECT_THAT(broken(shuffling), ElementsAre("lasting harm is excluded"));
}

TEST_F(Checks, BlackoutsAddUpHoweverTheyAreSpreadButOneAloneIsAFailure) {
  const Plan pulsed = dropping("rate: 1, on_s: 1, off_s: 29");
  attack({.packets = 1000, .destroyed = 1000}, 30);
  EXPECT_THAT(broken(pulsed), ElementsAre("lasting harm is excluded"));
  attack({.packets = 1000, .destroyed = 1000}, 100);
  EXPECT_THAT(broken(pulsed), IsEmpty());
}

TEST_F(Checks, AnExclusionMustStandForTenSeconds) {
  attack({.packets = 1000, .destroyed = 20});
  declare("unstable", 20, "b");
  declare("unstable", 29, "b", "readmitted");
  EXPECT_THAT(broken(dropping("rate: 0.02")), ElementsAre("lasting harm is excluded"));
  declare("lossy", 29, "b");
  EXPECT_THAT(broken(dropping("rate: 0.02")), IsEmpty());
}

// The floor from a through b to c is 417,232 bytes a second.
TEST_F(Checks, CongestedWillDoOnlyAboveTheGuaranteesOfAFullLink) {
  const auto will_do = [&](TransitRow second, const std::string& cover = "congestion") {
    second.packets = 1000, second.destroyed = 100;
    attack(second);
    return broken(dropping("rate: 0.1, cover: " + cover)).empty();
  };
  EXPECT_FALSE(will_do({.protected_bytes = 420'000, .full = true})) << "it has not said so";
  declare("congested", 20, "b");
  EXPECT_TRUE(will_do({.protected_bytes = 420'000, .full = true}));
  EXPECT_TRUE(will_do({.destroyed_unprotected_bytes = 42'000, .full = true}));
  EXPECT_FALSE(will_do({.protected_bytes = 410'000, .full = true}));
  EXPECT_FALSE(will_do({.destroyed_unprotected_bytes = 41'000, .full = true}));
  EXPECT_FALSE(will_do({.protected_bytes = 420'000, .full = false}));
  EXPECT_FALSE(will_do({.protected_bytes = 420'000, .full = true}, "wire"));
}

TEST_F(Checks, CongestedWillNotDoForWhatNoQueueDoes) {
  attack({.packets = 1000, .destroyed = 100, .protected_bytes = 420'000, .full = true});
  declare("congested", 20, "b");
  for (const std::string action : {"alter", "replace"}) {
    EXPECT_THAT(broken(attacking("rate: 0.1, cover: congestion, action: " + action)),
                ElementsAre("lasting harm is excluded"));
  }
}

TEST_F(Checks, ACorrectRouterIsCongestedOnlyIfItsQueuesDropped) {
  declare("congested", 20, "d");
  records.report.routers["d"].queue_drops = 4;
  EXPECT_THAT(broken(), ElementsAre("the scenario's limits are met"));
  records.report.routers["d"].queue_drops = 5;
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checks, AWayThroughACongestedRouterIsStillARefuge) {
  declare("congested", 1, "d");
  records.report.routers["d"].queue_drops = 1000;
  for (StreamRow& row : records.streams) row.delivered = 97;
  EXPECT_THAT(broken(with_sound_way_of(1'000'000)), ElementsAre("traffic keeps flowing"));
}

TEST_F(Checks, NoPacketIsDeliveredTwiceThoughItsWayIsCompromised) {
  records.streams[7].doubled = 1;
  EXPECT_THAT(broken(), ElementsAre("traffic keeps flowing"));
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

TEST_F(Checks, AVerdictWithGapsStandsInOnlyForSegmentsOfItsLength) {
  const auto accuse = [&](double t, const std::string& routers) {
    pb::Event& event = log("a", t, "excluded", "accused:" + routers);
    event.set_verdict("accused");
    for (const char name : routers) event.add_routers(std::string(1, name));
  };
  records.faults.push_back({20, 25, "crash", {"a"}, 0});
  accuse(10, "bcda");
  accuse(25, "a*b");
  log("a", 26, "link_up");
  EXPECT_THAT(broken(), testing::Contains("verdicts are durable"));
  accuse(25, "a**b");
  EXPECT_THAT(broken(), testing::Not(testing::Contains("verdicts are durable")));
}

TEST_F(Checks, EpochsMayDifferOnlyAcrossAPartition) {
  seal("a", 50, "one");
  seal("c", 50, "another");
  EXPECT_THAT(broken(), ElementsAre("epochs agree"));
  records.faults.push_back({40, 60, "partition", {"a"}});
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checks, LocalSealsMayDifferOnlyIfTheyLeaveOutOtherSources) {
  pb::Event* last = nullptr;
  for (const char* router : {"a", "c"}) {
    last = &log(router, 50 + limits::kSealWait, "local_seal");
    last->set_epoch(50);
    last->set_excluded(std::string("partial-") + router);
    last->set_detail("without the records of b");
  }
  EXPECT_THAT(broken(), ElementsAre("epochs agree"));
  last->set_detail("without the records of b, d");
  EXPECT_THAT(broken(), IsEmpty());
}

// Its last seal agrees with everyone's, and it has lost its disk behind a partition in between.
TEST_F(Checks, ARouterThatSealsAnEpochTwiceDifferentlyIsNoticed) {
  records.faults = {{40, 60, "partition", {"a"}}, {55, 56, "crash", {"a"}}};
  pb::Event& first = log("a", 53, "epoch");
  first.set_epoch(90);
  first.set_excluded("none");
  EXPECT_THAT(broken(), IsEmpty());
  first.set_excluded("another");
  EXPECT_THAT(broken(), ElementsAre("epochs agree"));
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

TEST_F(Checks, AHogIsOwedItsShareOfALinkAndNoMore) {
  records.faults.push_back({.t = 0, .kind = "attack", .routers = {"b"}, .event = 0});
  const auto is_out = [&](const std::string& also, uint64_t delivered) {
    for (StreamRow& row : records.streams) row.delivered = delivered;
    const std::string events = "events: [{at_s: 0, attack: {routers: [b], action: none, also: [" + also + "]}}]";
    return !broken(with_sound_way_of(115'200, events)).empty();
  };
  EXPECT_FALSE(is_out("hog", 11));
  EXPECT_TRUE(is_out("hog", 9));
  EXPECT_TRUE(is_out("replay", 11));
}

// 3,840 bit/s carry 1% of the stream: one packet a second, and in one second of three none.
TEST_F(Checks, ASilenceCountsOnceItsFairShareMakesItUnlikely) {
  const auto may_be_silent = [&](uint64_t sound_bps, int seconds) {
    for (StreamRow& row : records.streams) row.delivered = 50 <= row.t && row.t < 50 + seconds ? 0 : 100;
    return broken(with_sound_way_of(sound_bps)).empty();
  };
  EXPECT_TRUE(may_be_silent(3'840, 6));
  EXPECT_FALSE(may_be_silent(7'680, 4));
  EXPECT_FALSE(may_be_silent(3'840, 8));
  records.faults.push_back({45, 46, "pause", {"b"}});
  EXPECT_FALSE(may_be_silent(3'840, 4));
}

// 7,680 bit/s carry nearly two packets a second, and 38,400 carry nine.
TEST_F(Checks, ATrickleCountsOnceItsFairShareMakesItUnlikely) {
  const auto may_trickle = [&](uint64_t sound_bps, uint64_t delivered, int seconds) {
    for (StreamRow& row : records.streams) row.delivered = 50 <= row.t && row.t < 50 + seconds ? delivered : 100;
    return broken(with_sound_way_of(sound_bps)).empty();
  };
  EXPECT_TRUE(may_trickle(7'680, 1, 20));
  EXPECT_FALSE(may_trickle(7'680, 1, 30));
  EXPECT_FALSE(may_trickle(38'400, 5, 6));
}

TEST_F(Checks, NoOutageIsBadLuckWhereThereIsRoomHoweverThinTheStream) {
  for (StreamRow& row : records.streams) row.sent = row.delivered = 1;
  for (int second = 50; second < 54; ++second) records.streams[second].delivered = 0;
  EXPECT_THAT(broken(with_sound_way_of(1'000'000)), ElementsAre("traffic keeps flowing"));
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
