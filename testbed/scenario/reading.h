// What the readers of topologies, scenarios and events share. All throw BadInput.
#pragma once

#include <algorithm>

#include "operator/yaml.h"
#include "scenario/scenario.h"

namespace tallymesh::scenario {

// Refuses the value as not being one of the `known` things, and suggests the nearest.
[[noreturn]] void fail_unknown(const Yaml& yaml, std::string_view thing, const std::vector<std::string>& known);

double read_share(const Yaml& yaml);
Duration read_seconds(const Yaml& yaml, double least = 0);
Duration read_milliseconds(const Yaml& yaml, double least = 0);
uint64_t read_capacity(const Yaml& mbps);

template <typename Enum>
Enum read_choice(const Yaml& yaml, std::span<const std::string_view> words) {
  const auto found = std::ranges::find(words, yaml.text());
  if (found == words.end()) fail_unknown(yaml, "value", {words.begin(), words.end()});
  return static_cast<Enum>(found - words.begin());
}

Topology read_topology(const Yaml& yaml);
RouterId read_router(const Yaml& yaml, const Topology& topology);
Event read_event(const Yaml& yaml, const Scenario& scenario, bool needs_time);

}  // namespace tallymesh::scenario
