// The attackers themselves: a defence that beats a harmless attacker has shown nothing.
#include "attack/attacker.h"

#include <gmock/gmock.h>

#include "attack/harm_recorder.h"
#include "attack/transit_recorder.h"
#include "wire/ip.h"

namespace tallymesh::attack {
namespace {

using testing::ElementsAre;
using testing::Return;

const Route kRoute{RouterId{0}, RouterId{1}, RouterId{2}, RouterId{3}, RouterId{4}};
constexpr BootId kEgressBoot{7};

crypto::Secret seed_of(RouterId router) { return {static_cast<uint8_t>(number(router) + 1)}; }

Buffer make_frame(uint32_t sequence, wire::Sealed as = wire::Sealed::kReal, const Buffer& payload = Buffer(40, 7)) {
  static const wire::PairKey key(crypto::SecretKey(seed_of(kRoute.front()))
                                     .shared_with(crypto::SecretKey(seed_of(kRoute.back())).public_keys().exchange)
                                     .value());
  Buffer frame;
  wire::RouteHeader::put(frame, kRoute, {}, sequence, {});
  key.seal(frame, payload, as, kEgressBoot);
  return frame;
}

wire::Packet packet_in(const Buffer& frame) { return wire::Packet::parse(frame).value(); }

class MockRouter : public Insider {
 public:
  MOCK_METHOD(bool, send_frame, (RouterId, Bytes), (override));
  MOCK_METHOD(bool, send_unshaped, (RouterId, Bytes), (override));
  MOCK_METHOD(bool, send_control, (RouterId, Bytes), (override));
  MOCK_METHOD(void, note_loss, (const wire::Packet&, pb::Statement::Reason), (override));
  MOCK_METHOD(void, reset_link, (RouterId), (override));
  MOCK_METHOD(void, declare_congested, (), (override));
  MOCK_METHOD(bool, queue_is_full, (RouterId), (const, override));
  MOCK_METHOD(std::vector<RouterId>, neighbors_up, (), (const, override));
  MOCK_METHOD(BootId, boot, (), (const, override));
  MOCK_METHOD(BootId, boot_of, (RouterId), (const, override));
  MOCK_METHOD(MeshTime, mesh_time, (), (const, override));
  MOCK_METHOD(BootId, advertised_boot, (RouterId), (const, override));
  MOCK_METHOD(const pb::Signed*, certificate_of, (RouterId), (const, override));
};

class AnAttacker : public testing::Test {
 protected:
  AnAttacker() { attacker_.enlist({kRoute[1], seed_of(kRoute[1]), {}}); }

  // How many of so many packets are harmed.
  int offer(int packets) {
    harmed_ = 0;
    for (int count = 0; count < packets; ++count) attacker_.on_transit(router_, packet_in(make_frame(sequence_++)));
    return harmed_;
  }

  int harmed_ = 0;
  uint32_t sequence_ = 0;
  testing::NiceMock<MockRouter> router_;
  Attacker attacker_{{kRoute[1],
                      {},
                      [](const wire::Packet&) {
                        return Owner{"acme", "bulk"};
                      },
                      [this](const wire::Packet&) { ++harmed_; }}};
};

TEST_F(AnAttacker, HarmsItsShareOfItsCustomerUntilTheHarmEnds) {
  attacker_.begin(0, {.action = Action::kDrop, .rate = 1, .customer = "bank"}, {});
  attacker_.begin(1, {.action = Action::kDrop, .rate = 0.1, .customer = "acme"}, {});
  EXPECT_NEAR(offer(10000), 1000, 100);
  attacker_.end_harm(1);
  EXPECT_EQ(offer(1000), 0);
}

TEST_F(AnAttacker, CanBeginWithItsVictimsFirstPacketAndThenKeepsToItsRate) {
  attacker_.begin(0, {.action = Action::kDrop, .rate = 1, .customer = "bank", .from_first_packet = true}, {});
  attacker_.begin(1, {.action = Action::kDrop, .rate = 0.01, .customer = "acme", .from_first_packet = true}, {});
  EXPECT_EQ(offer(1), 1);
  EXPECT_NEAR(offer(10000), 100, 40);
}

TEST_F(AnAttacker, TakesTurnsWithAColluderOnTheRoute) {
  attacker_.begin(0, {.routers = {kRoute[1], kRoute[3], RouterId{9}}, .action = Action::kDrop, .rate = 1}, {});
  EXPECT_EQ(offer(100), 50);
}

TEST_F(AnAttacker, RestsBetweenPulses) {
  attacker_.begin(0, {.action = Action::kDrop, .rate = 1, .on = 1s, .off = 3s}, {});
  for (const auto& [time, harmed] : {std::pair{900ms, 10}, {1100ms, 0}, {3900ms, 0}, {4100ms, 10}}) {
    attacker_.on_poll(router_, Instant(time));
    EXPECT_EQ(offer(10), harmed);
  }
}

TEST_F(AnAttacker, CanWaitForAFullQueue) {
  attacker_.begin(0, {.action = Action::kDrop, .rate = 1, .only_when_full = true}, {});
  EXPECT_CALL(router_, queue_is_full(kRoute[2])).WillOnce(Return(true)).WillRepeatedly(Return(false));
  EXPECT_EQ(offer(10), 1);
}

TEST_F(AnAttacker, RewritesPayloadsWithoutSpoilingTheirChecksums) {
  attacker_.begin(0, {.action = Action::kAlter, .rate = 1}, {});
  for (const Buffer& payload :
       {Buffer{1, 2, 3, 4, 5, 6, 7}, Buffer{1, 1, 0, 0, 0, 0}, Buffer{1, 1, 255, 255, 255, 255}}) {
    EXPECT_CALL(router_, send_frame(kRoute[2], testing::_)).WillOnce([&](RouterId, Bytes frame) {
      const Bytes rewritten = frame.last(payload.size());
      EXPECT_NE(as_text(rewritten), as_text(payload));
      EXPECT_EQ(wire::internet_checksum(rewritten), wire::internet_checksum(payload));
      return true;
    });
    Buffer frame = make_frame(0, wire::Sealed::kReal, {});
    append(frame, payload);
    EXPECT_FALSE(attacker_.on_transit(router_, packet_in(frame)));
  }
}

TEST_F(AnAttacker, NeverRestoresWhatAnotherHasRewritten) {
  attacker_.begin(0, {.action = Action::kAlter, .rate = 1}, {});
  for (const Buffer& payload : {Buffer{1, 2, 3, 4, 5, 6, 7}, Buffer(6, 0), Buffer(6, 255), Buffer{255, 254, 0, 1}}) {
    Buffer frame = make_frame(0, wire::Sealed::kReal, {});
    append(frame, payload);
    const Buffer sent = frame;
    for (size_t hop = 0; hop < 100; ++hop) {
      EXPECT_CALL(router_, send_frame(kRoute[2], testing::_)).WillOnce([&](RouterId, Bytes rewritten) {
        frame.assign(rewritten.begin(), rewritten.end());
        return true;
      });
      attacker_.on_transit(router_, packet_in(Buffer(frame)));
      ASSERT_NE(frame, sent) << "after " << hop + 1 << " attackers";
    }
  }
}

TEST_F(AnAttacker, HarmsCopiesAsItHarmsRealPackets) {
  attacker_.begin(0, {.action = Action::kDrop, .rate = 1}, {});
  EXPECT_FALSE(attacker_.on_transit(router_, packet_in(make_frame(0, wire::Sealed::kCopy))));
}

TEST_F(AnAttacker, ThatAimsAtOneFlowSparesTheCustomersOthers) {
  attacker_.begin(0, {.action = Action::kDrop, .rate = 1, .customer = "acme", .stream = "needle"}, {});
  EXPECT_EQ(offer(10), 0);
  attacker_.begin(1, {.action = Action::kDrop, .rate = 1, .customer = "acme", .stream = "bulk"}, {});
  EXPECT_EQ(offer(10), 10);
}

TEST(TheTransitRecorder, CountsAllThatCrossesAttackersInARowAndWhatTheyDestroy) {
  std::vector<std::string> lines;
  TransitRecorder recorder("de", [&](const std::string& line) { lines.push_back(line); });
  Attacker attacker({.self = kRoute[1],
                     .on_harm = [](const wire::Packet&) {},
                     .on_crossing = [&](const Crossing& crossing) { recorder.record(crossing, 10.5); }});
  for (const RouterId member : {kRoute[1], kRoute[2]}) attacker.enlist({member, seed_of(member), {}});
  attacker.begin(0, {.action = Action::kDrop, .rate = 1, .size = {{40, 40}}}, {});
  attacker.begin(1, {.action = Action::kDuplicate, .rate = 1}, {});
  testing::NiceMock<MockRouter> router;
  const Buffer dropped = make_frame(0);
  attacker.on_transit(router, packet_in(dropped));
  attacker.on_transit(router, packet_in(make_frame(1, wire::Sealed::kReal, Buffer(41))));
  recorder.poll(10.9);
  EXPECT_TRUE(lines.empty());
  recorder.poll(11);
  EXPECT_THAT(lines, ElementsAre(R"({"t":10.0,"router":"de","segment":[0,1,2,3],"packets":2,"destroyed":1,)"
                                 R"("protected_bytes":0,"destroyed_unprotected_bytes":)" +
                                 std::to_string(dropped.size()) + R"(,"full":false,"ends":[[0,4]]})"));
}

TEST(TheHarmRecorder, LeavesOutCopiesAndWritesAtMostTenLinesASecond) {
  std::vector<std::string> lines;
  Oracle oracle(seed_of, [](Bytes) { return Owner{"acme"}; });
  oracle.on_boot(kRoute.back(), kEgressBoot);
  HarmRecorder recorder("de", oracle, [&](const std::string& line) { lines.push_back(line); });
  recorder.record(packet_in(make_frame(0, wire::Sealed::kCopy)), 9);
  for (const double t : {10.0, 10.01, 10.02}) recorder.record(packet_in(make_frame(1)), t);
  recorder.poll(10.09);
  EXPECT_EQ(lines.size(), 1);
  recorder.poll(10.5);
  EXPECT_THAT(lines,
              ElementsAre(R"({"t":10.000000,"router":"de","packets":1,"routes":[[0,1,2,3,4]],"customers":["acme"]})",
                          R"({"t":10.100000,"router":"de","packets":2,"routes":[[0,1,2,3,4]],"customers":["acme"]})"));
}

}  // namespace
}  // namespace tallymesh::attack
