#include "lab/director.h"

#include <gmock/gmock.h>

#include "lab/pace.h"
#include "lab/progress.h"

namespace tallymesh::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr double kStart = 1000;

// A ring a-b-c-d. Host 0 runs a and b, and so sees where the stream enters; host 1 runs c and d.
Setup ring_with(const std::string& events) {
  const std::string yaml = R"(
duration_s: 60
topology:
  routers: [{name: a}, {name: b}, {name: c}, {name: d}]
  links: [{ends: [a, b], cost: 1, delay_ms: 1}, {ends: [b, c], cost: 1, delay_ms: 1},
          {ends: [c, d], cost: 1, delay_ms: 1}, {ends: [d, a], cost: 1, delay_ms: 1}]
traffic: {streams: [{name: s, customer: s, from: a, to: c, pps: 10}]}
events: )";
  const auto host = [](const char* text) { return Endpoint::parse(text).value_or(Endpoint{}); };
  return {scenario::parse_scenario(yaml + events), {.hosts = {host("127.0.0.2:7000"), host("127.0.0.3:7000")}}};
}

pb::Route route_through(uint32_t middle, double since) {
  pb::Route route;
  for (const uint32_t router : {0U, middle, 2U}) route.add_routers(router);
  route.set_since(since);
  return route;
}

struct Host {
  Host(const Setup& setup, HostIndex index) : setup(setup), director(setup, index) { director.start_at(kStart); }

  std::vector<std::string> cues_by(double second) {
    std::vector<std::string> words;
    for (const Cue& cue : director.due(kStart + second)) words.push_back(describe(cue, setup.topology()));
    return words;
  }

  const Setup& setup;
  Director director;
};

TEST(Director, AHostThatJoinsLateGetsAllPastCuesInOrder) {
  const auto setup = ring_with("[{at_s: 5, crash: [b], for_s: 10}, {at_s: 1, pause: [c], for_s: 6}]");
  Host host(setup, 1);
  EXPECT_THAT(host.cues_by(10), ElementsAre("pause: c", "crash: b", "end of pause: c"));
  EXPECT_THAT(host.cues_by(20), ElementsAre("end of crash: b"));
}

TEST(Director, TheHostWhereAStreamEntersResolvesItsSelectorsForAll) {
  const auto setup = ring_with("[{at_s: 5, crash: [{stream: s, hop: 1}]}]");
  Host ingress(setup, 0), other(setup, 1);
  other.director.learn(route_through(1, kStart));
  ingress.director.learn(route_through(3, kStart + 4.99));
  EXPECT_THAT(other.cues_by(5), IsEmpty());
  EXPECT_THAT(ingress.cues_by(5), ElementsAre("crash: d"));
  other.director.learn(ingress.director.facts());
  EXPECT_THAT(other.cues_by(5.1), ElementsAre("crash: d"));
}

TEST(Director, WithoutThatHostTheOthersGoByTheLastRouteThatTheyHeard) {
  const auto setup = ring_with("[{at_s: 5, crash: [{stream: s, hop: 1}]}]");
  Host other(setup, 1);
  other.director.learn(route_through(3, kStart + 2));
  other.director.learn(route_through(1, kStart + 1));
  EXPECT_THAT(other.cues_by(5 + Director::kPatienceSeconds), ElementsAre("crash: d"));
}

TEST(Director, AnEventEndsWhereItBeganThoughTheRouteHasMoved) {
  const auto setup = ring_with("[{at_s: 5, crash: [{stream: s, hop: 1}], for_s: 2}]");
  Host host(setup, 0);
  host.director.learn(route_through(1, kStart));
  EXPECT_THAT(host.cues_by(5), ElementsAre("crash: b"));
  host.director.learn(route_through(3, kStart + 6));
  EXPECT_THAT(host.cues_by(7), ElementsAre("end of crash: b"));
}

TEST(Director, TheFirstVerdictFiresItsEventOnceOnEveryHost) {
  const auto setup = ring_with("[{when: first_verdict, crash: [d]}]");
  Host first(setup, 0), second(setup, 1);
  EXPECT_THAT(first.cues_by(30), IsEmpty());
  first.director.note_verdict();
  EXPECT_THAT(first.cues_by(31), ElementsAre("crash: d"));
  second.director.learn(first.director.facts());
  second.director.note_verdict();
  EXPECT_THAT(second.cues_by(32), ElementsAre("crash: d"));
}

TEST(Director, AnotherHostCannotBeginAnEventThatIsNotInTheScenario) {
  const auto setup = ring_with("[]");
  Host sender(setup, 0), receiver(setup, 1);
  sender.director.improvise("crash: [d]", kStart);
  receiver.director.learn(sender.director.facts());
  EXPECT_THAT(sender.cues_by(1), ElementsAre("crash: d"));
  EXPECT_THAT(receiver.cues_by(1), IsEmpty());
}

TEST(Pace, FewerCoresMeanLongerBatches) {
  const lab::Setup setup(scenario::load_scenario(TALLYMESH_SOURCE_DIR "/examples/scenarios/one-customer.yaml"), {});
  EXPECT_LT(choose_pace(setup, 0, 64).batch, choose_pace(setup, 0, 2).batch);
}

TEST(Pace, TheSharesOfIngressesDrawTogetherAsCoresRunShort) {
  const lab::Setup setup(scenario::load_scenario(TALLYMESH_SOURCE_DIR "/examples/scenarios/harrowgate.yaml"), {});
  const auto spread_on = [&](unsigned cores) {
    std::set<int> steps;
    for (const auto& [router, niceness] : choose_pace(setup, 0, cores).niceness) {
      if (setup.plan().offered_pps(router) > 0) steps.insert(niceness);
    }
    return *steps.rbegin() - *steps.begin();
  };
  EXPECT_LT(spread_on(12), spread_on(32));
  EXPECT_EQ(spread_on(4), 0);
}

TEST(Pace, OnlyACrowdedMachineGetsALongerDeadTime) {
  const lab::Setup setup(scenario::load_scenario(TALLYMESH_SOURCE_DIR "/examples/scenarios/one-customer.yaml"), {});
  EXPECT_EQ(choose_pace(setup, 0, 8).dead_time, RouterConfig().dead_time);
  EXPECT_GT(choose_pace(setup, 0, 2).dead_time, RouterConfig().dead_time);
}

}  // namespace
}  // namespace tallymesh::lab
