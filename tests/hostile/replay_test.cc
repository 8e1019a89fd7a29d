// A router in transit tapes packets, and sends them again when the egress may have forgotten them.
#include "base/limits.h"
#include "hostile/row.h"
#include "wire/pair_key.h"

namespace tallymesh {
namespace {

const Route kRoute{RouterId{0}, RouterId{1}, RouterId{2}};

// Sends each packet of its tape once the link is up, and its route header is not ahead.
struct Taper : Stage {
  bool on_transit(Insider&, const wire::Packet& packet) override {
    if (is_taping) tape.emplace_back(packet.bytes.begin(), packet.bytes.end());
    return true;
  }
  void on_poll(Insider& router, Instant) override {
    now = router.mesh_time();
    egress_boot = router.advertised_boot(kRoute[2]);
    const auto is_due = [&] { return wire::nearest(wire::RouteHeader::parse(tape.front())->time, now) <= now; };
    while (is_playing && !tape.empty() && is_due() && router.send_frame(kRoute[2], tape.front())) tape.pop_front();
  }

  bool on_control_out(Insider&, RouterId, pb::Control& message) override {
    if (denies_history && message.has_ledger_sent()) message.set_ledger_sent(pb::Control::NO_HISTORY);
    return true;
  }

  bool denies_history = false;
  bool is_taping = false;
  bool is_playing = false;
  std::deque<Buffer> tape;
  MeshTime now;
  BootId egress_boot{};
};

class ATapedPacket : public testing::Test {
 protected:
  // The customer then falls silent.
  void tape(Duration after) {
    row_.run(after);
    taper_.is_taping = true;
    row_.run(200ms);
    taper_.is_taping = row_.has_traffic = false;
    ASSERT_GE(taper_.tape.size(), 10);
  }
  size_t delivered_in_playing(Duration time) {
    const size_t before = row_.nodes[2].delivered;
    taper_.is_playing = true;
    row_.run(time);
    EXPECT_THAT(taper_.tape, testing::IsEmpty());
    return row_.nodes[2].delivered - before;
  }
  size_t delivered_of_new_ones() {
    const size_t before = row_.nodes[2].delivered;
    row_.has_traffic = true;
    row_.run(2s);
    return row_.nodes[2].delivered - before;
  }

  Taper taper_;
  Row row_{&taper_};
};

TEST_F(ATapedPacket, IsNotDeliveredAgainAfterTheEgressRestarts) {
  tape(5s);
  row_.run(20ms);
  row_.restart(2);
  row_.run(600ms);
  ASSERT_EQ(row_.nodes[2].router->status(Router::Detail::kBrief).reachable_routers(), 3);
  EXPECT_EQ(delivered_in_playing(100ms), 0);
}

TEST_F(ATapedPacket, IsNotDeliveredAgainToAnEmptyDiskThatIsToldThatTheMeshIsNew) {
  tape(5s);
  row_.run(20ms);
  taper_.denies_history = true;
  row_.restart(2);
  row_.run(600ms);
  EXPECT_EQ(delivered_in_playing(100ms), 0);
}

TEST_F(ATapedPacket, IsNotDeliveredAgainAfterTheEgressHasSteppedBack) {
  tape(40s);
  row_.run(60s);
  for (const uint16_t id : {0, 1}) row_.restart(id, -90s);
  row_.run(25s);
  ASSERT_NEAR(row_.nodes[2].router->status(Router::Detail::kBrief).mesh_time(), seconds(taper_.now.time_since_epoch()),
              1);
  EXPECT_EQ(delivered_of_new_ones(), 100);
  row_.has_traffic = false;
  EXPECT_EQ(delivered_in_playing(6s), 0);
}

TEST_F(ATapedPacket, IsNotDeliveredAgainAfterTheEgressRestartsWithItsClockSetBack) {
  tape(20s);
  for (const uint16_t id : {0, 1, 2}) row_.restart(id, -10s);
  EXPECT_EQ(delivered_in_playing(12s), 0);
}

TEST_F(ATapedPacket, IsNotDeliveredAgainWhenItsHeaderComesRound) {
  tape(20s);
  for (const uint16_t id : {0, 1, 2}) row_.restart(id, (int64_t{1} << 32) * 1ms - 10s);
  row_.run(5s);
  EXPECT_EQ(delivered_of_new_ones(), 100);
  row_.has_traffic = false;
  EXPECT_EQ(delivered_in_playing(5s), 0);
}

TEST_F(ATapedPacket, IsDeliveredOnceThoughItsIngressHasMoreRunsThanAreReportedOn) {
  row_.has_traffic = false;
  row_.run(5s);
  const crypto::SecretKey ingress(Row::key_seed(0));
  const wire::PairKey key(*ingress.shared_with(crypto::SecretKey(Row::key_seed(2)).public_keys().exchange), taper_.now);
  const size_t runs = limits::kRunsPerIngress + 50;
  for (uint32_t run = 0; run < runs; ++run) {
    Buffer frame;
    wire::RouteHeader::put(frame, kRoute, wire::RunId{run}, 0, wire::header_time(taper_.now));
    key.seal(frame, Buffer(20, 0x45), wire::Sealed::kReal, taper_.egress_boot);
    taper_.tape.insert(taper_.tape.end(), 2, frame);
  }
  EXPECT_EQ(delivered_in_playing(1s), runs);
}

}  // namespace
}  // namespace tallymesh
