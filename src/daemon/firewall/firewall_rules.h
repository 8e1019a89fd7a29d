// The sets and chains of the firewall's table, in nft's language.
#pragma once

#include <string>

#include "daemon/firewall/wires.h"

namespace tallymesh {

// `tun` is the TUN device's index.
std::string firewall_rules(unsigned tun, const FirewallPolicy& policy, const Wires::Found& wires, bool clears_marks);

}  // namespace tallymesh
