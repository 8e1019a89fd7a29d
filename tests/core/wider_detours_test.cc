// The wider way that traffic takes when a drain has moved it onto a narrow one.
#include <gmock/gmock.h>

#include "control/routing/route_table.h"
#include "known_bug.h"

namespace tallymesh::routing::wider_detours {
namespace {

// The ingress reaches the egress by way of a drained router, a narrow one or a wide one.
constexpr RouterId kIngress{0};
constexpr RouterId kEgress{1};
constexpr RouterId kDrained{2};
constexpr RouterId kNarrow{3};
constexpr RouterId kWide{4};

void advertise(Topology& topology, Instant now, uint32_t cost_by_the_drained) {
  std::map<RouterId, wire::Certificate> certificates;
  const auto way = [&](RouterId middle, uint32_t cost, uint64_t bps) {
    for (const RouterId end : {kIngress, kEgress}) {
      certificates[end].links.push_back({middle, cost, bps});
      certificates[middle].links.push_back({end, cost, bps});
    }
  };
  way(kDrained, cost_by_the_drained, 100'000'000);
  way(kNarrow, 10, 1'000'000);
  way(kWide, 11, 100'000'000);
  for (auto& [id, certificate] : certificates) {
    certificate.id = id;
    pb::Advertisement says;
    says.set_up(std::string(1, static_cast<char>((1 << certificate.links.size()) - 1)));
    says.set_drained(id == kDrained);
    topology.install(now, std::make_shared<wire::Certificate>(certificate), says, {});
  }
}

TEST(AWiderDetour, EndsWhenNewCostsTakeTheUsualRouteOffTheDrain) {
  Clock clock{Instant(1h), MeshTime(1h)};
  Counters counters;
  const verdict::ExcludedSet excluded;
  Topology topology;
  advertise(topology, clock.now(), 1);
  RouteTable table(kIngress, clock, counters, topology, excluded);
  ASSERT_THAT(table.wider_detour(kEgress), testing::Optional(Route{kIngress, kWide, kEgress}));

  advertise(topology, clock.now(), 50);
  clock.advance(clock.now() + 1min);
  ASSERT_EQ(RouteTable(kIngress, clock, counters, topology, excluded).wider_detour(kEgress), std::nullopt);
  known_bug("old-drain-keeps-detours-thin", [&] { EXPECT_EQ(table.wider_detour(kEgress), std::nullopt); });
}

}  // namespace
}  // namespace tallymesh::routing::wider_detours
