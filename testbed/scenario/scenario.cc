#include "scenario/scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "operator/mesh_file.h"
#include "router/config.h"
#include "scenario/addresses.h"
#include "scenario/reading.h"
#include "scenario/stream.h"

namespace tallymesh::scenario {
namespace {

constexpr size_t kMaxStreams = 1000;
constexpr double kMaxPps = 1e7;

Yaml inline_or_file(const Yaml& yaml) {
  if (yaml.is_map()) return yaml;
  const auto file = yaml.path();
  if (!std::filesystem::is_regular_file(file)) {
    yaml.fail(fmt::format("there is no file {}; give its path relative to this scenario", file.string()));
  }
  return Yaml::load(file);
}

void read_map(const Yaml& yaml, Scenario& scenario) {
  scenario.topology = read_topology(yaml);
  if (!is_mesh_file(yaml)) return;
  const CertificateTerms terms = read_mesh(yaml).at(0).terms;
  scenario.protocol.max_adjacent = terms.max_adjacent;
  scenario.protocol.max_compromised = terms.max_compromised;
}

Protocol read_protocol(const Yaml& yaml, Protocol protocol) {
  yaml.allow_keys(
      {"k", "max_compromised", "interval_s", "dead_time_ms", "summaries_only", "observe_only", "require_ntp"});
  if (const auto value = yaml["k"]) protocol.max_adjacent = value.integer(1, 3);
  if (const auto value = yaml["max_compromised"]) protocol.max_compromised = value.integer(1, 64);
  if (const auto value = yaml["interval_s"]) protocol.interval = read_seconds(value, 0.1);
  if (const auto value = yaml["dead_time_ms"]) protocol.dead_time = read_milliseconds(value, 50);
  protocol.requires_ntp = yaml["require_ntp"].boolean_or(protocol.requires_ntp);
  if (const auto value = yaml["summaries_only"]) protocol.summaries_only = value.boolean();
  if (const auto value = yaml["observe_only"]) protocol.observe_only = value.boolean();
  return protocol;
}

Network read_network(const Yaml& yaml) {
  yaml.allow_keys({"clock_skew_ms", "congestion_loss", "wire_loss", "wire_loss_burst", "jitter_ms", "duplicate",
                   "corrupt", "datagram_bytes", "batch_ms", "queue_delay_ms", "cores_per_router", "measure_cpu"});
  Network network;
  if (const auto value = yaml["clock_skew_ms"]) network.clock_skew = read_milliseconds(value);
  if (const auto value = yaml["congestion_loss"]) network.congestion_loss = value.number(0, 0.5);
  if (const auto value = yaml["wire_loss"]) network.wire_loss = read_share(value);
  if (const auto value = yaml["wire_loss_burst"]) network.wire_loss_burst = value.number(1, 1000);
  if (const auto value = yaml["jitter_ms"]) network.jitter = read_milliseconds(value);
  if (const auto value = yaml["duplicate"]) network.duplicate = read_share(value);
  if (const auto value = yaml["corrupt"]) network.corrupt = read_share(value);
  if (const auto value = yaml["datagram_bytes"]) network.datagram_bytes = value.integer(1200, 65000);
  if (const auto value = yaml["queue_delay_ms"])
    network.queue_delay = Duration(std::llround(1e3 * value.number(0, 10'000)));
  if (const auto value = yaml["batch_ms"]) network.batch = Duration(std::llround(1e3 * value.number(0.1, 20)));
  if (const auto value = yaml["cores_per_router"]) network.cores_per_router = value.number(0.001, 1);
  network.measures_cpu = yaml["measure_cpu"].boolean_or(false);
  if (network.measures_cpu && !network.cores_per_router) network.cores_per_router = 1;
  return network;
}

RouterId read_endpoint(const Yaml& yaml, const Topology& topology) {
  const RouterId router = read_router(yaml, topology);
  if (!topology[router].customers) {
    yaml.fail(fmt::format("'{}' has customers: false; choose a router where traffic enters", yaml.text()));
  }
  return router;
}

Stream read_stream(const Yaml& yaml, const Scenario& scenario) {
  yaml.allow_keys({"name", "customer", "from", "to", "pps", "size", "burstiness", "start_s", "stop_s"});
  Stream stream{.name = read_name(yaml["name"]),
                .customer = read_name(yaml[yaml["customer"] ? "customer" : "name"]),
                .from = read_endpoint(yaml["from"], scenario.topology),
                .to = read_endpoint(yaml["to"], scenario.topology),
                .pps = yaml["pps"].number(0.01, kMaxPps)};
  if (stream.from == stream.to) yaml.fail("this stream ends where it starts; change 'from' or 'to'");
  const size_t mtu = customer_mtu(scenario.network.datagram_bytes);
  if (const auto value = yaml["size"]) stream.size = value.integer(kSmallestStreamPacket, mtu);
  if (const auto value = yaml["burstiness"]) stream.burstiness = value.number(1, 100);
  if (const auto value = yaml["start_s"]) stream.start = read_seconds(value);
  if (const auto value = yaml["stop_s"]) stream.stop = read_seconds(value, seconds(stream.start));
  return stream;
}

std::vector<Stream> read_streams(const Yaml& yaml, const Scenario& scenario) {
  std::vector<Stream> streams;
  for (const Yaml& entry : yaml.items()) {
    Stream stream = read_stream(entry, scenario);
    if (std::ranges::count(streams, stream.name, &Stream::name)) {
      entry.fail(fmt::format("there are two streams '{}'; rename one", stream.name));
    }
    if (streams.size() == kMaxStreams) entry.fail(fmt::format("too many streams; keep {} at most", kMaxStreams));
    streams.push_back(std::move(stream));
  }
  return streams;
}

Traffic read_traffic(const Yaml& yaml, const Scenario& scenario) {
  yaml.allow_keys({"pps_per_router", "customers", "zipf", "sizes", "new_flows", "burstiness", "streams"});
  Traffic traffic;
  if (const auto value = yaml["pps_per_router"]) traffic.pps_per_router = value.number(0, kMaxPps);
  if (const auto value = yaml["customers"]) traffic.customers = value.integer(1, kMaxCustomers - kMaxStreams);
  if (const auto value = yaml["zipf"]) traffic.zipf = value.number(0, 4);
  if (const auto value = yaml["sizes"]; value && value.text() != "imix") {
    traffic.size = value.integer(kIpUdpHeaderBytes, UINT16_MAX);
  }
  if (const auto value = yaml["new_flows"]) traffic.new_flows = read_share(value);
  if (const auto value = yaml["burstiness"]) traffic.burstiness = value.number(1, 100);
  if (const auto value = yaml["streams"]) traffic.streams = read_streams(value, scenario);
  return traffic;
}

std::map<std::string, double> read_expectations(const Yaml& yaml) {
  yaml.allow_keys({"bypass_s", "excluded_s", "named_s", "unpunished_s", "exposed_s", "bad_wire_s", "outage_s",
                   "settled_loss", "reordered", "total_loss", "honest_lossy", "honest_unstable", "honest_congested",
                   "control_share", "header_share", "queue_loss", "pps_per_router"});
  std::map<std::string, double> limits;
  for (const auto& [key, value] : yaml.entries()) limits[key] = value.number(0, INFINITY);
  return limits;
}

Scenario read_scenario(const Yaml& yaml, std::optional<Topology> topology = std::nullopt) {
  if (is_mesh_file(yaml))
    yaml.fail(
        "this is a mesh file, and has no traffic; write a scenario with 'duration_s', and this as its 'topology'");
  yaml.allow_keys({"name", "seed", "duration_s", "topology", "protocol", "network", "traffic", "events",
                   "operator_resumes", "expect"});
  Scenario scenario{.name = yaml.file().stem().string(), .duration = read_seconds(yaml["duration_s"], 0.1)};
  if (const auto value = yaml["name"]) scenario.name = value.text();
  if (const auto value = yaml["seed"]) scenario.seed = value.integer(0, INT64_MAX);
  topology ? void(scenario.topology = std::move(*topology)) : read_map(inline_or_file(yaml["topology"]), scenario);
  if (const auto value = yaml["protocol"]) scenario.protocol = read_protocol(value, scenario.protocol);
  if (const auto value = yaml["network"]) scenario.network = read_network(value);
  if (const auto value = yaml["traffic"]) scenario.traffic = read_traffic(value, scenario);
  scenario.operator_resumes = yaml["operator_resumes"].boolean_or(false);
  if (const auto value = yaml["expect"]) scenario.expect = read_expectations(value);
  for (const Yaml& entry : yaml["events"].items()) scenario.events.push_back(read_event(entry, scenario, true));
  return scenario;
}

}  // namespace

std::vector<std::string> Scenario::customer_names() const {
  std::vector<std::string> names;
  for (size_t i = 0; i < traffic.customers; ++i) names.push_back(fmt::format("c{}", i));
  for (const Stream& stream : traffic.streams) {
    if (std::ranges::find(names, stream.customer) == names.end()) names.push_back(stream.customer);
  }
  return names;
}

Scenario load_scenario(const std::filesystem::path& file) { return read_scenario(Yaml::load(file)); }

Scenario parse_scenario(const std::string& yaml, const std::filesystem::path& origin) {
  return read_scenario(Yaml::parse(yaml, origin));
}

Scenario parse_scenario_on(const std::string& yaml, Topology topology) {
  return read_scenario(Yaml::parse(yaml, "scenario"), std::move(topology));
}

Event parse_event(const std::string& yaml, const Scenario& scenario) {
  return read_event(Yaml::parse(yaml, "event"), scenario, false);
}

}  // namespace tallymesh::scenario
