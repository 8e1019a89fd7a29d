#include "operator/mesh_file.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "base/limits.h"
#include "operator/mesh_routes.h"

#include "operator/circuits.h"
#include "operator/probe_settings.h"

namespace tallymesh {
namespace {

constexpr size_t kIpv6Datagram = 1452;  // fills 1,500 bytes

Endpoint read_address(const Yaml& value) {
  refuse_link_local(value);
  const auto bare = value.is_list() ? std::nullopt : parse_address(value.text());
  return bare ? Endpoint{*bare, kDefaultPort} : read_endpoint(value);
}

// The paths are those of the Debian package.
DaemonConfig shared_config(const Yaml& root) {
  DaemonConfig config{.tun = "tally0",
                      .state_dir = "/var/lib/tallymesh",
                      .control_socket = "/run/tallymesh/control.sock",
                      .events = "/var/log/tallymesh/events.jsonl",
                      .evidence_dir = "/var/lib/tallymesh/evidence"};
  for (const Yaml& router : root["routers"].items()) {
    if (!wire::is_ipv4(read_address(router["address"]).address)) config.router.datagram_bytes = kIpv6Datagram;
  }
  root["settings"].allow_keys(kSettingKeys);
  read_settings(root["settings"], config);
  require_distinct_customers(root["settings"]);
  return config;
}

CertificateTerms shared_terms(const Yaml& protocol) {
  protocol.allow_keys({"k", "max_compromised", "check_sources"});
  CertificateTerms terms;
  terms.max_adjacent = protocol["k"].integer_or(terms.max_adjacent, 1, 3);
  terms.max_compromised = protocol["max_compromised"].integer_or(terms.max_adjacent, 1, limits::kHighestF);
  if (const Yaml check = protocol["check_sources"])
    terms.source_check = check.boolean() ? pb::Certificate::DROP : pb::Certificate::ALLOW;
  return terms;
}

class MeshReader {
 public:
  explicit MeshReader(const Yaml& root) : shared_{shared_terms(root["protocol"]), shared_config(root)} {
    for (const Yaml& router : root["routers"].items()) add_router(router);
    if (routers_.empty()) root["routers"].fail("list the routers under 'routers', each with a name and an address");
    is_pilot_ = certified_.empty() &&
                std::ranges::all_of(routers_, [](const MeshRouter& one) { return one.config.tun.empty(); });
    for (const Yaml& link : root["links"].items()) add_link(link);
    for (size_t i = 0; const Yaml& entry : root["routers"].items()) {
      routers_[i].names_datagram_bytes = root["settings"]["datagram_bytes"] || entry["settings"]["datagram_bytes"];
      routers_[i].names_routes = root["settings"]["routes"] || entry["settings"]["routes"];
      if (!root["settings"]["learn_routes"] && !entry["settings"]["learn_routes"])
        routers_[i].config.learn_routes = !routers_[i].names_routes;
      finish(routers_[i++]);
    }
  }

  std::vector<MeshRouter> routers() && { return std::move(routers_); }

 private:
  void add_router(const Yaml& entry) {
    entry.allow_keys({"name", "key", "address", "listen", "prefixes", "source_prefixes", "site", "lat", "lon",
                      "customers", "settings"});
    MeshRouter router = shared_;
    router.line = entry.line();
    router.terms.name = read_name(entry["name"]);
    router.terms.site = entry["site"].text_or("");
    if (entry["lat"]) router.terms.lat = entry["lat"].number(-90, 90);
    if (entry["lon"]) router.terms.lon = entry["lon"].number(-180, 180);
    if (entry["key"]) router.own_key = read_public_half(entry["key"]);
    for (const auto& prefix : read_prefixes(entry["prefixes"]))
      router.terms.prefixes.push_back(to_text(certified_.emplace_back(prefix)));
    for (const auto& prefix : read_prefixes(entry["source_prefixes"]))
      router.terms.source_prefixes.push_back(to_text(prefix));
    router.config.listen = read_address(entry["address"]);
    if (router.terms.prefixes.empty() || !entry["customers"].boolean_or(true)) router.config.tun.clear();
    entry["settings"].allow_keys(kSettingKeys);
    read_settings(entry["settings"], router.config);
    require_distinct_customers(entry["settings"]);
    if (!router.terms.prefixes.empty() && !entry["customers"].boolean_or(true) && router.config.tun.empty())
      entry["customers"].fail(
          "this router would draw traffic for its 'prefixes' and discard it: remove one of the two");
    const size_t place = routers_.size();
    for (const size_t other : {size_t{0}, by_name_.try_emplace(router.terms.name, place).first->second,
                               by_address_.try_emplace(router.config.listen, place).first->second}) {
      if (other != place) check_distinct(entry, router, routers_[other]);
    }
    if (entry["listen"]) add_inner_address(entry["listen"], router);
    addresses_.emplace(router.terms.name, entry["address"]);
    routers_.push_back(std::move(router));
  }

  void add_inner_address(const Yaml& value, const MeshRouter& router) {
    const wire::Address& inner = inner_[router.terms.name] = read_link_address(value);
    if (wire::is_ipv4(inner) != wire::is_ipv4(router.config.listen.address))
      value.fail("this is of another family than the router's 'address'");
    if (!is_unicast(inner) && !is_unspecified(inner)) value.fail("write an address of the router's host");
  }

  wire::Address own_address_of(const MeshRouter& router) const {
    return inner_.contains(router.terms.name) ? inner_.at(router.terms.name) : router.config.listen.address;
  }

  static void check_distinct(const Yaml& entry, const MeshRouter& router, const MeshRouter& other) {
    const std::string clash = "the router on line " + std::to_string(other.line) + " has the same ";
    if (router.terms.name == other.terms.name) entry.fail(clash + "name; change one");
    if (router.config.listen == other.config.listen) entry.fail(clash + "address and port; change one");
    if (router.config.router.datagram_bytes != other.config.router.datagram_bytes ||
        router.config.router.accept_datagram_bytes != other.config.router.accept_datagram_bytes ||
        router.config.router.interval != other.config.router.interval) {
      entry.fail(
          "'accept_datagram_bytes', 'datagram_bytes' and 'interval_s' are the same everywhere; move them to the top "
          "'settings'");
    }
  }

  MeshRouter& find(const Yaml& value) {
    const std::string name = value.text();
    if (const auto place = by_name_.find(name); place != by_name_.end()) return routers_[place->second];
    std::vector<std::string_view> names;
    names.reserve(routers_.size());
    for (const MeshRouter& router : routers_) names.emplace_back(router.terms.name);
    value.fail("unknown router '" + name + "'; " + suggest(name, names));
  }

  // `delay_ms` is for rehearsals: a real link is measured.
  void add_link(const Yaml& entry) {
    entry.allow_keys(
        {"ends", "addresses", "cost", "capacity_mbps", "delay_ms", "circuits", "source_ports", "probe", "circuit_id"});
    const auto ends = entry["ends"].items();
    if (ends.size() != 2 || ends[0].text() == ends[1].text()) entry["ends"].fail("'ends' must name two routers");
    const std::vector<wire::Circuit> circuits = read_circuits(entry);
    const auto plain_bps = static_cast<uint64_t>(std::llround(entry["capacity_mbps"].number_or(0, 0.01, 1e6) * 1e6));
    for (const size_t far : {0, 1}) {
      find(ends[1 - far])
          .terms.links.push_back({.name = find(ends[far]).terms.name,
                                  .cost = static_cast<uint32_t>(entry["cost"].integer_or(1, 1, UINT16_MAX)),
                                  .capacity_bps = circuits.empty() ? plain_bps : wire::capacity_of(circuits),
                                  .circuits = circuits});
    }
    if (!entry["circuits"]) add_circuit(ends, entry, 0);
    for (size_t index = 0; const Yaml& circuit : entry["circuits"].items()) add_circuit(ends, circuit, index++);
    add_probes(ends, entry);
  }

  // No box lies between two routers on one host's loopback.
  void add_probes(const std::vector<Yaml>& ends, const Yaml& entry) {
    const std::string id = read_circuit_id(entry["circuit_id"]);
    for (const size_t far : {0, 1}) {
      DaemonConfig& config = find(ends[1 - far]).config;
      const std::string& name = find(ends[far]).terms.name;
      if (entry["probe"].boolean_or(is_pilot_ && !is_loopback(config.neighbors.at(name).address)))
        config.probed_links[name] = id;
    }
  }

  void add_circuit(const std::vector<Yaml>& ends, const Yaml& entry, size_t index) {
    const auto addresses = entry["addresses"].items();
    if (!addresses.empty() && addresses.size() != 2) entry["addresses"].fail("give one address for each end");
    for (const size_t far : {0, 1}) {
      MeshRouter& router = find(ends[1 - far]);
      const MeshRouter& neighbor = find(ends[far]);
      Endpoint address = neighbor.config.listen;
      if (!addresses.empty()) address.address = read_link_address(addresses[far]);
      require_reachable(address,
                        addresses.empty() || address.port == 0 ? addresses_.at(neighbor.terms.name) : addresses[far]);
      for (size_t other = 0; other < index; ++other) {
        if (router.config.neighbors.at(circuit_name(neighbor.terms.name, other)) == address)
          entry.fail("an earlier circuit of this link ends at " + to_text(address.address) +
                     " too; give each its own 'addresses'");
      }
      const std::string name = circuit_name(neighbor.terms.name, index);
      if (!router.config.neighbors.emplace(name, address).second)
        entry.fail("these two routers already have a link; keep one entry, and list its parallel 'circuits' there");
      const wire::Address near = addresses.empty() ? own_address_of(router) : read_link_address(addresses[1 - far]);
      if (is_unicast(near) && wire::is_ipv4(near) == wire::is_ipv4(address.address)) router.config.sources[name] = near;
      if (!addresses.empty()) multihomed_.insert(router.terms.name);
    }
  }

  static wire::Address read_link_address(const Yaml& value) {
    refuse_link_local(value);
    if (const auto address = parse_address(value.text())) return *address;
    value.fail("write an IP address without a port: the port is that of the router's 'address'");
  }

  void finish(MeshRouter& router) const {
    DaemonConfig& config = router.config;
    std::ranges::sort(router.terms.links, {}, &CertificateTerms::Link::name);
    // A NOC asks such a router at its 'address', and 0.0.0.0 does not cover one of IPv6.
    if (config.noc && is_unspecified(config.noc->address) && !wire::is_ipv4(config.listen.address))
      config.noc->address = {};
    config.listen.address = own_address_of(router);
    listen_for_all_neighbors(config, multihomed_.contains(router.terms.name));
    if (!is_unspecified(config.listen.address)) config.sources.clear();
    if (config.tun.empty() || router.names_routes) return;
    config.routes = routes_into_mesh(certified_, wire::parse_prefixes(router.terms.prefixes));
    config.split_routes = !config.learn_routes;
  }

  static void listen_for_all_neighbors(DaemonConfig& config, bool multihomed) {
    const auto other_family = [&](const auto& neighbor) {
      return wire::is_ipv4(neighbor.second.address) != wire::is_ipv4(config.listen.address);
    };
    if (std::ranges::any_of(config.neighbors, other_family)) {
      config.listen.address = {};
    } else if (multihomed) {
      config.listen.address = *parse_address(wire::is_ipv4(config.listen.address) ? "0.0.0.0" : "::");
    }
  }

  MeshRouter shared_;
  std::vector<MeshRouter> routers_;
  absl::flat_hash_map<std::string, size_t> by_name_;  // places among those
  absl::flat_hash_map<Endpoint, size_t> by_address_;
  std::vector<wire::Prefix> certified_;         // all their prefixes
  std::map<std::string, Yaml> addresses_;       // by router, to point at
  std::map<std::string, wire::Address> inner_;  // by router: what its host has, if its address is a translated one
  std::set<std::string> multihomed_;
  bool is_pilot_ = false;  // it carries no customers, so it has only probes to show
};

}  // namespace

bool is_mesh_file(const Yaml& root) {
  const auto has_address = [](const Yaml& router) { return router.is_map() && router["address"]; };
  return root.is_map() && std::ranges::any_of(root["routers"].items(), has_address);
}

std::vector<MeshRouter> read_mesh_file(const std::filesystem::path& file) { return read_mesh(Yaml::load(file)); }

std::vector<MeshRouter> read_mesh(const Yaml& root) {
  root.allow_keys({"protocol", "settings", "routers", "links"});
  return MeshReader(root).routers();
}

std::map<std::string, std::optional<Endpoint>> read_noc_addresses(const std::filesystem::path& file) {
  const Yaml root = Yaml::load(file);
  std::map<std::string, std::optional<Endpoint>> addresses;
  for (const Yaml& router : root["routers"].items()) {
    std::optional<Endpoint>& listener = addresses[read_name(router["name"])];
    const Yaml setting = router["settings"]["noc"] ? router["settings"]["noc"] : root["settings"]["noc"];
    if (!setting) continue;
    Endpoint& address = listener.emplace(read_endpoint(setting));
    if (is_unspecified(address.address)) address.address = read_address(router["address"]).address;
  }
  if (std::ranges::none_of(addresses, [](const auto& one) { return one.second.has_value(); }))
    root.fail("no router listens for a NOC; add 'noc' and 'noc_keys' to the settings");
  return addresses;
}

}  // namespace tallymesh
