#include "daemon/source_addresses.h"

#include <net/if.h>

#include <algorithm>
#include <system_error>

#include "daemon/netlink.h"
#include "operator/endpoint.h"

namespace tallymesh {
namespace {

// Empty if there is none, or the kernel needs no help: in IPv4 it takes the host's first address, and in IPv6 any.
std::optional<wire::Address> address_to_lend(const std::string& tun, const std::vector<wire::Prefix>& certified,
                                             std::vector<Interface> interfaces, bool is_ipv4) {
  std::erase_if(interfaces, [&](const Interface& one) {
    return wire::is_ipv4(one.address) != is_ipv4 || is_loopback(one.address) || is_link_local(one.address) ||
           is_lent_to(tun, one) || one.is_tentative;
  });
  const auto is_certified = [&](const Interface& one) {
    const auto holds = [&](const wire::Prefix& prefix) {
      return wire::Prefix::covering(one.address, prefix.length) == prefix;
    };
    return std::ranges::any_of(certified, holds);
  };
  const auto first = std::ranges::find_if(interfaces, is_certified);
  const bool is_chosen_anyway = is_ipv4 ? first == interfaces.begin() : std::ranges::all_of(interfaces, is_certified);
  const bool has_operators_choice = std::ranges::count(interfaces, tun, &Interface::device) > 0;
  if (first == interfaces.end() || is_chosen_anyway || has_operators_choice) return std::nullopt;
  return first->address;
}

}  // namespace

bool is_lent_to(const std::string& tun, const Interface& interface) {
  return interface.device == tun && interface.metric == kAddressMetric && !is_loopback(interface.address);
}

void lend_source_addresses(const std::string& tun, const std::vector<wire::Prefix>& certified,
                           const std::vector<Interface>& interfaces) try {
  for (const bool is_ipv4 : {true, false}) {
    auto missing = address_to_lend(tun, certified, interfaces, is_ipv4);
    for (const Interface& one : interfaces) {
      if (!is_lent_to(tun, one) || wire::is_ipv4(one.address) != is_ipv4) continue;
      one.address == missing ? missing.reset() : remove_address(::if_nametoindex(tun.c_str()), one.address, "");
    }
    if (missing) add_address(::if_nametoindex(tun.c_str()), *missing, "");
  }
} catch (const std::system_error&) {
  return;  // as with IPv6 switched off for the device, of which its routes tell
}

}  // namespace tallymesh
