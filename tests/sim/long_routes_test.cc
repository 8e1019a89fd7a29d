// What a customer's packet looks like on the wires, and that it crosses them however long its route.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/limits.h"
#include "sim/simulation.h"

namespace tallymesh::sim {
namespace {

constexpr size_t kEthernetDatagram = 1472;

// Full-sized packets both ways along a line of routers, on wires that lose some.
scenario::Scenario line_of(size_t length) {
  std::vector<std::string> routers;
  std::vector<std::string> links;
  for (size_t at = 0; at < length; ++at) {
    routers.push_back(fmt::format("{{name: r{}}}", at));
    if (at > 0) links.push_back(fmt::format("{{ends: [r{}, r{}], cost: 1, delay_ms: 1}}", at - 1, at));
  }
  return scenario::parse_scenario(fmt::format(R"(
name: line
seed: 1
duration_s: 4
topology: {{routers: [{0}], links: [{1}]}}
network: {{wire_loss: 0.005, datagram_bytes: {2}}}
traffic:
  pps_per_router: 0
  streams: [{{name: there, from: r0, to: r{3}, pps: 500, size: 1400}}, {{name: back, from: r{3}, to: r0, pps: 500, size: 1400}}]
)",
                                              fmt::join(routers, ", "), fmt::join(links, ", "), kEthernetDatagram,
                                              length - 1));
}

// Its round trip is over a second. So every report is overdue, and draws a trace that finds nothing.
TEST(ADropperOnALongRoute, IsTracedThoughEveryReportIsOverdue) {
  std::vector<std::string> routers{"{name: r0}"};
  std::vector<std::string> links;
  for (size_t at = 1; at < 32; ++at) {
    routers.push_back(fmt::format("{{name: r{}}}", at));
    links.push_back(fmt::format("{{ends: [r{}, r{}], cost: 1, delay_ms: 2}}", at - 1, at));
  }
  const auto scenario = scenario::parse_scenario(fmt::format(R"(
duration_s: 26
topology: {{routers: [{}], links: [{}]}}
protocol: {{k: 2, max_compromised: 2}}
network: {{batch_ms: 20, datagram_bytes: 9000}}
traffic: {{pps_per_router: 0, streams: [{{name: s, customer: s, from: r0, to: r31, pps: 500}}]}}
events: [{{at_s: 20, attack: {{routers: [r2], action: drop, rate: 0.02, customer: s, cover: lie}}}}]
)",
                                                             fmt::join(routers, ", "), fmt::join(links, ", ")));
  EXPECT_LT(Simulation(scenario).finish().report.figures.at("excluded_s"), 4);
}

class PacketsOf1400Bytes : public testing::TestWithParam<size_t> {};

TEST_P(PacketsOf1400Bytes, Cross1500ByteLinksAsOnePacketOnAnyRoute) {
  size_t largest = 0;
  Options options;
  options.on_datagram = [&](RouterId, RouterId, Bytes datagram) {
    largest = std::max(largest, datagram.size());
    return true;
  };
  Simulation simulation(line_of(GetParam()), options);
  simulation.run_until(simulation.now() + 3s);
  const auto second = simulation.router("r1")->counters();
  const double pieces = static_cast<double>(second.packets_received()) / (2 * 500 * 3);
  EXPECT_NEAR(pieces, 1, 0.2);
  const scenario::Records records = simulation.finish();
  EXPECT_LE(largest, kEthernetDatagram);
  ASSERT_FALSE(records.streams.empty());
  for (const scenario::StreamRow& row : records.streams) EXPECT_EQ(row.delivered, row.sent);
}

INSTANTIATE_TEST_SUITE_P(Routers, PacketsOf1400Bytes, testing::Values(8, 9, 40));

TEST(ACustomersPacket, IsNowhereOnTheWireInTheClear) {
  const scenario::Scenario scenario = line_of(3);
  const Buffer start_of_ip_header{0x45, 0, 1400 / 256, 1400 % 256};
  size_t full = 0;
  size_t readable = 0;
  Options options;
  options.on_datagram = [&](RouterId, RouterId, Bytes datagram) {
    full += datagram.size() > 1400;
    readable += as_text(datagram).find(as_text(start_of_ip_header)) != std::string_view::npos;
    return true;
  };
  Simulation(scenario, options).finish();
  EXPECT_GT(full, 1000);
  EXPECT_EQ(readable, 0);
}

}  // namespace
}  // namespace tallymesh::sim
