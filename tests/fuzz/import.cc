// GraphML, Rocketfuel and FRR's JSON: each is refused with a message, or becomes a topology that a scenario accepts.
#include "cli/topology/import.h"

#include <absl/strings/str_replace.h>

#include "cli/topology/export.h"
#include "fuzz.h"
#include "operator/bad_input.h"
#include "scenario/scenario.h"

void tallymesh::fuzz(Bytes input) {
  scenario::Topology map;
  try {
    map = topology::import_map({"map", std::string(as_text(input))}).topology;
  } catch (const BadInput&) {
    return;
  }
  topology::to_dot(map);
  const std::string indented = absl::StrReplaceAll("\n" + topology::to_topology_file(map), {{"\n", "\n  "}});
  const auto reread = scenario::parse_scenario("duration_s: 1\ntopology:" + indented).topology;
  require(reread.size() == map.size() && reread.links().size() == map.links().size(), "the file holds the whole map");
}
