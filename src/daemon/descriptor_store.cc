#include "daemon/descriptor_store.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "base/codec.h"

namespace tallymesh {
namespace {

constexpr int kFirstPassed = 3;  // sd_listen_fds(3)

std::string environment(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

// sd_notify(3). A failure costs only the time of the next restart.
void notify(std::string text, const Descriptor* descriptor) {
  sockaddr_un to{AF_UNIX};
  const size_t length = environment("NOTIFY_SOCKET").copy(to.sun_path, sizeof to.sun_path);
  if (length == 0) return;
  if (to.sun_path[0] == '@') to.sun_path[0] = 0;
  iovec content{text.data(), text.size()};
  msghdr message{&to, static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + length), &content, 1};
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(int))> control{};
  if (descriptor) {
    store(control.data(), cmsghdr{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS});
    store(&control[CMSG_LEN(0)], descriptor->get());
    message.msg_control = control.data();
    message.msg_controllen = control.size();
  }
  ::sendmsg(Descriptor(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)).get(), &message, 0);
}

}  // namespace

std::optional<Descriptor> take_stored_descriptor() {
  if (environment("LISTEN_PID") != std::to_string(::getpid()) || environment("LISTEN_FDS") != "1") return std::nullopt;
  ::fcntl(kFirstPassed, F_SETFL, O_NONBLOCK);
  return Descriptor(kFirstPassed);
}

void store_descriptor(const Descriptor& descriptor) {
  notify("FDSTOREREMOVE=1\nFDNAME=tun", nullptr);
  notify("FDSTORE=1\nFDNAME=tun", &descriptor);
}

void drop_stored_descriptor() {
  if (take_stored_descriptor()) notify("FDSTOREREMOVE=1\nFDNAME=tun", nullptr);
}

}  // namespace tallymesh
