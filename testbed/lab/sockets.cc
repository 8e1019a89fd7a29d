#include "lab/sockets.h"

#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <cstring>

#include "operator/control_client.h"

namespace tallymesh::lab {
namespace {

constexpr int kSocketBufferBytes = 4 << 20;
constexpr size_t kLargestDatagram = 65536;

class SocketAddress {
 public:
  explicit SocketAddress(const Endpoint& endpoint) {
    if (wire::is_ipv4(endpoint.address)) {
      sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(endpoint.port)};
      std::memcpy(&address.sin_addr, &endpoint.address[12], sizeof address.sin_addr);
      assign(address);
    } else {
      sockaddr_in6 address{.sin6_family = AF_INET6, .sin6_port = htons(endpoint.port)};
      std::memcpy(&address.sin6_addr, endpoint.address.data(), sizeof address.sin6_addr);
      assign(address);
    }
  }

  explicit SocketAddress(const ShortPath& path) {
    sockaddr_un address{.sun_family = AF_UNIX};
    path.text().copy(address.sun_path, sizeof address.sun_path - 1);
    assign(address);
  }

  int family() const { return storage_.ss_family; }
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage_); }
  socklen_t size() const { return size_; }

 private:
  template <typename Address>
  void assign(const Address& address) {
    std::memcpy(&storage_, &address, size_ = sizeof address);
  }

  sockaddr_storage storage_{};
  socklen_t size_ = 0;
};

Descriptor open_socket(int family, int type) {
  return Descriptor(checked(socket(family, type | SOCK_CLOEXEC, 0), "open a socket"));
}

void enlarge(int socket, int option) {
  setsockopt(socket, SOL_SOCKET, option, &kSocketBufferBytes, sizeof kSocketBufferBytes);
}

}  // namespace

UdpPort::UdpPort(const Endpoint& local) : buffer_(kLargestDatagram) {
  const SocketAddress address(local);
  socket_ = open_socket(address.family(), SOCK_DGRAM | SOCK_NONBLOCK);
  enlarge(socket_.get(), SO_RCVBUF);
  checked(bind(socket_.get(), address.get(), address.size()), "listen on " + local.text());
}

void UdpPort::send(const Endpoint& to, Bytes datagram) const {
  const SocketAddress address(to);
  sendto(socket_.get(), datagram.data(), datagram.size(), 0, address.get(), address.size());
}

Bytes UdpPort::receive() {
  const ssize_t size = recv(socket_.get(), buffer_.data(), buffer_.size(), 0);
  return size > 0 ? Bytes(buffer_).first(size) : Bytes();
}

std::pair<Line, Line> Line::pair() {
  std::array<int, 2> ends{};
  checked(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "open a line to a router");
  for (const int end : ends) enlarge(end, SO_SNDBUF);
  return {Line(Descriptor(ends[0])), Line(Descriptor(ends[1]))};
}

std::optional<Line> Line::dial(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return std::nullopt;
  const ShortPath name(path);
  const SocketAddress address(name);
  Descriptor socket = open_socket(AF_UNIX, SOCK_SEQPACKET);
  if (connect(socket.get(), address.get(), address.size()) < 0) return std::nullopt;
  return Line(std::move(socket));
}

bool Line::send(const google::protobuf::Message& message) const {
  const std::string bytes = "." + message.SerializeAsString();  // an empty message would read as the line's end
  return ::send(socket_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL) > 0;
}

Line::Heard Line::receive(google::protobuf::Message& message, Duration patience) const {
  if (patience > Duration::zero()) wait_for_input({socket_.get()}, patience);
  const ssize_t size = recv(socket_.get(), nullptr, 0, MSG_DONTWAIT | MSG_PEEK | MSG_TRUNC);
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) return Heard::kNothing;
  if (size <= 0) return Heard::kClosed;
  std::string bytes(size, '\0');
  recv(socket_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
  return message.ParseFromString(bytes.substr(1)) ? Heard::kMessage : Heard::kClosed;
}

Listener::Listener(std::filesystem::path path)
    : path_(std::move(path)), socket_(open_socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK)) {
  std::filesystem::remove(path_);
  const ShortPath name(path_);
  const SocketAddress address(name);
  checked(bind(socket_.get(), address.get(), address.size()), "listen on " + path_.string());
  checked(chmod(path_.c_str(), S_IRUSR | S_IWUSR), "protect " + path_.string());
  checked(listen(socket_.get(), SOMAXCONN), "listen on " + path_.string());
}

Listener::~Listener() { unlink(path_.c_str()); }

std::optional<Line> Listener::accept() const {
  Descriptor caller(accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!caller) return std::nullopt;
  return Line(std::move(caller));
}

void wait_for_input(std::initializer_list<int> descriptors, Duration patience) {
  absl::InlinedVector<pollfd, 4> watched;
  for (const int descriptor : descriptors) watched.push_back({.fd = descriptor, .events = POLLIN});
  poll(watched.data(), watched.size(), std::chrono::ceil<std::chrono::milliseconds>(patience).count());
}

}  // namespace tallymesh::lab
