#include "daemon/net/udp_socket.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <numeric>

namespace tallymesh {
namespace {

// A buffer that was filled for large datagrams grows beyond any one of them when it is cut into small ones.
TEST(AUdpSocket, MakesRoomForATrainThatIsLongerThanAnyDatagram) {
  UdpSocket socket(Endpoint::parse("127.0.0.1:0").value(), 65507, /*offloads=*/true);
  const std::span<uint8_t> first = socket.room_for_train(32 << 10);
  const std::span<uint8_t> second = socket.room_for_train(66258);
  ASSERT_EQ(second.data(), first.data());
  std::ranges::fill(second, 0);
}

// The parameter is whether the kernel refuses trains. It does so on a socket that makes no checksums.
class ATrainInParts : public testing::TestWithParam<bool> {
 protected:
  static constexpr size_t kStep = 1000;

  ATrainInParts() {
    const int is_refused = GetParam() ? 1 : 0;
    EXPECT_EQ(::setsockopt(from_.descriptor(), SOL_SOCKET, SO_NO_CHECK, &is_refused, sizeof is_refused), 0);
  }
  Endpoint far_end() const {
    sockaddr_in address{};
    socklen_t size = sizeof address;
    EXPECT_EQ(::getsockname(to_.descriptor(), reinterpret_cast<sockaddr*>(&address), &size), 0);
    return {any_port_.address, ntohs(address.sin_port)};
  }
  std::vector<Buffer> receive(size_t count) {
    std::vector<Buffer> datagrams;
    UdpSocket::Arrivals arrivals(to_);
    for (pollfd input{to_.descriptor(), POLLIN}; datagrams.size() < count && ::poll(&input, 1, 60'000) != 0;) {
      for (const auto& [bytes, from] : to_.receive(arrivals)) datagrams.emplace_back(bytes.begin(), bytes.end());
    }
    return datagrams;
  }

  Endpoint any_port_ = Endpoint::parse("127.0.0.1:0").value();
  UdpSocket from_{any_port_, kStep, /*offloads=*/true};
  UdpSocket to_{any_port_, kStep, /*offloads=*/true};
};

TEST_P(ATrainInParts, ArrivesAsItsDatagramsBetweenOthers) {
  if (!from_.takes_trains(far_end())) GTEST_SKIP() << "this kernel has no UDP_SEGMENT";
  Buffer train(3 * kStep + 400);
  std::iota(train.begin(), train.end(), 0);
  std::vector<Bytes> parts;
  Reader cutter(train);
  for (const size_t size : {9, 984, 16, 984, 7, 1200, 0, 200}) parts.push_back(cutter.take(size));
  const Buffer lone(100, 7);
  std::vector<Buffer> expected;
  for (size_t round = 0; round <= UdpSocket::kBatch / 2; ++round) {
    from_.room_for_train(100);
    from_.send_train(far_end(), parts, kStep);
    from_.send(far_end(), lone);
    for (Reader reader(train); !reader.rest().empty();)
      append(expected.emplace_back(), reader.take(std::min(kStep, reader.rest().size())));
    expected.push_back(lone);
  }
  from_.flush();
  ASSERT_EQ(receive(expected.size()), expected);
  from_.send(far_end(), lone);  // in the place that a train had
  from_.flush();
  EXPECT_EQ(receive(1), std::vector<Buffer>(1, lone));
}

INSTANTIATE_TEST_SUITE_P(Refused, ATrainInParts, testing::Bool());

}  // namespace
}  // namespace tallymesh
