// A round of link probes: what one end signs that it sent, and which of those the other signs that it missed. That
// measures the boxes between the two, which sign nothing. It is never blame, and no route or verdict rests on it.
#pragma once

#include <vector>

#include "wire/certificate.h"
#include "wire/ip.h"
#include "wire/link_probe.h"

namespace tallymesh::probe {

inline constexpr uint32_t kEvidenceFormat = 101;
inline constexpr size_t kMostPorts = 256;
inline constexpr size_t kMostSizes = 8;
inline constexpr size_t kMostHops = 24;
inline constexpr size_t kLongestLabel = 64;
inline constexpr uint32_t kSmallestSize = 32;

// A box on the way, by the address from which it has answered.
struct Hop {
  wire::Address address{};
  uint8_t silent_at = 0;  // if it does not answer: its place on the path, from 1

  auto operator<=>(const Hop&) const = default;
};
using Path = std::vector<Hop>;

// Of a round's probe, as indices into its lists. Neighbouring probes differ in all three, so that a burst of loss falls
// on no one kind.
struct Shape {
  size_t port;
  size_t size;
  size_t dscp;
};
Shape shape_of(const pb::ProbesSent& sent, uint32_t probe);

// Empty for a port whose path is not known.
void set_paths(pb::ProbesSent& sent, const std::vector<std::optional<Path>>& by_port);
std::optional<Path> path_of(const pb::ProbesSent& sent, size_t port);

bool is_label(std::string_view text);

// Empty unless it is well formed, and that router has signed it for that neighbour.
std::optional<pb::ProbesSent> open_sent(const pb::Signed& envelope, const wire::Certificate& sender, RouterId receiver);

struct Round {
  pb::ProbesSent sent;
  pb::ProbesArrived arrived;

  // Empty unless both have signed, and the second answers the first.
  static std::optional<Round> open(const pb::ProbeRound& signed_round, const wire::Certificate& sender,
                                   const wire::Certificate& receiver);

  bool has_left(uint32_t probe) const { return !wire::has_bit(sent.unsent(), probe); }
  bool is_lost(uint32_t probe) const { return has_left(probe) && wire::has_bit(arrived.missing(), probe); }
  uint64_t left() const;
  uint64_t lost() const;
};

}  // namespace tallymesh::probe
