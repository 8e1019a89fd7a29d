// The two forms of a route's length in a frame.
#include <gtest/gtest.h>

#include "wire/certificate.h"
#include "wire/notice.h"

namespace tallymesh::wire {
namespace {

Route route_of_length(size_t routers) {
  Route route;
  while (route.size() < routers) route.push_back(router_id(1000 + route.size()));
  return route;
}

Buffer probe_on(const Route& route, uint32_t sequence = 5) {
  Buffer frame;
  RouteHeader::put(frame, route, RunId{4}, sequence, HeaderTime{6}, /*ecn_capable=*/true);
  frame.resize(frame.size() + kPacketTagSize);
  return frame;
}

TEST(ARouteInAFrame, IsReadBackAtEveryLength) {
  for (size_t routers = 2; routers <= kMaxRoute; ++routers) {
    const Route route = route_of_length(routers);
    const Buffer frame = probe_on(route);
    EXPECT_EQ(frame.size(), packet_overhead(routers));
    const RouteHeader header = Packet::parse(frame).value_or(Packet()).header;
    EXPECT_EQ(header.route.copy(), route);
    EXPECT_EQ(header.sequence, 5);
    EXPECT_TRUE(header.ecn_capable);
    const Notice notice{route, RunId{4}, static_cast<uint8_t>(routers - 2)};
    EXPECT_EQ(Notice::parse(notice.write()), notice);
  }
}

TEST(ARouteInAFrame, TakesAnotherByteOnlyFrom63RoutersOn) {
  EXPECT_EQ(probe_on(route_of_length(62)).size(), 24 + 2 * 62);
  EXPECT_EQ(probe_on(route_of_length(63)).size(), 25 + 2 * 63);
}

TEST(ARouteInAFrame, IsRefusedIfItsLengthIsTooGreatOrInTheWrongFormOrCutOff) {
  EXPECT_FALSE(Packet::parse(probe_on(route_of_length(kMaxRoute + 1))));
  Buffer frame = probe_on(route_of_length(63));
  EXPECT_FALSE(Packet::parse(Bytes(frame).first(1)));
  frame[1] = 62;
  EXPECT_FALSE(Packet::parse(frame));
}

TEST(ARouteInAFrame, DoesNotMakeAllItsPacketsLookAlikeToAQueue) {
  const Route route = route_of_length(kMaxRoute);
  EXPECT_FALSE(std::ranges::equal(telling_start(probe_on(route, 1)), telling_start(probe_on(route, 2))));
}

}  // namespace
}  // namespace tallymesh::wire
