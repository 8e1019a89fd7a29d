// In which order control messages leave on a link, and how much of it they may take from data.
#include "hostile/two_ends.h"

namespace tallymesh {
namespace {

pb::Control trace_of(char letter, size_t bytes) {
  pb::Control message;
  message.mutable_trace()->set_subject(std::string(bytes, letter));
  return message;
}

class AThinLink : public testing::Test {
 protected:
  static constexpr uint64_t kCapacity = 1'000'000;

  AThinLink() {
    run(20);
    for (End* end : {&near_, &far_}) end->link().on_synced();
    run(20);
  }

  void run(
      int polls, const std::function<void()>& before_each = [] {}) {
    for (; polls > 0; --polls) {
      clock_.advance(clock_.now() + 20ms);
      before_each();
      for (End* end : {&near_, &far_}) end->poll();
      near_.deliver_to(far_);
      far_.deliver_to(near_);
      if (!far_.link().session()) continue;
      while (const auto message = far_.link().session()->stream().read())
        letters_ += static_cast<char>(message->back());
    }
  }

  // Of packets that need a third of the link for 5 s, beside whatever else is sent in each poll.
  double share_delivered(link::Origin origin, const std::function<void()>& send_control) {
    Buffer packet = frame_named(1);
    packet.resize(kCapacity / 8 / 50 / 3);
    run(250, [&] {
      send_control();
      near_.link().send_frame(origin, packet, packet.size());
    });
    return static_cast<double>(far_.taken.size()) / 250;
  }

  Clock clock_{Instant(1h), MeshTime(1'700'000'000s)};
  End near_{clock_, {.id = kUpstream, .capacity_bps = kCapacity}};
  End far_{clock_, {.id = kDownstream, .capacity_bps = kCapacity}};
  std::string letters_;  // the last of each message that has come
};

TEST_F(AThinLink, SendsARecordAndThenASummaryAheadOfTracesThatHaveNotBegun) {
  for (const char letter : {'a', 'b', 'c'}) near_.neighbors.send(kDownstream, trace_of(letter, 30'000), {kUpstream});
  run(1);
  EXPECT_EQ(letters_, "");
  pb::Control summary;
  summary.mutable_exchange()->mutable_summary()->set_body(std::string(100, 'S'));
  near_.neighbors.send(kDownstream, summary, {kUpstream, kDownstream});
  near_.neighbor().send_message(Buffer(100, 'R'));
  run(200);
  EXPECT_EQ(letters_, "aRSbc");
}

TEST_F(AThinLink, KeepsRoomForRecordsHoweverManyTracesWait) {
  for (int sent = 0; sent < 200; ++sent) near_.neighbors.send(kDownstream, trace_of('t', 1500), {kUpstream});
  run(50, [&] { EXPECT_TRUE(near_.neighbor().has_room()); });
}

// They are never dropped, so no overflow shows that they are short of the link.
TEST_F(AThinLink, LeavesKeptPacketsTheirFloorBesideTraces) {
  const link::Origin kept{.router = kUpstream, .traffic_class = wire::Class::kProtected, .is_kept = true};
  EXPECT_GT(share_delivered(kept, [&] { near_.neighbors.send(kDownstream, trace_of('t', 8000), {kUpstream}); }), 0.95);
}

TEST_F(AThinLink, LeavesPacketsTheirThirdBesideFloodedRecords) {
  const double delivered = share_delivered({kUpstream}, [&] {
    while (near_.neighbor().has_room()) near_.neighbor().send_message(Buffer(600, 'R'));
  });
  EXPECT_GT(delivered, 0.9);
}

}  // namespace
}  // namespace tallymesh
