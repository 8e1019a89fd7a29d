// Scenarios that several test files start from.
#pragma once

#include "scenario/scenario.h"

namespace tallymesh::scenario {

// a - b - c is the short way, and a - d - c the long one. Seven lines.
inline const std::string kSquare = R"(duration_s: 100
topology:
  routers: [{name: a}, {name: b}, {name: c}, {name: d}]
  links: [{ends: [a, b], cost: 1, delay_ms: 2}, {ends: [b, c], cost: 1, delay_ms: 2},
          {ends: [a, d], cost: 5, delay_ms: 2}, {ends: [d, c], cost: 5, delay_ms: 2}]
traffic:
  streams: [{name: s, customer: acme, from: a, to: c, pps: 100}]
)";

inline constexpr RouterId kA{0};
inline constexpr RouterId kB{1};
inline constexpr RouterId kC{2};
inline constexpr RouterId kD{3};

inline Scenario square(const std::string& more = "") { return parse_scenario(kSquare + more, "square.yaml"); }

inline Scenario example(const std::string& name) {
  return load_scenario(TALLYMESH_SOURCE_DIR "/examples/scenarios/" + name + ".yaml");
}

}  // namespace tallymesh::scenario
