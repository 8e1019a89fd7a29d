// Whose clock gives way, when neighbours are far apart.
//
// A majority of neighbours cannot settle that: a site whose routers are mostly linked to each other would keep its
// wrong time for ever. But clocks that disagree keep their links down, which cuts the mesh into partitions that
// everyone can see, since advertisements still cross. So the partition in which fewer routers know the time gives way,
// from its shore inward, or else the smaller one.
#pragma once

#include "base/limits.h"

namespace tallymesh::link {

// The routers that are joined to one by links that are up.
struct Partition {
  RouterId lowest;
  size_t size;
  size_t knowing = 0;  // those that say that they know the time
  size_t knowing_elsewhere = 0;
  size_t refuted = 0;               // those whose disks show that the time is wrong
  std::vector<Duration> dissent{};  // how far it is ahead of each synchronised router that says so from outside it
};

struct ClockVote {
  Duration offset;  // of mesh time
  bool is_apart;    // too far from our clock for the link to come up
  bool is_caught_up;
  Partition partition;
  std::optional<Partition> sound_partition{};  // by links that nothing is held against; none if ours to it is not one
  Shift shift{};                               // less ours, as are all below
};

struct Voter {
  Partition partition;
  bool is_caught_up;
  size_t max_compromised;
  Partition sound_partition = partition;
  Duration adjusted{};  // as Clock's
  bool is_confirmed = false;
  Shift usual_shift{};  // that of most routers on the map
};

// Another time that has at least as good a claim as our own.
struct Challenge {
  enum class Claim : uint8_t {
    kDoubt,            // as good, or may prove better, but it is not for this router to move
    kTieBreak,         // as good, and the later of the two: a step back costs epochs
    kMajority,         // of the neighbours, or of the routers that no verdict cuts off, within one partition
    kLargerPartition,  // or one that knows the time better
  };
  Claim claim;
  size_t backing;  // routers
  Duration offset;
  Duration wait{};  // at the least, whatever the claim
  Shift shift{};
};

std::optional<Challenge> strongest_challenge(const Voter& voter, std::span<const ClockVote> votes);

}  // namespace tallymesh::link
