#include "daemon/kernel/interfaces.h"

#include <linux/rtnetlink.h>
#include <net/if.h>

#include <map>

#include "daemon/kernel/netlink.h"
#include "daemon/kernel/rtnetlink.h"

namespace tallymesh {
namespace {

std::map<unsigned, Device> read_devices() {
  std::map<unsigned, Device> devices;
  const auto note = [&](const nlmsghdr& message) {
    const Device device = device_in(message);
    devices[device.index] = device;
  };
  dump_from_kernel(RTM_GETLINK, sizeof(ifinfomsg), note, "read this host's devices");
  return devices;
}

}  // namespace

// Not getifaddrs(), which gives an address's label in place of its device.
std::vector<AssignedAddress> read_addresses() {
  std::vector<AssignedAddress> addresses;
  const auto note = [&](const nlmsghdr& message) {
    if (const auto assigned = assigned_address_in(message)) addresses.push_back(*assigned);
  };
  dump_from_kernel(RTM_GETADDR, sizeof(ifaddrmsg), note, "read this host's addresses");
  return addresses;
}

std::vector<Interface> read_interfaces() {
  const auto devices = read_devices();
  std::vector<Interface> interfaces;
  for (const AssignedAddress& assigned : read_addresses()) {
    if (!devices.contains(assigned.device)) continue;
    const Device& device = devices.at(assigned.device);
    interfaces.push_back({.device = device.name,
                          .address = assigned.address,
                          .subnet = assigned.subnet,
                          .is_loopback = (device.flags & IFF_LOOPBACK) != 0,
                          .has_arp = (device.flags & IFF_NOARP) == 0,
                          .is_running = (device.flags & IFF_RUNNING) != 0,
                          .index = device.index});
  }
  return interfaces;
}

std::string device_name(unsigned index) {
  std::array<char, IF_NAMESIZE> name{};
  return ::if_indextoname(index, name.data()) ? name.data() : "";
}

std::string main_name_of(const std::string& device) {
  const std::string name = device_name(::if_nametoindex(device.c_str()));
  return name.empty() ? device : name;
}

std::string master_of(const std::string& device) {
  return device_name(read_devices()[::if_nametoindex(device.c_str())].master);
}

// Not by a trial bind(), which ip_nonlocal_bind lets pass.
bool is_foreign_address(const wire::Address& address) {
  const Bytes own_bytes = Bytes(address).last(wire::is_ipv4(address) ? 4 : 16);
  const bool is_any = std::ranges::all_of(own_bytes, [](uint8_t byte) { return byte == 0; });
  return !is_any && is_routed_elsewhere(address);
}

}  // namespace tallymesh
