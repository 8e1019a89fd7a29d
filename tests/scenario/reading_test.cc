#include <gmock/gmock.h>

#include "scenario/samples.h"
#include "scenario/timeline.h"

namespace tallymesh::scenario {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::UnorderedElementsAre;

std::string complaint(const std::string& more) {
  try {
    square(more);
  } catch (const BadInput& error) {
    return error.what();
  }
  return "";
}

Targets targets_of(const std::string& event) {
  const Scenario scenario = square();
  return resolve(parse_event(event, scenario), scenario, [](size_t) { return Route{kA, kB, kC}; });
}

TEST(Reading, AnUnknownKeyIsNamedWithItsLineAndTheNearestKnownOne) {
  EXPECT_EQ(complaint("network:\n  wire_los: 0.1\n"),
            "square.yaml:9: unknown key 'wire_los'; did you mean 'wire_loss'?");
}

TEST(Reading, UnknownRoutersStreamsAndCustomersAreRefused) {
  EXPECT_THAT(complaint("events: [{at_s: 1, crash: [x]}]"), HasSubstr(":8: unknown router 'x'"));
  EXPECT_THAT(complaint("events: [{at_s: 1, pause: [{stream: t, hop: 1}]}]"), HasSubstr(":8: unknown stream 't'"));
  EXPECT_THAT(complaint("events: [{at_s: 1, surge: {customer: acne, factor: 2}}]"), HasSubstr("did you mean 'acme'"));
}

TEST(Reading, AnEventNeedsOneTimeAndOneKind) {
  EXPECT_THAT(complaint("events: [{crash: [a]}]"), HasSubstr("either at_s or when"));
  EXPECT_THAT(complaint("events: [{at_s: 1, crash: [a], pause: [b]}]"), HasSubstr("does one thing"));
  EXPECT_THAT(complaint("events: [{at_s: 1, pause: [a], disk: old}]"), HasSubstr("pause does not take 'disk'"));
}

TEST(Reading, ValuesOutOfRangeAndLinksThatDoNotExistAreRefused) {
  EXPECT_THAT(complaint("protocol: {k: 4}"), HasSubstr("from 1 to 3"));
  EXPECT_THAT(complaint("network: {wire_loss: .nan}"), HasSubstr("from 0 to 1"));
  EXPECT_THAT(complaint("events: [{at_s: 1, cut: [[a, c]]}]"), HasSubstr("its neighbours are b, d"));
}

TEST(Reading, ATopologyMustBeInOnePiece) {
  EXPECT_THROW(parse_scenario("{duration_s: 1, topology: {routers: [{name: a}, {name: b}], links: []}}"), BadInput);
}

TEST(Writing, EveryKeyIsPrintedAsItWasRead) {
  const Scenario scenario = square();
  for (
      const char* event : {
          R"({when: first_verdict, crash: ["a", {stream: "s", hop: 1}], for_s: 0.5, disk: torn})",
          R"({at_s: 1, cut: [["a", "b"]], one_way: true})",
          R"({at_s: 1, impair: {links: [["a", "b"]], routers: ["d"], wire_loss: 0.1, delay_ms: 7.5, capacity_mbps: 2}})",
          R"({at_s: 1, clock_step: {routers: ["a"], by_ms: -10000}})",
          R"({at_s: 1, surge: {customer: "c0", factor: 3}})",
          R"({at_s: 1, attack: {routers: ["b"], action: delay, rate: 0.02, customer: "acme", only_when_full: true, )"
          R"(from_first_packet: true, on_s: 1, off_s: 2, delay_ms: 300, cover: wire, also: [frame, late], victims: ["d"]}})",
      }) {
    EXPECT_EQ(to_yaml(parse_event(event, scenario), scenario), event);
  }
}

TEST(Writing, TheExamplesReadBackUnchanged) {
  for (const char* name : {"first-drop", "colluding-rewrite", "honest-storm", "split", "cascade", "needle", "only-way",
                           "siege", "hog", "quiet-ends", "out-of-order"}) {
    const std::string text = to_yaml(example(name));
    EXPECT_EQ(to_yaml(parse_scenario(text)), text) << name;
  }
}

TEST(Targets, AHopCountsFromTheIngressOfTheStreamsRoute) {
  EXPECT_THAT(targets_of("{crash: [{stream: s, hop: 1}]}").routers, ElementsAre(kB));
  EXPECT_THROW(targets_of("{crash: [{stream: s, hop: 3}]}"), BadInput);
}

TEST(Targets, APartitionCutsOnlyTheWiresThatLeaveIt) {
  EXPECT_THAT(targets_of("{partition: [a, b], one_way: true}").wires,
              UnorderedElementsAre(Direction{kA, kD}, Direction{kB, kC}));
  EXPECT_EQ(targets_of("{partition: [a, b]}").wires.size(), 4);
}

TEST(Timeline, AnEventOnTheFirstVerdictLastsFromThatMoment) {
  Timeline timeline(square("events: [{when: first_verdict, pause: [a], for_s: 3}]"));
  EXPECT_TRUE(timeline.due(10s, false).empty());
  EXPECT_TRUE(timeline.due(11s, true).at(0).begins);
  EXPECT_TRUE(timeline.due(13s, true).empty());
  EXPECT_FALSE(timeline.due(14s, true).at(0).begins);
}

}  // namespace
}  // namespace tallymesh::scenario
