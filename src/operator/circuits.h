// A link's parallel circuits, as mesh files and topology files give them, and as tallyd.yaml names them.
#pragma once

#include "operator/yaml.h"
#include "wire/circuit.h"

namespace tallymesh {

// From the link's `circuits`, or its own `source_ports`. Empty for a plain link. Throws BadInput.
//
// Several source ports spread a circuit over a bundle that hashes by port: two members then carried 1.8 times what one
// does. Off, because a plain wire gains nothing, and firewalls must let those ports pass. Turn it on for a bond, a LAG
// or an ECMP route. See journal/decisions/circuits.md.
std::vector<wire::Circuit> read_circuits(const Yaml& link);
// The value of `circuits`, without addresses.
std::string circuits_text(std::span<const wire::Circuit> circuits);

// The first circuit has the neighbour's name, and the others are NAME/2, NAME/3 and so on.
std::string circuit_name(const std::string& neighbor, size_t circuit);

}  // namespace tallymesh
