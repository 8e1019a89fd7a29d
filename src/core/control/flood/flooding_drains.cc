// The drains that a router advertises: see manage/drains.h.
#include "control/flood/flooding.h"

namespace tallymesh::routing {

void Flooding::set_drained(bool drained) {
  if (std::exchange(drained_, drained) != drained) readvertise(News::kBad);
}

void Flooding::set_drained_links(std::set<RouterId> neighbors) {
  if (neighbors != drained_links_) readvertise(News::kBad);
  drained_links_ = std::move(neighbors);
}

void Flooding::set_kept_drains(uint64_t version, bool drain_lasts) {
  if (std::exchange(drains_version_, version) != version) readvertise(News::kBad);
  drain_lasts_ = drain_lasts;
}

}  // namespace tallymesh::routing
