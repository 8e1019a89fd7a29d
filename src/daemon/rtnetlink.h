// Reads the kernel's messages about routes and nexthop objects (rtnetlink(7)).
#pragma once

#include <linux/netlink.h>

#include "daemon/kernel_routes.h"

namespace tallymesh {

// Empty if it changes nothing about the routes into that device.
std::optional<KernelChange> read_change(const nlmsghdr& message, unsigned device);

// When a link goes down or loses an address, the kernel deletes the routes that needed it and does not say which.
bool may_hide_deletions(const nlmsghdr& message);

}  // namespace tallymesh
