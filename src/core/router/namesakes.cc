#include "router/namesakes.h"

namespace tallymesh {

const wire::Certificate* namesake_of(RouterId router, const std::string& name, const routing::Topology& topology) {
  for (size_t id = number(router) + 1; id < topology.size(); ++id) {
    const wire::Certificate* later = topology.certificate(wire::router_id(id));
    if (later && later->name == name) return later;
  }
  return nullptr;
}

std::string name_with_id(const verdict::Record::Party& router) {
  return router.name + "#" + std::to_string(number(router.id));
}

std::pair<std::string, verdict::Exclusion> as_shown(verdict::Exclusion exclusion, const routing::Topology& topology) {
  for (verdict::Record::Party& router : exclusion.routers) {
    if (namesake_of(router.id, router.name, topology)) router.name = name_with_id(router);
  }
  std::string id = verdict::exclusion_id(name_of(exclusion.verdict), exclusion.routers);
  return {std::move(id), std::move(exclusion)};
}

}  // namespace tallymesh
