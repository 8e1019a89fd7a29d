#include "daemon/kernel/rtnetlink.h"

#include <absl/hash/hash.h>
#include <libmnl/libmnl.h>
#include <linux/fib_rules.h>
#include <linux/nexthop.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <netinet/in.h>

#include "base/codec.h"
#include "daemon/kernel/netlink.h"
#include "operator/endpoint.h"

namespace tallymesh {
namespace {

constexpr uint8_t kIpv4Bits = 96;  // that come before an IPv4 address
static_assert(RouteChange::kMainTable == RT_TABLE_MAIN);

// The values of a run of attributes, by type.
class Attributes {
 public:
  explicit Attributes(Bytes attributes) {
    visit_attributes(attributes, [this](uint16_t type, Bytes value) {
      if (type <= RTA_MAX) values_[type] = value;
    });
  }
  Attributes(const nlmsghdr& message, size_t header) : Attributes(payload_after(message, header)) {}

  Bytes operator[](size_t type) const { return values_[type]; }
  uint32_t number(size_t type) const { return values_[type].size() == 4 ? load<uint32_t>(values_[type].data()) : 0; }

 private:
  std::array<Bytes, RTA_MAX + 1> values_{};
};

// Zeros if the message is too short.
template <typename Header>
Header header_of(const nlmsghdr& message) {
  const Bytes payload = payload_after(message, 0);
  return payload.size() < sizeof(Header) ? Header{} : load<Header>(payload.data());
}

// Zeros if there is none.
wire::Address address_in(Bytes bytes) {
  if (bytes.size() == sizeof(in6_addr)) return load<wire::Address>(bytes.data());
  if (bytes.size() != sizeof(in_addr)) return {};
  return {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, bytes[0], bytes[1], bytes[2], bytes[3]};
}

// RTA_VIA is a gateway of the other family (RFC 8950).
Gateway gateway_in(const Attributes& hop) {
  return address_in(hop[RTA_VIA].size() < sizeof(rtvia) ? hop[RTA_GATEWAY] : hop[RTA_VIA].subspan(sizeof(rtvia)));
}

template <typename... Parts>
uint32_t name_from(const Parts&... parts) {
  return absl::HashOf(parts...) & ~RouteChange::kJoins;
}

// `visit` takes the device, the attributes and the weight. There is always one, though the route may have none.
template <typename Visit>
void for_each_hop(const Attributes& route, const Visit& visit) {
  bool has_any = false;
  for (Bytes rest = route[RTA_MULTIPATH]; rest.size() >= sizeof(rtnexthop); has_any = true) {
    const auto hop = load<rtnexthop>(rest.data());
    if (hop.rtnh_len < sizeof hop || hop.rtnh_len > rest.size()) break;
    visit(hop.rtnh_ifindex, Attributes(rest.first(hop.rtnh_len).subspan(sizeof hop)), hop.rtnh_hops + 1);
    rest = rest.subspan(std::min<size_t>(MNL_ALIGN(hop.rtnh_len), rest.size()));
  }
  if (!has_any) visit(route.number(RTA_OIF), route, 1);
}

void read_hops(const rtmsg& header, const Attributes& route, unsigned device, RouteChange& change) {
  const bool is_ipv4 = header.rtm_family == AF_INET;
  uint32_t whole = name_from(change.object, header.rtm_protocol, as_text(route[RTA_PREFSRC]));
  if (change.object != 0) return change.hops.push_back({.route = whole});  // the rest changes with the object
  whole = name_from(whole, header.rtm_type, header.rtm_scope, as_text(route[RTA_METRICS]));
  const auto add = [&](unsigned by, const Attributes& hop, uint16_t weight) {
    const Gateway gateway = gateway_in(hop);
    const bool joins = gateway != Gateway{} && header.rtm_protocol != RTPROT_RA;
    change.hops.push_back({by == device ? std::optional(gateway) : std::nullopt, weight,
                           name_from(by, gateway) | (joins ? RouteChange::kJoins : 0)});
    whole = name_from(whole, by, gateway, weight);
  };
  for_each_hop(route, add);
  if (!is_ipv4) return;
  for (RouteChange::Hop& hop : change.hops) hop.route = whole;
}

RouteChange::Kind kind_of(const nlmsghdr& message, bool is_ipv4) {
  using Kind = RouteChange::Kind;
  if (message.nlmsg_type == RTM_DELROUTE) return Kind::kDelete;
  if (message.nlmsg_flags & NLM_F_MULTI) return Kind::kListed;
  if (message.nlmsg_flags & NLM_F_REPLACE) return Kind::kReplace;
  return is_ipv4 && !(message.nlmsg_flags & NLM_F_APPEND) ? Kind::kPrepend : Kind::kAppend;
}

// Two bits with a sign (RFC 4191).
int8_t preference_in(Bytes value) {
  constexpr std::array<int8_t, 4> kByBits{0, +1, 0, -1};
  return kByBits[value.empty() ? 0 : value[0] & 3];
}

bool is_about_route(const nlmsghdr& message) {
  return message.nlmsg_type == RTM_NEWROUTE || message.nlmsg_type == RTM_DELROUTE;
}

std::optional<wire::Prefix> destination_of(const rtmsg& route, const Attributes& attributes) {
  const bool is_ipv4 = route.rtm_family == AF_INET;
  if (std::max(route.rtm_dst_len, route.rtm_src_len) > (is_ipv4 ? 32 : 128)) return std::nullopt;
  const std::array<uint8_t, sizeof(in_addr)> any{};
  const wire::Address address = address_in(is_ipv4 && attributes[RTA_DST].empty() ? any : attributes[RTA_DST]);
  if (wire::is_ipv4(address) != is_ipv4) return std::nullopt;
  return wire::Prefix{address, static_cast<uint8_t>(route.rtm_dst_len + (is_ipv4 ? kIpv4Bits : 0))};
}

std::optional<KernelChange> read_route(const nlmsghdr& message, unsigned device) {
  const auto route = header_of<rtmsg>(message);
  const bool is_plain = !(route.rtm_flags & RTM_F_CLONED);
  const bool is_ipv4 = route.rtm_family == AF_INET;
  const bool is_local = route.rtm_table == RT_TABLE_LOCAL && route.rtm_type == RTN_LOCAL && route.rtm_tos == 0;
  const bool is_wanted = is_local || route.rtm_table != RT_TABLE_LOCAL || route.rtm_type == RTN_UNICAST;
  if (!is_plain || !is_wanted || !(is_ipv4 || route.rtm_family == AF_INET6)) return std::nullopt;

  const Attributes attributes(message, sizeof route);
  const auto prefix = destination_of(route, attributes);
  if (!prefix) return std::nullopt;
  const wire::Address& destination = prefix->address;
  if (route.rtm_table == RT_TABLE_LOCAL && destination[0] == 0xff) return std::nullopt;  // each device's ff00::/8

  RouteChange change{.kind = kind_of(message, is_ipv4),
                     .table = attributes.number(RTA_TABLE),
                     .prefix = *prefix,
                     .source = {address_in(attributes[RTA_SRC]), route.rtm_src_len},
                     .tos = route.rtm_tos,
                     .metric = attributes.number(RTA_PRIORITY),
                     .preference = preference_in(attributes[RTA_PREF]),
                     .object = attributes.number(RTA_NH_ID),
                     .has_rivals = (message.nlmsg_flags & (NLM_F_CREATE | NLM_F_EXCL)) == NLM_F_CREATE};
  if (is_local) return LocalChange{change.prefix, change.kind == RouteChange::Kind::kDelete};
  // Each device has one, all of one metric, so each change would be in doubt.
  if (is_link_local(destination) && route.rtm_protocol == RTPROT_KERNEL && attributes.number(RTA_OIF) != device)
    return std::nullopt;
  read_hops(route, attributes, device, change);
  return change;
}

ObjectChange read_object(const nlmsghdr& message, unsigned device) {
  const Attributes attributes(message, sizeof(nhmsg));
  ObjectChange change{.object = attributes.number(NHA_ID), .is_deleted = message.nlmsg_type == RTM_DELNEXTHOP};
  if (attributes.number(NHA_OIF) == device) change.gateway = address_in(attributes[NHA_GATEWAY]);
  for (Reader group(attributes[NHA_GROUP]); group.rest().size() >= sizeof(nexthop_grp);) {
    const uint8_t high = group.rest()[offsetof(nexthop_grp, weight) + 1];  // since Linux 6.12, and 0 before
    const auto member = group.get<nexthop_grp>();
    change.members.push_back({member.id, static_cast<uint16_t>(std::min((high << 8 | member.weight) + 1, UINT16_MAX))});
  }
  return change;
}

}  // namespace

std::optional<KernelChange> read_change(const nlmsghdr& message, unsigned device) {
  switch (message.nlmsg_type) {
    case RTM_NEWROUTE:
    case RTM_DELROUTE:
      return read_route(message, device);
    case RTM_NEWNEXTHOP:
    case RTM_DELNEXTHOP:
      return read_object(message, device);
    default:
      return std::nullopt;
  }
}

std::optional<Duration> life_left(const nlmsghdr& message) {
  if (message.nlmsg_type != RTM_NEWROUTE || header_of<rtmsg>(message).rtm_family != AF_INET6) return std::nullopt;
  const Bytes info = Attributes(message, sizeof(rtmsg))[RTA_CACHEINFO];
  const int32_t ticks = info.size() < sizeof(rta_cacheinfo) ? 0 : load<rta_cacheinfo>(info.data()).rta_expires;
  return ticks == 0 ? std::nullopt : std::optional<Duration>(ticks * 10ms);
}

bool HiddenDeletions::may_follow(const nlmsghdr& message) {
  if (message.nlmsg_type == RTM_NEWNEXTHOP) routed_devices_.insert(Attributes(message, sizeof(nhmsg)).number(NHA_OIF));
  if (message.nlmsg_type == RTM_NEWROUTE) {
    const Attributes route(message, sizeof(rtmsg));
    const wire::Address destination = address_in(route[RTA_DST]);
    const bool is_of_every_device = is_link_local(destination) || destination[0] == 0xff;
    if (!is_of_every_device) for_each_hop(route, [&](unsigned by, const auto&...) { routed_devices_.insert(by); });
  }
  if (message.nlmsg_type != RTM_NEWLINK && message.nlmsg_type != RTM_DELLINK) return message.nlmsg_type == RTM_DELADDR;
  const auto link = header_of<ifinfomsg>(message);
  if (message.nlmsg_type == RTM_NEWLINK)
    return !(link.ifi_flags & IFF_RUNNING) && routed_devices_.contains(link.ifi_index);
  return link.ifi_family != AF_BRIDGE && routed_devices_.erase(link.ifi_index) > 0;  // or it has only left a bridge
}

Device device_in(const nlmsghdr& message) {
  const auto link = header_of<ifinfomsg>(message);
  const Attributes attributes(message, sizeof link);
  const std::string_view name = as_text(attributes[IFLA_IFNAME]);
  return {static_cast<unsigned>(link.ifi_index), std::string(name.substr(0, name.find('\0'))), link.ifi_flags,
          attributes.number(IFLA_MASTER)};
}

// IFA_ADDRESS is the peer's, if there is one.
std::optional<AssignedAddress> assigned_address_in(const nlmsghdr& message) {
  const auto entry = header_of<ifaddrmsg>(message);
  if (entry.ifa_family != AF_INET && entry.ifa_family != AF_INET6) return std::nullopt;
  const Attributes attributes(message, sizeof entry);
  const wire::Address on_link = address_in(attributes[IFA_ADDRESS]);
  const uint8_t length = std::min(128, entry.ifa_prefixlen + (entry.ifa_family == AF_INET ? kIpv4Bits : 0));
  return AssignedAddress{.device = entry.ifa_index,
                         .address = attributes[IFA_LOCAL].empty() ? on_link : address_in(attributes[IFA_LOCAL]),
                         .subnet = wire::Prefix::covering(on_link, length),
                         .is_tentative = (entry.ifa_flags & IFA_F_TENTATIVE) != 0,
                         .is_deprecated = (entry.ifa_flags & IFA_F_DEPRECATED) != 0,
                         .is_global = entry.ifa_scope < RT_SCOPE_LINK,
                         .metric = attributes.number(IFA_RT_PRIORITY)};
}

std::optional<Resolution> resolution_in(const nlmsghdr& message) {
  const auto entry = header_of<ndmsg>(message);
  if (entry.ndm_state == NUD_NONE || entry.ndm_state == NUD_NOARP) return std::nullopt;
  return Resolution{static_cast<unsigned>(entry.ndm_ifindex), address_in(Attributes(message, sizeof entry)[NDA_DST]),
                    !(entry.ndm_state & (NUD_INCOMPLETE | NUD_FAILED))};
}

bool is_rule_for_other_table(const nlmsghdr& message) {
  const auto rule = header_of<fib_rule_hdr>(message);
  const bool is_unicast = rule.family == AF_INET || rule.family == AF_INET6;
  return is_unicast && rule.action == FR_ACT_TO_TBL && rule.table < RT_TABLE_DEFAULT;  // 252 for all over 255
}

std::optional<CuriousRule> curious_rule_in(const nlmsghdr& message) {
  constexpr std::array kPlain{FRA_DST,
                              FRA_SRC,
                              FRA_IIFNAME,
                              FRA_FWMARK,
                              FRA_FWMASK,
                              FRA_GOTO,
                              FRA_PRIORITY,
                              FRA_FLOW,
                              FRA_TABLE,
                              FRA_SUPPRESS_IFGROUP,
                              FRA_SUPPRESS_PREFIXLEN,
                              FRA_PAD,
                              FRA_PROTOCOL};
  constexpr uint16_t kDscp = 25, kSourcePortMask = 28, kDestinationPortMask = 29, kDscpMask = 30;  // since Linux 6.12
  constexpr std::array<uint16_t, 5> kOfPorts{FRA_IP_PROTO, FRA_SPORT_RANGE, FRA_DPORT_RANGE, kSourcePortMask,
                                             kDestinationPortMask};
  const auto header = header_of<fib_rule_hdr>(message);
  if (header.action != FR_ACT_TO_TBL && header.action != FR_ACT_GOTO) return std::nullopt;
  CuriousRule rule{
      .table = header.action == FR_ACT_GOTO ? kAnyTable : Attributes(message, sizeof header).number(FRA_TABLE),
      .asks_tos = header.tos != 0};
  visit_attributes(payload_after(message, sizeof header), [&](uint16_t type, Bytes) {
    if (std::ranges::count(kOfPorts, type) > 0) {
      rule.asks_ports = true;
    } else if (type == kDscp || type == kDscpMask) {
      rule.asks_tos = true;
    } else if (std::ranges::count(kPlain, type) == 0) {
      rule.asks_more = true;
    }
  });
  return rule.asks_ports || rule.asks_tos || rule.asks_more ? std::optional(rule) : std::nullopt;
}

std::optional<uint32_t> table_in(const nlmsghdr& message) {
  if (!is_about_route(message)) return std::nullopt;
  return Attributes(message, sizeof(rtmsg)).number(RTA_TABLE);
}

bool takes_address_of(unsigned device, const nlmsghdr& message) {
  const auto route = header_of<rtmsg>(message);
  if (message.nlmsg_type != RTM_NEWROUTE || route.rtm_family != AF_INET || discards(message)) return false;
  if (!Attributes(message, sizeof route)[RTA_PREFSRC].empty()) return false;
  const Ways ways = ways_in(message);
  return ways.devices.empty() || ways.devices.contains(device);
}

bool is_of_bird(const nlmsghdr& message) { return header_of<rtmsg>(message).rtm_protocol == RTPROT_BIRD; }

bool is_of_frr(const nlmsghdr& message) {
  constexpr uint8_t kLastOfFrr = 198;  // from RTPROT_BGP on, each of its daemons has a number (frr.conf in rt_protos.d)
  const bool is_object = message.nlmsg_type == RTM_NEWNEXTHOP || message.nlmsg_type == RTM_DELNEXTHOP;
  const uint8_t protocol = is_object ? header_of<nhmsg>(message).nh_protocol : header_of<rtmsg>(message).rtm_protocol;
  return protocol == RTPROT_ZEBRA || protocol == RTPROT_BABEL || (protocol >= RTPROT_BGP && protocol <= kLastOfFrr);
}

bool discards(const nlmsghdr& message) {
  const uint8_t type = header_of<rtmsg>(message).rtm_type;
  return type == RTN_BLACKHOLE || type == RTN_UNREACHABLE || type == RTN_PROHIBIT;
}

Ways ways_in(const nlmsghdr& message) {
  Ways ways;
  if (message.nlmsg_type == RTM_NEWROUTE) {
    const Attributes route(message, sizeof(rtmsg));
    for_each_hop(route, [&](unsigned by, const auto&...) { ways.devices.insert(by); });
    if (const uint32_t object = route.number(RTA_NH_ID)) ways.objects.push_back(object);
  } else if (message.nlmsg_type == RTM_NEWNEXTHOP) {
    ways.devices.insert(Attributes(message, sizeof(nhmsg)).number(NHA_OIF));
    for (const auto& [object, weight] : read_object(message, 0).members) ways.objects.push_back(object);
  }
  ways.devices.erase(0);  // none was named
  return ways;
}

bool is_about_device_or_addresses(const nlmsghdr& message, unsigned device) {
  if (is_about_route(message)) return header_of<rtmsg>(message).rtm_type == RTN_LOCAL;
  if (message.nlmsg_type == RTM_DELADDR) return true;
  return says_device_is_up(message, device).has_value();
}

std::optional<bool> says_device_is_up(const nlmsghdr& message, unsigned device) {
  const auto link = header_of<ifinfomsg>(message);
  if (message.nlmsg_type != RTM_NEWLINK || !std::cmp_equal(link.ifi_index, device)) return std::nullopt;
  return (link.ifi_flags & IFF_UP) != 0;
}

std::optional<PlainRoute> prefix_and_metric_in(const nlmsghdr& message) {
  if (!is_about_route(message)) return std::nullopt;
  const Attributes attributes(message, sizeof(rtmsg));
  const auto prefix = destination_of(header_of<rtmsg>(message), attributes);
  return prefix ? std::optional(PlainRoute{*prefix, attributes.number(RTA_PRIORITY)}) : std::nullopt;
}

std::optional<PlainRoute> plain_route_in(const nlmsghdr& message, unsigned device) {
  if (!is_about_route(message) || header_of<rtmsg>(message).rtm_protocol != RTPROT_BOOT) return std::nullopt;
  const auto change = read_route(message, device);
  const auto* route = change ? std::get_if<RouteChange>(&*change) : nullptr;
  const bool is_plain = route && route->table == RT_TABLE_MAIN && route->source.length == 0 && route->tos == 0 &&
                        route->hops.size() == 1 && route->hops[0].gateway == Gateway{};
  if (!is_plain) return std::nullopt;
  const Bytes source = Attributes(message, sizeof(rtmsg))[RTA_PREFSRC];
  return PlainRoute{route->prefix, route->metric, source.empty() ? std::nullopt : std::optional(address_in(source))};
}

}  // namespace tallymesh
