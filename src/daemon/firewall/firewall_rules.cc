#include "daemon/firewall/firewall_rules.h"

#include <fmt/format.h>

#include "daemon/firewall/nftables.h"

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
// Nor does `fib` know the mark, ports or user by which a policy rule may choose. So a packet also counts as coming from
// the mesh's side if it answers a flow that the host sends into the mesh. That ends when the flow leaves another way.
// One that begins a flow is noted, and passes once admit_askers() has found that its listener would answer that way.
// So it is with admit_connections() for a flow that has been forgotten, as by a restart.
//
// Only the router knows whether a source is certified to the packet's ingress, and only the kernel whether it will
// take the packet itself, after any translation. So a packet with another's source follows a warning: a copy with no
// hops left. It then bears a priority until it is routed. A warning holds enough of the packet that nobody can guess
// the true sender's next one, and have that refused. One about a later fragment holds for the whole datagram, as long
// as the kernel keeps fragments. While warnings find no room, all such packets bear the priority. A datagram that is
// put together has only its first fragment's, so once one has begun without it, later fragments that bear it are
// dropped.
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
//
// The kernel tries one rule after the other. So no link has a rule of its own: wires and neighbours are in sets.
constexpr std::string_view kRules = R"(
  set strangers4 {{ type ipv4_addr; {noted} }}
  set strangers6 {{ type ipv6_addr; {noted} }}
  set strange_blocks4 {{ type ipv4_addr; {all_noted} }}
  set strange_blocks6 {{ type ipv6_addr; {all_noted} }}
  set unreached {{ type ipv4_addr . ipv4_addr; flags dynamic, timeout; timeout 2s; size 1024; }}
  set detoured {{ type ipv4_addr . ipv4_addr; flags dynamic, timeout; timeout 3s; size 65536; }}
  set may_be_a_detour {{ type ifname; }}
  set warned_of_all {{ type nf_proto; flags dynamic, timeout; timeout 1s; size 1024; }}
  set all_fragments {{ type nf_proto; flags dynamic, timeout; timeout 1m; size 1024; }}
  {of_each_family}
  chain warnings {{
    ip ttl 0 goto note_warning4
    ip6 hoplimit 0 goto note_warning6
  }}
  chain heed_warnings {{
    meta nfproto ipv4 goto heed_warnings4
    goto heed_warnings6
  }}
  chain spoofed {{
    counter drop comment "its source is certified to another router than its ingress"
  }}
  chain unless_an_error {{
    {return_errors}
    goto spoofed
  }}
  chain from_elsewhere {{
    meta nfproto ipv4 jump answers4
    meta nfproto ipv6 jump answers6
    meta nfproto ipv4 jump questions4
    meta nfproto ipv6 jump questions6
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
    {return_errors}
    fib daddr type local fib saddr . iif oif missing jump from_elsewhere
    {answered_by_wires}
  }}
  chain onward {{
    oif {tun} counter drop comment "would enter the mesh again, in this router's name"
    {onto_wires}
    {onto_uplinks}
    meta priority {warned} meta priority set none
  }}
  chain not_to_its_address {{
    fib daddr type {{ broadcast, multicast, anycast }} counter drop comment "broadcast or multicast"
    ip6 daddr ff00::/8 counter drop comment "broadcast or multicast"
    udp dport {port} counter drop comment "may be a link's datagram"
    fib saddr . iif oif missing counter drop comment "its source is not reached through the mesh"
  }}
  chain to_this_host {{
    meta priority {warned} jump unless_an_error
    udp dport {port} {to_listener} counter drop comment "a link's datagram that came through the mesh"
    fib daddr type != local jump not_to_its_address
    icmp type redirect counter drop comment "would change the routes"
    {about_neighbors}
    meta l4proto != 58 accept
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
    meta l4proto != 6 accept
    ip dscp cs6 jump clear_mark
    ip6 dscp cs6 jump clear_mark
  }}
  chain in_this_hosts_name {{
    tcp flags & (syn | ack) != syn | ack meta skuid >= 0 accept
    meta l4proto 17 meta skuid >= 0 accept
    meta l4proto != {{ 6, 17 }} accept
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
  chain before_translation {{
    type filter hook postrouting priority srcnat - 1
    meta iif > 0 accept
    udp sport {port} accept
    meta nfproto ipv4 goto note_flow4
    goto note_flow6
  }}
  chain postrouting {{ type filter hook postrouting priority 1000; oif {tun} goto into_the_mesh; }}
)";

// Once for each family. nft 1.0.6 crashes on a `typeof` of over four parts.
constexpr std::string_view kRulesOfFamily = R"(
  set warned{v} {{ typeof {pair} . {long}; {warnings} timeout 1s; }}
  set warned_short{v} {{ typeof {pair} . {short}; {warnings} timeout 1s; }}
  set warned_fragments{v} {{ typeof {pair} . {datagram}; {warnings} timeout 1m; }}
  set begun{v} {{ typeof {pair} . {datagram}; {warnings} timeout 1m; }}
  chain note_warning{v} {{
    {is_later_fragment} update @warned_fragments{v} {{ {pair} . {datagram} }} accept
    {is_later_fragment} update @all_fragments {{ meta nfproto }} accept
    update @warned{v} {{ {pair} . {long} }} accept
    {is_long} update @warned_of_all {{ meta nfproto }} accept
    update @warned_short{v} {{ {pair} . {short} }} accept
    {has_header} update @warned_of_all {{ meta nfproto }}
  }}
  chain heed_warnings{v} {{
    {ip} {hops} 0 drop
    {is_fragment} goto heed_for_fragment{v}
    goto heed_by_header{v}
  }}
  chain heed_for_fragment{v} {{
    {pair} . {datagram} @warned_fragments{v} meta priority set {warned}
    meta nfproto @all_fragments meta priority set {warned}
    {is_later_fragment} meta priority {warned} {pair} . {datagram} @begun{v} goto spoofed
    {is_later_fragment} accept
    jump heed_by_header{v}
    meta priority {warned} accept
    fib daddr type != local accept
    update @begun{v} {{ {pair} . {datagram} }} accept
    meta priority set {warned}
  }}
  chain heed_by_header{v} {{
    meta nfproto @warned_of_all meta priority set {warned}
    {pair} . {long} @warned{v} meta priority set {warned}
    {is_long} return
    {pair} . {short} @warned_short{v} meta priority set {warned}
    {has_header} return
    meta priority set {warned}
  }}
  {flows}
  chain note_flow{v} {{
    {has_ports} jump note_ports{v}
    goto note_protocol{v}
  }}
  set askers{v} {{ typeof {question}; flags dynamic, timeout; timeout 1m; size 1024; }}
  set heard{v} {{ typeof {question}; }}
  set heard_pairs{v} {{ typeof {pair}; }}
  set unknown_flows{v} {{
    type ipv{v}_addr . ipv{v}_addr . inet_proto . inet_service . inet_service
    flags dynamic, timeout; timeout 10s; size 1024
  }}
  chain questions{v} {{
    {is_later_fragment} {pair} @heard_pairs{v} accept
    {is_later_fragment} return
    meta l4proto {{ 6, 17 }} update @askers{v} {{ {question} }}
    {question} @heard{v} accept
    meta l4proto {{ 6, 17 }} update @unknown_flows{v} {{ {pair} . meta l4proto . th sport . th dport }}
  }}
  chain answers{v} {{
    {has_ports} goto answers_by_ports{v}
    goto answers_by_protocol{v}
  }}
)";

// Once for each kind of flow. A flow is keyed as its answers are, and soon forgotten unless one of those needs it. Two
// timeouts in one set would keep a saved ruleset from loading.
constexpr std::string_view kRulesOfFlows = R"(
  set sent_{kind} {{ type {type}; flags dynamic, timeout; timeout 1m; size 262144; }}
  set answered_{kind} {{ type {type}; flags dynamic, timeout; timeout 3h; size 262144; }}
  chain note_{kind} {{
    oif {tun} update @sent_{kind} {{ {reversed} }}
    oif {tun} return
    {reversed} @sent_{kind} delete @sent_{kind} {{ {reversed} }}
    {reversed} @answered_{kind} delete @answered_{kind} {{ {reversed} }}
  }}
  chain answers_by_{kind} {{
    {key} @answered_{kind} update @answered_{kind} {{ {key} }} accept
    {key} @sent_{kind} update @answered_{kind} {{ {key} }}
    {key} @sent_{kind} accept
  }}
)";

// The metrics name customers, and have no login. A host takes a packet for any of its addresses by any device, so it is
// the device that counts. A customer may also ask another router by way of the underlay: no answer then enters the
// mesh, and this router passes no such question to its neighbours, as it may have translated the source.
constexpr std::string_view kRulesOfMetrics = R"(
  chain scrapers {{
    iif {tun} counter drop comment "asks for the metrics through the mesh"
    iiftype loopback accept
    {by_wires}
    {by_its_own_device}
    counter drop comment "asks for the metrics by a device that may have customers"
  }}
  chain metrics_in {{ type filter hook input priority filter - 1; {to_listener} tcp dport {port} goto scrapers; }}
  chain metrics_out {{
    type filter hook postrouting priority srcnat - 1
    meta iif > 0 accept
    oif {tun} {from_listener} tcp sport {port} counter drop comment "would show the metrics through the mesh"
  }}
  chain metrics_of_neighbors {{
    {by_wires}
    {to_neighbors}
  }}
  chain metrics_onward {{ type filter hook forward priority filter - 1; tcp dport {port} goto metrics_of_neighbors; }}
)";

// With `route_localnet`, the host takes packets for its loopback addresses by any device.
constexpr std::string_view kRulesOfLocalMetrics = R"(
  chain metrics_in {{
    type filter hook input priority filter - 1
    iiftype != loopback {} tcp dport {} counter drop comment "asks for the host's own metrics from outside"
  }}
)";

constexpr std::string_view kWarned = "7475:7475";
constexpr std::string_view kReturnErrors = R"(
    icmp type { destination-unreachable, time-exceeded, parameter-problem } return
    icmpv6 type { destination-unreachable, packet-too-big, time-exceeded, parameter-problem } return)";
constexpr std::string_view kNoted = "flags dynamic, timeout; timeout 2m; size 65536;";
constexpr std::string_view kAllNoted = "flags dynamic, timeout; timeout 2m; size 262144;";  // expired ones count too

// nft takes no empty set.
std::string rule_with_set(std::string_view key, const std::set<std::string>& elements, std::string_view action) {
  return elements.empty() ? "" : fmt::format("{} {{ {} }} {}\n", key, fmt::join(elements, ", "), action);
}

// A wire is known by its index if it is renamed, and by its name if it is made anew. `device` is as "oif".
// nft takes a last * for a wildcard, and could not load a saved set that has one: such a wire goes by its index alone.
// The set has no name, as nft 1.0.6 will not look the result of `fib` up in one that has.
std::string rules_for(const Wires::Found& wires, std::string_view device, std::string_view action) {
  std::set<std::string> names;
  for (const std::string& name : wires.devices) {
    if (!name.ends_with('*')) names.insert(fmt::format("\"{}\"", name));
  }
  const std::string rule = rule_with_set(fmt::format("{}name", device), names, action);
  return wires.indexes.empty() ? rule : rule + fmt::format("{} {} {}", device, is_one_of(wires.indexes), action);
}

std::string rules_for(const Uplinks::Found& uplinks) {
  if (uplinks.devices.empty()) return "";
  std::array<std::set<std::string>, 2> prefixes;
  for (const wire::Prefix& one : uplinks.prefixes) prefixes[wire::is_ipv4(one.address)].insert(to_text(one));
  const std::string way = "oif " + is_one_of(uplinks.devices);
  constexpr std::string_view kDrop = R"(counter drop comment "for a customer, but only the default route leads there")";
  return rule_with_set(way + " ip daddr", prefixes[1], kDrop) + rule_with_set(way + " ip6 daddr", prefixes[0], kDrop);
}

// One for each family that has any of the ends.
std::string rules_for_ends(const std::vector<Endpoint>& ends, std::string_view ipv4_key, std::string_view ipv6_key,
                           std::string (*element)(const Endpoint&), std::string_view action) {
  std::set<std::string> ipv4;
  std::set<std::string> ipv6;
  for (const Endpoint& end : ends) (wire::is_ipv4(end.address) ? ipv4 : ipv6).insert(element(end));
  return rule_with_set(ipv4_key, ipv4, action) + rule_with_set(ipv6_key, ipv6, action);
}

std::vector<Endpoint> ends_of_links(const FirewallPolicy& policy) {
  std::vector<Endpoint> ends;
  for (const auto& [name, end] : policy.neighbors) ends.push_back(end);
  return ends;
}

// By protocol alone go those that show no ports, and later fragments.
std::string rules_of_flows(int version, bool by_ports, const std::string& tun) {
  const auto key = [&](std::string_view from, std::string_view to) {
    const std::string ends =
        fmt::format("{0} {1}addr . {0} {2}addr . meta l4proto", version == 4 ? "ip" : "ip6", from, to);
    return by_ports ? fmt::format("{} . th {}port . th {}port", ends, from, to) : ends;
  };
  return fmt::format(kRulesOfFlows, fmt::arg("kind", fmt::format("{}{}", by_ports ? "ports" : "protocol", version)),
                     fmt::arg("type", fmt::format("ipv{0}_addr . ipv{0}_addr . inet_proto{1}", version,
                                                  by_ports ? " . inet_service . inet_service" : "")),
                     fmt::arg("key", key("s", "d")), fmt::arg("reversed", key("d", "s")), fmt::arg("tun", tun));
}

std::string rules_of_family(int version, const std::string& tun) {
  const bool is_ipv4 = version == 4;
  const std::string_view ip = is_ipv4 ? "ip" : "ip6";
  return fmt::format(
      kRulesOfFamily, fmt::arg("v", version), fmt::arg("ip", ip), fmt::arg("warned", kWarned),
      fmt::arg("hops", is_ipv4 ? "ttl" : "hoplimit"), fmt::arg("datagram", is_ipv4 ? "ip id" : "frag id"),
      fmt::arg("is_fragment", is_ipv4 ? "ip frag-off & 0x3fff != 0" : "exthdr frag exists"),
      fmt::arg("is_later_fragment", is_ipv4 ? "ip frag-off & 0x1fff != 0" : "frag frag-off != 0"),
      fmt::arg("pair", fmt::format("{0} saddr . {0} daddr", ip)),
      fmt::arg("question", fmt::format("{0} saddr . {0} daddr . meta l4proto . th dport", ip)),
      fmt::arg("has_ports", "meta l4proto { 6, 17, 132 } th dport >= 0"), fmt::arg("short", "@th,0,32 . @th,32,32"),
      fmt::arg("has_header", "@th,32,32 >= 0"), fmt::arg("long", "@th,0,32 . @th,32,128"),
      fmt::arg("is_long", "@th,128,32 >= 0"), fmt::arg("warnings", "flags dynamic, timeout; size 1048576;"),
      fmt::arg("flows", rules_of_flows(version, true, tun) + rules_of_flows(version, false, tun)));
}

// At these bits of an error stands the destination of the packet that it quotes.
std::string rules_for_errors_about(const std::vector<Endpoint>& neighbors) {
  const auto as_number = [](const Endpoint& end) {
    return fmt::format("0x{:02x}", fmt::join(Bytes(end.address).last(wire::is_ipv4(end.address) ? 4 : 16), ""));
  };
  return rules_for_ends(neighbors, "icmp type destination-unreachable @th,192,32", "icmpv6 type < 128 @th,256,128",
                        as_number, R"(counter drop comment "would shrink a wire's MTU")");
}

// `end` is "saddr" or "daddr". Another program may have the same port on another address.
std::string match_listener(const wire::Address& listen, std::string_view end) {
  if (is_unspecified(listen)) return fmt::format("fib {} type local", end);
  return fmt::format("{} {} {}", wire::is_ipv4(listen) ? "ip" : "ip6", end, to_text(listen));
}

// A device that is only guessed to be a wire may be the customers'.
std::string rules_of_metrics(unsigned tun, const FirewallPolicy& policy, const Wires::Found& wires) {
  if (!policy.metrics) return "";
  const wire::Address& address = policy.metrics->address;
  if (is_loopback(address))
    return fmt::format(kRulesOfLocalMetrics, match_listener(address, "daddr"), policy.metrics->port);
  const auto listener = [&](std::string_view end) {
    if (!is_unspecified(address)) return match_listener(address, end);
    return std::string(wire::is_ipv4(address) ? "meta nfproto ipv4" : "");
  };
  const std::string to_neighbors = rules_for_ends(
      ends_of_links(policy), "ip daddr", "ip6 daddr", [](const Endpoint& end) { return to_text(end.address); },
      R"(counter drop comment "asks for a neighbour's metrics")");
  // `fib` knows of an address at once, but sees only one device, and that may be the one that has borrowed it.
  std::string by_its_own_device = "fib daddr . iif type local accept\n";
  if (!wires.with_metrics_address.empty())
    by_its_own_device += "iif " + is_one_of(wires.with_metrics_address) + " accept";
  return fmt::format(kRulesOfMetrics, fmt::arg("tun", is_one_of({tun})), fmt::arg("port", policy.metrics->port),
                     fmt::arg("by_wires", wires.doubts.empty() ? rules_for(wires, "iif", "accept") : ""),
                     fmt::arg("by_its_own_device", policy.has_management_address ? by_its_own_device : ""),
                     fmt::arg("to_listener", listener("daddr")), fmt::arg("from_listener", listener("saddr")),
                     fmt::arg("to_neighbors", to_neighbors));
}

}  // namespace

std::string firewall_rules(unsigned tun, const FirewallPolicy& policy, const Wires::Found& wires, bool clears_marks) {
  const std::string about_neighbors = rules_for_errors_about(ends_of_links(policy));
  const std::string from_other_ports = rules_for_ends(
      policy.bundles, "ip daddr . udp dport", "ip6 daddr . udp dport",
      [](const Endpoint& end) { return fmt::format("{} . {}", to_text(end.address), end.port); },
      match_listener(policy.listen.address, "saddr") + R"( counter drop comment "the same, of a bundle")");
  return fmt::format(
             kRules, fmt::arg("from_other_ports", from_other_ports),
             fmt::arg("clearing", clears_marks ? "ip dscp set cs0; ip6 dscp set cs0" : ""),
             fmt::arg("tun", is_one_of({tun})), fmt::arg("warned", kWarned), fmt::arg("return_errors", kReturnErrors),
             fmt::arg("of_each_family", rules_of_family(4, is_one_of({tun})) + rules_of_family(6, is_one_of({tun}))),
             fmt::arg("onto_wires",
                      rules_for(wires, "oif", R"(counter drop comment "would fill a link's wire, past its queue")")),
             fmt::arg("onto_uplinks", rules_for(wires.uplinks)),
             fmt::arg("answered_by_wires", rules_for(wires, "fib saddr oif", "goto answered_by_a_wire")),
             fmt::arg("from_wires", rules_for(wires, "iif", "accept")),
             fmt::arg("answers_onto_wires", rules_for(wires, "oif", "goto may_be_an_answer")),
             fmt::arg("errors_onto_wires", rules_for(wires, "oif", "goto errors_onto_a_wire")),
             fmt::arg("about_neighbors", about_neighbors), fmt::arg("noted", kNoted), fmt::arg("all_noted", kAllNoted),
             fmt::arg("port", policy.listen.port),
             fmt::arg("to_listener", match_listener(policy.listen.address, "daddr")),
             fmt::arg("from_listener", match_listener(policy.listen.address, "saddr"))) +
         rules_of_metrics(tun, policy, wires);
}

}  // namespace tallymesh
