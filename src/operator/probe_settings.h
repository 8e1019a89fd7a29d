// The settings of link probes, in the mesh file and in tallyd.yaml. All throw BadInput.
#pragma once

#include "control/probe/plan.h"
#include "operator/yaml.h"

namespace tallymesh {

// What the mapping leaves out stays as it is.
void read_probe_plan(const Yaml& mapping, size_t datagram_bytes, probe::Plan& plan);
void emit_probe_plan(YAML::Emitter& out, const probe::Plan& plan);

// Empty if it is absent.
std::string read_circuit_id(const Yaml& value);

}  // namespace tallymesh
