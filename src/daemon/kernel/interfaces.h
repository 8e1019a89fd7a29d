// This host's devices and their addresses.
#pragma once

#include <string>
#include <vector>

#include "daemon/kernel/rtnetlink.h"

namespace tallymesh {

inline constexpr unsigned kLoopbackDevice = 1;

// One address of one device.
struct Interface {
  std::string device;  // its own name, whatever label the address has
  wire::Address address{};
  wire::Prefix subnet;  // or the far end, on a point-to-point device
  bool is_loopback = false;
  bool has_arp = false;  // or neighbour discovery
  bool is_running = false;
  unsigned index = 0;  // of the device

  bool adjoins(const wire::Address& other) const { return wire::Prefix::covering(other, subnet.length) == subnet; }
};

// These two may wait for a lock that a routing daemon holds. They throw std::system_error.
std::vector<AssignedAddress> read_addresses();
std::vector<Interface> read_interfaces();

// Empty if there is none.
std::string device_name(unsigned index);
// A firewall knows a device by one name, though it may have alternative ones. That of no device is returned as it is.
std::string main_name_of(const std::string& device);
// The bridge, bond or VRF that it belongs to, or empty.
std::string master_of(const std::string& device);

// Whether the kernel says that this host does not take packets for it. It takes no lock.
bool is_foreign_address(const wire::Address& address);

}  // namespace tallymesh
