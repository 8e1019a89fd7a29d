// Reads the kernel's messages about routes and nexthop objects (rtnetlink(7)).
#pragma once

#include <absl/container/flat_hash_set.h>
#include <linux/netlink.h>

#include <set>

#include "daemon/kernel/kernel_routes.h"

namespace tallymesh {

// Empty if it changes nothing about where the host forwards, or about the local routes. The mesh is that device.
std::optional<KernelChange> read_change(const nlmsghdr& message, unsigned device);

// Of an IPv6 route that expires; negative if it has. The kernel skips it at once, but deletes it up to 30 s later.
std::optional<Duration> life_left(const nlmsghdr& message);

// When a link goes down or loses an address, the kernel deletes the routes that needed it and does not say which.
class HiddenDeletions {
 public:
  // Show it every message, since it learns from them which devices have had routes.
  bool may_follow(const nlmsghdr& message);

 private:
  absl::flat_hash_set<unsigned> routed_devices_;
};

// Of a policy rule: whether it leads to a table that a host has none for by default.
bool is_rule_for_other_table(const nlmsghdr& message);

// A rule that asks about more than a packet's addresses, mark and incoming device.
struct CuriousRule {
  uint32_t table = 0;       // that it leads to, or kAnyTable if it jumps to another rule
  bool asks_ports = false;  // or the protocol
  bool asks_tos = false;
  bool asks_more = false;  // as the user
};
// Empty too if it refuses the packet.
std::optional<CuriousRule> curious_rule_in(const nlmsghdr& message);
inline constexpr uint32_t kAnyTable = 0;

// Of a route.
std::optional<uint32_t> table_in(const nlmsghdr& message);
bool takes_address_of(unsigned device, const nlmsghdr& message);  // it may lead there, in IPv4, and names no source
bool is_of_bird(const nlmsghdr& message);
bool discards(const nlmsghdr& message);  // as a black hole does

// Of a route or a nexthop object.
bool is_of_frr(const nlmsghdr& message);

// What a route or a nexthop object leads to.
struct Ways {
  std::set<unsigned> devices;
  std::vector<uint32_t> objects;  // with nexthop_compat_mode off, a route names only its object
};
// Of the answer to a question for one of them. Empty if the answer is an error.
Ways ways_in(const nlmsghdr& message);

// Whether that device has changed, or the host has gained or lost an address.
bool is_about_device_or_addresses(const nlmsghdr& message, unsigned device);
// Empty unless it is about that device.
std::optional<bool> says_device_is_up(const nlmsghdr& message, unsigned device);

struct PlainRoute {
  wire::Prefix prefix;
  uint32_t metric = 0;
  std::optional<wire::Address> source;  // for what the host itself sends
};
// If this is about a route such as OwnRoutes makes: in the main table, straight into the device, and no daemon's.
std::optional<PlainRoute> plain_route_in(const nlmsghdr& message, unsigned device);
// Of any route.
std::optional<PlainRoute> prefix_and_metric_in(const nlmsghdr& message);

struct Device {
  unsigned index = 0;
  std::string name;
  unsigned flags = 0;   // as IFF_RUNNING
  unsigned master = 0;  // the index of its bridge, bond or VRF
};
Device device_in(const nlmsghdr& message);

struct AssignedAddress {
  unsigned device;
  wire::Address address;
  wire::Prefix subnet;  // or the far end, on a point-to-point device
  bool is_tentative;
  bool is_deprecated;
  bool is_global;  // by its scope
  uint32_t metric;
};
// Empty unless it is IPv4 or IPv6.
std::optional<AssignedAddress> assigned_address_in(const nlmsghdr& message);

struct Resolution {
  unsigned device;
  wire::Address address;
  bool is_answered;
};
// From an entry of the kernel's table of neighbours, unless it has not asked for that address.
std::optional<Resolution> resolution_in(const nlmsghdr& message);

}  // namespace tallymesh
