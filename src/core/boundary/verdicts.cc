#include "boundary/verdicts.h"

namespace tallymesh::verdict {

void Verdicts::enter(const Route& routers, Verdict verdict) {
  verdicts_.add(routers, verdict);
  if (!is_blame(verdict)) return;
  blame_.add(routers, verdict);
  blamed_.push_back(routers);
}

std::optional<Verdict> Verdicts::verdict_on(std::span<const RouterId> routers) const {
  std::optional<Verdict> worst;
  for (const auto& [segment, verdict] : verdicts_.from(routers.front())) {
    if (std::ranges::equal(segment, routers)) worst = std::max(worst, {verdict});
  }
  return worst;
}

std::optional<Verdict> Verdicts::worst_in(std::span<const RouterId> route) const {
  std::optional<Verdict> worst;
  verdicts_.for_each_in(route, [&](const auto& part) { worst = std::max(worst, {part.value}); });
  return worst;
}

bool Verdicts::bars(std::span<const RouterId> route) const {
  if (blame_.empty()) return false;
  bool is_barred = false;
  blame_.for_each_in(route, [&](const auto& part) {
    is_barred |= part.segment.size() > 1 || (part.segment[0] != route.front() && part.segment[0] != route.back());
  });
  return is_barred;
}

}  // namespace tallymesh::verdict
