// A star: node 0 is the relay, and the sources and then the sinks hang from it.
#pragma once

#include <filesystem>

#include "operator/endpoint.h"
#include "relay/traffic.h"

namespace tallymesh::bench {

struct Place {
  const Options& options;
  size_t index;
  std::vector<Endpoint> endpoints;  // of all nodes
  Traffic* traffic;                 // null at the relay
  Findings& findings;

  bool is_source() const { return index > 0 && index <= options.pairs; }
  Duration batch() const;
  std::vector<size_t> neighbors() const;
};

class Node {
 public:
  virtual ~Node() = default;
  virtual void run() = 0;
};

// tallyd's own Daemon. At the relay nothing wraps it, unless it is to attack.
std::unique_ptr<Node> make_router(const Place& place, const std::filesystem::path& folder);

// The same socket, turns and shared datagrams, and nothing else: no route header, tag, ACK, queue or log.
std::unique_ptr<Node> make_bare(const Place& place);

}  // namespace tallymesh::bench
