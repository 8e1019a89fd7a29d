#include "daemon/udp_socket.h"

#include <gtest/gtest.h>

namespace tallymesh {
namespace {

// A parcel that was filled for large datagrams grows beyond any one of them when it is cut into small ones.
TEST(AUdpSocket, MakesRoomForATrainThatIsLongerThanAnyDatagram) {
  UdpSocket socket(Endpoint::parse("127.0.0.1:0").value(), 65507, /*offloads=*/true);
  const std::span<uint8_t> first = socket.room_for_train(32 << 10);
  const std::span<uint8_t> second = socket.room_for_train(66258);
  ASSERT_EQ(second.data(), first.data());
  std::ranges::fill(second, 0);
}

}  // namespace
}  // namespace tallymesh
