#include "scenario/plan.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/codec.h"
#include "operator/authority.h"
#include "scenario/load.h"
#include "wire/roster.h"

namespace tallymesh::scenario {
namespace {

using nlohmann::json;

crypto::Secret with_index(const crypto::Secret& parent, std::string_view purpose, uint64_t index) {
  Buffer salt;
  put(salt, index);
  return crypto::derive(parent, purpose, salt);
}

std::vector<double> rank_routers(const Scenario& scenario, Dice dice) {
  std::vector<RouterId> edges = scenario.topology.ids();
  std::erase_if(edges, [&](RouterId router) { return !scenario.topology[router].customers; });
  for (size_t i = edges.size(); i > 1; --i) std::swap(edges[i - 1], edges[dice.below(i)]);
  const auto shares = zipf_shares(edges.size(), scenario.traffic.zipf);
  std::vector<double> popularity(scenario.topology.size());
  for (size_t rank = 0; rank < edges.size(); ++rank) popularity[number(edges[rank])] = shares[rank];
  return popularity;
}

json to_json(const std::optional<double>& value) { return value ? json(*value) : json(); }
std::optional<double> optional_real(const json& value) {
  return value.is_null() ? std::nullopt : std::optional(value.get<double>());
}

json pack(const Topology& topology) {
  json packed{{"routers", json::array()}, {"links", json::array()}};
  for (const Node& node : topology.routers()) {
    packed["routers"].push_back({node.name, node.site, to_json(node.lat), to_json(node.lon), node.customers});
  }
  for (const Link& link : topology.links()) {
    packed["links"].push_back(
        {link.ends[0], link.ends[1], link.cost, link.delay.count(), link.capacity_bps, json::array()});
    for (const wire::Circuit& one : link.circuits)
      packed["links"].back().back().push_back({one.capacity_bps, one.source_ports});
  }
  return packed;
}

Topology unpack(const json& packed) {
  Topology topology;
  for (const json& node : packed.at("routers")) {
    topology.add_router({node.at(0), node.at(1), optional_real(node.at(2)), optional_real(node.at(3)), node.at(4)});
  }
  for (const json& link : packed.at("links")) {
    std::vector<wire::Circuit> circuits;
    for (const json& one : link.at(5)) circuits.push_back({one.at(0), one.at(1)});
    topology.add_link(
        {{link.at(0), link.at(1)}, link.at(2), Duration(link.at(3).get<int64_t>()), link.at(4), circuits});
  }
  return topology;
}

}  // namespace

Plan::Plan(Scenario scenario, Unsized)
    : scenario_(std::move(scenario)),
      root_(with_index({}, "tallymesh scenario", scenario_.seed)),
      operator_key_(secret("operator")),
      customers_(scenario_.customer_names()),
      popularity_(rank_routers(scenario_, dice("popularity"))) {}

Plan::Plan(Scenario scenario) : Plan(std::move(scenario), Unsized{}) {
  const Load load = expected_load(scenario_, popularity_);
  traffic_scale_ = load.scale;
  capacities_ = link_capacities(scenario_, load);
}

std::string Plan::save() const {
  return json{{"scenario", to_yaml_without_topology(scenario_)},
              {"topology", pack(topology())},
              {"traffic_scale", traffic_scale_},
              {"capacities", capacities_}}
      .dump();
}

Plan Plan::load(std::string_view saved) {
  try {
    const json parts = json::parse(saved);
    Plan plan(parse_scenario_on(parts.at("scenario"), unpack(parts.at("topology"))), Unsized{});
    parts.at("traffic_scale").get_to(plan.traffic_scale_);
    parts.at("capacities").get_to(plan.capacities_);
    return plan;
  } catch (const json::exception&) {
    throw BadInput("the lab's plan is damaged; start the lab again");
  }
}

crypto::Secret Plan::secret(std::string_view purpose, uint64_t index) const {
  return with_index(root_, purpose, index);
}

Dice Plan::dice(std::string_view purpose, uint64_t index) const {
  return Dice(tallymesh::load<uint64_t>(secret(purpose, index).data()));
}

crypto::Secret Plan::key_seed(RouterId router, uint32_t generation) const {
  return secret("router key", uint64_t{generation} << 16 | number(router));
}

pb::Signed Plan::certificate(RouterId router, uint32_t generation) const {
  const Node& node = topology()[router];
  CertificateTerms terms{.id = router,
                         .name = node.name,
                         .keys = crypto::SecretKey(key_seed(router, generation)).public_keys(),
                         .generation = generation,
                         .serial = generation + scenario_.protocol.reissues,
                         .max_adjacent = scenario_.protocol.max_adjacent,
                         .max_compromised = scenario_.protocol.max_compromised,
                         .site = node.site,
                         .lat = node.lat,
                         .lon = node.lon,
                         .mesh_size = static_cast<uint32_t>(topology().size())};
  for (const size_t link : topology().links_of(router)) {
    const RouterId neighbor = topology().links()[link].far_end(router);
    terms.links.push_back({neighbor, topology()[neighbor].name, topology().links()[link].cost, capacity_bps(link),
                           topology().links()[link].circuits});
  }
  if (node.customers) terms.prefixes.push_back(prefix_of(router));
  return issue_certificate(terms, operator_key_);
}

std::optional<pb::Signed> Plan::roster() const {
  if (topology().size() < wire::Roster::kFewestRouters) return std::nullopt;
  std::vector<pb::Signed> certificates;
  for (const RouterId router : topology().ids()) certificates.push_back(certificate(router));
  return wire::Roster::sign(certificates, operator_key_);
}

RouterConfig Plan::config(RouterId router, uint32_t generation) const {
  RouterConfig config{.operator_key = operator_key_.public_key(),
                      .key_seed = key_seed(router, generation),
                      .certificate = certificate(router, generation)};
  config.summaries_only = scenario_.protocol.summaries_only;
  config.requires_ntp = scenario_.protocol.requires_ntp;
  config.observe_only = scenario_.protocol.observe_only;
  config.interval = scenario_.protocol.interval.value_or(config.interval);
  config.dead_time = scenario_.protocol.dead_time.value_or(config.dead_time);
  config.datagram_bytes = scenario_.network.datagram_bytes;
  if (!topology()[router].customers) return config;
  for (size_t i = 0; i < customers_.size(); ++i) {
    if (const auto prefix = wire::Prefix::parse(prefix_of(static_cast<CustomerId>(i)))) {
      config.customers.push_back({customers_[i], {*prefix}});
    }
  }
  return config;
}

pb::Signed Plan::pardon(RouterId router, uint32_t generation, MeshTime now, const pb::Status& asked) const {
  Generations upheld;
  for (const pb::Exclusion& exclusion : asked.exclusions()) {
    const auto culprit = std::ranges::find(asked.routers(), exclusion.routers(0), &pb::KnownRouter::name);
    if (exclusion.verdict() == "convicted" && culprit != asked.routers().end())
      upheld[culprit->id()] = culprit->generation();
  }
  pb::Certificate current;
  current.set_id(number(router));
  current.set_name(topology()[router].name);
  current.set_generation(generation);
  return issue_pardon(current, now, operator_key_, upheld);
}

Duration Plan::clock_skew(RouterId router) const {
  const auto most = static_cast<double>(scenario_.network.clock_skew.count());
  return Duration(std::llround(dice("clock", number(router)).between(-most, most)));
}

attack::Owner Plan::owner_of(Bytes ip_packet) const {
  const auto customer = customer_of(ip_packet);
  if (!customer || static_cast<size_t>(*customer) >= customers_.size()) return {};
  attack::Owner owner{customers_[static_cast<size_t>(*customer)]};
  const std::vector<Stream>& streams = scenario_.traffic.streams;
  if (const auto stream = stream_of(ip_packet); stream && *stream < streams.size())
    owner.stream = streams[*stream].name;
  return owner;
}

std::optional<CustomerId> Plan::customer(std::string_view name) const {
  const auto found = std::ranges::find(customers_, name);
  if (found == customers_.end()) return std::nullopt;
  return static_cast<CustomerId>(found - customers_.begin());
}

double Plan::offered_pps(RouterId router) const {
  const double share = popularity_[number(router)];
  return traffic_scale_ * share * (1 - share);
}

}  // namespace tallymesh::scenario
