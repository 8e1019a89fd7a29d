#include "daemon/firewall.h"

#include <fmt/format.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>

#include <fstream>

#include "base/codec.h"
#include "daemon/netlink.h"

namespace tallymesh {
namespace {

// Sources are checked before routing, where the kernel already answers some packets with errors. An error is itself
// never answered, and may honestly come from any address. Only a bad hop-by-hop option is answered before every hook.
//
// A packet for a customer may have a source that this host would reach by a wire, as by its default route. It passes,
// but that source is noted, and nothing from customers goes there: an answer may come from any of their addresses.
// If there is no room to note it, its /16 is noted, and all of those fit. What passes from one wire to another is no
// answer.
//
// For IPv4, `fib` finds a route even if the kernel passes it over because its port has no carrier. So while some
// port has none, a source also counts as reached through the mesh if the host has just sent there that way, or
// admit_detours() finds that it would.
//
// Only the router knows whether a source is certified to the packet's ingress, and only the kernel whether it will
// take the packet itself, after any translation. So a packet with another's source follows a warning: a copy with no
// hops left. It then bears a priority until it is routed. While warnings find no room, all that may be translated does.
//
// A policy rule may give the host a packet for an address that is not its own, as for a transparent proxy. That shows
// only after routing, so its source is checked then.
//
// No link runs through the mesh: it would seem up without a wire, and carry its own datagrams. They are stopped both
// where they would enter, and where they would arrive, since another router's host may have routed them in.
//
// The router lets what is marked CS6 and has this host's address pass every surge. Only a program here may ask for
// that: not a customer whose source is translated, wrapped or forged, nor one whom the kernel answers. It would give
// a SYN-ACK the listener's mark, and its answer to a stray segment that segment's.
constexpr std::string_view kRules = R"(
  set strangers4 {{ type ipv4_addr; {noted} }}
  set strangers6 {{ type ipv6_addr; {noted} }}
  set strange_blocks4 {{ type ipv4_addr; {all_noted} }}
  set strange_blocks6 {{ type ipv6_addr; {all_noted} }}
  set unreached {{ type ipv4_addr . ipv4_addr; flags dynamic, timeout; timeout 2s; size 1024; }}
  set detoured {{ type ipv4_addr . ipv4_addr; flags dynamic, timeout; timeout 3s; size 65536; }}
  set may_be_a_detour {{ type ifname; }}
  set warned4 {{ typeof {packet4}; flags dynamic, timeout; timeout 1s; size 1048576; }}
  set warned6 {{ typeof {packet6}; flags dynamic, timeout; timeout 1s; size 1048576; }}
  set warned_of_all {{ type nf_proto; flags dynamic, timeout; timeout 1s; size 1024; }}
  chain note_warning {{
    update @warned4 {{ {packet4} }} accept
    update @warned6 {{ {packet6} }} accept
    @th,32,32 >= 0 update @warned_of_all {{ meta nfproto }}
  }}
  chain warnings {{
    ip ttl 0 ip frag-off & 0x1fff == 0 goto note_warning
    ip6 hoplimit 0 goto note_warning
  }}
  chain heed_warnings {{
    ip ttl 0 drop
    ip6 hoplimit 0 drop
    {packet4} @warned4 meta priority set {warned}
    {packet6} @warned6 meta priority set {warned}
    meta nfproto @warned_of_all fib daddr type != local meta priority set {warned}
  }}
  chain from_elsewhere {{
    update @unreached {{ ip saddr . ip daddr }}
    ip saddr . ip daddr @detoured accept
    counter drop comment "its source is not reached through the mesh"
  }}
  chain answered_by_a_wire {{
    fib daddr type unicast update @strangers4 {{ ip saddr }} accept
    fib daddr type unicast update @strangers6 {{ ip6 saddr }} accept
    fib daddr type unicast update @strange_blocks4 {{ ip saddr & 255.255.0.0 }} accept
    fib daddr type unicast update @strange_blocks6 {{ ip6 saddr & ffff:: }} accept
    counter drop comment "its answer would fill a link's wire"
  }}
  chain errors_onto_a_wire {{
    icmp type != {{ echo-request, echo-reply }} jump may_be_an_answer
    icmpv6 type < 128 jump may_be_an_answer
    icmpv6 type parameter-problem counter drop comment "would fill it too"
  }}
  chain may_be_an_answer {{
    ip daddr & 255.255.0.0 == @strange_blocks4 counter drop comment "may be an answer that would fill a link's wire"
    ip6 daddr & ffff:: == @strange_blocks6 counter drop comment "may be an answer that would fill a link's wire"
    ip daddr @strangers4 counter drop comment "an answer that would fill a link's wire"
    ip6 daddr @strangers6 counter drop comment "an answer that would fill a link's wire"
  }}
  chain from_customers {{
    type filter hook forward priority filter - 1
    {from_wires}
    {answers_onto_wires}
  }}
  chain sources {{
    icmp type {{ destination-unreachable, time-exceeded, parameter-problem }} accept
    icmpv6 type {{ destination-unreachable, packet-too-big, time-exceeded, parameter-problem }} accept
    fib daddr type local fib saddr . iif oif missing jump from_elsewhere
    {answered_by_wires}
  }}
  chain onward {{
    oif {tun} counter drop comment "would enter the mesh again, in this router's name"
    {onto_wires}
    meta priority {warned} meta priority set none
  }}
  chain not_to_its_address {{
    fib daddr type {{ broadcast, multicast, anycast }} counter drop comment "broadcast or multicast"
    ip6 daddr ff00::/8 counter drop comment "broadcast or multicast"
    udp dport {port} counter drop comment "may be a link's datagram"
    fib saddr . iif oif missing counter drop comment "its source is not reached through the mesh"
  }}
  chain to_this_host {{
    meta priority {warned} counter drop comment "its source is certified to another router than its ingress"
    udp dport {port} {to_listener} counter drop comment "a link's datagram that came through the mesh"
    fib daddr type != local jump not_to_its_address
    icmp type redirect counter drop comment "would change the routes"
    {about_neighbors}
    meta l4proto != ipv6-icmp accept
    icmpv6 type >= 128 accept
    frag frag-off 0 counter drop comment "may be an error that hides what it is about"
  }}
  chain from_this_host {{
    type filter hook output priority filter - 1
    oifname @may_be_a_detour update @detoured {{ ip daddr . ip saddr }}
    {errors_onto_wires}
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
    udp sport {port} {from_listener} counter drop comment "a link's datagram that would enter the mesh"
    {from_other_ports}
    ip dscp cs6 jump in_this_hosts_name
    ip6 dscp cs6 jump in_this_hosts_name
  }}
  chain first {{ type filter hook prerouting priority -100001; iif {tun} goto warnings; }}
  chain second {{ type filter hook prerouting priority -100000; iif {tun} goto heed_warnings; }}
  chain prerouting {{ type filter hook prerouting priority filter - 1; iif {tun} goto sources; }}
  chain forward {{ type filter hook forward priority filter - 1; iif {tun} goto onward; }}
  chain input {{ type filter hook input priority filter - 1; iif {tun} goto to_this_host; }}
  chain postrouting {{ type filter hook postrouting priority 1000; oif {tun} goto into_the_mesh; }}
)";

constexpr std::string_view kNoted = "flags dynamic, timeout; timeout 2m; size 65536;";
constexpr std::string_view kAllNoted = "flags dynamic, timeout; timeout 2m; size 262144;";  // expired ones count too

// A wire is known by its index if it is renamed, and by its name if it is made anew. `device` is as "oif".
std::string rules_for(const Wires::Found& wires, std::string_view device, std::string_view action) {
  std::string rules;
  for (const std::string& name : wires.devices) rules += fmt::format("{}name \"{}\" {}\n", device, name, action);
  return wires.indexes.empty() ? rules : rules + fmt::format("{} {} {}", device, is_one_of(wires.indexes), action);
}

size_t place_of_hop_limit(Bytes packet) {
  return packet[0] >> 4 == 4 ? offsetof(iphdr, ttl) : offsetof(ip6_hdr, ip6_hlim);
}

wire::Address ipv4_in(Bytes key) { return {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, key[0], key[1], key[2], key[3]}; }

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

std::string firewall_rules(unsigned tun, const FirewallPolicy& policy, const Wires::Found& wires, bool clears_marks) {
  std::string about_neighbors;
  for (const auto& [name, endpoint] : policy.neighbors) about_neighbors += rule_for_errors_about(endpoint.address);
  std::string from_other_ports;
  for (const Endpoint& far_end : policy.bundles) {
    from_other_ports += fmt::format("{} udp dport {} {} counter drop comment \"the same, of a bundle\"\n",
                                    match_listener(far_end.address, "daddr"), far_end.port,
                                    match_listener(policy.listen.address, "saddr"));
  }
  return fmt::format(
      kRules, fmt::arg("from_other_ports", from_other_ports),
      fmt::arg("clearing", clears_marks ? "ip dscp set cs0; ip6 dscp set cs0" : ""), fmt::arg("tun", is_one_of({tun})),
      fmt::arg("warned", "7475:7475"), fmt::arg("packet4", "ip saddr . ip daddr . @th,0,32 . @th,32,32"),
      fmt::arg("packet6", "ip6 saddr . ip6 daddr . @th,0,32 . @th,32,32"),
      fmt::arg("onto_wires",
               rules_for(wires, "oif", R"(counter drop comment "would fill a link's wire, past its queue")")),
      fmt::arg("answered_by_wires", rules_for(wires, "fib saddr oif", "goto answered_by_a_wire")),
      fmt::arg("from_wires", rules_for(wires, "iif", "accept")),
      fmt::arg("answers_onto_wires", rules_for(wires, "oif", "goto may_be_an_answer")),
      fmt::arg("errors_onto_wires", rules_for(wires, "oif", "goto errors_onto_a_wire")),
      fmt::arg("about_neighbors", about_neighbors), fmt::arg("noted", kNoted), fmt::arg("all_noted", kAllNoted),
      fmt::arg("port", policy.listen.port), fmt::arg("to_listener", match_listener(policy.listen.address, "daddr")),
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
  if (is_in_user_namespace()) compile_table("chain c { ip dscp set cs0; }", "");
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

Firewall::Firewall(const std::string& tun, unsigned device)
    : tun_(tun),
      device_(device),
      table_("tallymesh_" + tun + "_locked", "install the firewall for " + tun),
      clears_marks_(may_clear_marks()) {}

void Firewall::install(const FirewallPolicy& policy, const Wires::Found& wires) {
  table_.set(firewall_rules(device_, policy, wires, clears_marks_));
}

void Firewall::try_out(const FirewallPolicy& policy, const Wires::Found& wires) {
  compile_table(firewall_rules(0, policy, wires, may_clear_marks()),
                "install the firewall for " + policy.tun + ", which needs CAP_NET_ADMIN and nftables");
}

void Firewall::remove_saved_tables() const {
  for (const std::string& table : {"tallymesh_" + tun_, "next_hops_" + tun_})
    remove_table(table, "remove the outdated nftables table " + table);
}

void Firewall::admit_detours(const std::vector<Interface>& interfaces) {
  Wires::Names without_carrier;
  for (const Interface& one : interfaces) {
    if (!one.is_running) without_carrier.insert(one.device);
  }
  if (without_carrier_ != without_carrier) {
    for (const char* set : {"may_be_a_detour", "detoured"}) table_.clear(set);
    without_carrier_ = without_carrier;
  }
  if (without_carrier.empty()) return;
  std::vector<Buffer> tun{Buffer(IFNAMSIZ)};
  std::ranges::copy(device_name(device_), tun[0].begin());
  // Each transaction makes any nft that is reading the ruleset begin again.
  if (table_.has("may_be_a_detour", tun[0]) != true) table_.add("may_be_a_detour", tun);
  std::vector<Buffer> pairs = table_.keys("unreached");
  std::erase_if(pairs, [&](Bytes pair) { return device_towards(ipv4_in(pair), ipv4_in(pair.last(4))) != device_; });
  table_.add("detoured", pairs);
}

bool Firewall::is_warning(Bytes packet) { return packet[place_of_hop_limit(packet)] == 0; }

void Firewall::make_warning(std::span<uint8_t> packet) {
  const uint32_t hops = std::exchange(packet[place_of_hop_limit(packet)], 0);
  if (packet[0] >> 4 != 4) return;
  const uint32_t sum = ntohs(load<iphdr>(packet.data()).check) + (hops << 8);  // RFC 1141
  store(&packet[offsetof(iphdr, check)], htons(sum + (sum >> 16)));
}

}  // namespace tallymesh
