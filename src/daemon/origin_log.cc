#include "daemon/origin_log.h"

#include <fmt/format.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>

#include "base/codec.h"
#include "daemon/turns.h"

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
};
constexpr std::array<NotedFamily, 2> kNotedFamilies{
    {{"ip", "ip saddr . ip daddr", "@nh,112,32", "ip protocol { tcp, udp } ip frag-off & 0x3fff == 0"},
     {"ip6", "@nh,96,96", "@nh,288,32", "ip6 nexthdr { tcp, udp }"}}};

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
    oif {tun} meta l4proto {{ tcp, udp }} update @{ip}_routed_port_{by} {{ {ip} daddr . @th,16,16 . {who} . meta mark }}
    oif {tun} meta nfproto {nfproto} jump {ip}_header_as_routed
  }}
)";
// Ports and TOS are taken from the packet itself, if one from its source has just been routed with the same. What this
// host sends may have been routed before it had its TOS.
constexpr std::string_view kRoutedHeader = R"(
  set {ip}_routed_ports {{ typeof {ip} saddr . {ip} daddr . @th,0,32; {noted} }}
  set {ip}_routed_tos {{ typeof {ip} saddr . {ip} daddr . @nh,0,16; {noted} }}
  chain {ip}_header_as_routed {{
    iif != 0 update @{ip}_routed_tos {{ {ip} saddr . {ip} daddr . @nh,0,16 }}
    {has_ports} update @{ip}_routed_ports {{ {ip} saddr . {ip} daddr . @th,0,32 }}
  }}
)";
constexpr std::string_view kCheckOfOrigin = R"(
  chain {chain} {{
    meta l4proto {{ tcp, udp }} {ip} daddr . @th,16,16 . {who} . meta mark != @{ip}_routed_port_{by} goto {doubt}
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
    rules += fmt::format(kRoutedHeader, arg("ip", family.ip), arg("has_ports", family.has_ports),
                         arg("noted", kNotedOrigin));
    for (const Sender& sender : kSenders) {
      add_sets(sender.by, sender.who);
      rules +=
          fmt::format(kRouted, arg("ip", family.ip), arg("by", sender.by), arg("who", sender.who),
                      arg("hook", sender.hook), arg("nfproto", nfproto), arg("tun", tun), arg("noted", kNotedOrigin));
    }
    rules += fmt::format("set {}_doubt {{ typeof {}; {} }}\n", family.ip, key, kNotedOrigin);
    rules += notes_under(family, fmt::format("{}_ports", family.ip), key, reads_connections);
    rules += notes_under(family, fmt::format("{}_pair", family.ip),
                         fmt::format("{} . {}", family.addresses, family.without_ports), reads_connections);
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
  const bool is_known = (device.empty() || origin.device != 0) && add_header(origin, packet, header, ports, wanted);
  return is_known ? std::optional(origin) : std::nullopt;
}

bool OriginLog::add_header(Origin& origin, Bytes packet, const wire::IpHeader& header, Bytes ports,
                           Wanted wanted) const {
  const bool is_ipv4 = wire::is_ipv4(header.source);
  const auto was_routed_with = [&](const std::string& set, Bytes last) {
    Buffer key;
    for (const Bytes part :
         {Bytes(origin.source).last(is_ipv4 ? 4 : 16), Bytes(header.destination).last(is_ipv4 ? 4 : 16), last})
      key.insert(key.end(), part.begin(), part.end());
    return table_.has((is_ipv4 ? "ip_routed_" : "ip6_routed_") + set, key) == true;
  };
  if (wanted.ports) {
    if (ports.empty() || !was_routed_with("ports", ports)) return false;
    origin.protocol = packet[is_ipv4 ? offsetof(iphdr, protocol) : offsetof(ip6_hdr, ip6_nxt)];
    origin.source_port = ntohs(load<uint16_t>(ports.data()));
    origin.destination_port = ntohs(load<uint16_t>(ports.data() + 2));
  }
  if (!wanted.tos) return true;
  origin.tos = (is_ipv4 ? packet[1] : packet[0] << 4 | packet[1] >> 4) & IPTOS_DSCP_MASK;
  return origin.device != 0 && was_routed_with("tos", std::array<uint8_t, 4>{packet[0], packet[1]});
}

}  // namespace tallymesh
