// What a flood of events leaves of the others, on their way from a worker to the control plane.
#include "router/event_queue.h"

#include <gmock/gmock.h>

namespace tallymesh {
namespace {

class AFloodOfEvents : public testing::Test,
                       boundary::LinkEvents,
                       boundary::PacketEvents,
                       boundary::KeyEvents,
                       count::Observer,
                       count::DamageListener {
 protected:
  static constexpr size_t kFlood = 10'000;

  void take_turn() {
    queue_.take();
    queue_.deliver({});
  }

  EventQueue queue_{{*this, *this, *this, *this, *this}, {}};
  Worker::Events worker_ = queue_.inlet();
  std::map<RouterId, size_t> greetings_;
  std::vector<Route> carried_;

 private:
  void on(const boundary::HandshakeMessage& event) override { ++greetings_[event.neighbor]; }
  void on(const boundary::Carried& event) override { carried_.push_back(event.route); }

  void on(const boundary::OtherVersion& /*event*/) override {}
  void on(const boundary::LinkChanged& /*event*/) override {}
  void on(const boundary::RolledBack& /*event*/) override {}
  void on(const boundary::CapacityChanged& /*event*/) override {}
  void on(const boundary::CircuitChanged& /*event*/) override {}
  void on(const boundary::Misrouted& /*event*/) override {}
  void on(const boundary::Surplus& /*event*/) override {}
  void on(const boundary::Silence& /*event*/) override {}
  void on(const boundary::ProbePassed& /*event*/) override {}
  void on(const boundary::Miss& /*event*/) override {}
  void on(const boundary::Usage& /*event*/) override {}
  void on(const boundary::Sampled& /*event*/) override {}
  void on(const boundary::ForeignSource& /*event*/) override {}
  void on(const boundary::KeyMissing& /*event*/) override {}
  void on_outcomes(const Route& /*route*/, std::span<const count::Outcome> /*outcomes*/) override {}
  void on_report(const Route& /*route*/, std::span<const wire::Note> /*notes*/) override {}
  void on_damage(const Route& /*route*/, const count::Damage& /*damage*/) override {}
  void on_disorder(const Route& /*route*/, std::string_view /*why*/, bool /*is_reordering*/) override {}
  void on_link_failure(const Route& /*route*/, size_t /*hop*/) override {}
};

TEST_F(AFloodOfEvents, InOneNeighborsNameIsCutShortAndCrowdsOutNoOthersHandshake) {
  const Buffer datagram(100);
  for (size_t sent = 0; sent < kFlood; ++sent) worker_.links.on(boundary::HandshakeMessage{RouterId{1}, datagram});
  worker_.links.on(boundary::HandshakeMessage{RouterId{2}, datagram});
  take_turn();
  EXPECT_THAT(greetings_[RouterId{1}], testing::AllOf(testing::Gt(0), testing::Lt(kFlood / 10)));
  EXPECT_EQ(greetings_[RouterId{2}], 1);
}

TEST_F(AFloodOfEvents, HidesNoThinFlowFromADrainInAnyTurn) {
  const Route busy{RouterId{1}, RouterId{0}, RouterId{2}};
  const Route by_another_link{RouterId{1}, RouterId{0}, RouterId{3}};
  const Route through_the_neighbor{RouterId{1}, RouterId{0}, RouterId{2}, RouterId{4}};
  for (int turn = 0; turn < 2; ++turn) {
    for (size_t sent = 0; sent < kFlood; ++sent) worker_.packets.on(boundary::Carried{busy, 1});
    worker_.packets.on(boundary::Carried{by_another_link, 1});
    worker_.packets.on(boundary::Carried{through_the_neighbor, 1});
    take_turn();
    EXPECT_EQ(std::exchange(carried_, {}), (std::vector{busy, by_another_link, through_the_neighbor}));
  }
}

}  // namespace
}  // namespace tallymesh
