// How much traffic a scenario puts on each link, and how large the links must be for its queues to overflow as often
// as it asks.
#pragma once

#include <functional>

#include "scenario/scenario.h"

namespace tallymesh::scenario {

// What a customer's packet of that size takes of a full link, with its share of every header and of repairs.
double wire_bits(const Scenario& scenario, size_t size);
// Of the background's packets.
double mean_wire_bits(const Scenario& scenario);
// What a full link spends besides, on control and on datagrams that leave before they are full: measured with one
// stream.
inline constexpr double kUpkeepBps = 12e3;

// On shortest paths, in the busier direction.
struct LinkLoad {
  double background_pps = 0;
  double squared_pps = 0;  // the sum over ingresses of the square of each one's part: they burst independently
  double stream_bps = 0;
  double stream_back_bps = 0;  // in the other direction
};

struct Load {
  double scale = 0;        // background packets a second between two routers, over the product of their popularities
  double offered_pps = 0;  // background, in all
  std::vector<LinkLoad> links;
};

// Traffic between two routers is in proportion to the product of their popularities.
Load expected_load(const Scenario& scenario, std::span<const double> popularity);

std::vector<uint64_t> link_capacities(const Scenario& scenario, const Load& load);

struct Tree {
  std::vector<RouterId> nearest_first;
  std::vector<size_t> last_link;  // by router
};
using Surcharge = std::function<uint64_t(RouterId from, RouterId to)>;
Tree shortest_paths(const Topology& topology, RouterId root, const Surcharge& surcharge = {});

// The path that routers take while nothing is wrong.
Route shortest_path(const Topology& topology, RouterId from, RouterId to);

}  // namespace tallymesh::scenario
