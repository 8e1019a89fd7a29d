#include "daemon/next_hop_log.h"

#include <fmt/format.h>
#include <libmnl/libmnl.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

namespace tallymesh {
namespace {

// The chain comes after all of the host's own, but for the confirmation of tracked connections. A packet that cannot
// be noted must not pass, or it would be taken for another of the same addresses.
constexpr std::string_view kLogRules = R"(
table inet {table} {{
  set taken4 {{ type ipv4_addr . ipv4_addr . ipv4_addr; flags dynamic, timeout; timeout 1s; size 1048576; }}
  set taken6 {{ type ipv6_addr . ipv6_addr . ipv6_addr; flags dynamic, timeout; timeout 1s; size 1048576; }}
  chain into_the_mesh {{
    type filter hook postrouting priority 2147483646
    oifname != "{tun}" accept
    update @taken4 {{ ip saddr . ip daddr . rt ip nexthop }} accept
    update @taken6 {{ ip6 saddr . ip6 daddr . rt ip6 nexthop }} accept
    counter drop comment "no room to note its next hop"
  }}
}}
)";

constexpr uint16_t nftables_message(uint16_t type) { return NFNL_SUBSYS_NFTABLES << 8 | type; }

// For an IPv4 packet with an IPv6 gateway the kernel notes the destination.
void put_key(nlmsghdr* message, const wire::IpHeader& header, const wire::Address& next_hop) {
  const bool is_ipv4 = wire::is_ipv4(header.destination);
  const wire::Address& noted = is_ipv4 && !wire::is_ipv4(next_hop) ? header.destination : next_hop;
  std::array<uint8_t, 3 * sizeof(wire::Address)> key{};
  auto* end = key.begin();
  for (const wire::Address* part : {&header.source, &header.destination, &noted})
    end = std::ranges::copy(Bytes(*part).last(is_ipv4 ? 4 : 16), end).out;
  nlattr* list = mnl_attr_nest_start(message, NFTA_SET_ELEM_LIST_ELEMENTS);
  nlattr* element = mnl_attr_nest_start(message, NFTA_LIST_ELEM);
  nlattr* value = mnl_attr_nest_start(message, NFTA_SET_ELEM_KEY);
  mnl_attr_put(message, NFTA_DATA_VALUE, end - key.begin(), key.data());
  for (nlattr* nest : {value, element, list}) mnl_attr_nest_end(message, nest);
}

}  // namespace

NextHopLog::NextHopLog(std::string tun)
    : tun_(std::move(tun)),
      table_("next_hops_" + tun_, "have the kernel note its next hops into " + tun_),
      socket_(
          checked(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_NETFILTER), "use nftables")) {}

void NextHopLog::keep(bool is_wanted) {
  if (is_wanted && is_kept_) return;
  is_kept_ = false;  // the kernel is long in answering a deletion
  table_.set(is_wanted ? fmt::format(kLogRules, fmt::arg("table", table_.name()), fmt::arg("tun", tun_)) : "");
  is_kept_ = is_wanted;
}

// The kernel has answered, with the element or with an error, by the time that send() returns.
bool NextHopLog::has(const wire::IpHeader& header, const wire::Address& next_hop) const {
  alignas(nlmsghdr) std::array<uint8_t, 256> bytes{};
  nlmsghdr* message = mnl_nlmsg_put_header(bytes.data());
  message->nlmsg_type = nftables_message(NFT_MSG_GETSETELEM);
  message->nlmsg_flags = NLM_F_REQUEST;
  static_cast<nfgenmsg*>(mnl_nlmsg_put_extra_header(message, sizeof(nfgenmsg)))->nfgen_family = NFPROTO_INET;
  mnl_attr_put_strz(message, NFTA_SET_ELEM_LIST_TABLE, table_.name().c_str());
  mnl_attr_put_strz(message, NFTA_SET_ELEM_LIST_SET, wire::is_ipv4(header.destination) ? "taken4" : "taken6");
  put_key(message, header, next_hop);
  return ::send(socket_.get(), message, message->nlmsg_len, 0) > 0 &&
         ::recv(socket_.get(), bytes.data(), bytes.size(), 0) > 0 &&
         message->nlmsg_type == nftables_message(NFT_MSG_NEWSETELEM);
}

}  // namespace tallymesh
