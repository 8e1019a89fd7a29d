#include "daemon/firewall.h"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>

#include <bit>
#include <fstream>
#include <sstream>

#include "base/codec.h"
#include "operator/files.h"

namespace tallymesh {
namespace {

// To add the table first lets it be deleted, so that one transaction either makes or replaces it.
// Sources are checked before routing, where the kernel already answers some packets with errors. An error is itself
// never answered, and may honestly come from any address. Only a bad hop-by-hop option is answered before every hook.
//
// A packet for a customer may have a source that this host would reach by a wire, as by its default route. It passes,
// but that source is noted, and nothing from customers goes there: an answer may come from any of their addresses.
// If there is no room to note it, the packet is dropped. What passes from one wire to another is no answer.
//
// No link runs through the mesh: it would seem up without a wire, and carry its own datagrams. They are stopped both
// where they would enter, and where they would arrive, since another router's host may have routed them in.
//
// The router lets what is marked CS6 and has this host's address pass every surge. Only a program here may ask for
// that: not a customer whose source is translated, wrapped or forged, nor one whom the kernel answers. It would give
// a SYN-ACK the listener's mark, and its answer to a stray segment that segment's.
constexpr std::string_view kRules = R"(
table inet {table} {{ flags owner; }}
delete table inet {table}
table inet {table} {{
  flags owner
  set strangers4 {{ type ipv4_addr; {noted} }}
  set strangers6 {{ type ipv6_addr; {noted} }}
  chain answered_by_a_wire {{
    fib daddr type unicast update @strangers4 {{ ip saddr }} accept
    fib daddr type unicast update @strangers6 {{ ip6 saddr }} accept
    counter drop comment "its answer would fill a link's wire"
  }}
  chain errors_onto_a_wire {{
    icmp type != {{ echo-request, echo-reply }} ip daddr @strangers4 counter drop comment "an error that would fill a link's wire"
    icmpv6 type < 128 ip6 daddr @strangers6 counter drop comment "an error that would fill a link's wire"
  }}
  chain forwarded_onto_a_wire {{
    ip daddr @strangers4 counter drop comment "an answer that would fill a link's wire"
    ip6 daddr @strangers6 counter drop comment "an answer that would fill a link's wire"
  }}
  chain from_customers {{
    type filter hook forward priority filter - 1
  }}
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
    udp dport {port} {to_listener} counter drop comment "a link's datagram that came through the mesh"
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
  chain past_the_hosts_filters {{
    type filter hook input priority 1000
    meta l4proto != tcp accept
    ip dscp cs6 ip dscp set cs0
    ip6 dscp cs6 ip6 dscp set cs0
  }}
  chain in_this_hosts_name {{
    tcp flags & (syn | ack) != syn | ack meta skuid >= 0 accept
    meta l4proto udp meta skuid >= 0 accept
    meta l4proto != {{ tcp, udp }} accept
    fib saddr type != local accept
    ip dscp set cs0
    ip6 dscp set cs0
  }}
  chain into_the_mesh {{
    type filter hook postrouting priority 1000
    oifname != "{tun}" accept
    udp sport {port} {from_listener} counter drop comment "a link's datagram that would enter the mesh"
    ip dscp cs6 jump in_this_hosts_name
    ip6 dscp cs6 jump in_this_hosts_name
  }}
}}
{onto_wires}
)";

constexpr std::string_view kNoted = "flags dynamic, timeout; timeout 2m; size 65536;";

constexpr std::string_view kWireRules = R"(
add rule inet {0} onward oifname "{1}" counter drop comment "would fill a link's wire, past its queue"
add rule inet {0} sources fib saddr oifname "{1}" jump answered_by_a_wire
insert rule inet {0} from_customers iifname "{1}" accept
add rule inet {0} from_customers oifname "{1}" jump forwarded_onto_a_wire
add rule inet {0} from_this_host oifname "{1}" jump errors_onto_a_wire
add rule inet {0} from_this_host icmpv6 type parameter-problem oifname "{1}" counter drop comment "would fill it too")";

// At these bits of an error stands the destination of the packet that it quotes.
std::string rule_for_errors_about(const wire::Address& neighbor) {
  const bool is_ipv4 = wire::is_ipv4(neighbor);
  return fmt::format("{} 0x{:02x} counter drop comment \"would shrink a wire's MTU\"\n",
                     is_ipv4 ? "icmp type destination-unreachable @th,192,32" : "icmpv6 type < 128 @th,256,128",
                     fmt::join(Bytes(neighbor).last(is_ipv4 ? 4 : 16), ""));
}

// `end` is "saddr" or "daddr". Another program may have the same port on another address.
std::string match_listener(const wire::Address& listen, std::string_view end) {
  if (is_unspecified(listen)) return fmt::format("fib {} type local", end);
  return fmt::format("{} {} {}", wire::is_ipv4(listen) ? "ip" : "ip6", end, to_text(listen));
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

bool fits_a_rule(unsigned char c) { return std::isgraph(c) && c != '"' && c != '\\' && c != '*'; }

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

Firewall::Way Firewall::way_to(const wire::Address& neighbor, const Way& known,
                               const std::vector<Interface>& interfaces, const Resolutions& resolutions) {
  Way way;
  for (const Interface& one : interfaces) {
    if (!one.adjoins(neighbor)) continue;
    if (one.subnet.length > way.length) way = {one.subnet.length};
    if (one.subnet.length == way.length && !one.is_loopback) way.devices[one.device] = false;
  }
  for (auto& [device, has_answered] : way.devices) {
    has_answered = resolutions.of(device, neighbor).value_or(false) ||
                   (known.devices.contains(device) && known.devices.at(device));
  }
  return way;
}

Firewall::Names Firewall::wires(const FirewallPolicy& policy, const std::vector<Interface>& interfaces,
                                const Names& in_session) {
  Names devices;
  if (policy.underlay_devices) devices.insert(policy.underlay_devices->begin(), policy.underlay_devices->end());
  if (!saved_) saved_ = ways_ = read_ways(policy.ways_file);
  const Resolutions resolutions;
  auto moved_before = std::exchange(moved_for_, {});
  Ways ways;
  for (const auto& [name, endpoint] : policy.neighbors) {
    const wire::Address& address = endpoint.address;
    const Way& known = ways_[address];
    Way way = way_to(address, known, interfaces, resolutions);
    const auto is_known_wire = [&](const Interface& one) {
      return one.adjoins(address) && known.devices.contains(one.device);
    };
    if (way.length < known.length && std::ranges::none_of(interfaces, is_known_wire)) {
      const bool is_answered = std::ranges::any_of(way.devices, [](const auto& one) { return one.second; });
      if (is_answered && in_session.contains(name)) moved_for_[name] = moved_before[name] + kPause;
      // The first look proves nothing, and each has the sessions as they were a pause ago.
      if (moved_for_[name] <= policy.longest_silence + 2 * kPause) way = known;
    }
    for (const auto& [device, has_answered] : way.devices) {
      const bool may_be_there = has_answered || resolutions.of(device, address).value_or(true);
      if (may_be_there && !policy.underlay_devices) devices.insert(device);
    }
    if (!way.devices.empty()) ways[address] = way;
  }
  ways_ = std::move(ways);
  if (ways_ != *saved_ && !is_trial_) save_ways(policy.ways_file);
  devices.erase(policy.tun);
  return devices;
}

Firewall::Ways Firewall::read_ways(const std::filesystem::path& file) {
  Ways ways;
  std::ifstream lines(file);
  for (std::string line; std::getline(lines, line);) {
    int length = 0;
    std::string neighbor;
    std::string device;
    std::string remark;
    std::istringstream(line) >> neighbor >> length >> device >> remark;
    const auto address = parse_address(neighbor);
    if (!address || device.empty() || device.size() >= IFNAMSIZ || !std::ranges::all_of(device, fits_a_rule)) continue;
    ways[*address].length = static_cast<uint8_t>(length);
    ways[*address].devices[device] = remark.empty();
  }
  return ways;
}

void Firewall::save_ways(const std::filesystem::path& file) {
  std::string text;
  for (const auto& [neighbor, way] : ways_) {
    for (const auto& [device, has_answered] : way.devices)
      text += fmt::format("{} {} {}{}\n", to_text(neighbor), way.length, device, has_answered ? "" : " unanswered");
  }
  // The disk may be full. The next look tries again.
  if (std::ofstream(file) << text << std::flush) saved_ = ways_;
}

void Firewall::install(const FirewallPolicy& policy, const std::vector<Interface>& interfaces,
                       const Names& in_session) {
  const std::string table = (is_trial_ ? "trial_" : "tallymesh_") + policy.tun;
  std::string onto_wires;
  for (const std::string& device : wires(policy, interfaces, in_session))
    onto_wires += fmt::format(kWireRules, table, device);
  std::string about_neighbors;
  for (const auto& [name, endpoint] : policy.neighbors) about_neighbors += rule_for_errors_about(endpoint.address);
  const std::string rules = fmt::format(
      kRules, fmt::arg("table", table), fmt::arg("tun", policy.tun), fmt::arg("onto_wires", onto_wires),
      fmt::arg("about_neighbors", about_neighbors), fmt::arg("noted", kNoted), fmt::arg("port", policy.listen.port),
      fmt::arg("to_listener", match_listener(policy.listen.address, "daddr")),
      fmt::arg("from_listener", match_listener(policy.listen.address, "saddr")));
  if (rules == installed_) return;
  nftables_.run(rules, "install the firewall for " + policy.tun);
  installed_ = rules;
}

}  // namespace tallymesh
