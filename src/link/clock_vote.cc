#include "link/clock_vote.h"

#include <algorithm>
#include <map>

namespace tallymesh::link {
namespace {

using Claim = Challenge::Claim;

// The neighbours that keep about the same time.
struct Camp {
  std::vector<Duration> offsets;
  std::map<RouterId, size_t> islands;  // their sizes
  bool any_caught_up = false;
  size_t credible = 0;  // neighbours that nothing is held against

  void add(const ClockVote& vote) {
    offsets.push_back(vote.offset);
    islands[vote.island.lowest] = vote.island.size;
    any_caught_up |= vote.is_caught_up;
    credible += !vote.is_excluded;
  }
  size_t backing() const {
    size_t routers = 0;
    for (const auto& [lowest, size] : islands) routers += size;
    return routers;
  }
  bool meets(const Camp& other) const {
    return std::ranges::any_of(islands, [&](const auto& island) { return other.islands.contains(island.first); });
  }
  Duration median() {
    std::ranges::sort(offsets);
    return offsets[offsets.size() / 2];
  }
};

Camp camp_around(Duration centre, std::span<const ClockVote> votes) {
  Camp camp;
  for (const ClockVote& vote : votes) {
    if (vote.is_apart && std::chrono::abs(vote.offset - centre) <= limits::kFarOff) camp.add(vote);
  }
  return camp;
}

// Within one island someone lies, or the news is stale, or the clocks have only drifted. Faulty neighbours alone
// cannot step a clock there, unless it has no others. One that has lured a router to a false time, while it had no
// other link, cannot get its packets delivered: so it is soon excluded, and must lose its hold then.
std::optional<Claim> claim_by_majority(const Voter& voter, const Camp& own, const Camp& rival) {
  const size_t to_outnumber = own.credible == 0 ? 0 : std::max(own.credible + 1, voter.max_compromised);
  return rival.credible > to_outnumber ? std::optional(Claim::kMajority) : std::nullopt;
}

std::optional<Claim> claim_by_size(const Camp& own, const Camp& rival, bool is_later) {
  if (rival.backing() > own.backing()) return Claim::kLargerIsland;
  const bool is_established = rival.any_caught_up && !own.any_caught_up;
  // A router that is starting may not yet have heard of the island behind a neighbour that is running.
  if (rival.backing() < own.backing()) return is_established ? std::optional(Claim::kDoubt) : std::nullopt;
  if (is_established) return Claim::kLargerIsland;
  return is_later && rival.any_caught_up == own.any_caught_up ? Claim::kTieBreak : Claim::kDoubt;
}

}  // namespace

std::optional<Challenge> strongest_challenge(const Voter& voter, std::span<const ClockVote> votes) {
  Camp own{.islands = {{voter.island.lowest, voter.island.size}}, .any_caught_up = voter.is_caught_up};
  for (const ClockVote& vote : votes) {
    if (!vote.is_apart) own.add(vote);
  }
  std::optional<Challenge> best;
  for (const ClockVote& vote : votes) {
    if (!vote.is_apart) continue;
    Camp rival = camp_around(vote.offset, votes);
    const Duration offset = rival.median();
    const auto claim = rival.meets(own) ? claim_by_majority(voter, own, rival) : claim_by_size(own, rival, offset > 0s);
    if (claim && (!best || std::pair(*claim, rival.backing()) > std::pair(best->claim, best->backing))) {
      best = {*claim, rival.backing(), offset};
    }
  }
  return best;
}

}  // namespace tallymesh::link
