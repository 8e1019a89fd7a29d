#include "dataplane/count/guaranteed_rates.h"

#include <gtest/gtest.h>

#include "core/chain.h"

namespace tallymesh::count {
namespace {

using audit::route;

constexpr double kLink = 1e6;  // bytes a second
constexpr double kHalf = kLink / 2 - limits::urgent_bytes_per_second(kLink);
constexpr size_t kPacket = 1000;

// Routers 0 to 3 are linked to 4, which has 5 behind it, and 5 has 6 and 7. The link from 5 to 7 never congests.
class TheGuarantees : public testing::Test {
 protected:
  TheGuarantees() {
    std::map<RouterId, wire::Certificate> all;
    for (const auto& [a, b] : {std::pair(0, 4), {1, 4}, {2, 4}, {3, 4}, {4, 5}, {5, 6}, {5, 7}}) {
      const uint64_t capacity = b == 7 ? 0 : 8 * kLink;
      all[wire::router_id(a)].links.push_back({wire::router_id(b), 1, capacity});
      all[wire::router_id(b)].links.push_back({wire::router_id(a), 1, capacity});
    }
    for (auto& [id, certificate] : all) {
      certificate.id = id;
      topology_.install(clock_.now(), std::make_shared<wire::Certificate>(certificate), {}, {});
    }
  }

  static bool add(GuaranteedRates& guarantees, const Route& way, size_t position) {
    Buffer frame;
    wire::RouteHeader::put(frame, way, wire::run_id(1, wire::Class::kProtected), 0, {});
    frame.resize(kPacket);
    return guarantees.add(wire::Packet::parse(frame).value(), position);
  }
  void wait_for_a_packet_at(double bytes_per_second) {
    clock_.advance(clock_.now() + std::chrono::ceil<Duration>(kPacket / bytes_per_second * 1s));
  }

  Clock clock_{Instant(1h), MeshTime()};
  routing::Topology topology_;
  wire::Certificate own_{.max_adjacent = 2};
  GuaranteedRates upstream_{clock_, topology_, own_};
  GuaranteedRates queue_{clock_, topology_, own_};
  const Instant start_ = clock_.now();
  const Route way_ = route({0, 4, 5});
};

TEST_F(TheGuarantees, DivideHalfOfALinkLessItsControlAmongTheWaysToIt) {
  EXPECT_DOUBLE_EQ(guarantee_of(topology_, way_), kHalf / 4);
  EXPECT_DOUBLE_EQ(guarantee_of(topology_, route({4, 5, 6})), kHalf / 2);
  EXPECT_DOUBLE_EQ(guarantee_of(topology_, route({0, 4, 5, 6})), kHalf / 4 / 2);
  EXPECT_EQ(guarantee_of(topology_, route({4, 5, 7})), INFINITY);
}

TEST_F(TheGuarantees, KeepEveryPacketOfAWayAtItsFloorWhileAnotherWayFloods) {
  int flood_kept = 0;
  for (int packet = 0; packet < 1000; ++packet, wait_for_a_packet_at(kHalf / 4)) {
    add(upstream_, way_, 0);
    ASSERT_TRUE(add(queue_, way_, 1));
    for (int more = 0; more < 3; ++more) flood_kept += add(queue_, route({1, 4, 5}), 1);
  }
  EXPECT_TRUE(upstream_.held(way_, start_));
  EXPECT_LT(flood_kept, 100) << "a flood gets its first burst, and not even its floor after that";
}

// Or a faulty ingress could make a correct queue break a promise.
TEST_F(TheGuarantees, KeepAllThatTheUpstreamEndCountsAsPromisedThoughAQueueOnTheWayBunchesIt) {
  int waiting = 0;
  for (; upstream_.held(way_, start_); ++waiting) add(upstream_, way_, 0);
  while (clock_.now() < start_ + limits::kLongestWait) {
    wait_for_a_packet_at(kHalf / 4);
    ++waiting;
  }
  for (; waiting > 0; --waiting) ASSERT_TRUE(add(queue_, way_, 1)) << waiting;
}

TEST_F(TheGuarantees, PromiseNothingSinceBeforeAnExcessAndAllAgainAfterIt) {
  for (int packet = 0; packet < 10000; ++packet) add(upstream_, way_, 0);
  clock_.advance(start_ + 2s);
  add(upstream_, way_, 0);
  EXPECT_FALSE(upstream_.held(way_, start_));
  EXPECT_TRUE(upstream_.held(way_, start_ + 1ms));
}

TEST_F(TheGuarantees, PromiseALongerSegmentNothingIfItsFirstPartIsOverfilled) {
  for (int packet = 0; packet < 100; ++packet) add(upstream_, way_, 0);
  EXPECT_FALSE(upstream_.held(route({0, 4, 5, 6}), start_));
}

TEST_F(TheGuarantees, KeepAModestWayThatSharesItsLastLinkButOneWithAFlood) {
  for (int packet = 0; packet < 1000; ++packet) add(queue_, route({1, 4, 5, 6}), 2);
  EXPECT_FALSE(add(queue_, route({1, 4, 5, 6}), 2));
  EXPECT_TRUE(add(queue_, route({0, 4, 5, 6}), 2));
}

}  // namespace
}  // namespace tallymesh::count
