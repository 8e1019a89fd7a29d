#include "daemon/kernel/netlink.h"

#include <libmnl/libmnl.h>
#include <linux/inet_diag.h>
#include <linux/nexthop.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>

#include "base/codec.h"
#include "daemon/kernel/interfaces.h"
#include "daemon/kernel/last_resorts.h"
#include "operator/endpoint.h"
#include "operator/files.h"

namespace tallymesh {
namespace {

constexpr int kMostDumps = 100;

Descriptor open_netlink(int part = NETLINK_ROUTE) {
  return Descriptor(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, part));
}

nlmsghdr* begin_request(Buffer& bytes, uint16_t type, uint16_t flags) {
  nlmsghdr* request = mnl_nlmsg_put_header(bytes.data());
  request->nlmsg_type = type;
  request->nlmsg_flags = NLM_F_REQUEST | flags;
  return request;
}

// Sends the request that is in `bytes`, and reads the answer into them. Empty if that fails.
Bytes exchange_with_kernel(Buffer& bytes, int part = NETLINK_ROUTE) {
  const Descriptor socket = open_netlink(part);
  if (::send(socket.get(), bytes.data(), load<nlmsghdr>(bytes.data()).nlmsg_len, 0) < 0) return {};
  return Bytes(bytes).first(std::max<ssize_t>(0, ::recv(socket.get(), bytes.data(), bytes.size(), MSG_DONTWAIT)));
}

// The same for a change. Negative, with errno, if it is refused.
int command_kernel(Buffer& bytes) {
  const Bytes answer = exchange_with_kernel(bytes);
  return answer.empty() ? -1 : visit_messages(answer, [](const nlmsghdr&) {});
}

int change_address(uint16_t type, uint16_t flags, unsigned device, const wire::Address& address,
                   const wire::Address& far_end) {
  const bool is_ipv4 = wire::is_ipv4(address);
  const Bytes value = Bytes(address).last(is_ipv4 ? 4 : 16);
  Buffer bytes(1024);
  nlmsghdr* request = begin_request(bytes, type, flags | NLM_F_ACK);
  auto& header = *static_cast<ifaddrmsg*>(mnl_nlmsg_put_extra_header(request, sizeof(ifaddrmsg)));
  header.ifa_family = is_ipv4 ? AF_INET : AF_INET6;
  header.ifa_prefixlen = 8 * value.size();
  header.ifa_scope = is_loopback(address) ? RT_SCOPE_HOST : RT_SCOPE_UNIVERSE;
  header.ifa_index = device;
  mnl_attr_put(request, IFA_LOCAL, value.size(), value.data());
  mnl_attr_put(request, IFA_ADDRESS, value.size(), Bytes(far_end).last(value.size()).data());
  mnl_attr_put_u32(request, IFA_FLAGS, IFA_F_NOPREFIXROUTE);
  return command_kernel(bytes);
}

constexpr unsigned kNoDevice = 0;  // for a discard route

void change_route(uint16_t type, uint16_t flags, unsigned device, const PlainRoute& route) {
  const bool is_ipv4 = wire::is_ipv4(route.prefix.address);
  const size_t size = is_ipv4 ? 4 : 16;
  Buffer bytes(1024);
  nlmsghdr* request = begin_request(bytes, type, flags | NLM_F_ACK);
  auto& header = *static_cast<rtmsg*>(mnl_nlmsg_put_extra_header(request, sizeof(rtmsg)));
  header.rtm_family = is_ipv4 ? AF_INET : AF_INET6;
  header.rtm_dst_len = route.prefix.length - 8 * (16 - size);
  header.rtm_table = RT_TABLE_MAIN;
  header.rtm_protocol = device == kNoDevice ? RTPROT_KERNEL : RTPROT_BOOT;
  header.rtm_scope = device == kNoDevice ? RT_SCOPE_UNIVERSE : RT_SCOPE_LINK;
  if (type == RTM_DELROUTE) header.rtm_scope = RT_SCOPE_NOWHERE;  // which fits any
  header.rtm_type = device == kNoDevice ? RTN_UNREACHABLE : RTN_UNICAST;
  mnl_attr_put(request, RTA_DST, size, Bytes(route.prefix.address).last(size).data());
  if (route.source) mnl_attr_put(request, RTA_PREFSRC, size, Bytes(*route.source).last(size).data());
  if (device != kNoDevice) mnl_attr_put_u32(request, RTA_OIF, device);
  mnl_attr_put_u32(request, RTA_PRIORITY, route.metric);
  if (command_kernel(bytes) >= 0 || errno == EEXIST || errno == ESRCH) return;
  const std::error_code error(errno, std::generic_category());
  const std::string way = device == kNoDevice ? " that discards its packets" : " into " + device_name(device);
  throw std::system_error(error, "cannot change the route for " + to_text(route.prefix) + way);
}

Ways ask_for_object(uint32_t object) {
  Buffer bytes(64 << 10);
  nlmsghdr* request = begin_request(bytes, RTM_GETNEXTHOP, 0);
  mnl_nlmsg_put_extra_header(request, sizeof(nhmsg));
  mnl_attr_put_u32(request, NHA_ID, object);
  return exchange_with_kernel(bytes).empty() ? Ways() : ways_in(*request);
}

// This ends, as the kernel lets no group hold another.
std::set<unsigned> devices_of(Ways ways) {
  for (const uint32_t object : ways.objects) ways.devices.merge(devices_of(ask_for_object(object)));
  return ways.devices;
}

template <typename Read>
auto ask_for_route(const wire::Address& destination, const Origin& origin, unsigned flags, const Read& read) {
  const bool is_ipv4 = wire::is_ipv4(destination);
  Buffer bytes(8 << 10);
  nlmsghdr* request = begin_request(bytes, RTM_GETROUTE, 0);
  auto& header = *static_cast<rtmsg*>(mnl_nlmsg_put_extra_header(request, sizeof(rtmsg)));
  header.rtm_family = is_ipv4 ? AF_INET : AF_INET6;
  header.rtm_flags = flags;
  header.rtm_tos = origin.tos;
  for (const auto& [type, address] : {std::pair{RTA_DST, &destination}, {RTA_SRC, &origin.source}}) {
    const Bytes value = Bytes(*address).last(is_ipv4 ? 4 : 16);
    mnl_attr_put(request, type, value.size(), value.data());
  }
  if (origin.mark != 0) mnl_attr_put_u32(request, RTA_MARK, origin.mark);
  if (origin.device != 0) mnl_attr_put_u32(request, RTA_IIF, origin.device);
  if (origin.user) mnl_attr_put_u32(request, RTA_UID, *origin.user);
  if (origin.protocol != 0) {
    mnl_attr_put_u8(request, RTA_IP_PROTO, origin.protocol);
    mnl_attr_put_u16(request, RTA_SPORT, htons(origin.source_port));
    mnl_attr_put_u16(request, RTA_DPORT, htons(origin.destination_port));
  }
  return exchange_with_kernel(bytes).empty() ? decltype(read(*request))() : read(*request);
}

std::set<unsigned> devices_in(const nlmsghdr& answer) { return devices_of(ways_in(answer)); }

// Zeros match all. It may skip some: see DumpGaps.
void dump_routes_like(const rtmsg& filter, unsigned device, const VisitMessage& visit, const std::string& what) try {
  const Descriptor socket = open_netlink();
  const int on = 1;
  checked(::setsockopt(socket.get(), SOL_NETLINK, NETLINK_GET_STRICT_CHK, &on, sizeof on), what);
  Buffer bytes(1024);
  nlmsghdr* request = begin_request(bytes, RTM_GETROUTE, NLM_F_DUMP);
  *static_cast<rtmsg*>(mnl_nlmsg_put_extra_header(request, sizeof(rtmsg))) = filter;
  if (device != 0) mnl_attr_put_u32(request, RTA_OIF, device);
  read_dump(socket.get(), Bytes(bytes).first(request->nlmsg_len), visit, what);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::invalid_argument) throw;  // a kernel without IPv6 asks its other families instead
}

unsigned first_device_towards(const wire::Address& destination, const Origin& origin) {
  const std::set<unsigned> devices = ask_for_route(destination, origin, 0, devices_in);
  return devices.empty() ? 0 : *devices.begin();
}

// Adds the mark and user of the socket that would take a packet from the asker (sock_diag(7)). False if there is none.
bool ask_for_listener(const wire::Address& asker, Origin& answer) {
  const size_t size = wire::is_ipv4(asker) ? 4 : 16;
  Buffer bytes(8 << 10);
  nlmsghdr* request = begin_request(bytes, SOCK_DIAG_BY_FAMILY, 0);
  auto& header = *static_cast<inet_diag_req_v2*>(mnl_nlmsg_put_extra_header(request, sizeof(inet_diag_req_v2)));
  header.sdiag_family = size == 4 ? AF_INET : AF_INET6;
  header.sdiag_protocol = answer.protocol;
  header.id.idiag_cookie[0] = header.id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;
  header.id.idiag_sport = htons(answer.source_port);
  header.id.idiag_dport = htons(answer.destination_port);
  std::memcpy(header.id.idiag_src, Bytes(answer.source).last(size).data(), size);
  std::memcpy(header.id.idiag_dst, Bytes(asker).last(size).data(), size);
  if (answer.protocol == IPPROTO_UDP) {  // for which the kernel has the ends the other way round
    std::swap(header.id.idiag_sport, header.id.idiag_dport);
    std::swap(header.id.idiag_src, header.id.idiag_dst);
  }
  if (exchange_with_kernel(bytes, NETLINK_SOCK_DIAG).empty() || request->nlmsg_type != SOCK_DIAG_BY_FAMILY)
    return false;
  const auto found = load<inet_diag_msg>(payload_after(*request, 0).data());
  if (ntohs(found.id.idiag_dport) != answer.destination_port) return false;
  answer.user = found.idiag_uid;
  visit_attributes(payload_after(*request, sizeof(inet_diag_msg)), [&](uint16_t type, Bytes value) {
    if (type == INET_DIAG_MARK) answer.mark = load<uint32_t>(value.data());
  });
  return true;
}

}  // namespace

int visit_messages(Bytes bytes, VisitMessage visit) {
  const auto call = [](const nlmsghdr* message, void* function) {
    (*static_cast<VisitMessage*>(function))(*message);
    return int{MNL_CB_OK};
  };
  const auto end = [](const nlmsghdr* message, void*) {  // both kinds begin with a number
    const Bytes payload = payload_after(*message, 0);
    errno = payload.size() < sizeof(int) ? 0 : static_cast<int>(0 - load<unsigned>(payload.data()));
    return errno > 0 ? int{MNL_CB_ERROR} : int{MNL_CB_STOP};
  };
  std::array<mnl_cb_t, NLMSG_DONE + 1> ends{};
  ends[NLMSG_ERROR] = ends[NLMSG_DONE] = end;
  return mnl_cb_run2(bytes.data(), bytes.size(), 0, 0, call, &visit, ends.data(), ends.size());
}

bool overlook_interruption(void* messages, int size) {
  bool was_interrupted = false;
  for (auto* one = static_cast<nlmsghdr*>(messages); mnl_nlmsg_ok(one, size); one = mnl_nlmsg_next(one, &size)) {
    was_interrupted |= (one->nlmsg_flags & NLM_F_DUMP_INTR) != 0;
    one->nlmsg_flags &= ~NLM_F_DUMP_INTR;
  }
  return was_interrupted;
}

Bytes payload_after(const nlmsghdr& message, size_t header_bytes) {
  const Bytes whole(reinterpret_cast<const uint8_t*>(&message), message.nlmsg_len);
  return whole.subspan(std::min(whole.size(), sizeof message + MNL_ALIGN(header_bytes)));
}

void visit_attributes(Bytes attributes, absl::FunctionRef<void(uint16_t, Bytes)> visit) {
  const auto call = [](const nlattr* attribute, void* function) {
    const auto* value = static_cast<const uint8_t*>(mnl_attr_get_payload(attribute));
    (*static_cast<decltype(visit)*>(function))(mnl_attr_get_type(attribute),
                                               {value, mnl_attr_get_payload_len(attribute)});
    return int{MNL_CB_OK};
  };
  mnl_attr_parse_payload(attributes.data(), attributes.size(), call, &visit);
}

bool read_dump(int socket, Bytes request, const VisitMessage& visit, const std::string& what) {
  checked(::send(socket, request.data(), request.size(), 0), what);
  Buffer bytes(32 << 10);  // the most that the kernel puts into one read
  bool is_whole = true;
  for (int result = MNL_CB_OK; result != MNL_CB_STOP;) {
    const int size = checked(::recv(socket, bytes.data(), bytes.size(), 0), what);
    is_whole &= !overlook_interruption(bytes.data(), size);
    result = checked(visit_messages(Bytes(bytes).first(size), visit), what);
  }
  return is_whole;
}

void dump_from_kernel(uint16_t type, size_t header_bytes, const VisitMessage& visit, const std::string& what) {
  const Descriptor socket = open_netlink();
  Buffer bytes(1024);
  nlmsghdr* request = begin_request(bytes, type, NLM_F_DUMP);
  mnl_nlmsg_put_extra_header(request, header_bytes);
  for (int tries = 0; tries < kMostDumps; ++tries) {
    Buffer listed;
    const auto keep = [&](const nlmsghdr& message) {
      const auto* first = reinterpret_cast<const uint8_t*>(&message);
      listed.insert(listed.end(), first, first + MNL_ALIGN(message.nlmsg_len));
    };
    if (read_dump(checked(socket.get(), what), Bytes(bytes).first(request->nlmsg_len), keep, what))
      return void(visit_messages(listed, visit));
  }
  throw std::system_error(EAGAIN, std::generic_category(), "cannot " + what + ", which keep changing");
}

void add_address(unsigned device, const wire::Address& address, const wire::Address& far_end, const std::string& what) {
  if (change_address(RTM_NEWADDR, NLM_F_CREATE | NLM_F_EXCL, device, address, far_end) < 0 && errno != EEXIST)
    checked(-1, what);
}

void remove_address(unsigned device, const wire::Address& address, const wire::Address& far_end,
                    const std::string& what) {
  checked(change_address(RTM_DELADDR, 0, device, address, far_end), what);
}

// The kernel itself leaves out other devices' routes, and a daemon's, of which there may be a million.
std::vector<PlainRoute> read_plain_routes(unsigned device) {
  std::vector<PlainRoute> routes;
  const auto note = [&](const nlmsghdr& message) {
    if (const auto route = plain_route_in(message, device)) routes.push_back(*route);
  };
  for (const uint8_t family : {AF_INET, AF_INET6})
    dump_routes_like({.rtm_family = family, .rtm_protocol = RTPROT_BOOT}, device, note,
                     "read the routes into the mesh");
  return routes;
}

std::vector<PlainRoute> read_discard_routes() {
  std::vector<PlainRoute> routes;
  const auto note = [&](const nlmsghdr& message) {
    const auto route = prefix_and_metric_in(message);
    if (route && table_in(message) == RT_TABLE_MAIN) routes.push_back(*route);
  };
  for (const uint8_t family : {AF_INET, AF_INET6})
    dump_routes_like({.rtm_family = family, .rtm_protocol = RTPROT_KERNEL, .rtm_type = RTN_UNREACHABLE}, 0, note,
                     "read the discard routes");
  return routes;
}

void add_discard_route(const PlainRoute& route) {
  change_route(RTM_NEWROUTE, NLM_F_CREATE | NLM_F_APPEND, kNoDevice, route);
}

void remove_discard_route(const PlainRoute& route) { remove_route(kNoDevice, route); }

std::vector<PlainRoute> read_discarding_routes(bool is_ipv4, bool with_objects) {
  std::vector<PlainRoute> routes;
  const auto note = [&](const nlmsghdr& message) {
    if (!discards(message) || table_in(message) != RT_TABLE_MAIN) return;
    if (const auto route = prefix_and_metric_in(message)) routes.push_back(*route);
  };
  using Types = std::vector<uint8_t>;
  const uint8_t family = is_ipv4 ? AF_INET : AF_INET6;
  for (const uint8_t type : with_objects ? Types{RTN_UNSPEC} : Types{RTN_BLACKHOLE, RTN_UNREACHABLE, RTN_PROHIBIT})
    dump_routes_like({.rtm_family = family, .rtm_type = type}, 0, note, "read the host's black holes");
  return routes;
}

// IPv6 would put a new route behind a discard route of its metric.
void add_route(unsigned device, const PlainRoute& route) {
  const bool replaces = route.source || route.metric == LastResorts::kRank;
  change_route(RTM_NEWROUTE, NLM_F_CREATE | (replaces ? NLM_F_REPLACE : 0), device, route);
}

void remove_route(unsigned device, const PlainRoute& route) { change_route(RTM_DELROUTE, 0, device, route); }

RouteLookup route_towards(const wire::Address& destination) {
  return ask_for_route(destination, {}, RTM_F_FIB_MATCH, [](const nlmsghdr& answer) {
    const int error = answer.nlmsg_type == NLMSG_ERROR ? -load<int>(payload_after(answer, 0).data()) : 0;
    return RouteLookup{prefix_and_metric_in(answer), error == EINVAL || error == EHOSTUNREACH || error == EACCES};
  });
}

bool is_routed_elsewhere(const wire::Address& destination) {
  return ask_for_route(destination, {}, 0, [](const nlmsghdr& answer) {
    const Bytes payload = payload_after(answer, 0);
    if (answer.nlmsg_type == NLMSG_ERROR) return load<int>(payload.data()) != -EOPNOTSUPP;  // it lacks that family
    return load<rtmsg>(payload.data()).rtm_type != RTN_LOCAL;
  });
}

std::optional<uint32_t> table_towards(const wire::Address& destination, const Origin& origin) {
  return ask_for_route(destination, origin, wire::is_ipv4(destination) ? RTM_F_LOOKUP_TABLE : 0, table_in);
}

unsigned device_towards(const wire::Address& destination, const wire::Address& source) {
  return first_device_towards(destination, {source});
}

unsigned device_of_answers(const wire::Address& asker, const wire::Address& own, uint8_t protocol, uint16_t port,
                           uint16_t far_port) {
  Origin answer{.source = own, .protocol = protocol, .source_port = port, .destination_port = far_port};
  return ask_for_listener(asker, answer) ? first_device_towards(asker, answer) : 0;
}

std::set<unsigned> all_devices_towards(const wire::Address& destination, const wire::Address& source) {
  return ask_for_route(destination, {source}, RTM_F_FIB_MATCH, devices_in);
}

}  // namespace tallymesh
