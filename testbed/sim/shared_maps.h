// Every simulated router holds a map of all the others, and nearly all of those maps are alike. So the process keeps
// equal nodes once. A router gets back only what equals its own, so no news can travel this way.
#pragma once

#include <map>
#include <mutex>

#include "control/routing/topology.h"
#include "operator/workers.h"

namespace tallymesh::sim {

class SharedMaps {
 public:
  // How often maps should be shared, and then swept.
  static constexpr Duration kPeriod = 20ms;

  explicit SharedMaps(size_t routers) : shelves_(routers) {}

  // As routing::NodePool, from any thread.
  std::shared_ptr<routing::Node> operator()(std::shared_ptr<routing::Node> node);
  // Frees the nodes that no map holds any more. Only between ticks.
  void sweep(Workers& workers);

 private:
  // The differing nodes of one router, by their hash.
  struct Shelf {
    std::mutex mutex;
    std::multimap<size_t, std::shared_ptr<routing::Node>> nodes;
  };

  std::vector<Shelf> shelves_;
};

}  // namespace tallymesh::sim
