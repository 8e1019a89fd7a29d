#include "daemon/net/departures.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <poll.h>
#include <unistd.h>

#include <thread>

#include "operator/files.h"

namespace tallymesh {
namespace {

// Loopback has no queue, and takes the datagram before the call returns.
TEST(Departures, TakeNoPauseOfTheSenderForAQueue) {
  const int socket = ::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
  Departures departures;
  sockaddr_in discard{.sin_family = AF_INET, .sin_port = htons(9), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{.msg_name = &discard, .msg_namelen = sizeof discard, .msg_control = control.data()};
  departures.ask(socket, message, {});
  std::this_thread::sleep_for(10ms);
  ::sendmsg(socket, &message, 0);
  departures.on_sent();
  const auto sample = departures.collect(socket);
  ::close(socket);
  if (!sample) GTEST_SKIP() << "this kernel does not time datagrams";
  EXPECT_EQ(sample->wait, 0s);
}

TEST(Departures, LeaveNoHeaderOnTheWatchedSocketOnceAnotherIsAsked) {
  const auto open = [] { return Descriptor(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0)); };
  const Descriptor watched = open();
  const Descriptor other = open();
  sockaddr_in to{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof to;
  ASSERT_EQ(::bind(other.get(), reinterpret_cast<sockaddr*>(&to), size), 0);
  ASSERT_EQ(::getsockname(other.get(), reinterpret_cast<sockaddr*>(&to), &size), 0);
  Departures departures;
  for (const int socket : {watched.get(), other.get()}) {
    alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(int))> control{};
    msghdr message{.msg_name = &to, .msg_namelen = size, .msg_control = control.data()};
    departures.ask(socket, message, {});
    ::sendmsg(socket, &message, 0);
  }
  departures.collect(watched.get());
  pollfd state{watched.get(), POLLIN};
  EXPECT_EQ(::poll(&state, 1, 0), 0);
}

}  // namespace
}  // namespace tallymesh
