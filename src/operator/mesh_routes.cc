#include "operator/mesh_routes.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

namespace tallymesh {
namespace {

class Splitter {
 public:
  Splitter(std::span<const wire::Prefix> kept_out, const HostsRoute& hosts_route) : hosts_route_(hosts_route) {
    for (const wire::Prefix& prefix : kept_out) kept_out_[{prefix.address, prefix.length}];
  }

  void add(const wire::Prefix& route, std::vector<wire::Prefix>& parts) {
    if (is_default_route(route) || !outbids_the_host(route)) return parts.push_back(route);
    for (const wire::Prefix& half : halves_of(route)) {
      if (!kept_out_.contains({half.address, half.length})) add(half, parts);
    }
  }

 private:
  bool outbids_the_host(const wire::Prefix& route) {
    for (auto one = kept_out_.upper_bound({route.address, route.length}); one != kept_out_.end(); ++one) {
      const wire::Prefix inside{one->first.first, one->first.second};
      if (wire::Prefix::covering(inside.address, route.length) != route) break;
      if (wire::is_ipv4(inside.address) != wire::is_ipv4(route.address)) continue;
      if (!one->second) one->second = hosts_route_(inside);
      if (route.length > one->second) return true;
    }
    return false;
  }

  const HostsRoute& hosts_route_;
  std::map<std::pair<wire::Address, uint8_t>, std::optional<uint8_t>> kept_out_;  // with its answer, once asked
};

}  // namespace

std::vector<wire::Prefix> routes_into_mesh(std::span<const wire::Prefix> certified, std::span<const wire::Prefix> own) {
  const absl::flat_hash_set<wire::Prefix> shared(own.begin(), own.end());
  std::vector<wire::Prefix> routes;
  routes.reserve(certified.size());
  std::ranges::copy_if(certified, std::back_inserter(routes), [&](const auto& one) { return !shared.contains(one); });
  return routes;
}

std::vector<wire::Prefix> not_within(std::span<const wire::Prefix> prefixes, std::span<const wire::Prefix> others) {
  wire::PrefixTable<uint8_t> lengths;
  for (const wire::Prefix& other : others) lengths.insert(other, other.length);
  std::vector<wire::Prefix> rest;
  std::ranges::copy_if(prefixes, std::back_inserter(rest), [&](const wire::Prefix& one) {
    return !lengths.any_match(one.address, [&](uint8_t length) { return length <= one.length; });
  });
  return rest;
}

std::vector<wire::Prefix> route_around(std::span<const wire::Prefix> routes, std::span<const wire::Prefix> kept_out,
                                       const HostsRoute& hosts_route) {
  Splitter splitter(kept_out, hosts_route);
  std::vector<wire::Prefix> parts;
  for (const wire::Prefix& route : routes) splitter.add(route, parts);
  return parts;
}

}  // namespace tallymesh
