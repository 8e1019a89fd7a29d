// Answers find their way back only to an address that is certified to this router, and surely only if no other router
// has it too. Left to itself the kernel may take a wire's, or an anycast one.
//
// In IPv4 it asks the TUN device for an address whenever it needs one: to send, to masquerade and to redirect. So the
// device borrows the host's best. But FRR takes each address to be on one device, and gives that device's IPv6 next
// hops to the peers of that address. So no IPv6 address is borrowed, nor any that FRR would then seek on the TUN
// device. The routes into the mesh name those as their source instead. But see OwnRoutes::serve_translation.
#pragma once

#include "daemon/kernel/rtnetlink.h"

namespace tallymesh {

struct MeshSources {
  std::optional<wire::Address> borrowed;
  // For the routes. Empty if the kernel needs no help.
  std::optional<wire::Address> ipv4;
  std::optional<wire::Address> ipv6;
  bool is_certified = false;  // the IPv4 one
};

// `addresses` are in the kernel's order. `own` are certified to this router, and `others` to any other. An address that
// the operator has put on the TUN device goes before all others.
MeshSources sources_into_mesh(std::span<const AssignedAddress> addresses, unsigned tun,
                              std::span<const wire::Prefix> own, std::span<const wire::Prefix> others);

// Leaves the device with that address, or else with a placeholder: without any, Linux takes a loose rp_filter for a
// strict one. Throws std::system_error.
void lend_address(std::span<const AssignedAddress> addresses, unsigned tun, std::optional<wire::Address> borrowed);
// In this network namespace, by the socket of its zebra.
bool is_frr_running();
// Whether an address with that subnet is one of those two.
bool is_lent(const wire::Prefix& subnet);

}  // namespace tallymesh
