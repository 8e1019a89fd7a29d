// Finds routers by name, without a walk of the map.
#pragma once

#include "base/types.h"

namespace tallymesh::routing {

class Topology;

class Names {
 public:
  struct Entry {
    uint16_t print;  // of the name
    RouterId router;
    RouterId witness;  // whose certificate gives it that name: its own, or a neighbour's if the map lacks that
  };

  // All that have this name, and perhaps others, in the order of their witnesses.
  std::span<const Entry> candidates(const Topology& topology, std::string_view name);
  std::optional<RouterId> highest(const Topology& topology, std::string_view name);

 private:
  void rebuild(const Topology& topology);

  std::vector<Entry> entries_;
  uint64_t certificates_seen_ = 0;
};

}  // namespace tallymesh::routing
