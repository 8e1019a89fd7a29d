// The kernel's messages about its network, and the copy of its routes that follows from them.
#include "daemon/kernel/netlink.h"

#include <linux/rtnetlink.h>

#include "base/codec.h"
#include "daemon/kernel/rtnetlink.h"
#include "fuzz.h"

namespace tallymesh {
namespace {

constexpr unsigned kDevice = 0;  // as in a message that names none, so that most routes lead into the mesh
constexpr std::array<uint16_t, 8> kTypes{RTM_NEWROUTE, RTM_DELROUTE, RTM_NEWNEXTHOP, RTM_DELNEXTHOP,
                                         RTM_NEWLINK,  RTM_DELLINK,  RTM_DELADDR,    NLMSG_ERROR};

void read_in_every_way(const nlmsghdr& message) {
  life_left(message);
  ways_in(message);
  is_about_device_or_addresses(message, kDevice);
  is_rule_for_other_table(message);
  plain_route_in(message, kDevice);
  prefix_and_metric_in(message);
  curious_rule_in(message);
  table_in(message);
  device_in(message);
  assigned_address_in(message);
  resolution_in(message);
}

}  // namespace

// Each message is given as its type, two bytes of flags, its payload's length, and the payload.
void fuzz(Bytes input) {
  KernelRoutes routes;
  HiddenDeletions deletions;
  const auto visit = [&](const nlmsghdr& message) {
    read_in_every_way(message);
    deletions.may_follow(message);
    const auto change = read_change(message, kDevice);
    if (!change) return;
    routes.apply(*change);
    wire::IpHeader header;
    if (const auto* route = std::get_if<RouteChange>(&*change)) header.destination = route->prefix.address;
    for (const wire::NextHops& hops : routes.answers(header)) require(!hops.empty(), "an answer has a next hop");
  };
  while (input.size() >= 4) {
    const Bytes payload = input.subspan(4, std::min<size_t>(input[3], input.size() - 4));
    Buffer message(sizeof(nlmsghdr) + payload.size());
    store(message.data(),
          nlmsghdr{static_cast<uint32_t>(message.size()), kTypes[input[0] % kTypes.size()], load<uint16_t>(&input[1])});
    std::ranges::copy(payload, message.begin() + sizeof(nlmsghdr));
    visit_messages(message, visit);
    input = input.subspan(4 + payload.size());
  }
  routes.apply(Resync{});
  for (size_t shard = 0; shard < KernelRoutes::kShards; ++shard) routes.apply(Sweep{shard});
  require(routes.prefixes() == 0, "no route outlasts a dump that lacks it");
}

}  // namespace tallymesh
