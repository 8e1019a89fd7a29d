#include "daemon/kernel/origin_log.h"

#include <fmt/format.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>

#include "base/codec.h"
#include "daemon/loop/loop_timer.h"

namespace tallymesh {
namespace {

constexpr std::string_view kNotedOrigin = "flags dynamic, timeout; timeout 1s; size 1048576;";

// nft 1.0.6 ends the process if a map's key or value has over 16 bytes, and cannot list a set whose key has over four
// parts. So each fact has its own map, and an IPv6 key only parts of the addresses. Two flows with one key are in
// doubt.
struct NotedFamily {
  std::string_view ip;
  std::string_view addresses;
  std::string_view
      without_ports;  // the last part of the key. If it were a whole field, nft would list it as another type
  std::string_view has_ports;
  std::string_view dscp;  // amid fixed bits. nft would list a mask by its name, and could not load that
};
constexpr std::array<NotedFamily, 2> kNotedFamilies{
    {{"ip", "ip saddr . ip daddr", "@nh,112,32", "ip protocol { 6, 17 } ip frag-off & 0x3fff == 0", "@nh,0,16 | 0x3"},
     {"ip6", "@nh,96,96", "@nh,288,32", "ip6 nexthdr { 6, 17 }", "@nh,0,16 | 0x3f"}}};

// A map keeps its first value while it is renewed, so only a packet that agrees with it may renew it.
constexpr std::string_view kSetsOfFact = R"(
  map {ip}_{fact} {{ typeof {key} : {value}; {noted} }}
  set {ip}_with_{fact} {{ typeof {key} . {value}; {noted} }}
  set {ip}_has_{fact} {{ typeof {key}; {noted} }}
)";
constexpr std::string_view kNoteOfFact = R"(
  chain {chain} {{
    {key} . {value} != @{ip}_with_{fact} {key} @{ip}_has_{fact} goto {doubt}
    update @{ip}_with_{fact} {{ {key} . {value} }} update @{ip}_{fact} {{ {key} : {value} }} update @{ip}_has_{fact} {{ {key} }} return
    goto {doubt}
  }}
)";

// The notes are taken last, under the key that the router will see. By then a mark or a source may have changed, so
// they count only if a packet has just been routed with the same.
constexpr std::string_view kRouted = R"(
  set {ip}_routed_{by} {{ typeof {ip} saddr . {ip} daddr . {who} . meta mark; {noted} }}
  set {ip}_routed_port_{by} {{ typeof {ip} daddr . @th,16,16 . {who} . meta mark; {noted} }}
  chain {ip}_after_routing_{by} {{
    type filter hook {hook} priority -100000
    oif {tun} update @{ip}_routed_{by} {{ {ip} saddr . {ip} daddr . {who} . meta mark }}
    oif {tun} meta l4proto {{ 6, 17 }} update @{ip}_routed_port_{by} {{ {ip} daddr . @th,16,16 . {who} . meta mark }}
    oif {tun} meta nfproto {nfproto} jump {ip}_header_as_routed
  }}
)";
// That may have been another flow's packet. So the mark and DSCP are also noted as they are routed, for the flow and
// for the pair of addresses. A flow that is translated afterwards shows other ports, and has only the pair's notes.
constexpr std::string_view kRoutedHeader = R"(
  set {ip}_translated {{ typeof {key}; {noted} }}
  chain {ip}_note_translation {{ update @{ip}_translated {{ {key} }} return; counter drop; }}
  chain {ip}_header_as_routed {{
    jump {ip}_pair_first_mark; jump {ip}_pair_first_dscp
    {has_ports} jump {ip}_ports_first_mark
    {has_ports} jump {ip}_ports_first_dscp
  }}
)";
constexpr std::string_view kCheckOfOrigin = R"(
  chain {chain} {{
    meta l4proto {{ 6, 17 }} {ip} daddr . @th,16,16 . {who} . meta mark != @{ip}_routed_port_{by} goto {doubt}
    {source} . {ip} daddr . {who} . meta mark @{ip}_routed_{by} goto {chain}_facts
    goto {doubt}
  }}
  chain {chain}_facts {{ jump {notes}_{direction}; jump {notes}_mark; jump {notes}_{by}; }}
)";

// The host's own packets have no device. nft could not load an empty name from a saved ruleset.
struct Sender {
  std::string_view by, who, hook, match;
};
constexpr std::array<Sender, 2> kSenders{
    {{"device", "iifname", "forward", "iif != 0"}, {"host", "meta nfproto", "output", "iif 0"}}};

// The chains that note a packet under one of its two keys. The first is named `notes`.
std::string notes_under(const NotedFamily& family, const std::string& notes, const std::string& key,
                        bool reads_connections) {
  using fmt::arg;
  const std::string doubt = notes + "_doubt";
  std::string rules =
      fmt::format("chain {} {{ update @{}_doubt {{ {} }} return; counter drop; }}\n", doubt, family.ip, key);
  const auto add_fact = [&](std::string_view name, std::string_view fact, std::string_view value) {
    rules += fmt::format(kNoteOfFact, arg("chain", fmt::format("{}_{}", notes, name)), arg("ip", family.ip),
                         arg("fact", fact), arg("key", key), arg("value", value), arg("doubt", doubt));
  };
  add_fact("mark", "mark", "meta mark");
  for (const Sender& sender : kSenders) add_fact(sender.by, sender.by, sender.who);
  std::string choice;
  for (const std::string_view direction : {"original", "reply", "untracked"}) {
    const bool is_tracked = direction != "untracked";
    if (is_tracked && !reads_connections) continue;
    const std::string source =
        (is_tracked ? fmt::format("ct {} ", direction) : "") + fmt::format("{} saddr", family.ip);
    add_fact(direction, "source", source);
    for (const Sender& sender : kSenders) {
      const std::string chain = fmt::format("{}_{}_{}", notes, direction, sender.by);
      rules += fmt::format(kCheckOfOrigin, arg("chain", chain), arg("ip", family.ip), arg("who", sender.who),
                           arg("by", sender.by), arg("source", source), arg("doubt", doubt), arg("notes", notes),
                           arg("direction", direction));
      choice += fmt::format("{} {} goto {}\n", is_tracked ? fmt::format("ct direction {}", direction) : "",
                            sender.match, chain);
    }
  }
  return rules + fmt::format("chain {} {{\n{}}}\n", notes, choice);
}

std::string notes_as_routed(const NotedFamily& family, const std::string& key, const std::string& pair) {
  using fmt::arg;
  struct Fact {
    std::string_view name, type, value;
  };
  std::string rules = fmt::format(kRoutedHeader, arg("ip", family.ip), arg("has_ports", family.has_ports),
                                  arg("key", key), arg("noted", kNotedOrigin));
  for (const Fact& fact : {Fact{"first_mark", "meta mark", "meta mark"}, {"first_dscp", "@nh,0,16", family.dscp}}) {
    const std::string mixed = fmt::format("{}_mixed_{}", family.ip, fact.name);
    rules += fmt::format(kSetsOfFact, arg("ip", family.ip), arg("fact", fact.name), arg("key", key),
                         arg("value", fact.type), arg("noted", kNotedOrigin));
    rules += fmt::format("set {} {{ typeof {}; {} }}\n", mixed, key, kNotedOrigin);
    for (const auto& [kind, under] : {std::pair{"ports", key}, {"pair", pair}}) {
      const std::string chain = fmt::format("{}_{}_{}", family.ip, kind, fact.name);
      rules += fmt::format("chain {}_doubt {{ update @{} {{ {} }} return; counter drop; }}\n", chain, mixed, under);
      rules += fmt::format(kNoteOfFact, arg("chain", chain), arg("ip", family.ip), arg("fact", fact.name),
                           arg("key", under), arg("value", fact.value), arg("doubt", chain + "_doubt"));
    }
  }
  return rules;
}

std::string origin_rules(unsigned device, bool reads_connections) {
  using fmt::arg;
  const std::string tun = is_one_of({device});
  std::string rules;
  std::string last;
  for (const NotedFamily& family : kNotedFamilies) {
    const std::string key = fmt::format("{} . @th,0,32", family.addresses);
    const std::string source = fmt::format("{} saddr", family.ip);
    const auto add_sets = [&](std::string_view fact, std::string_view value) {
      rules += fmt::format(kSetsOfFact, arg("ip", family.ip), arg("fact", fact), arg("key", key), arg("value", value),
                           arg("noted", kNotedOrigin));
    };
    add_sets("source", source);
    add_sets("mark", "meta mark");
    const std::string_view nfproto = family.ip == "ip" ? "ipv4" : "ipv6";
    const std::string pair = fmt::format("{} . {}", family.addresses, family.without_ports);
    rules += notes_as_routed(family, key, pair);
    for (const Sender& sender : kSenders) {
      add_sets(sender.by, sender.who);
      rules +=
          fmt::format(kRouted, arg("ip", family.ip), arg("by", sender.by), arg("who", sender.who),
                      arg("hook", sender.hook), arg("nfproto", nfproto), arg("tun", tun), arg("noted", kNotedOrigin));
    }
    rules += fmt::format("set {}_doubt {{ typeof {}; {} }}\n", family.ip, key, kNotedOrigin);
    rules += notes_under(family, fmt::format("{}_ports", family.ip), key, reads_connections);
    rules += notes_under(family, fmt::format("{}_pair", family.ip), pair, reads_connections);
    if (reads_connections) {
      for (const std::string_view after_routing : {"original ct status snat", "reply ct status dnat"})
        last +=
            fmt::format("{} ct direction {} jump {}_note_translation\n", family.has_ports, after_routing, family.ip);
    }
    last += fmt::format("meta nfproto {0} jump {1}_pair\n{2} jump {1}_ports\n", nfproto, family.ip, family.has_ports);
  }
  return rules +
         fmt::format(
             "chain into_the_mesh {{\n{}}}\n"
             "chain postrouting {{ type filter hook postrouting priority 2147483645; oif {} goto into_the_mesh; }}",
             last, tun);
}

// As kNotedFamilies has it.
Buffer key_of_origin(Bytes packet, bool is_ipv4, Bytes ports) {
  Buffer key;
  const auto add = [&](Bytes part) { key.insert(key.end(), part.begin(), part.end()); };
  add(packet.subspan(12, is_ipv4 ? 8 : 12));
  add(ports.empty() ? packet.subspan(is_ipv4 ? 14 : 36, 4) : ports);
  return key;
}

// Its fixed header, as it was before translation.
Buffer with_source(Bytes packet, Bytes source) {
  const bool is_ipv4 = source.size() == 4;
  Buffer header(packet.begin(), packet.begin() + (is_ipv4 ? sizeof(iphdr) : sizeof(ip6_hdr)));
  std::ranges::copy(source, &header[is_ipv4 ? offsetof(iphdr, saddr) : offsetof(ip6_hdr, ip6_src)]);
  return header;
}

// With its ports. False if it is not known what the rules saw.
bool add_protocol(Origin& origin, Bytes packet, Bytes ports) {
  const bool is_ipv4 = wire::is_ipv4(origin.source);
  origin.protocol = packet[is_ipv4 ? offsetof(iphdr, protocol) : offsetof(ip6_hdr, ip6_nxt)];
  // The rules take the type of this host's own ICMP for a port.
  if (origin.protocol == (is_ipv4 ? int{IPPROTO_ICMP} : int{IPPROTO_ICMPV6})) return origin.device != 0;
  if (ports.empty()) return false;
  origin.source_port = ntohs(load<uint16_t>(ports.data()));
  origin.destination_port = ntohs(load<uint16_t>(ports.data() + 2));
  return true;
}

}  // namespace

OriginLog::OriginLog(const std::string& tun, unsigned device)
    : device_(device),
      table_("origins_" + tun + "_locked", "have the kernel note where packets for " + tun + " are from") {}

void OriginLog::keep(bool is_wanted) {
  // A rule that reads connections would turn their tracking on.
  reads_connections_ = is_wanted && (reads_connections_ || has_tracked_connections());
  std::string rules = is_wanted ? origin_rules(device_, reads_connections_) : "";
  if (rules == rules_) return;
  kept_since_ = Instant::max();
  table_.set(rules);
  rules_ = std::move(rules);
  if (is_wanted) kept_since_ = read_clock();
}

std::optional<Origin> OriginLog::of(Bytes packet, const wire::IpHeader& header, Bytes ports, Wanted wanted,
                                    Instant since) const {
  const bool is_ipv4 = wire::is_ipv4(header.source);
  const std::string family = is_ipv4 ? "ip_" : "ip6_";
  const Buffer key = key_of_origin(packet, is_ipv4, ports);
  const auto fact = [&](const char* name) { return table_.value(family + name, key).value_or(Buffer()); };
  const Buffer source = fact("source");
  if (source.size() != (is_ipv4 ? 4 : 16)) return std::nullopt;
  const Buffer mark = fact("mark");
  const Buffer device = fact("device");
  const bool is_whole = mark.size() == 4 && device.empty() != fact("host").empty();
  if (!is_whole || table_.has(family + "doubt", key) != false || since < kept_since_.load()) return std::nullopt;
  Origin origin{.source = header.source, .mark = load<uint32_t>(mark.data())};
  std::ranges::copy_backward(source, origin.source.end());
  if (!device.empty()) origin.device = ::if_nametoindex(std::string(as_text(device)).c_str());
  if (!device.empty() && origin.device == 0) return std::nullopt;

  const bool has_own_ports = !ports.empty() && table_.has(family + "translated", key) == false;
  const Buffer first_key = key_of_origin(with_source(packet, source), is_ipv4, has_own_ports ? ports : Bytes());
  if (as_routed(family, "first_mark", first_key) != mark) return std::nullopt;
  if (wanted.ports && !add_protocol(origin, packet, has_own_ports ? ports : Bytes())) return std::nullopt;
  if (!wanted.tos) return origin;
  const Buffer dscp = as_routed(family, "first_dscp", first_key);
  // What this host sends may have been routed before it had its TOS.
  if (origin.device == 0 || dscp.size() < 2) return std::nullopt;
  origin.tos = (is_ipv4 ? dscp[1] : dscp[0] << 4 | dscp[1] >> 4) & IPTOS_DSCP_MASK;
  return origin;
}

Buffer OriginLog::as_routed(const std::string& family, const std::string& fact, const Buffer& key) const {
  const Buffer value = table_.value(family + fact, key).value_or(Buffer());
  return table_.has(family + "mixed_" + fact, key) == false ? value : Buffer();
}

}  // namespace tallymesh
