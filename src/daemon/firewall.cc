#include "daemon/firewall.h"

#include <fmt/format.h>
#include <net/if.h>

#include <fstream>

#include "daemon/netlink.h"
#include "operator/json.h"

namespace tallymesh {
namespace {

// Sources are checked before routing, where the kernel already answers some packets with errors. An error is itself
// never answered, and may honestly come from any address. Only a bad hop-by-hop option is answered before every hook.
//
// A packet for a customer may have a source that this host would reach by a wire, as by its default route. It passes,
// but that source is noted, and nothing from customers goes there: an answer may come from any of their addresses.
// If there is no room to note it, the packet is dropped. What passes from one wire to another is no answer.
//
// For IPv4, `fib` finds a route even if the kernel passes it over because its port has no carrier. So while some
// port has none, a source also counts as reached through the mesh if the host has just sent there that way, or
// admit_detours() finds that it would.
//
// No link runs through the mesh: it would seem up without a wire, and carry its own datagrams. They are stopped both
// where they would enter, and where they would arrive, since another router's host may have routed them in.
//
// The router lets what is marked CS6 and has this host's address pass every surge. Only a program here may ask for
// that: not a customer whose source is translated, wrapped or forged, nor one whom the kernel answers. It would give
// a SYN-ACK the listener's mark, and its answer to a stray segment that segment's.
constexpr std::string_view kRules = R"(
table inet {table} {{
  set strangers4 {{ type ipv4_addr; {noted} }}
  set strangers6 {{ type ipv6_addr; {noted} }}
  set unreached {{ type ipv4_addr . ipv4_addr; flags dynamic, timeout; timeout 2s; size 1024; }}
  set detoured {{ type ipv4_addr . ipv4_addr; flags dynamic, timeout; timeout 3s; size 65536; }}
  set may_be_a_detour {{ type ifname; }}
  chain from_elsewhere {{
    update @unreached {{ ip saddr . ip daddr }}
    ip saddr . ip daddr @detoured accept
    counter drop comment "its source is not reached through the mesh"
  }}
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
    fib daddr type local fib saddr . iif oif missing jump from_elsewhere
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
    oifname @may_be_a_detour update @detoured {{ ip daddr . ip saddr }}
  }}
  chain clear_mark {{
    {clearing}
  }}
  chain past_the_hosts_filters {{
    type filter hook input priority 1000
    meta l4proto != tcp accept
    ip dscp cs6 jump clear_mark
    ip6 dscp cs6 jump clear_mark
  }}
  chain in_this_hosts_name {{
    tcp flags & (syn | ack) != syn | ack meta skuid >= 0 accept
    meta l4proto udp meta skuid >= 0 accept
    meta l4proto != {{ tcp, udp }} accept
    fib saddr type != local accept
    jump clear_mark
  }}
  chain into_the_mesh {{
    type filter hook postrouting priority 1000
    oifname != "{tun}" accept
    udp sport {port} {from_listener} counter drop comment "a link's datagram that would enter the mesh"
    {from_other_ports}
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

std::string firewall_rules(const std::string& table, const FirewallPolicy& policy, const Wires::Names& wires,
                           bool clears_marks) {
  std::string onto_wires;
  for (const std::string& device : wires) onto_wires += fmt::format(kWireRules, table, device);
  std::string about_neighbors;
  for (const auto& [name, endpoint] : policy.neighbors) about_neighbors += rule_for_errors_about(endpoint.address);
  std::string from_other_ports;
  for (const Endpoint& far_end : policy.bundles) {
    from_other_ports += fmt::format("{} udp dport {} {} counter drop comment \"the same, of a bundle\"\n",
                                    match_listener(far_end.address, "daddr"), far_end.port,
                                    match_listener(policy.listen.address, "saddr"));
  }
  return fmt::format(kRules, fmt::arg("from_other_ports", from_other_ports),
                     fmt::arg("clearing", clears_marks ? "ip dscp set cs0; ip6 dscp set cs0" : ""),
                     fmt::arg("table", table), fmt::arg("tun", policy.tun), fmt::arg("onto_wires", onto_wires),
                     fmt::arg("about_neighbors", about_neighbors), fmt::arg("noted", kNoted),
                     fmt::arg("port", policy.listen.port),
                     fmt::arg("to_listener", match_listener(policy.listen.address, "daddr")),
                     fmt::arg("from_listener", match_listener(policy.listen.address, "saddr")));
}

bool is_in_user_namespace() {
  uint32_t inside = 0;
  uint32_t outside = 0;
  uint32_t users = 0;
  return (std::ifstream("/proc/self/uid_map") >> inside >> outside >> users) && users != UINT32_MAX;
}

// Recent kernels let no rule change a packet in a user namespace.
bool may_clear_marks() try {
  if (is_in_user_namespace()) Nftables(/*is_trial=*/true).run("table inet trial { chain c { ip dscp set cs0; }; }", "");
  return true;
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace

std::string Firewall::shortcoming() {
  if (may_clear_marks()) return "";
  return "in this container the firewall may not clear the mark CS6, so on a full link others can crowd out the host's "
         "BGP";
}

Firewall::Firewall(const std::string& tun)
    : table_("tallymesh_" + tun, "install the firewall for " + tun), clears_marks_(may_clear_marks()) {}

void Firewall::install(const FirewallPolicy& policy, const Wires::Names& wires) {
  table_.set(firewall_rules(table_.name(), policy, wires, clears_marks_));
}

void Firewall::try_out(const FirewallPolicy& policy, const Wires::Names& wires) {
  Nftables(/*is_trial=*/true)
      .run(firewall_rules("trial_" + policy.tun, policy, wires, may_clear_marks()),
           "install the firewall for " + policy.tun);
}

void Firewall::admit_detours(const FirewallPolicy& policy, const std::vector<Interface>& interfaces) try {
  Wires::Names without_carrier;
  for (const Interface& one : interfaces) {
    if (!one.is_running) without_carrier.insert(one.device);
  }
  if (std::exchange(without_carrier_, without_carrier) != without_carrier)
    table_.run(fmt::format("flush set inet {0} may_be_a_detour; flush set inet {0} detoured", table_.name()));
  if (without_carrier.empty()) return;
  table_.run(fmt::format("add element inet {} may_be_a_detour {{ \"{}\" }}\n{}", table_.name(), policy.tun,
                         detours_by(::if_nametoindex(policy.tun.c_str()))));
} catch (const std::runtime_error&) {
  return;  // the table has just been flushed, and its sets with it
}

// The commands that admit them.
std::string Firewall::detours_by(unsigned device) {
  const Json listed = Json::parse(table_.run(fmt::format("list set inet {} unreached", table_.name())));
  std::string commands;
  for (const Json& element : listed.at("nftables").back().at("set").value("elem", Json::array())) {
    const std::array<std::string, 2> pair = element.at("elem").at("val").at("concat");
    if (device_towards(parse_address(pair[0]).value(), parse_address(pair[1]).value()) != device) continue;
    commands += fmt::format("add element inet {} detoured {{ {} . {} }}\n", table_.name(), pair[0], pair[1]);
  }
  return commands;
}

}  // namespace tallymesh
