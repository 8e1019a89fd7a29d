#include "verdict/naming.h"

#include <algorithm>
#include <map>

namespace tallymesh::verdict {
namespace {

using Links = std::vector<LinkId>;

std::map<RouterId, std::set<RouterId>> accusers(const Links& links) {
  std::map<RouterId, std::set<RouterId>> others;
  for (const auto& [a, b] : links) {
    others[a].insert(b);
    others[b].insert(a);
  }
  return others;
}

Links without(Links links, const std::set<RouterId>& routers) {
  std::erase_if(links, [&](LinkId link) { return routers.contains(link.first) || routers.contains(link.second); });
  return links;
}

// Vertex cover, by branching on the most accused router: either it is faulty, or all its accusers are.
bool can_explain(const Links& links, size_t faulty) {
  if (links.size() <= faulty) return true;
  if (faulty == 0) return false;
  const auto others = accusers(links);
  const auto& [router, theirs] = *std::ranges::max_element(others, {}, [](auto& one) { return one.second.size(); });
  if (theirs.size() * faulty < links.size()) return false;
  return can_explain(without(links, {router}), faulty - 1) ||
         (theirs.size() <= faulty && can_explain(without(links, theirs), faulty - theirs.size()));
}

}  // namespace

std::set<RouterId> culprits(const std::vector<LinkId>& accused, size_t f) {
  const bool explicable = can_explain(accused, f);
  std::set<RouterId> named;
  for (const auto& [router, theirs] : accusers(accused)) {
    // Were this router correct, all its accusers would be faulty.
    if (theirs.contains(router) || theirs.size() > f ||
        (explicable && !can_explain(without(accused, theirs), f - theirs.size()))) {
      named.insert(router);
    }
  }
  return named;
}

}  // namespace tallymesh::verdict
