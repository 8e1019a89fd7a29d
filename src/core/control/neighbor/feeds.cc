#include "control/neighbor/feeds.h"

#include "control/neighbor/neighbors.h"

namespace tallymesh::link {
namespace {

constexpr size_t kRandomFeeders = 3;  // so few routers are fed only by each other
constexpr size_t kProvenFeeders = 2;  // the last that brought what those did not

}  // namespace

// By the boot id, so that the choice is another after each restart.
uint64_t Feeds::rank_of(RouterId neighbor) const {
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  const uint64_t mixed = (static_cast<uint64_t>(context_.self.boot) ^ number(neighbor)) * kGoldenRatio;
  return (mixed ^ mixed >> 32) * kGoldenRatio;
}

// Its rank, if only links in that state count. A router with few links is fed on all of them.
uint64_t Feeds::worst_feeder(State at_least) const {
  if (links_.all().size() < limits::kManyLinks) return UINT64_MAX;
  std::array<uint64_t, kRandomFeeders> best;
  best.fill(UINT64_MAX);
  for (const auto& link : links_.all()) {
    if (link->state() < at_least || rank_of(link->neighbor()) >= best.back()) continue;
    best.back() = rank_of(link->neighbor());
    std::ranges::sort(best);
  }
  return best.back();
}

void Feeds::choose(RouterId neighbor, uint64_t worst_rank) {
  const bool feeds = rank_of(neighbor) <= worst_rank || std::ranges::count(proven_, neighbor) > 0;
  if (feeds == is_feeder(neighbor)) return;
  pb::Control message;
  message.set_only_offer(!feeds);
  if (links_.send(neighbor, message)) not_feeders_.exchange(neighbor, !feeds);
}

// Links that are still down count here, or at a start each of the first sessions would bring the whole map.
void Feeds::open(RouterId neighbor) {
  not_feeders_.exchange(neighbor, false);
  not_fed_.exchange(neighbor, false);
  choose(neighbor, worst_feeder(State::kDown));
}

void Feeds::on_choice(RouterId from, bool only_offer) { not_fed_.exchange(from, only_offer); }

void Feeds::on_fetched(RouterId neighbor) {
  if (is_feeder(neighbor) || std::ranges::count(proven_, neighbor) > 0) return;
  proven_.push_back(neighbor);
  if (proven_.size() > kProvenFeeders) proven_.pop_front();
}

void Feeds::poll() {
  if (!choices_.due(context_.clock.now())) return;
  const uint64_t worst_rank = worst_feeder(State::kSyncing);
  for (const auto& link : links_.all()) {
    if (link->has_session()) choose(link->neighbor(), worst_rank);
  }
}

}  // namespace tallymesh::link
