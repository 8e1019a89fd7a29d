#include "cli/topology/import.h"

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
