// Answers find their way back only to an address that is certified to this router, and surely only if no other router
// has it too. For what the host itself sends, the kernel may take a wire's, or an anycast one. So the routes into the
// mesh name a source.
//
// The TUN device must not borrow the address instead: FRR takes each address to be on one device.
#pragma once

#include "daemon/rtnetlink.h"

namespace tallymesh {

// Empty if the host has no fit address, the kernel needs no help, or the operator has put one on the TUN device.
struct MeshSources {
  std::optional<wire::Address> ipv4;
  std::optional<wire::Address> ipv6;
};

// `addresses` are in the kernel's order. `own` are certified to this router, and `others` to any other.
MeshSources sources_into_mesh(std::span<const AssignedAddress> addresses, unsigned tun,
                              std::span<const wire::Prefix> own, std::span<const wire::Prefix> others);

}  // namespace tallymesh
