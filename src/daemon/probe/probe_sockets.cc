#include "daemon/probe/probe_sockets.h"

// linux/errqueue.h needs timespec.
#include <ctime>

#include <linux/errqueue.h>
#include <linux/filter.h>
#include <netinet/icmp6.h>
#include <netinet/in.h>
#include <netinet/ip_icmp.h>
#include <sys/epoll.h>

#include "daemon/net/ancillary.h"

namespace tallymesh {
namespace {

constexpr size_t kIpv4At = sizeof(wire::Address) - sizeof(in_addr);
constexpr size_t kMostErrorsAtOnce = 16;  // anyone can send them
constexpr size_t kMostAnswersWaiting = 1024;

union AnyAddress {
  sockaddr_in6 v6;
  sockaddr_in v4;
};

struct alignas(cmsghdr) Ancillary {
  std::array<uint8_t, 256> bytes{};
};

AnyAddress address_of(const Endpoint& endpoint) {
  if (wire::is_ipv4(endpoint.address))
    return {.v4 = {AF_INET, htons(endpoint.port), load<in_addr>(&endpoint.address[kIpv4At])}};
  return {.v6 = {AF_INET6, htons(endpoint.port), 0, load<in6_addr>(endpoint.address.data())}};
}

// Both families have their family and port in the same place.
Endpoint endpoint_of(const AnyAddress& address) {
  Endpoint endpoint{.port = ntohs(address.v4.sin_port)};
  if (address.v4.sin_family == AF_INET6) {
    store(endpoint.address.data(), address.v6.sin6_addr);
  } else {
    store<uint16_t>(&endpoint.address[kIpv4At - 2], 0xffff);
    store(&endpoint.address[kIpv4At], address.v4.sin_addr);
  }
  return endpoint;
}

template <typename Value>
bool set_to(const Descriptor& socket, int level, int option, const Value& value) {
  return ::setsockopt(socket.get(), level, option, &value, sizeof value) == 0;
}

// A probe must cross whole or be lost, whatever the kernel has heard of the path's MTU.
Descriptor open_probe_socket(bool is_ipv4, const wire::Address& listen) {
  Descriptor socket(::socket(is_ipv4 ? AF_INET : AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  sock_filter take_nothing{BPF_RET | BPF_K};
  AnyAddress own = is_unspecified(listen) ? AnyAddress{} : address_of({listen, 0});
  own.v4.sin_family = is_ipv4 ? AF_INET : AF_INET6;
  const int level = is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6;
  const bool is_open = set_to(socket, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{1, &take_nothing}) &&
                       set_to(socket, level, is_ipv4 ? IP_RECVERR : IPV6_RECVERR, 1) &&
                       set_to(socket, level, is_ipv4 ? IP_MTU_DISCOVER : IPV6_MTU_DISCOVER, int{IP_PMTUDISC_PROBE}) &&
                       ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&own), sizeof own) == 0;
  return is_open ? std::move(socket) : Descriptor();
}

// The address of the box, if this is its word that a hop limit has run out.
std::optional<wire::Address> exceeded_at(const cmsghdr& control) {
  const auto error = load<sock_extended_err>(CMSG_DATA(&control));
  const bool is_exceeded = (error.ee_origin == SO_EE_ORIGIN_ICMP && error.ee_type == ICMP_TIME_EXCEEDED) ||
                           (error.ee_origin == SO_EE_ORIGIN_ICMP6 && error.ee_type == ICMP6_TIME_EXCEEDED);
  if (!is_exceeded || error.ee_code != 0) return std::nullopt;
  return endpoint_of(load<AnyAddress>(CMSG_DATA(&control) + sizeof error)).address;
}

}  // namespace

void ProbeSockets::follow(const wire::Address& listen) {
  if (std::exchange(listen_, listen) != listen) sockets_.clear();
}

int ProbeSockets::socket_for(bool is_ipv4, size_t port) {
  Descriptor& socket = sockets_[{is_ipv4, port}];
  if (socket) return socket.get();
  if (!errors_) errors_ = Descriptor(::epoll_create1(EPOLL_CLOEXEC));
  socket = open_probe_socket(is_ipv4, listen_);
  epoll_event on_errors{0, {.u64 = uint64_t{port} << 32 | static_cast<uint32_t>(socket.get())}};
  if (socket) ::epoll_ctl(errors_.get(), EPOLL_CTL_ADD, socket.get(), &on_errors);
  return socket.get();
}

uint16_t ProbeSockets::number_of_port(const Endpoint& to, size_t port) {
  AnyAddress own{};
  socklen_t size = sizeof own;
  ::getsockname(socket_for(wire::is_ipv4(to.address), port), reinterpret_cast<sockaddr*>(&own), &size);
  return ntohs(own.v4.sin_port);
}

bool ProbeSockets::send(const wire::Address& source, const Endpoint& to, const probe::Envelope& envelope,
                        Bytes datagram) {
  const bool is_ipv4 = wire::is_ipv4(to.address);
  AnyAddress address = address_of(to);
  iovec content{const_cast<uint8_t*>(datagram.data()), datagram.size()};
  Ancillary ancillary;
  msghdr message{&address, sizeof address, &content, 1, &ancillary};
  const int level = is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6;
  add_control(message, level, is_ipv4 ? IP_TOS : IPV6_TCLASS, envelope.dscp << 2);
  if (envelope.hop_limit > 0) add_control(message, level, is_ipv4 ? IP_TTL : IPV6_HOPLIMIT, int{envelope.hop_limit});
  if (!is_unspecified(source)) add_source(message, source);
  const int socket = socket_for(is_ipv4, envelope.port);
  if (::sendmsg(socket, &message, 0) >= 0) return true;
  // An ICMP error about an earlier datagram fails the next one once.
  return read_errors(socket, envelope.port) && ::sendmsg(socket, &message, 0) >= 0;
}

bool ProbeSockets::read_errors(int socket, size_t port) {
  size_t errors = 0;
  for (; errors < kMostErrorsAtOnce; ++errors) {
    AnyAddress to{};
    std::array<uint8_t, wire::LinkProbe::kOverhead> quoted{};
    iovec content{quoted.data(), quoted.size()};
    Ancillary ancillary;
    msghdr message{&to, sizeof to, &content, 1, &ancillary, sizeof ancillary};
    const ssize_t size = ::recvmsg(socket, &message, MSG_ERRQUEUE);
    if (size < 0) break;
    const cmsghdr* control = CMSG_FIRSTHDR(&message);
    const auto from = control ? exceeded_at(*control) : std::nullopt;
    if (from && answers_.size() < kMostAnswersWaiting)
      answers_.push_back({port, endpoint_of(to), *from, Buffer(quoted.begin(), quoted.begin() + size)});
  }
  return errors > 0;
}

std::vector<ProbeSockets::TimeExceeded> ProbeSockets::take_answers() {
  std::array<epoll_event, kMostErrorsAtOnce> ready{};
  const int count = errors_ ? ::epoll_wait(errors_.get(), ready.data(), ready.size(), 0) : 0;
  for (const epoll_event& one : std::span(ready).first(std::max(count, 0)))
    read_errors(static_cast<int>(one.data.u64 & UINT32_MAX), one.data.u64 >> 32);
  return std::exchange(answers_, {});
}

}  // namespace tallymesh
