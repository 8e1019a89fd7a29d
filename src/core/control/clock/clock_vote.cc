#include "control/clock/clock_vote.h"

#include <algorithm>
#include <map>

namespace tallymesh::link {
namespace {

using Claim = Challenge::Claim;

struct Partitions {
  std::map<RouterId, Partition> all;

  void add(const Partition& partition) { all.insert_or_assign(partition.lowest, partition); }
  size_t sum(size_t Partition::*count) const {
    size_t sum = 0;
    for (const auto& [lowest, partition] : all) sum += partition.*count;
    return sum;
  }
  size_t routers() const { return sum(&Partition::size); }
  bool meets(const Partitions& other) const {
    return std::ranges::any_of(all, [&](const auto& partition) { return other.all.contains(partition.first); });
  }
};

// The neighbours that keep about the same time.
struct Camp {
  std::vector<Duration> offsets;
  Partitions partitions;
  Partitions sound_partitions;
  size_t unsound = 0;  // neighbours
  bool any_caught_up = false;
  Shift shift{};
  size_t allies = 0;  // wherever they are, those that hold this time against the other camp

  void add(const ClockVote& vote) {
    offsets.push_back(vote.offset);
    partitions.add(vote.partition);
    if (vote.sound_partition) sound_partitions.add(*vote.sound_partition);
    unsound += !vote.sound_partition;
    any_caught_up |= vote.is_caught_up;
  }
  size_t neighbors() const { return offsets.size(); }
  size_t backing() const { return partitions.routers(); }
  size_t knowing() const { return std::max(partitions.sum(&Partition::knowing), allies); }
  bool is_refuted() const { return knowing() == 0 && 2 * partitions.sum(&Partition::refuted) > backing(); }
  // A core with a wrong time server cuts the others into partitions of one, which see each other only by their dissent.
  void find_allies(const Camp& other, Duration other_is_ahead, size_t max_compromised) {
    const auto agrees = [&](Duration ahead) { return std::chrono::abs(ahead - other_is_ahead) <= limits::kFarOff; };
    size_t found = 0;
    for (const auto& [lowest, partition] : other.partitions.all)
      found += std::ranges::count_if(partition.dissent, agrees);
    allies = found > max_compromised ? found : 0;
  }
  bool meets(const Camp& other) const { return partitions.meets(other.partitions); }
  Duration median() {
    std::ranges::sort(offsets);
    return offsets[offsets.size() / 2];
  }
};

Camp camp_around(const ClockVote& centre, std::span<const ClockVote> votes) {
  Camp camp{.shift = centre.shift};
  for (const ClockVote& vote : votes) {
    if (vote.is_apart && vote.shift == centre.shift && std::chrono::abs(vote.offset - centre.offset) <= limits::kFarOff)
      camp.add(vote);
  }
  return camp;
}

// Its wall clock is a witness that no liar can move. That says nothing of the shift, for which the map is the witness.
bool leads_to_primary(const Voter& voter, const Camp& rival, Duration offset) {
  const Duration nearer = std::chrono::abs(voter.adjusted) - std::chrono::abs(voter.adjusted + offset);
  return nearer > (rival.shift != 0s && rival.shift == voter.usual_shift ? -limits::kFarOff : limits::kFarOff);
}

// Within one partition someone lies, or the news is stale, or the clocks have only drifted. Faulty neighbours alone
// cannot step a clock there, unless it has no others.
std::optional<Claim> claim_by_majority(const Voter& voter, const Camp& own, const Camp& rival, Duration offset) {
  const bool has_majority = rival.neighbors() > own.neighbors() + 1;
  const bool is_credible = rival.neighbors() > voter.max_compromised || own.neighbors() == 0;
  const bool is_toward_primary = leads_to_primary(voter, rival, offset);
  // A liar that has lured routers to a false time joins them to the partition, but cannot get their packets delivered.
  // Sound links get verdicts too, so one neighbour's word does not set aside several, unless the wall clock agrees.
  // Against a synchronised host, or the shift of most routers, it takes more than f. Any other wall clock has a vote.
  const bool is_borne_out = voter.is_confirmed || (rival.shift != 0s && voter.usual_shift == 0s);
  const size_t held_by = own.unsound + (std::chrono::abs(voter.adjusted) <= limits::kFarOff);
  const bool may_set_aside = held_by <= rival.neighbors() && (is_credible || !is_borne_out);
  const bool was_lured = !rival.sound_partitions.meets(own.sound_partitions) &&
                         rival.sound_partitions.routers() > own.sound_partitions.routers() &&
                         (is_toward_primary || may_set_aside);
  if (was_lured && own.sound_partitions.routers() == 1) return Claim::kLargerPartition;  // it has no sound link to lose
  // Its own vote goes to its wall clock, and not to where a few neighbours have led it.
  const bool is_way_to_primary =
      is_toward_primary && rival.any_caught_up && own.neighbors() <= std::min(voter.max_compromised, rival.neighbors());
  return (has_majority && is_credible) || was_lured || is_way_to_primary ? std::optional(Claim::kMajority)
                                                                         : std::nullopt;
}

std::optional<Claim> claim_by_size(const Camp& own, const Camp& rival, bool is_later) {
  if (rival.backing() > own.backing()) return Claim::kLargerPartition;
  const bool is_established = rival.any_caught_up && !own.any_caught_up;
  // A router that is starting may not yet have heard of the partition behind a neighbour that is running.
  if (rival.backing() < own.backing()) return is_established ? std::optional(Claim::kDoubt) : std::nullopt;
  if (rival.knowing() != own.knowing() && own.any_caught_up == rival.any_caught_up)
    return rival.knowing() > own.knowing() ? Claim::kTieBreak : Claim::kDoubt;
  if (is_established) return rival.knowing() < own.knowing() ? Claim::kDoubt : Claim::kLargerPartition;
  return is_later && rival.any_caught_up == own.any_caught_up ? Claim::kTieBreak : Claim::kDoubt;
}

// Routers that guess can cut those that know into partitions of one, so all that know and are not with the other camp
// count as witnesses. No more than f of them may all be liars, but those can take nothing from a time that is refuted.
bool knows_better(const Voter& voter, const Camp& one, const Camp& other) {
  const size_t all_knowing = voter.partition.knowing + voter.partition.knowing_elsewhere;
  return one.knowing() > other.knowing() &&
         (all_knowing > other.knowing() + voter.max_compromised || other.is_refuted());
}

std::optional<Claim> claim_of(const Voter& voter, const Camp& own, const Camp& rival, Duration offset) {
  if (rival.meets(own)) return claim_by_majority(voter, own, rival, offset);
  if (knows_better(voter, rival, own)) return Claim::kLargerPartition;
  const bool is_only_shifted = rival.shift != 0s && std::chrono::abs(offset) <= limits::kLargestSkew;
  const auto by_size = claim_by_size(own, rival, is_only_shifted ? rival.shift < 0s : offset > 0s);
  if (!knows_better(voter, own, rival)) return by_size;
  return by_size && !voter.is_caught_up ? std::optional(Claim::kDoubt) : std::nullopt;  // its map may be half built
}

}  // namespace

std::optional<Challenge> strongest_challenge(const Voter& voter, std::span<const ClockVote> votes) {
  Camp own{.any_caught_up = voter.is_caught_up};
  own.partitions.add(voter.partition);
  own.sound_partitions.add(voter.sound_partition);
  for (const ClockVote& vote : votes) {
    if (!vote.is_apart) own.add(vote);
  }
  std::optional<Challenge> best;
  std::tuple<Claim, size_t, size_t> strongest;
  for (const ClockVote& vote : votes) {
    if (!vote.is_apart) continue;
    Camp rival = camp_around(vote, votes);
    const Duration offset = rival.median();
    own.find_allies(rival, offset, voter.max_compromised);
    rival.find_allies(own, -offset, voter.max_compromised);
    const auto claim = claim_of(voter, own, rival, offset);
    if (!claim) continue;
    const std::tuple strength(*claim, knows_better(voter, rival, own) ? rival.knowing() : 0, rival.backing());
    if (best && strength <= strongest) continue;
    strongest = strength;
    // The map may yet hold what those routers knew before they rebooted. But its own host bears out a step back to the
    // primary route.
    const bool may_be_stale =
        voter.is_confirmed && voter.is_caught_up && rival.knowing() > 0 && !leads_to_primary(voter, rival, offset);
    best = {*claim, rival.backing(), offset, may_be_stale ? limits::kStepTime : 0s, rival.shift};
  }
  return best;
}

}  // namespace tallymesh::link
