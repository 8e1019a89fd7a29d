#include "daemon/net/udp_socket.h"

#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <netinet/udp.h>
#include <unistd.h>

#include "wire/train.h"

#include "base/invariant.h"
#include "daemon/net/ancillary.h"

namespace tallymesh {
namespace {

constexpr size_t kIpv4Offset = sizeof(wire::Address) - sizeof(in_addr);

constexpr size_t kEthernetBytes = 1500;
constexpr size_t kLargestPayload = 65507;
constexpr size_t kReceivedTrainBytes = (64 << 10) + kEthernetBytes;  // more, so that slots do not share cache sets

// These keep the buffers small enough to stay in the cache.
constexpr size_t kReceivedBytes = 48 << 10;
constexpr size_t kTrainsAtOnce = 8;
constexpr size_t kTrainsBytesAtOnce = 192 << 10;
constexpr size_t kQueuedBytes = kLargestPayload + (32 << 10);
constexpr size_t kLentBytes = 128 << 10;  // of trains that lie in the caller's memory

// Each datagram's content, and what lies before and after each.
constexpr size_t kMostPartsOfTrain = 2 * wire::kTrainDatagrams + 1;

// For the ledger, the operator and the metrics.
constexpr int kSpareDescriptors = 256;

// A new descriptor is the lowest that was free.
bool can_be_spared(const Descriptor& socket) { return socket.get() < ::sysconf(_SC_OPEN_MAX) - kSpareDescriptors; }

bool set_option(const Descriptor& socket, int level, int option, int value) {
  return ::setsockopt(socket.get(), level, option, &value, sizeof value) == 0;
}

// Only CAP_NET_ADMIN may pass the limits net.core.rmem_max and wmem_max.
void enlarge_buffer(const Descriptor& socket, int forced, int limited) {
  if (!set_option(socket, SOL_SOCKET, forced, UdpSocket::kBufferBytes)) {
    set_option(socket, SOL_SOCKET, limited, UdpSocket::kBufferBytes);
  }
}

// As a socket's filter, this program takes nothing. As a port's, it gives everything to the first socket.
bool attach_zero(const Descriptor& socket, int option) {
  sock_filter zero{BPF_RET | BPF_K};
  const sock_fprog program{1, &zero};
  return ::setsockopt(socket.get(), SOL_SOCKET, option, &program, sizeof program) == 0;
}

SocketDrops::Memory memory_of(const Descriptor& socket) {
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  ::getsockopt(socket.get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  return {memory[SK_MEMINFO_RMEM_ALLOC], memory[SK_MEMINFO_RCVBUF], memory[SK_MEMINFO_DROPS]};
}

// An IPv6 socket may have IPv4 neighbours too.
void mark(const Descriptor& socket, int dscp) {
  set_option(socket, IPPROTO_IP, IP_TOS, dscp << 2);
  set_option(socket, IPPROTO_IPV6, IPV6_TCLASS, dscp << 2);
}

template <typename Value>
std::optional<Value> find_control(msghdr message, int level, int type) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control; control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level == level && control->cmsg_type == type) return load<Value>(CMSG_DATA(control));
  }
  return std::nullopt;
}

}  // namespace

std::optional<size_t> known_path_mtu(const Endpoint& to, const wire::Address& from) {
  const bool ipv4 = wire::is_ipv4(to.address);
  const Descriptor socket(::socket(ipv4 ? AF_INET : AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const auto call = [&](auto function, const wire::Address& address, uint16_t port) {
    const sockaddr_in v4{AF_INET, htons(port), load<in_addr>(&address[kIpv4Offset])};
    const sockaddr_in6 v6{AF_INET6, htons(port), 0, load<in6_addr>(address.data())};
    const auto* name = ipv4 ? reinterpret_cast<const sockaddr*>(&v4) : reinterpret_cast<const sockaddr*>(&v6);
    return function(socket.get(), name, ipv4 ? sizeof v4 : sizeof v6);
  };
  call(::bind, from, 0);  // if that fails, the kernel chooses
  int mtu = 0;
  socklen_t size = sizeof mtu;
  if (call(::connect, to.address, to.port) < 0) return std::nullopt;
  ::getsockopt(socket.get(), ipv4 ? IPPROTO_IP : IPPROTO_IPV6, ipv4 ? IP_MTU : IPV6_MTU, &mtu, &size);
  return mtu > 0 ? std::optional<size_t>(mtu) : std::nullopt;
}

UdpSocket::Batch::Batch(size_t slot_bytes) : memory(std::make_unique_for_overwrite<uint8_t[]>(kBatch * slot_bytes)) {
  for (size_t i = 0; i < kBatch; ++i) {
    vectors[i] = {&memory[i * slot_bytes], slot_bytes};
    headers[i].msg_hdr = {&addresses[i], sizeof(SocketAddress), &vectors[i], 1, &controls[i]};
  }
}

UdpSocket::UdpSocket(const Endpoint& listen, size_t datagram_bytes, bool offloads)
    : listen_(listen),
      ipv4_(wire::is_ipv4(listen.address)),
      slot_bytes_(datagram_bytes + 1),
      socket_(open_receiver(listen, /*beside_own=*/false)),
      drops_({[this] { return memory_of(socket_); }, udp_memory_errors}),
      sends_trains_(offloads && set_option(socket_, SOL_UDP, UDP_SEGMENT, 0)),
      receives_trains_(offloads && set_option(socket_, SOL_UDP, UDP_GRO, 1)),
      received_at_once_(receives_trains_ ? kTrainsAtOnce : std::clamp<size_t>(kReceivedBytes / slot_bytes_, 2, kBatch)),
      out_(kQueuedBytes / kBatch + 1) {
  parts_.reserve(UdpSocket::kBatch * kMostPartsOfTrain);
}

Descriptor UdpSocket::open(const Endpoint& listen) const {
  const bool ipv4 = wire::is_ipv4(listen.address);
  Descriptor socket(::socket(ipv4 ? AF_INET : AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (socket.get() < 0) return socket;
  if (!ipv4) set_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  set_option(socket, IPPROTO_IP, IP_FREEBIND, 1);
  enlarge_buffer(socket, SO_SNDBUFFORCE, SO_SNDBUF);
  mark(socket, dscp_);
  return socket;
}

// The port is shared only once it is ours, so that a second tallyd is still refused. And only if another socket needs
// it, as the kernel then has a choice to make for each datagram.
Descriptor UdpSocket::open_receiver(const Endpoint& listen, bool beside_own) const {
  if (beside_own) set_option(socket_, SOL_SOCKET, SO_REUSEPORT, 1);
  Descriptor socket = open(listen);
  checked(socket.get(), "open a UDP socket");
  enlarge_buffer(socket, SO_RCVBUFFORCE, SO_RCVBUF);
  // What may be fragmented needs an IP id, from counters that all cores share.
  set_option(socket, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  set_option(socket, SOL_SOCKET, SO_REUSEPORT, beside_own);
  const SocketAddress address = address_of(listen, wire::is_ipv4(listen.address));
  const std::string what = "listen on " + listen.text();
  checked(::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), what);
  return socket;
}

Destination UdpSocket::destination_of(size_t message) const {
  return {endpoint_of(out_.addresses[message]), source_ports_[message]};
}

// If a further source port has no socket to be had, its datagrams leave from the port that the router listens on.
int UdpSocket::sender_for(const Destination& to) const {
  const auto own = senders_.empty() ? senders_.end() : senders_.find(to);
  const Descriptor& shared = to.source_port > 0 ? *port_senders_[to.source_port] : socket_;
  const int sender = own == senders_.end() ? shared.get() : own->second.get();
  if (sender >= 0) return sender;
  return to.source_port > 0 ? sender_for({to, 0}) : socket_.get();
}

// False if that has been tried before. The socket is not connected, which would fix its source address. If none can be
// spared, the receiver goes on sending, and must then fragment.
bool UdpSocket::open_sender(const Destination& to) {
  // A further port's socket does fragment, and a neighbour that cannot be reached must not cost one for each port.
  if (to.source_port > 0 && errno == EAGAIN && !senders_.contains(to))
    return senders_.emplace(to, open_on_any_port()).second;
  const auto [entry, is_new] = senders_.try_emplace({to, 0});
  if (!is_new) return false;
  Descriptor sender = open(listen_);
  const SocketAddress address = address_of(listen_, ipv4_);
  set_option(sender, SOL_UDP, UDP_GRO, receives_trains_);  // the kernel asks any of the port's sockets
  if (can_be_spared(sender) && set_option(socket_, SOL_SOCKET, SO_REUSEPORT, 1) &&
      set_option(sender, SOL_SOCKET, SO_REUSEPORT, 1) && attach_zero(sender, SO_ATTACH_FILTER) &&
      ::bind(sender.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
      attach_zero(sender, SO_ATTACH_REUSEPORT_CBPF)) {
    entry->second = std::move(sender);
  } else {
    set_option(socket_, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_WANT);
  }
  return true;
}

Descriptor UdpSocket::open_on_any_port() const {
  Descriptor sender = open(listen_);
  const SocketAddress address = address_of({listen_.address, 0}, ipv4_);
  const bool is_open = can_be_spared(sender) && attach_zero(sender, SO_ATTACH_FILTER) &&
                       ::bind(sender.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
  return is_open ? std::move(sender) : Descriptor();
}

void UdpSocket::open_port(uint8_t source_port) {
  port_senders_.resize(std::max<size_t>(port_senders_.size(), source_port + 1));
  if (!port_senders_[source_port]) port_senders_[source_port] = open_on_any_port();
}

void UdpSocket::set_source(const Endpoint& to, const std::optional<wire::Address>& source) {
  source ? void(sources_[to] = *source) : void(sources_.erase(to));
}

// A sender that was bound to it would draw all that comes to that address.
void UdpSocket::name_source(msghdr& message, const Endpoint& to) const {
  const auto found = sources_.find(to);
  if (found != sources_.end()) add_source(message, found->second);
}

void UdpSocket::close_senders() {
  flush();
  senders_.clear();
  port_senders_.clear();
}

void UdpSocket::allow_trains(const Endpoint& to, bool are_allowed) {
  if (are_allowed) return void(without_trains_.erase(to));
  const auto [entry, is_new] = without_trains_.try_emplace(to);
  if (!is_new) return;
  const bool ipv4 = wire::is_ipv4(to.address);
  socklen_t size = sizeof(int);
  ::getsockopt(socket_.get(), ipv4 ? IPPROTO_IP : IPPROTO_IPV6, ipv4 ? IP_TTL : IPV6_UNICAST_HOPS,
               &entry->second.hop_limit, &size);
}

bool UdpSocket::takes_trains(const Endpoint& to) const {
  return sends_trains_ && (without_trains_.empty() || !without_trains_.contains(to));
}

// GRO joins only datagrams whose hop limits are equal.
void UdpSocket::keep_apart(msghdr& message, const Endpoint& to) {
  const auto found = without_trains_.find(to);
  if (found == without_trains_.end()) return;
  auto& [hop_limit, is_odd] = found->second;
  is_odd = !is_odd;
  if (!is_odd || hop_limit < 2) return;
  wire::is_ipv4(to.address) ? add_control(message, IPPROTO_IP, IP_TTL, hop_limit - 1)
                            : add_control(message, IPPROTO_IPV6, IPV6_HOPLIMIT, hop_limit - 1);
}

// What the old socket still holds is left to link repair.
void UdpSocket::move_to(const Endpoint& listen) {
  Descriptor next = open_receiver(listen, /*beside_own=*/true);
  set_option(next, SOL_UDP, UDP_GRO, receives_trains_);
  close_senders();
  drops_.count();
  drops_.begin_anew();
  socket_ = std::move(next);
  is_timed_ = false;
  listen_ = listen;
  ipv4_ = wire::is_ipv4(listen.address);
}

void UdpSocket::set_dscp(int dscp) {
  mark(socket_, dscp_ = dscp);
  close_senders();
}

UdpSocket::Arrivals::Arrivals(const UdpSocket& socket, bool has_own_core)
    : in_(socket.receives_trains_ ? kReceivedTrainBytes : socket.slot_bytes_),
      most_(has_own_core ? kBatch : socket.received_at_once_) {}

std::span<const UdpSocket::Datagram> UdpSocket::receive(Arrivals& into) {
  Batch& in = into.in_;
  const size_t wanted = std::min(into.most_, kTrainsBytesAtOnce / (usual_bytes_ + 1));
  for (size_t i = 0; i < wanted; ++i) {
    in.headers[i].msg_hdr.msg_namelen = sizeof(SocketAddress);
    in.headers[i].msg_hdr.msg_controllen = sizeof(Control);
  }
  into.messages_ = std::max(0, ::recvmmsg(socket_.get(), in.headers.data(), wanted, 0, nullptr));
  was_emptied_ = into.messages_ < wanted;
  into.datagrams_.clear();
  size_t bytes = 0;
  for (size_t i = 0; i < into.messages_; ++i) {
    const Endpoint from = endpoint_of(in.addresses[i]);
    const size_t train_step = find_control<int>(in.headers[i].msg_hdr, SOL_UDP, UDP_GRO).value_or(0);
    Bytes rest(in.slot(i), in.headers[i].msg_len);
    bytes += rest.size();
    usual_bytes_ = (7 * usual_bytes_ + rest.size()) / 8;
    const size_t step = train_step > 0 ? train_step : rest.size();
    do {
      Datagram& datagram = into.datagrams_.emplace_back();  // push_back would take it through the stack, and stall
      datagram.bytes = rest.first(std::min({step, rest.size(), slot_bytes_}));
      datagram.from = from;
      rest = rest.subspan(std::min(step, rest.size()));
    } while (!rest.empty());
  }
  drops_.on_read(into.datagrams_.size(), bytes, was_emptied_);
  return into.datagrams_;
}

void UdpSocket::send(const Destination& to, Bytes datagram) {
  if (datagram.size() > slot_bytes_) {
    ++send_errors_;
    return;
  }
  if (join_train(to, datagram.size())) {
    queued_bytes_ += datagram.size();
  } else {
    queue(to, room_for_train(datagram.size()));
    train_step_ = datagram.size();
  }
  // GCC 12's ranges::copy goes byte by byte.
  std::copy_n(datagram.data(), datagram.size(), &out_.memory[queued_bytes_ - datagram.size()]);
}

std::span<uint8_t> UdpSocket::room_for_train(size_t size) {
  INVARIANT(size <= kQueuedBytes);
  // Early enough that it has room to grow.
  if (queued_ == kBatch || lent_bytes_ >= kLentBytes || queued_bytes_ + std::max(size, kLargestPayload) > kQueuedBytes)
    flush();
  return {&out_.memory[std::exchange(queued_bytes_, queued_bytes_ + size)], size};
}

void UdpSocket::send_train(const Destination& to, Bytes train, size_t step) {
  const size_t kept_bytes = queued_bytes_;  // the train may lie there
  const bool is_whole = takes_trains(to);
  for (const size_t each = is_whole ? train.size() : step; !train.empty();) {
    if (queued_ == kBatch) flush();
    const Bytes message = train.first(std::min(each, train.size()));
    queue(to, message);
    train = train.subspan(message.size());
  }
  queued_bytes_ = kept_bytes;
  if (is_whole) mark_as_train(step);
}

void UdpSocket::send_train(const Destination& to, std::span<const Bytes> parts, size_t step) {
  INVARIANT(queued_ < kBatch && parts.size() <= kMostPartsOfTrain);
  queue(to, {});
  for (const Bytes part : parts) {
    parts_.push_back({const_cast<uint8_t*>(part.data()), part.size()});
    lent_bytes_ += part.size();
  }
  msghdr& message = out_.headers[queued_ - 1].msg_hdr;
  message.msg_iov = std::span(parts_).last(parts.size()).data();
  message.msg_iovlen = parts.size();
  mark_as_train(step);
}

// The last message queued.
void UdpSocket::mark_as_train(size_t step) {
  sent_trains_.insert(train_to_);
  add_control(out_.headers[queued_ - 1].msg_hdr, SOL_UDP, UDP_SEGMENT, static_cast<uint16_t>(step));
}

void UdpSocket::queue(const Destination& to, Bytes message) {
  if (to.source_port > 0) open_port(to.source_port);
  source_ports_[queued_] = to.source_port;
  out_.vectors[queued_] = {const_cast<uint8_t*>(message.data()), message.size()};
  out_.addresses[queued_] = address_of(to, ipv4_);
  msghdr& header = out_.headers[queued_].msg_hdr;
  header.msg_iov = &out_.vectors[queued_++];
  header.msg_iovlen = 1;
  header.msg_controllen = 0;
  if (!without_trains_.empty()) keep_apart(header, to);
  train_to_ = to;
  train_step_ = 0;
}

bool UdpSocket::join_train(const Destination& to, size_t size) {
  if (queued_ == 0 || to != train_to_ || size == 0 || size > train_step_ || !takes_trains(to)) return false;
  size_t& length = out_.vectors[queued_ - 1].iov_len;
  if (length % train_step_ != 0 || length + size > std::min(wire::kTrainBytes, wire::kTrainDatagrams * train_step_))
    return false;
  if (length == train_step_) sent_trains_.insert(to);
  length += size;
  msghdr& message = out_.headers[queued_ - 1].msg_hdr;
  message.msg_controllen = 0;
  add_control(message, SOL_UDP, UDP_SEGMENT, static_cast<uint16_t>(train_step_));
  return true;
}

void UdpSocket::flush(Departures* departures) {
  for (size_t i = 0; i < queued_ && !sources_.empty(); ++i)
    name_source(out_.headers[i].msg_hdr, endpoint_of(out_.addresses[i]));
  const bool is_sampled = departures && queued_ > 0 && departures->wants_sample();
  if (is_sampled) {
    const size_t chosen = ++samples_ % queued_;
    departures->ask(sender_of(chosen), out_.headers[chosen].msg_hdr, endpoint_of(out_.addresses[chosen]));
  }
  for (size_t next = 0; next < queued_;) {
    const int sender = sender_of(next);
    size_t count = 1;
    while (next + count < queued_ && sender_of(next + count) == sender) ++count;
    const int sent = ::sendmmsg(sender, &out_.headers[next], count, 0);
    if (sent <= 0 && open_sender(destination_of(next))) continue;
    const msghdr& first = out_.headers[next].msg_hdr;
    // The way to this neighbour takes no trains: its device makes no checksums, or its MTU is too small.
    const bool is_unfit = sent <= 0 && find_control<uint16_t>(first, SOL_UDP, UDP_SEGMENT) &&
                          (errno == EIO || errno == EINVAL || errno == EMSGSIZE);
    if (sent <= 0) is_unfit ? send_one_by_one(sender, first) : count_refusal();
    next += std::max(sent, 1);  // one unreachable neighbour must not hold up the others
  }
  if (is_sampled) departures->on_sent();
  queued_ = queued_bytes_ = lent_bytes_ = 0;
  parts_.clear();
}

void UdpSocket::send_one_by_one(int sender, msghdr train) {
  const size_t step = find_control<uint16_t>(train, SOL_UDP, UDP_SEGMENT).value();
  const Endpoint to = endpoint_of(*static_cast<const SocketAddress*>(train.msg_name));
  train.msg_controllen = 0;
  name_source(train, to);
  std::array<iovec, kMostPartsOfTrain> datagram{};
  for (std::span rest(std::exchange(train.msg_iov, datagram.data()), train.msg_iovlen); !rest.empty();) {
    train.msg_iovlen = 0;
    for (size_t wanted = step; wanted > 0 && !rest.empty();) {
      iovec& part = rest.front();
      const size_t taken = std::min(wanted, part.iov_len);
      datagram[train.msg_iovlen++] = {part.iov_base, taken};
      part = {static_cast<uint8_t*>(part.iov_base) + taken, part.iov_len - taken};
      wanted -= taken;
      if (part.iov_len == 0) rest = rest.subspan(1);
    }
    if (::sendmsg(sender, &train, 0) < 0) count_refusal();
  }
}

void UdpSocket::count_refusal() { ++(errno == EAGAIN || errno == ENOBUFS ? send_overflows_ : send_errors_); }

Duration UdpSocket::last_wait(const Arrivals& arrivals) {
  if (!std::exchange(is_timed_, true)) set_option(socket_, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  if (arrivals.messages_ == 0) return 0s;
  const msghdr& last = arrivals.in_.headers[arrivals.messages_ - 1].msg_hdr;
  const auto came = find_control<timespec>(last, SOL_SOCKET, SCM_TIMESTAMPNS);
  if (!came) return 0s;
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<Duration>(now - came->tv_sec * 1s - came->tv_nsec * 1ns);
}

// The kernel charges a datagram up to twice its size.
size_t UdpSocket::waiting_bytes() const { return memory_of(socket_).used / 2; }

bool UdpSocket::is_half_full() const {
  const auto memory = memory_of(socket_);
  return memory.used > memory.room / 2;
}

void UdpSocket::count_drops(KernelDrops& drops) const {
  const SocketDrops::Totals received = drops_.count();
  drops["udp_receive_overflow"] = received.overflows;
  drops["udp_receive_error"] = received.errors;
  drops["udp_send_overflow"] = send_overflows_;
  drops["udp_send_error"] = send_errors_;
}

UdpSocket::SocketAddress UdpSocket::address_of(const Endpoint& endpoint, bool ipv4) {
  const in_port_t port = htons(endpoint.port);
  if (ipv4) return {.v4 = {AF_INET, port, load<in_addr>(&endpoint.address[kIpv4Offset])}};
  return {.v6 = {AF_INET6, port, 0, load<in6_addr>(endpoint.address.data())}};
}

Endpoint UdpSocket::endpoint_of(const SocketAddress& address) const {
  Endpoint endpoint{.port = ntohs(ipv4_ ? address.v4.sin_port : address.v6.sin6_port)};
  if (ipv4_) {
    store<uint16_t>(&endpoint.address[kIpv4Offset - 2], 0xffff);
    store(&endpoint.address[kIpv4Offset], address.v4.sin_addr);
  } else {
    store(endpoint.address.data(), address.v6.sin6_addr);
  }
  return endpoint;
}

}  // namespace tallymesh
