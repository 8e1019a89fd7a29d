// Open bugs of promise 5, and verdicts without blame on sound routers.
#include "hostile/open_bugs.h"
#include "recorded_rate.h"

namespace tallymesh::attack {
namespace {

using testing::IsEmpty;

TEST(AFullWire, GivesNoVerdictIfItHasNoCertifiedCapacity) {
  const Outcome outcome = play("uncertified-link");
  EXPECT_THAT(sound_exclusions(outcome), IsEmpty());
}

TEST(AFullWire, GivesNoVerdictIfItIsCertifiedForTooMuch) {
  const Outcome outcome = play("overcertified-link");
  known_bug("overcertified-link", [&] { EXPECT_THAT(sound_exclusions(outcome), IsEmpty()); });
}

// Over such links x needs seconds for the certificates. Until it has that of the ingress it can send no report.
TEST(ARestartedEgress, MakesNoSuspectsOfTheRoutesToItWhileItFetchesTheCertificates) {
  const std::string thin = "cost: 1, delay_ms: 2, capacity_mbps: 0.05";
  Sketch map;
  map.line({"b", "x", "c"}, thin).line({"b", "y"}).line({"c", "w", "y"});
  for (int leaf = 0; leaf < 50; ++leaf) map.line({nth("l", leaf / 2), nth("l", leaf + 1)});
  map.line({"y", "l0"}).line({"l50", "z"});
  const Outcome outcome = play(map.scenario(1, R"(
duration_s: 35
protocol: {k: 1, max_compromised: 1}
traffic: {pps_per_router: 0, streams: [{name: acme, from: z, to: x, pps: 20, size: 64, start_s: 15}]}
events: [{at_s: 18, crash: [x], for_s: 3}])"),
                               kDelivery);
  ASSERT_GT(outcome.records().statuses.at("x").counters().drops().at("unknown_ingress"), 10);
  known_bug("restarted-egress-makes-suspects", [&] {
    EXPECT_TRUE(outcome.passes_every_check_but({}));
    for (const auto& [t, event] : outcome.events("moved")) EXPECT_TRUE(event.for_load()) << event.detail();
  });
}

TEST(ADropperOnTheWayToADrainedEgress, IsLeftAndConvictedAtOnceThoughThatHasJustRestarted) {
  Sketch map;
  map.line({"a", "x", "y", "z"}).line({"a", "u", "v", "z"}, "cost: 20, delay_ms: 2");
  const Outcome outcome = play(map.scenario(1, R"(
duration_s: 20
protocol: {k: 1, max_compromised: 1}
traffic: {pps_per_router: 0, streams: [{name: acme, from: a, to: z, pps: 200}]}
events:
  - {at_s: 4, drain: [z]}
  - {at_s: 8, crash: [z], for_s: 1}
  - {at_s: 11, attack: {routers: [x], action: drop, rate: 0.2, cover: none}})"));
  EXPECT_LT(harm_lasted(outcome), 1);
  EXPECT_THAT(outcome.verdicts(), testing::Contains("convicted:x"));
}

// x is back at second 15.
TEST(ARestartedRouter, TakesNoTransitBeforeItHasTheCertificates) {
  const Outcome outcome = play("restarted-without-certificates");
  EXPECT_LT(loss_between(outcome, 15, 25), 0.02);
}

// Whether it shows depends on the cut's place among the account's ticks, so this tries the whole of one.
TEST(OneCutOfOneWay, GivesNoVerdict) {
  scenario::Scenario scenario = open_scenario("one-way-cut-gives-a-verdict");
  size_t verdicts = 0;
  for (int step = 0; step < 10; ++step, *scenario.events[0].at += limits::kAccountTick / 10) {
    verdicts += play(scenario, kNoGroundlessVerdict).verdicts().size();
  }
  EXPECT_EQ(verdicts, 0);
}

TEST(ARingThatBootsWithClocksWhoseErrorsAddUp, GetsItsSoundLinkBack) {
  const Outcome outcome = play("clock-links");
  known_bug("clock-links", [&] { EXPECT_LT(outcome.loss_since(75), 0.02); });
}

TEST(AnIngressThatSendsOldPacketsOverVeryLongLinks, FramesNoOne) {
  const Outcome outcome = play("edge-of-life", kNoGroundlessVerdict);
  EXPECT_THAT(sound_exclusions(outcome), IsEmpty());
}

// x hears of the accusation first. It enforces that on packets which u, 0.3 s away, passed on before it had heard.
TEST(AnAccusationThatReachesOneRouterBeforeItsNeighbour, CostsNoSoundSegmentAVerdict) {
  Sketch map;
  map.line({"far", "a", "near", "u"}).line({"u", "x"}, "cost: 10, delay_ms: 300").line({"near", "x", "d"});
  RogueRun run(map.route({"near", "far"}), map.scenario(1, R"(
duration_s: 45
protocol: {k: 2, max_compromised: 2, dead_time_ms: 1000}
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: x, to: d, pps: 20}]})"));
  run.on_control_in = [](const pb::Control& message) { return !message.has_record(); };
  run.wait(10s);
  Mailer mailer;
  run.on_poll = [&](Scene& scene) {
    for (int packet = 0; packet < 10 && scene.gang.self() == map["far"]; ++packet)
      mailer.send(scene, map.route({"far", "a", "near", "u", "x", "d"}));
  };
  run.wait(1s);
  run.act([&](Scene& scene) {
    scene.send(map["x"], self_accusation(scene, map.route({"far", "a", "near"}), proper_epoch(scene)));
  });
  const Outcome outcome = run.finish();
  ASSERT_THAT(outcome.verdicts(), testing::Contains(testing::StartsWith("accused")));
  EXPECT_THAT(sound_exclusions(outcome), IsEmpty());
}

// The shorter way is through q, and from second 10 on a firewall lets only small datagrams reach q.
class AStreamThatHasLeftALinkWhichDropsLargeDatagrams : public testing::Test {
 protected:
  sim::Simulation& run_until_the_firewall_filters(const std::string& rest) {
    map.line({"a", "p", "q", "y"}).line({"a", "u", "v", "y"}, "cost: 20, delay_ms: 5");
    const auto firewall = [this](RouterId, RouterId to, Bytes datagram) {
      return !filters_ || to != map["q"] || datagram.size() <= 900;
    };
    run_.emplace(map.scenario(1, rest), sim::Options{.on_datagram = firewall});
    run_->run_until(10s);
    filters_ = true;
    return *run_;
  }

  Sketch map;

 private:
  bool filters_ = false;
  std::optional<sim::Simulation> run_;
};

TEST_F(AStreamThatHasLeftALinkWhichDropsLargeDatagrams, DoesNotGoBack) {
  sim::Simulation& run = run_until_the_firewall_filters(R"(
duration_s: 60
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: a, to: y, pps: 200, size: 1000}]})");
  int departures = 0;
  for (bool was_there = true; run.now() < 60s; run.run_until(run.now() + kPollPeriod)) {
    const bool is_there = std::ranges::count(run.route_of_stream("acme"), map["q"]) > 0;
    departures += std::exchange(was_there, is_there) && !is_there;
  }
  ASSERT_GT(departures, 0);
  EXPECT_EQ(departures, 1);
}

// The hold ends while that link is the only way.
TEST_F(AStreamThatHasLeftALinkWhichDropsLargeDatagrams, DoesNotGoBackAfterTheOtherWayWasDownForAMoment) {
  sim::Simulation& run = run_until_the_firewall_filters(R"(
duration_s: 90
traffic:
  pps_per_router: 0
  streams:
    - {name: before, from: a, to: y, pps: 200, size: 1000, stop_s: 15}
    - {name: after, from: a, to: y, pps: 200, size: 1000, start_s: 80}
events: [{at_s: 20, cut: [[u, v]], for_s: 5}])");
  const Outcome outcome(run.finish());
  EXPECT_EQ(outcome.loss_since(80), 0);
}

// Then both of its held links are the only way to q, and come up. But they are not the only way from a to y.
TEST_F(AStreamThatHasLeftALinkWhichDropsLargeDatagrams, DoesNotGoBackWhenTheRouterBehindItLosesItsLastLink) {
  map.line({"u", "q"}, "cost: 100, delay_ms: 5");
  sim::Simulation& run = run_until_the_firewall_filters(R"(
duration_s: 35
traffic:
  pps_per_router: 0
  streams:
    - {name: there, from: a, to: y, pps: 200, size: 1000}
    - {name: back, from: y, to: a, pps: 200, size: 1000}
events: [{at_s: 20, cut: [[u, q]], for_s: 5}])");
  bool went_back = false;
  for (run.run_until(15s); run.now() < 35s; run.run_until(run.now() + kPollPeriod))
    went_back |= std::ranges::count(run.route_of_stream("there"), map["q"]) > 0;
  EXPECT_EQ(Outcome(run.finish()).loss_since(15), 0);
  EXPECT_FALSE(went_back);  // resends would hide the loss
}

// Each fails once, which gives no verdict: a record would be too large to cross.
TEST(TwoLinksThatDropLargeDatagrams, DoNotKeepGivingWayToEachOther) {
  Sketch map;
  map.line({"a", "p", "q", "y"}).line({"a", "u", "v", "y"}, "cost: 20, delay_ms: 5");
  bool filters = false;
  const auto firewall = [&](RouterId, RouterId to, Bytes datagram) {
    return !filters || (to != map["q"] && to != map["v"]) || datagram.size() <= 900;
  };
  sim::Simulation run(map.scenario(1, R"(
duration_s: 90
traffic:
  pps_per_router: 0
  streams:
    - {name: large, from: a, to: y, pps: 200, size: 1000, stop_s: 12.5}
    - {name: small, from: a, to: y, pps: 50, size: 100, start_s: 30})"),
                      {.on_datagram = firewall});
  run.run_until(10s);
  filters = true;
  EXPECT_EQ(Outcome(run.finish()).loss_since(30), 0);
}

// Two thirds of its fair share is what the run's own check asks for.
TEST(SmallCustomersBesideALargeOne, GetTheirShareOfAFullLink) {
  const Outcome outcome = play("starving-streams", kDelivery);
  std::map<bool, scenario::StreamRow> sums;
  for (const scenario::StreamRow& row : outcome.records().streams) sums[row.stream == "large"] += row;
  EXPECT_GT(1 - sums[false].loss(), (1 - outcome.loss_since(0)) * 2 / 3);
}

TEST(ARouteThatIsSlowFromItsFirstPacket, IsLeft) {
  const double lasted_s = harm_lasted(play("slow-from-the-first-packet", kDetection));
  known_bug("slow-from-the-first-packet", [&] { EXPECT_LE(lasted_s, kMinute); });
}

TEST(AHogThatCallsItsJunkProtected, TakesOnlyItsShareOfALink) {
  const Outcome outcome = play("false-victims", kDelivery);
  EXPECT_LT(outcome.loss_since(40), 0.02);
}

// Five ingresses share the link from hub to town, and a needs less than a fifth of it. Its five customers lose alike,
// so none of them is claimed. Each of `busy` has so many customers, who send `pps` together.
double loss_at_a_beside(const std::vector<std::string>& busy, int customers, int pps, std::string_view events = {},
                        int seed = 1) {
  Sketch map;
  for (const std::string ingress : {"a", "b", "c", "d", "x"})
    map.line({ingress, "hub"}, "cost: 1, delay_ms: 2, capacity_mbps: 10");
  map.line({"hub", "town"}, "cost: 1, delay_ms: 2, capacity_mbps: 2").line({"town", "z"});
  std::string streams;
  const auto add = [&](const std::string& from, int count, int each) {
    for (int one = 0; one < count; ++one)
      streams += fmt::format("{{name: {0}{1}, from: {0}, to: z, pps: {2}, size: 600}},", from, one, each);
  };
  add("a", 5, 13);
  for (const std::string& ingress : busy) add(ingress, customers, pps / customers);
  constexpr auto kScenario = R"(
duration_s: 40
protocol: {{k: 1, max_compromised: 1}}
traffic: {{pps_per_router: 0, streams: [{}]}}
events: [{}])";
  const auto records = sim::Simulation(map.scenario(seed, fmt::format(kScenario, streams, events))).finish();
  double sent = 0;
  double delivered = 0;
  for (const auto& row : records.streams) {
    if (!row.stream.starts_with('a')) continue;
    sent += static_cast<double>(row.sent);
    delivered += static_cast<double>(row.delivered);
  }
  return 1 - delivered / sent;
}

// On each of many seeds.
std::vector<double> losses_at_a_beside(const std::vector<std::string>& busy, int pps, std::string_view events = {}) {
  std::vector<double> losses;
  for (int seed = 1; seed <= (has_sanitizers() ? 1 : kSeedsOfAMarginalTest); ++seed)
    losses.push_back(loss_at_a_beside(busy, 5, pps, events, seed));
  return losses;
}

// Chance gets a few of them claimed.
TEST(AnIngressThatIsWithinItsShare, LosesNothingToManyCustomersOfOthers) {
  EXPECT_THAT(losses_at_a_beside({"b", "c", "d", "x"}, 300), testing::Each(testing::Lt(0.01)));
}

// While nobody is claimed, chance decides who loses in so short a queue: 2.4% on average, give or take 1.2 for a seed.
TEST(AnIngressThatIsWithinItsShare, LosesLittleBesideOthersThatAskForALittleMore) {
  const std::vector<double> losses = losses_at_a_beside({"b", "c", "d", "x"}, 100);
  EXPECT_LT(std::reduce(losses.begin(), losses.end()) / kSeedsOfAMarginalTest, 0.04);
  EXPECT_LE(std::ranges::count_if(losses, [](double loss) { return loss >= 0.04; }), kSeedsOfAMarginalTest / 2);
}

TEST(AnIngressThatIsWithinItsShare, LosesNothingToSurgesThatAreClaimed) {
  EXPECT_LT(loss_at_a_beside({"b", "c", "d", "x"}, 1, 300), 0.02);
}

TEST(AnIngressThatIsWithinItsShare, LosesNothingToJunkThatIsCalledProtected) {
  constexpr auto kJunk = "{at_s: 5, attack: {routers: [x], action: none, also: [greed]}}";
  EXPECT_THAT(losses_at_a_beside({"b", "c", "d"}, 100, kJunk), testing::Each(testing::Lt(0.02)));
}

// Five ingresses share the link from hub to z, and acme needs less than a fifth of it.
// x answers nothing, so its routes are never barred.
double loss_beside_junk(const std::vector<std::string>& route_of_junk, bool is_a_beside_hub = true) {
  Sketch map;
  if (is_a_beside_hub) {
    map.line({"x", "hub", "a", "x"});
  } else {
    map.line({"x", "hub", "near", "a"}).line({"a", "x"}, "cost: 9, delay_ms: 2");
  }
  map.line({"b", "hub", "c"}).line({"d", "hub"}).line({"hub", "z"}, "cost: 1, delay_ms: 2, capacity_mbps: 2");
  RogueRun run(map.route({"x"}), map.scenario(1, R"(
duration_s: 70
protocol: {k: 1, max_compromised: 1}
traffic:
  pps_per_router: 0
  streams:
    - {name: acme, customer: acme, from: a, to: z, pps: 60, size: 600}
    - {name: bolt, customer: bolt, from: b, to: z, pps: 200, size: 600}
    - {name: cove, customer: cove, from: c, to: z, pps: 200, size: 600}
    - {name: dune, customer: dune, from: d, to: z, pps: 200, size: 600})"));
  run.on_control_in = [](const pb::Control& message) { return !message.has_trace() && !message.has_exchange(); };
  Ticker pace(20ms);
  run.on_poll = [&](Scene& scene) {
    for (int packet = pace.due(scene.now) ? 10 : 0; packet > 0; --packet)
      scene.router.send_frame(map["hub"], junk_on(scene, map.route(route_of_junk), 0s, wire::Class::kProtected, 600));
  };
  return loss_between(run.finish(), 40, 70);
}

TEST(AHogThatSendsInAnothersName, TakesNoMoreFromItThanInItsOwn) {
  ASSERT_LT(loss_beside_junk({"x", "hub", "z"}), 0.02);
  EXPECT_LT(loss_beside_junk({"a", "x", "hub", "z"}), 0.02);
}

TEST(AHogThatSendsInAnothersName, TakesNoMoreFromItThanInItsOwnOnALinkFurtherAway) {
  ASSERT_LT(loss_beside_junk({"x", "hub", "z"}, false), 0.02);
  const double loss = loss_beside_junk({"a", "x", "hub", "z"}, false);
  known_bug("junk-in-anothers-name", [&] { EXPECT_LT(loss, 0.02); });
}

}  // namespace
}  // namespace tallymesh::attack
