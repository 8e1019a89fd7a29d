#include "operator/circuits.h"

#include <fmt/format.h>

#include <cmath>

namespace tallymesh {
namespace {

wire::Circuit read_circuit(const Yaml& entry) {
  if (!entry["capacity_mbps"]) entry.fail("give this circuit its 'capacity_mbps': datagrams are shared out by it");
  return {static_cast<uint64_t>(std::llround(
              1e6 * entry["capacity_mbps"].number(wire::kThinnestCircuitBps / 1e6, wire::kWidestCircuitBps / 1e6))),
          static_cast<uint32_t>(entry["source_ports"].integer_or(1, 1, wire::kMostSourcePorts))};
}

}  // namespace

std::vector<wire::Circuit> read_circuits(const Yaml& link) {
  if (!link["circuits"]) {
    const bool is_bundle = link["source_ports"].integer_or(1, 1, wire::kMostSourcePorts) > 1;
    return is_bundle ? std::vector{read_circuit(link)} : std::vector<wire::Circuit>();
  }
  for (const char* key : {"addresses", "capacity_mbps", "source_ports"}) {
    if (link[key]) link[key].fail(fmt::format("this link has 'circuits'; give each of them its own '{}'", key));
  }
  std::vector<wire::Circuit> circuits;
  for (const Yaml& entry : link["circuits"].items()) {
    entry.allow_keys({"addresses", "capacity_mbps", "source_ports"});
    circuits.push_back(read_circuit(entry));
  }
  if (circuits.empty() || circuits.size() > wire::kMostCircuits)
    link["circuits"].fail(fmt::format("list from 1 to {} circuits here", wire::kMostCircuits));
  return circuits;
}

std::string circuits_text(std::span<const wire::Circuit> circuits) {
  std::vector<std::string> entries;
  for (const auto& [capacity_bps, source_ports] : circuits) {
    entries.push_back(fmt::format("{{capacity_mbps: {}{}}}", static_cast<double>(capacity_bps) / 1e6,
                                  source_ports > 1 ? fmt::format(", source_ports: {}", source_ports) : ""));
  }
  return fmt::format("[{}]", fmt::join(entries, ", "));
}

std::string circuit_name(const std::string& neighbor, size_t circuit) {
  return circuit == 0 ? neighbor : fmt::format("{}/{}", neighbor, circuit + 1);
}

}  // namespace tallymesh
