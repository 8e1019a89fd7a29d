#include "control/ledger/first_version.h"

#include <fmt/format.h>

namespace tallymesh::verdict {

std::map<std::string, RouterId> lossy_links_of_first_version(const std::map<std::string, std::string>& stored,
                                                             const wire::Certificate& own) {
  std::map<std::string, RouterId> lossy;
  for (const wire::Certificate::Link& link : own.links) {
    const std::string prefix = fmt::format("link/{}.{}/{}/", number(own.id), own.generation, number(link.neighbor));
    const auto end = stored.lower_bound(prefix + '~');
    if (end == stored.lower_bound(prefix)) continue;
    const std::string& highest = std::prev(end)->first;
    if ((highest.back() - '0') % 2 == 1) lossy.emplace(highest, link.neighbor);
  }
  return lossy;
}

}  // namespace tallymesh::verdict
