// Finds the smallest set of hops, sizes and DSCPs that explains which probes were lost. A set is weighed by how much
// likelier it makes the losses than one rate for all, less a price for each member. So it is named only on far more
// than chance, and with every other hop that would explain the loss nearly as well. And most of that loss must
// lie before a trace that found the same paths again. See journal/decisions/link-probes.md.
#pragma once

#include <span>

#include "control/probe/round.h"

namespace tallymesh::probe {

// Of the rounds that an alarm goes by.
inline constexpr Duration kAlarmWindow = 5min;

struct Count {
  uint64_t sent = 0;
  uint64_t lost = 0;
  uint64_t confirmed = 0;  // of the lost, those whose path a later trace has found again

  bool is_mostly_confirmed() const { return 2 * confirmed > lost; }
  double ratio() const { return sent == 0 ? 0 : static_cast<double>(lost) / static_cast<double>(sent); }
  Count operator+(const Count& other) const {
    return {sent + other.sent, lost + other.lost, confirmed + other.confirmed};
  }
  Count operator-(const Count& other) const {
    return {sent - other.sent, lost - other.lost, confirmed - other.confirmed};
  }
  Count& operator+=(const Count& other) { return *this = *this + other; }
};

// The probes that a cause touches, at whichever hop.
struct Filter {
  uint32_t least_size = 0;
  uint32_t most_size = UINT32_MAX;
  std::optional<uint32_t> dscp;

  bool holds(uint32_t size, uint32_t its_dscp) const {
    return size >= least_size && size <= most_size && dscp.value_or(its_dscp) == its_dscp;
  }
  bool operator==(const Filter&) const = default;
};

struct Cause {
  std::vector<Hop> hops;       // any one of these will do, and the probes cannot tell which. The likeliest first
  bool may_be_an_end = false;  // so will the two routers' own hosts and wires
  Filter filter;
  Count count;
};

struct Finding {
  Count all;
  size_t ports = 0;
  size_t losing_ports = 0;
  std::vector<Cause> causes;
  Count rest;  // on known paths, and touched by none of them
  // Lost on paths that would be named, but which their ports may have left.
  uint64_t awaiting_a_trace = 0;
  // Without a cause, and if nearly all paths are known: the hops that all of them cross.
  std::vector<Hop> common_hops;
  bool is_lasting = false;  // the loss is no single outage, and is enough for an alarm

  // Those of the causes, or else the common ones.
  std::vector<Hop> hops() const;
};

// The rounds are in the order of time.
Finding locate(std::span<const Round> rounds);

}  // namespace tallymesh::probe
