// How hard a link is probed, and with what.
#pragma once

#include <cstdint>
#include <vector>

namespace tallymesh::probe {

// Of a certified capacity: all that a sender's probes, traces and counts may take. Shaping leaves about twice that.
inline constexpr double kShareOfLink = 0.01;

struct Plan {
  // A box that drops 0.5% of a quarter of them shows within a minute or two. See journal/decisions/link-probes.md.
  double pps = 200;
  uint32_t source_ports = 64;   // so that each of 16 equal paths is very likely to get one
  std::vector<uint32_t> sizes;  // of UDP payload. In a configuration, none stands for the usual ones
  std::vector<uint32_t> dscps{0, 8, 10, 18, 26, 34, 46};  // best effort, CS1, AF11 to AF41, and EF

  // Small ones find a loss as well as large ones, and take far less of the share.
  static std::vector<uint32_t> usual_sizes(uint32_t largest) { return {64, 64, 64, largest}; }

  bool operator==(const Plan&) const = default;
};

}  // namespace tallymesh::probe
