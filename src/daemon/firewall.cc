#include "daemon/firewall.h"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <linux/netlink.h>
#include <net/if.h>
#include <netinet/in.h>
#include <nftables/libnftables.h>

#include <bit>

#include "base/codec.h"
#include "operator/files.h"

namespace tallymesh {
namespace {

// To add the table first lets it be deleted, so that one transaction either makes or replaces it.
// Sources are checked before routing, where the kernel already answers some packets with errors. An error is itself
// never answered, and may honestly come from any address. Only a bad hop-by-hop option is answered before every hook.
constexpr std::string_view kRules = R"(
table inet {table} {{ flags owner; }}
delete table inet {table}
table inet {table} {{
  flags owner
  chain sources {{
    type filter hook prerouting priority filter - 1
    iifname != "{tun}" accept
    icmp type {{ destination-unreachable, time-exceeded, parameter-problem }} accept
    icmpv6 type {{ destination-unreachable, packet-too-big, time-exceeded, parameter-problem }} accept
    fib daddr type local fib saddr . iif oif missing counter drop comment "its source is not reached through the mesh"
  }}
  chain onward {{
    type filter hook forward priority filter - 1
    iifname != "{tun}" accept
    oifname "{tun}" counter drop comment "would enter the mesh again, in this router's name"
  }}
  chain to_this_host {{
    type filter hook input priority filter - 1
    iifname != "{tun}" accept
    fib daddr type != local counter drop comment "broadcast or multicast"
    icmp type redirect counter drop comment "would change the routes"
    {about_neighbors}
    meta l4proto != ipv6-icmp accept
    icmpv6 type >= 128 accept
    frag frag-off 0 counter drop comment "may be an error that hides what it is about"
  }}
  chain from_this_host {{
    type filter hook output priority filter - 1
  }}
}}
{onto_wires}
)";

constexpr std::string_view kWireRules = R"(
add rule inet {0} onward oifname "{1}" counter drop comment "would fill a link's wire, past its queue"
add rule inet {0} sources fib saddr oifname "{1}" counter drop comment "its answer would fill a link's wire"
add rule inet {0} from_this_host icmpv6 type parameter-problem oifname "{1}" counter drop comment "would fill it too")";

// At these bits of an error stands the destination of the packet that it quotes.
std::string rule_for_errors_about(const wire::Address& neighbor) {
  const bool is_ipv4 = wire::is_ipv4(neighbor);
  return fmt::format("{} 0x{:02x} counter drop comment \"would shrink a wire's MTU\"\n",
                     is_ipv4 ? "icmp type destination-unreachable @th,192,32" : "icmpv6 type < 128 @th,256,128",
                     fmt::join(Bytes(neighbor).last(is_ipv4 ? 4 : 16), ""));
}

wire::Address address_in(const sockaddr* address, uint8_t padding = 0) {
  if (address->sa_family == AF_INET6) {
    return std::bit_cast<wire::Address>(reinterpret_cast<const sockaddr_in6*>(address)->sin6_addr);
  }
  wire::Address mapped;
  mapped.fill(padding);
  mapped[10] = mapped[11] = 0xff;
  store(&mapped[12], reinterpret_cast<const sockaddr_in*>(address)->sin_addr);
  return mapped;
}

Interface interface_of(const ifaddrs& entry) {
  const std::string label = entry.ifa_name;  // an alias is written eth0:1
  uint8_t length = 0;
  for (const uint8_t byte : address_in(entry.ifa_netmask, 0xff)) length += std::popcount(byte);
  // This field holds the broadcast address if there is no peer, and that is in the subnet too.
  const sockaddr* on_link = entry.ifa_dstaddr ? entry.ifa_dstaddr : entry.ifa_addr;
  return {label.substr(0, label.find(':')), address_in(entry.ifa_addr),
          wire::Prefix::covering(address_in(on_link), length), (entry.ifa_flags & IFF_LOOPBACK) != 0};
}

// The library would end the process if it could not open this socket.
nft_ctx* new_context() {
  const Descriptor trial(checked(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_NETFILTER), "use nftables"));
  return nft_ctx_new(NFT_CTX_DEFAULT);
}

}  // namespace

std::vector<Interface> read_interfaces() {
  ifaddrs* first = nullptr;
  checked(::getifaddrs(&first), "read this host's addresses");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> all(first, ::freeifaddrs);
  std::vector<Interface> interfaces;
  for (const ifaddrs* entry = first; entry; entry = entry->ifa_next) {
    const int family = entry->ifa_addr && entry->ifa_netmask ? entry->ifa_addr->sa_family : AF_UNSPEC;
    if (family == AF_INET || family == AF_INET6) interfaces.push_back(interface_of(*entry));
  }
  return interfaces;
}

std::set<std::string> FirewallPolicy::wires(const std::vector<Interface>& interfaces) const {
  std::set<std::string> devices;
  if (underlay_devices) devices.insert(underlay_devices->begin(), underlay_devices->end());
  for (const auto& [name, endpoint] : neighbors) {
    const auto fit = [address = endpoint.address](const Interface& one) {
      return one.adjoins(address) ? int{one.subnet.length} : -1;
    };
    int best = 0;
    for (const Interface& one : interfaces) best = std::max(best, fit(one));
    for (const Interface& one : interfaces) {
      if (!underlay_devices && !one.is_loopback && fit(one) == best) devices.insert(one.device);
    }
  }
  devices.erase(tun);
  return devices;
}

Firewall::Firewall(bool is_trial) : context_(new_context(), nft_ctx_free), is_trial_(is_trial) {
  nft_ctx_set_dry_run(context_.get(), is_trial);
  nft_ctx_buffer_error(context_.get());
}

void Firewall::install(const FirewallPolicy& policy, const std::vector<Interface>& interfaces) {
  const std::string table = (is_trial_ ? "trial_" : "tallymesh_") + policy.tun;
  std::string onto_wires;
  for (const std::string& device : policy.wires(interfaces)) onto_wires += fmt::format(kWireRules, table, device);
  std::string about_neighbors;
  for (const auto& [name, endpoint] : policy.neighbors) about_neighbors += rule_for_errors_about(endpoint.address);
  const std::string rules =
      fmt::format(kRules, fmt::arg("table", table), fmt::arg("tun", policy.tun), fmt::arg("onto_wires", onto_wires),
                  fmt::arg("about_neighbors", about_neighbors));
  if (rules == installed_) return;
  if (nft_run_cmd_from_buffer(context_.get(), rules.c_str()) != 0) {
    const std::string_view why = nft_ctx_get_error_buffer(context_.get());
    throw std::runtime_error(
        fmt::format("cannot install the firewall for {}, which needs CAP_NET_ADMIN and nftables: {}", policy.tun,
                    why.substr(0, why.find('\n'))));
  }
  installed_ = rules;
}

}  // namespace tallymesh
