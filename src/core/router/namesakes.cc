#include "router/namesakes.h"

namespace tallymesh {

const wire::Certificate* namesake_of(RouterId router, const std::string& name, const routing::Topology& topology) {
  for (size_t id = number(router) + 1; id < topology.size(); ++id) {
    const wire::Certificate* later = topology.certificate(wire::router_id(id));
    if (later && later->name == name) return later;
  }
  return nullptr;
}

const wire::Certificate* proof_of_namesake(const verdict::Exclusion& exclusion, const verdict::Record::Party& router,
                                           const routing::Topology& topology) {
  const wire::Certificate* own = namesake_of(router.id, router.name, topology);
  if (own || !is_blame(exclusion.verdict)) return own;  // a neighbour's name is slow to read, and blame is rare
  for (size_t id = 0; id < topology.size(); ++id) {
    const wire::Certificate* other = topology.certificate(wire::router_id(id));
    const auto leads_to_namesake = [&](const wire::Certificate::Link& link) {
      return link.neighbor > router.id && !topology.certificate(link.neighbor) &&
             other->name_of(link.neighbor) == router.name;
    };
    if (other && std::ranges::any_of(other->links, leads_to_namesake)) return other;
  }
  return nullptr;
}

std::string name_with_id(const verdict::Record::Party& router) {
  return router.name + "#" + std::to_string(number(router.id));
}

std::pair<std::string, verdict::Exclusion> as_shown(verdict::Exclusion exclusion, const routing::Topology& topology) {
  for (verdict::Record::Party& router : exclusion.routers) {
    if (proof_of_namesake(exclusion, router, topology)) router.name = name_with_id(router);
  }
  std::string id = verdict::exclusion_id(name_of(exclusion.verdict), exclusion.routers);
  return {std::move(id), std::move(exclusion)};
}

}  // namespace tallymesh
