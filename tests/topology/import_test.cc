#include "cli/topology/import.h"

#include <absl/strings/str_join.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "operator/bad_input.h"
#include "operator/files.h"

namespace tallymesh::topology {
namespace {

using scenario::Topology;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

const std::filesystem::path kRoot = TALLYMESH_SOURCE_DIR;

Source original(const std::string& name) { return {name, read_file(kRoot / "examples/topologies/originals" / name)}; }
Topology example(const std::string& name) { return scenario::load_topology(kRoot / "examples/topologies" / name); }

scenario::Link link(const Topology& map, std::string_view a, std::string_view b) {
  return map.links()[map.link_between(map.find(a).value(), map.find(b).value()).value()];
}

void for_each_link(const Topology& expected, const Topology& actual, const auto& compare) {
  ASSERT_EQ(actual.size(), expected.size());
  ASSERT_EQ(actual.links().size(), expected.links().size());
  for (const scenario::Link& each : expected.links()) {
    compare(each, link(actual, expected[each.ends[0]].name, expected[each.ends[1]].name));
  }
}

Source graphml(const std::string& graph) {
  return {"map", R"(<graphml><key id="l" attr.name="label"/><key id="c" attr.name="cost"/>)"
                 R"(<key id="s" attr.name="LinkSpeedRaw"/><key id="y" attr.name="Latitude"/><graph>)" +
                     graph + "</graph></graphml>"};
}

auto refused(const std::string& message) { return ThrowsMessage<BadInput>(HasSubstr(message)); }
auto importing(const Source& source) {
  return [source] { import_map(source); };
}

TEST(Import, AbileneGetsItsDelaysFromItsCoordinates) {
  for_each_link(example("abilene.yaml"), import_map(original("Abilene.graphml")).topology,
                [](auto expected, auto actual) { EXPECT_NEAR(seconds(actual.delay), seconds(expected.delay), 11e-5); });
}

TEST(Import, GeantKeepsItsRoutersWithoutCoordinatesAndSaysWhatItGuessed) {
  const auto [map, notes] = import_map(original("Geant2012.graphml"));
  for_each_link(example("geant.yaml"), map, [](auto, auto actual) { EXPECT_GT(actual.delay, 0ms); });
  EXPECT_FALSE(map[map.find("ua").value()].lat);
  EXPECT_THAT(notes, Contains(HasSubstr("no delay or coordinates")));
}

TEST(Import, RocketfuelKeepsItsLatenciesAndTheRatiosOfItsWeights) {
  const Topology map =
      import_map(original("rocketfuel-1239.weights.intra"), original("rocketfuel-1239.latencies.intra")).topology;
  for_each_link(example("sprint.yaml"), map, [](auto expected, auto actual) {
    EXPECT_EQ(actual.delay, expected.delay);
    EXPECT_EQ(actual.cost, expected.cost);
  });
  EXPECT_EQ(map[map.find("san-jose-ca4062").value()].site, "san-jose-ca");
}

TEST(Import, FrrsDatabaseGivesTheLinksThatOspfWouldUse) {
  const auto [map, notes] = import_map({"ospf", read_file(kRoot / "tests/data/topologies/frr-ospf.json")});
  EXPECT_EQ(map.links().size(), 6);
  EXPECT_EQ(link(map, "10.255.0.1", "10.255.0.2").cost, 10) << "the cheaper of two parallel links";
  EXPECT_EQ(link(map, "10.255.0.2", "10.255.0.3").cost, 25) << "the dearer of two directions";
  EXPECT_EQ(link(map, "10.255.0.3", "10.255.0.4").cost, 5) << "across an Ethernet";
  EXPECT_FALSE(map.find("10.255.0.6")) << "dead, though its LSA is still there";
  EXPECT_THAT(notes, Contains(HasSubstr("largest part: 10.255.0.6")));
}

TEST(Import, ARouterThatItsEthernetNoLongerListsIsLeftOut) {
  const std::string both = read_file(kRoot / "tests/data/topologies/frr-ospf-unplugged.json");
  const auto [map, notes] = import_map({"ospf", both});
  EXPECT_THAT(map.names(map.ids()), ElementsAre("2.2.2.2", "3.3.3.3", "4.4.4.4"));
  EXPECT_EQ(map.links().size(), 3);
  EXPECT_THAT(notes, Contains(HasSubstr("largest part: 1.1.1.1")));

  const std::string only_routers = both.substr(0, both.find('\n'));
  EXPECT_THAT(importing({"ospf", only_routers}), refused("which routers are still on the network of 10.0.0.4"));
}

Source directed_pair(const std::vector<std::string>& edges) {
  std::string text = graphml("<node id='a'/><node id='b'/>" + absl::StrJoin(edges, "")).text;
  return {"map", text.insert(text.find("<graph>") + 6, " edgedefault='directed'")};
}

std::string arrow(std::string_view ends, int cost, double bps = 0, std::string_view more = "") {
  return fmt::format("<edge source='{}' target='{}' {}><data key='c'>{}</data><data key='s'>{}</data></edge>", ends[0],
                     ends[1], more, cost, bps);
}

TEST(Import, WhatADirectedMapLosesIsNotedWhicheverWayItIsDrawn) {
  for (const auto& [there, back] : {std::pair("ab", "ba"), std::pair("ba", "ab")}) {
    EXPECT_THAT(import_map(directed_pair({arrow(there, 5), arrow(there, 7)})).notes,
                Contains(HasSubstr("1 parallel link was")));
    const auto [map, notes] = import_map(directed_pair({arrow(there, 5, 1e9), arrow(back, 5, 1e10)}));
    EXPECT_EQ(link(map, "a", "b").capacity_bps, 1'000'000'000);
    EXPECT_THAT(notes, Contains(HasSubstr("two different capacities")));
  }
}

TEST(Import, TheLowerCapacityStandsThoughTheOtherDirectionIsCostlier) {
  for (const auto& [there, back] : {std::pair("ab", "ba"), std::pair("ba", "ab")}) {
    const auto [map, notes] = import_map(directed_pair({arrow(there, 1, 1e9), arrow(back, 5, 1e10)}));
    EXPECT_EQ(link(map, "a", "b").cost, 5);
    EXPECT_EQ(link(map, "a", "b").capacity_bps, 1'000'000'000);
    EXPECT_THAT(notes, Contains(HasSubstr("two different capacities")));
  }
}

TEST(Import, AnEdgeOfADirectedMapMaySayThatItGoesBothWays) {
  const Topology map =
      import_map(directed_pair({arrow("ab", 5, 1e9, "directed='false'"), arrow("ba", 5, 1e10, "directed='false'")}))
          .topology;
  EXPECT_EQ(link(map, "a", "b").capacity_bps, 11'000'000'000);
}

TEST(Import, CostsKeepTheirRatioHoweverSmallTheyAre) {
  for (int exponent = 0; exponent <= 9; ++exponent) {
    const Topology map = import_map({"map", fmt::format("a b 1e-{0}\nb c 2e-{0}\na c 14e-{0}\n", exponent)}).topology;
    EXPECT_THAT((std::array{link(map, "a", "b").cost, link(map, "b", "c").cost, link(map, "a", "c").cost}),
                ElementsAre(1, 2, 14));
  }
  EXPECT_THAT(import_map({"map", "a b 1e-6\nb c 1\n"}).notes, Contains(HasSubstr("1 cost was raised to 1")));
}

TEST(Import, EquallyCheapParallelLinksAddTheirCapacities) {
  const auto edge = [](const std::string& ends, const std::string& cost) {
    return "<edge " + ends + R"(><data key="s">1e9</data><data key="c">)" + cost + "</data></edge>";
  };
  const Topology map =
      import_map(graphml(R"(<node id="a"/><node id="b"/>)" + edge(R"(source="a" target="b")", "9") +
                         edge(R"(source="a" target="b")", "5") + edge(R"(source="b" target="a")", "5")))
          .topology;
  EXPECT_EQ(link(map, "a", "b").cost, 5);
  EXPECT_EQ(link(map, "a", "b").capacity_bps, 2'000'000'000);
}

TEST(Import, OnlyTheLargestPartIsKept) {
  const auto [map, notes] = import_map({"map", "x y 1\na b 1\nb c 1\nc c 1\n"});
  EXPECT_THAT(map.names(map.ids()), ElementsAre("a", "b", "c"));
  EXPECT_THAT(notes, Contains(HasSubstr("2 routers were left out")));
}

TEST(Import, NamesBecomePlainAndUnique) {
  const Topology map = import_map({"map", "New+York new,york 1\nnew,york ../? 1\n"}).topology;
  EXPECT_THAT(map.names(map.ids()), ElementsAre("new-york", "new-york-2", "router"));
}

TEST(Import, CostsThatAreTooHighKeepTheirRatio) {
  const Topology map = import_map({"map", "a b 300000\nb c 100000\n"}).topology;
  EXPECT_EQ(link(map, "a", "b").cost, 65535);
  EXPECT_EQ(link(map, "b", "c").cost, 21845);
}

TEST(Import, AKeysDefaultCountsForTheElementsThatItIsFor) {
  const Topology map = import_map({"map", R"(<graphml>
    <key id="c" for="edge" attr.name="cost"><default>100</default></key>
    <key id="d" for="node" attr.name="delay_ms"><default>9</default></key>
    <key id="s" attr.name="site"><default>oslo</default></key>
    <graph><node id="a"/><node id="b"/><node id="c"/>
    <edge source="a" target="b"/><edge source="b" target="c"><data key="c">7</data></edge></graph></graphml>)"})
                           .topology;
  EXPECT_EQ(link(map, "a", "b").cost, 100);
  EXPECT_EQ(link(map, "b", "c").cost, 7);
  EXPECT_EQ(link(map, "a", "b").delay, 1ms);
  EXPECT_EQ(map[map.find("a").value()].site, "oslo");
}

TEST(Import, YedsGroupsAreOpenedAndItsCaptionsNameTheRouters) {
  const auto node = [](const std::string& id, const std::string& caption, const std::string& inside = "") {
    return "<node id='" + id + "'><data key='g'><y:ShapeNode><y:NodeLabel>" + caption +
           "<y:LabelModel/></y:NodeLabel></y:ShapeNode></data>" + inside + "</node>";
  };
  const std::string inside =
      node("n1::n0", "Bergen") + node("n1::n1", "Voss") + "<edge source='n1::n0' target='n1::n1'/>";
  const auto [map, notes] =
      import_map(graphml(node("n0", "Oslo") + node("n1", "West", "<graph>" + inside + "</graph>") +
                         "<edge source='n0' target='n1::n0'/>"));
  EXPECT_EQ(map.size(), 3);
  EXPECT_EQ(link(map, "oslo", "bergen").cost, link(map, "bergen", "voss").cost);
  EXPECT_THAT(notes, Contains(HasSubstr("1 group was opened")));
}

TEST(Import, WhatIsNoRouterOrNoLinkIsNoted) {
  const auto notes =
      import_map({"map", R"(<graphml><key id="i" attr.name="Internal"/><key id="h" attr.name="hyperedge"/>
    <graph><node id="Ålesund"><data key="i">1</data></node><node id="b"><data key="i">0</data></node>
    <node id="c"><data key="h">1</data></node><edge source="Ålesund" target="c"/><edge source="b" target="c"/>
    <hyperedge/></graph><graph/></graphml>)"})
          .notes;
  for (const char* note : {"1 outside network was", "1 junction was", "1 hyperedge was left out",
                           "1 graph was left out", "1 name was stripped", "2 links were given a cost"})
    EXPECT_THAT(notes, Contains(HasSubstr(note)));
}

TEST(Import, AByteOrderMarkAndOtherLineEndsChangeNothing) {
  for (const char* text : {"\xef\xbb\xbfx y 1\ny x 1\ny z 1\n", "x y 1\r\ny x 1\r\ny z 1", "# map\rx y 1\ry z 1\r"}) {
    const Topology map = import_map({"map", text}, Source{"latencies", "\xef\xbb\xbfx y 5\ry z 2\r"}).topology;
    EXPECT_EQ(map.size(), 3) << text;
    EXPECT_EQ(link(map, "x", "y").delay, 5ms) << text;
  }
  EXPECT_THAT(importing({"map", std::string("\xff\xfe{\0}\0", 6)}), refused("map:1: this is UTF-16"));
}

TEST(Import, AMistakeIsNamedWithItsLine) {
  EXPECT_THAT(importing({"map", "a b 1\nb c nan\n"}), refused("map:2: expected Rocketfuel"));
  EXPECT_THAT(importing({"map", "<graphml>\n<graph>\n</grph>"}), refused("map:3: this is not XML"));
  EXPECT_THAT(importing(graphml("\n<edge source='a'/>")), refused("map:2: this edge's source 'a' is no node"));
  EXPECT_THAT(importing(graphml("<node id='a'>\n<data key='y'>91</data></node>")), refused("map:2: latitude"));
  EXPECT_THAT(importing({"map", "{\n\"routerId\": "}), refused("map:2: this is not whole JSON"));
  EXPECT_THAT(importing({"map", R"({"areas": {}})"}), refused("show ip ospf database router json"));
  EXPECT_THAT(importing({"map", ""}), refused("no link"));
}

}  // namespace
}  // namespace tallymesh::topology
