#include "operator/probe_settings.h"

#include <fmt/format.h>

#include "control/probe/round.h"

namespace tallymesh {
namespace {

constexpr int kMostProbesPerSecond = 1000;  // a round of 2,000 then lasts 2 s, and a receiver signs one a second

void read_choices(const Yaml& list, size_t longest, int64_t least, int64_t most, std::vector<uint32_t>& choices) {
  if (!list) return;
  choices.clear();
  for (const Yaml& item : list.items()) choices.push_back(static_cast<uint32_t>(item.integer(least, most)));
  if (choices.empty() || choices.size() > longest) list.fail(fmt::format("list from 1 to {} numbers here", longest));
}

}  // namespace

void read_probe_plan(const Yaml& mapping, size_t datagram_bytes, probe::Plan& plan) {
  mapping.allow_keys({"pps", "source_ports", "sizes", "dscps"});
  plan.pps = mapping["pps"].number_or(plan.pps, 1, kMostProbesPerSecond);
  plan.source_ports = mapping["source_ports"].integer_or(plan.source_ports, 1, probe::kMostPorts);
  read_choices(mapping["sizes"], probe::kMostSizes, probe::kSmallestSize, static_cast<int64_t>(datagram_bytes),
               plan.sizes);
  read_choices(mapping["dscps"], 16, 0, 63, plan.dscps);
}

void emit_probe_plan(YAML::Emitter& out, const probe::Plan& plan) {
  out << YAML::BeginMap << "pps" << fmt::to_string(plan.pps) << "source_ports" << plan.source_ports;
  if (!plan.sizes.empty()) out << "sizes" << YAML::Flow << plan.sizes;
  out << "dscps" << YAML::Flow << plan.dscps << YAML::EndMap;
}

std::string read_circuit_id(const Yaml& value) {
  std::string id = value.text_or("");
  if (!probe::is_label(id))
    value.fail(fmt::format("write a circuit's id in up to {} letters, digits, '.', '-', '_', '/' and ':'",
                           probe::kLongestLabel));
  return id;
}

}  // namespace tallymesh
