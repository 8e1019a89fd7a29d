// Answers find their way back only to a certified address. For what the host itself sends, the kernel prefers an
// address of the device by which it leaves, and else may take a wire's. So the TUN device borrows a certified one of
// each family from another device, as an unnumbered interface does.
//
// A source on each route would not cover a routing daemon's routes, and the kernel deletes them with the address.
#pragma once

#include "daemon/interfaces.h"

namespace tallymesh {

// Also takes back what the other device no longer has.
void lend_source_addresses(const std::string& tun, const std::vector<wire::Prefix>& certified,
                           const std::vector<Interface>& interfaces);

bool is_lent_to(const std::string& tun, const Interface& interface);

}  // namespace tallymesh
