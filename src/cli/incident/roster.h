// Who is in the mesh, for a command that must hear from all of it. A router is in it for as long as a certificate links
// to it, unless it is known to be retired.
#pragma once

#include <set>

#include "cli/incident/mesh.h"

namespace tallymesh::incident {

using Certificates = std::map<uint32_t, wire::Certificate>;  // by id

void keep_latest(wire::Certificate one, Certificates& all);
// What `tally keygen` has left beside the operator's key.
Certificates certificates_in_folder(const Scrutiny& scrutiny);
// Both throw ControlError. Without the operator's key, each is taken on trust.
Certificates certificates_shown_by(const Contact& router, const std::optional<wire::OperatorKey>& key);
verdict::Records pardons_shown_by(const Contact& router, const std::optional<wire::OperatorKey>& key);

struct Roster {
  std::set<std::string> living;   // also those of which nothing is known but their names
  std::set<std::string> rekeyed;  // pardoned, and not yet seen with the new key
  std::set<std::string> convicted;
  size_t retired = 0;  // but still linked to
};

struct RosterSources {
  Certificates shown;  // by routers
  Certificates filed;  // in the operator's folder, whose links may be only planned
  verdict::Records pardons;
  bool may_all_lie = false;  // so what is shown may be from before a link was made
};

// All that links lead to from the routers `heard`. It knows of no convictions.
Roster roster_of(const RosterSources& sources, const std::set<std::string>& heard);
// With the convicts set apart.
Roster roster_of(const RosterSources& sources, const Accounts& accounts);
// Asks f + 1 of the routers that were heard. Throws Unreachable if none tells.
RosterSources ask_for_roster(const Mesh& mesh, const Accounts& accounts);

}  // namespace tallymesh::incident
