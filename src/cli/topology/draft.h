// A map as another tool describes it, before it meets a topology's rules: plain and unique names, one link for each
// pair of routers, a cost and a delay on every link, and one connected whole.
#pragma once

#include <map>

#include "cli/topology/import.h"

namespace tallymesh::topology {

struct Draft {
  struct Link {
    size_t from = 0;
    size_t to = 0;
    std::optional<double> cost;
    std::optional<double> delay_ms;
    double capacity_bps = 0;
    std::vector<wire::Circuit> circuits{};  // of the parallel links that it stands for
    std::optional<bool> directed{};         // if it differs from the map's other links in that
  };

  // The position of the router that the source calls `key`, which is added if it is new.
  size_t router(const std::string& key);
  // Adds a note such as "3 parallel links were merged", unless the count is 0.
  void note(size_t count, std::string_view thing, std::string_view fate);

  std::vector<scenario::Node> routers;
  std::map<std::string, size_t> positions;
  std::vector<Link> links;
  bool directed = false;  // each link is one direction, with a cost of its own
  std::vector<std::string> notes;
};

// All throw BadInput.
Draft read_graphml(const Source& source);
Draft read_rocketfuel(const Source& weights, const std::optional<Source>& latencies);
Draft read_frr(const Source& source);
Imported settle(Draft draft, const Source& source);

// Empty unless the text is one finite number in the range, with at most white space around it.
std::optional<double> number_in(std::string_view text, double least, double most);

inline constexpr double kLongestDelayMs = 10'000;
inline constexpr double kHighestCost = 1e9;
inline constexpr double kHighestCapacityBps = 1e13;

}  // namespace tallymesh::topology
