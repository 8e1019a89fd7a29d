// Answers find their way back only to an address that is certified to this router, and surely only if no other router
// has it too. Left to itself the kernel may take a wire's, or an anycast one.
//
// So the routes into the mesh name a source. But in IPv4 the kernel asks the TUN device for an address to masquerade,
// to redirect, and to send by a route that names none. To borrow one from lo does no harm. To borrow another device's
// does: a program that names its LAN by that address, as for multicast, then gets the TUN device. So may FRR, which
// then gives the LAN's peers the wrong IPv6 next hop. See OwnRoutes::borrow_if_needed.
#pragma once

#include "daemon/kernel/rtnetlink.h"

namespace tallymesh {

struct MeshSources {
  std::optional<wire::Address> borrowed;
  // For the routes. Empty if the kernel needs no help.
  std::optional<wire::Address> ipv4;
  std::optional<wire::Address> ipv6;
  bool is_certified = false;  // these two are of the IPv4 one
  bool would_mislead_frr = false;
};

// `addresses` are in the kernel's order. `own` are certified to this router, and `others` to any other. An address that
// the operator has put on the TUN device goes before all others.
MeshSources sources_into_mesh(std::span<const AssignedAddress> addresses, unsigned tun,
                              std::span<const wire::Prefix> own, std::span<const wire::Prefix> others);

// Leaves the device with that address, or else with a placeholder: without any, Linux takes a loose rp_filter for a
// strict one. Throws std::system_error.
void lend_address(std::span<const AssignedAddress> addresses, unsigned tun, std::optional<wire::Address> borrowed);
// Once the device has borrowed one. Flows that were masqueraded before would keep another device's address for good.
void end_masquerades_without_address(std::span<const AssignedAddress> addresses, unsigned tun);
// In this network namespace, by the socket of its zebra.
bool is_frr_running();
// Whether iptables-legacy may translate. Its rules are not read.
bool has_legacy_nat();
// Whether an address with that subnet is one of those two.
bool is_lent(const wire::Prefix& subnet);

}  // namespace tallymesh
