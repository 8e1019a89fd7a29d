// What goes wrong only when many correct routers do the same thing at once.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/limits.h"
#include "sim/simulation.h"

namespace tallymesh::sim {
namespace {

class Map {
 public:
  void add(const std::string& name, bool customers) {
    routers_.push_back(fmt::format("{{name: {}, customers: {}}}", name, customers));
  }
  void link(const std::string& a, const std::string& b, const std::string& terms) {
    links_.push_back(fmt::format("{{ends: [{}, {}], {}}}", a, b, terms));
  }
  scenario::Scenario with(const std::string& rest) const {
    return scenario::parse_scenario(fmt::format("topology: {{routers: [{}], links: [{}]}}\n{}",
                                                fmt::join(routers_, ", "), fmt::join(links_, ", "), rest));
  }

 private:
  std::vector<std::string> routers_;
  std::vector<std::string> links_;
};

// Two towns at the ends of a line so slow that packets expire on it. Every ingress then asks as often as it may.
TEST(ManyAskers, DoNotMakeASoundLinkSeemSilent) {
  constexpr int kLine = 6;
  Map map;
  for (int place = 0; place < kLine; ++place) {
    map.add(fmt::format("c{}", place), false);
    if (place > 0) map.link(fmt::format("c{}", place - 1), fmt::format("c{}", place), "cost: 1, delay_ms: 220");
  }
  for (int house = 0; house < 80; ++house) {
    map.add(fmt::format("e{}", house), true);
    map.link(fmt::format("e{}", house), fmt::format("c{}", house % 2 * (kLine - 1)), "cost: 1, delay_ms: 1");
  }
  // Runs that are thick enough to be owed reports, and so to be traced when none comes.
  std::vector<std::string> streams;
  for (int house = 0; house < 80; ++house) {
    for (int far = house + 1; far < house + 20; far += 2) {
      streams.push_back(fmt::format("{{name: s{0}-{1}, from: e{0}, to: e{1}, pps: 20, size: 64}}", house, far % 80));
    }
  }
  Simulation run(map.with(fmt::format("duration_s: 11\nprotocol: {{k: 2, max_compromised: 5, interval_s: 1}}\n"
                                      "traffic: {{pps_per_router: 100, zipf: 0, streams: [{}]}}",
                                      fmt::join(streams, ", "))),
                 {.threads = 2});
  const scenario::Records records = run.finish();
  EXPECT_GT(records.statuses.at("e0").counters().traces(), 5 * limits::kTracesPerSecond);
  EXPECT_EQ(records.report.figures.at("honest_lossy"), 0);
}

// An ingress and five egresses, with three hubs between them. Only the fifth stream is more than a trickle.
scenario::Scenario five_streams(const std::string& rest) {
  Map map;
  std::vector<std::string> streams;
  for (const char* name : {"in", "e0", "e1", "e2", "e3", "e4"}) map.add(name, true);
  for (int hub = 0; hub < 3; ++hub) {
    for (const char* row : {"a", "b", "c"}) map.add(fmt::format("{}{}", row, hub), false);
  }
  for (int hub = 0; hub < 3; ++hub) {
    const std::string terms = fmt::format("cost: {}, delay_ms: 1", 1 + hub);
    map.link("in", fmt::format("a{}", hub), terms);
    for (int other = 0; other < 3; ++other) {
      for (const char* row : {"a", "c"}) map.link(fmt::format("{}{}", row, other), fmt::format("b{}", hub), terms);
    }
    for (int egress = 0; egress < 5; ++egress) map.link(fmt::format("c{}", hub), fmt::format("e{}", egress), terms);
  }
  streams.reserve(5);
  for (int egress = 0; egress < 5; ++egress) {
    streams.push_back(
        fmt::format("{{name: s{0}, customer: s{0}, from: in, to: e{0}, pps: {1}}}", egress, egress < 4 ? 3 : 300));
  }
  return map.with(fmt::format("traffic: {{pps_per_router: 0, streams: [{}]}}\n{}", fmt::join(streams, ", "), rest));
}

TEST(CopyTestsThatAFaultBegan, DoNotKeepALiarFromBeingNamed) {
  Simulation run(five_streams(R"(duration_s: 35
protocol: {k: 1, max_compromised: 2, dead_time_ms: 2000}
events:
  - {at_s: 10, pause: [e0, e1, e2, e3], for_s: 1.5}
  - {at_s: 18, attack: {routers: [{stream: s4, hop: 2}], action: drop, rate: 0.02, customer: s4, cover: lie}})"));
  EXPECT_LT(run.finish().report.figures.at("named_s"), 10);
}

TEST(ACrashThatIsNoticedLate, IsAFailedLinkAndNoVerdict) {
  Simulation run(five_streams(R"(duration_s: 25
protocol: {k: 1, max_compromised: 2, dead_time_ms: 9000}
events: [{at_s: 10, crash: [a0]}])"));
  EXPECT_EQ(run.finish().report.figures.at("honest_lossy"), 0);
}

// Every shortest route passes h0, whose links carry under half of the load. The other hubs are idle.
TEST(ManyRoutesOverSwampedLinks, SpreadOverTheIdleOnesWithinSeconds) {
  Map map;
  for (int hub = 0; hub < 4; ++hub) map.add(fmt::format("h{}", hub), false);
  for (int edge = 0; edge < 30; ++edge) {
    map.add(fmt::format("e{}", edge), true);
    for (int hub = 0; hub < 4; ++hub) {
      map.link(fmt::format("e{}", edge), fmt::format("h{}", hub),
               fmt::format("cost: {}, delay_ms: 1, capacity_mbps: 1", hub == 0 ? 1 : 2));
    }
  }
  Simulation run(map.with("duration_s: 30\ntraffic: {pps_per_router: 1500, zipf: 0}"));
  EXPECT_LT(run.finish().report.figures.at("queue_loss"), 0.2);  // 0.46 with the route watch alone
}

}  // namespace
}  // namespace tallymesh::sim
