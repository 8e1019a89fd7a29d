#include "daemon/departures.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <unistd.h>

#include <thread>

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
  const auto sample = departures.collect();
  ::close(socket);
  if (!sample) GTEST_SKIP() << "this kernel does not time datagrams";
  EXPECT_EQ(sample->wait, 0s);
}

}  // namespace
}  // namespace tallymesh
