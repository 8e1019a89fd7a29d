#include "daemon/interfaces.h"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <netinet/in.h>

#include <map>

#include "base/codec.h"
#include "daemon/netlink.h"
#include "daemon/rtnetlink.h"
#include "operator/files.h"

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
                          .is_running = (device.flags & IFF_RUNNING) != 0});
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

bool is_foreign_address(const wire::Address& address) {
  const bool is_ipv4 = wire::is_ipv4(address);
  const Descriptor trial(::socket(is_ipv4 ? AF_INET : AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const sockaddr_in v4{.sin_family = AF_INET, .sin_addr = load<in_addr>(Bytes(address).last(4).data())};
  const sockaddr_in6 v6{.sin6_family = AF_INET6, .sin6_addr = load<in6_addr>(address.data())};
  const auto* name = is_ipv4 ? reinterpret_cast<const sockaddr*>(&v4) : reinterpret_cast<const sockaddr*>(&v6);
  return ::bind(trial.get(), name, is_ipv4 ? sizeof v4 : sizeof v6) < 0 && errno == EADDRNOTAVAIL;
}

}  // namespace tallymesh
