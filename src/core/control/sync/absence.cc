#include "control/sync/absence.h"

#include "control/routing/partitions.h"

namespace tallymesh {

void Absence::begin(bool has_history) {
  lasts_ = true;
  advertise_at_.reset();
  quorum_.clear();
  flooding_.set_was_absent(has_history);
  ledger_sync_.ask_for_fresh_words();
}

void Absence::end() {
  lasts_ = false;
  flooding_.set_was_absent(false);
}

bool Absence::has_heard_most_histories(std::span<const RouterId> partition, size_t mesh_size) {
  // Links that come up carry the news. If none went down, a neighbour nearly always vouches before this is due.
  if (!advertise_at_) advertise_at_ = clock_.now() + limits::kDelta * 1s;
  if (clock_.now() >= *advertise_at_ && partition.size() > 1 && !topology_.node(self_.id()).was_absent) {
    advertise_at_ = Instant::max();
    flooding_.readvertise(routing::Flooding::News::kGood);
  }
  const auto counts = [&](RouterId router) {
    return topology_.node(router).was_absent && std::ranges::binary_search(partition, router);
  };
  std::erase_if(quorum_, std::not_fn(counts));
  if (2 * quorum_.size() > mesh_size) return clock_.now() >= heard_at_;
  quorum_.clear();
  if (2 * static_cast<size_t>(std::ranges::count_if(partition, counts)) <= mesh_size) return false;
  std::ranges::copy_if(partition, std::back_inserter(quorum_), counts);
  heard_at_ = clock_.now() + limits::kDelta * 1s + routing::crossing_time(topology_, self_.id());
  return false;
}

}  // namespace tallymesh
