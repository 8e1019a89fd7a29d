// This host's devices and their addresses.
#pragma once

#include <string>
#include <vector>

#include "wire/ip.h"

namespace tallymesh {

// One address of one device.
struct Interface {
  std::string device;  // its own name, whatever label the address has
  wire::Address address{};
  wire::Prefix subnet;  // or the far end, on a point-to-point device
  bool is_loopback = false;
  bool has_arp = false;  // or neighbour discovery
  bool is_running = false;
  bool is_tentative = false;  // another host may have it
  uint32_t metric = 0;

  bool adjoins(const wire::Address& other) const { return wire::Prefix::covering(other, subnet.length) == subnet; }
};

// May wait for a lock that a routing daemon holds. Throws std::system_error.
std::vector<Interface> read_interfaces();

// Empty if there is none.
std::string device_name(unsigned index);
// A firewall knows a device by one name, though it may have alternative ones. That of no device is returned as it is.
std::string main_name_of(const std::string& device);
// The bridge, bond or VRF that it belongs to, or empty.
std::string master_of(const std::string& device);

// Whether the kernel says that no socket can have it.
bool is_foreign_address(const wire::Address& address);

}  // namespace tallymesh
