#include "daemon/kernel/source_addresses.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <iterator>

#include "daemon/kernel/interfaces.h"
#include "daemon/kernel/netlink.h"

namespace tallymesh {
namespace {

// Both are every host's own already. A far end tells a borrowed address from the operator's, who may add the same.
constexpr wire::Address kPlaceholder{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 127, 0, 74, 75};
constexpr wire::Address kFarEndOfBorrowed{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 127, 0, 74, 76};

enum class Fitness { kOnlyOurs, kSharedSubnet, kSharedAddress, kUnfit };  // the best first

wire::PrefixTable<int> lengths_of(std::span<const wire::Prefix> prefixes) {
  wire::PrefixTable<int> lengths;
  for (const wire::Prefix& prefix : prefixes) lengths.insert(prefix, prefix.length);
  return lengths;
}

}  // namespace

MeshSources sources_into_mesh(std::span<const AssignedAddress> addresses, unsigned tun,
                              std::span<const wire::Prefix> own, std::span<const wire::Prefix> others) {
  const auto ours = lengths_of(own);
  const auto theirs = lengths_of(others);
  const auto fitness = [&](const AssignedAddress& one) {
    const int length = ours.find(one.address).value_or(-1);
    const int rival = theirs.find(one.address).value_or(-1);
    if (one.is_deprecated || length < 0 || rival > length) return Fitness::kUnfit;
    if (rival < length) return Fitness::kOnlyOurs;
    return length < 128 ? Fitness::kSharedSubnet : Fitness::kSharedAddress;
  };
  std::vector<AssignedAddress> ipv4, ipv6;
  for (const AssignedAddress& one : addresses) {
    if (!one.is_global || one.is_tentative || is_lent(one.subnet)) continue;
    if (wire::is_ipv4(one.address)) {
      ipv4.push_back(one);
    } else if (!one.is_deprecated) {
      ipv6.push_back(one);
    }
  }
  const auto rank = [&](const AssignedAddress& one) {
    return one.device == tun ? std::nullopt : std::optional(fitness(one));
  };
  MeshSources sources;
  if (!ipv4.empty()) {
    const AssignedAddress best = std::ranges::min(ipv4, {}, rank);
    (best.device == tun || best.device == kLoopbackDevice ? sources.borrowed : sources.ipv4) = best.address;
    sources.would_mislead_frr = device_name(best.device) > device_name(tun);  // which takes the first by name
    sources.is_certified = fitness(best) != Fitness::kUnfit;
  }
  if (!ipv6.empty()) {  // the kernel takes the device's own, or else any
    const AssignedAddress best = std::ranges::min(ipv6, {}, rank);
    if (best.device != tun && rank(best) < rank(std::ranges::max(ipv6, {}, rank))) sources.ipv6 = best.address;
  }
  return sources;
}

// A device that loses its last address loses its routes. One borrowed address would also take a second along, as they
// have the same far end. So the placeholder stands in between.
void lend_address(std::span<const AssignedAddress> addresses, unsigned tun, std::optional<wire::Address> borrowed) {
  std::vector<wire::Address> lent;
  for (const AssignedAddress& one : addresses) {
    if (one.device == tun && is_lent(one.subnet)) lent.push_back(one.address);
  }
  if (lent == std::vector{borrowed.value_or(kPlaceholder)}) return;
  const std::string what = "change the address of " + device_name(tun);
  add_address(tun, kPlaceholder, kPlaceholder, what);
  for (const wire::Address& old : lent) {
    if (old != kPlaceholder) remove_address(tun, old, kFarEndOfBorrowed, what);
  }
  if (!borrowed) return;
  add_address(tun, *borrowed, kFarEndOfBorrowed, what);
  remove_address(tun, kPlaceholder, kPlaceholder, what);
}

// The kernel takes the host's first address. It ends a device's flows that have one when the device loses an address
// with that far end.
void end_masquerades_without_address(std::span<const AssignedAddress> addresses, unsigned tun) {
  const auto first = std::ranges::find_if(addresses, [](const AssignedAddress& one) {
    return one.is_global && wire::is_ipv4(one.address) && !is_lent(one.subnet);
  });
  const auto is_on_tun = [&](const AssignedAddress& one) { return one.device == tun && one.address == first->address; };
  if (first == addresses.end() || std::ranges::any_of(addresses, is_on_tun)) return;
  const std::string what = "change the address of " + device_name(tun);
  add_address(tun, kPlaceholder, first->address, what);
  remove_address(tun, kPlaceholder, first->address, what);
}

bool is_frr_running() {
  std::ifstream sockets("/proc/self/net/unix");
  for (std::string line; std::getline(sockets, line);) {
    if (line.find("/zserv") != std::string::npos) return true;
  }
  return false;
}

// Only root may read the list of its tables.
bool has_legacy_nat() {
  std::ifstream tables("/proc/self/net/ip_tables_names");
  if (!tables) return ::access("/sys/module/iptable_nat", F_OK) == 0;
  return std::find(std::istream_iterator<std::string>(tables), {}, "nat") != std::istream_iterator<std::string>();
}

bool is_lent(const wire::Prefix& subnet) {
  return subnet == wire::Prefix{kPlaceholder, 128} || subnet == wire::Prefix{kFarEndOfBorrowed, 128};
}

}  // namespace tallymesh
