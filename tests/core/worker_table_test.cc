// A forwarder whose control plane is the test, and answers when it likes: see boundary/routes.h.
#include <gmock/gmock.h>

#include "control/routing/prefix_owners.h"
#include "core/chain.h"
#include "dataplane/forward/forwarder.h"

namespace tallymesh::forward {
namespace {

class AWorkerApart : public testing::Test, boundary::PacketEvents {
 protected:
  static constexpr RouterId kNear{1};
  static constexpr RouterId kFar{2};
  static constexpr uint8_t kSharedSite = 9;  // both have it, and each has the site of its own number

  AWorkerApart() {
    routing::Topology owners;
    for (const int id : {0, 1, 2}) {
      pb::Certificate terms;
      terms.add_prefixes("10." + std::to_string(id) + ".0.0/16");
      if (id > 0) terms.add_prefixes("10.9.0.0/16");
      wire::Certificate certificate{.id = wire::router_id(id)};
      certificate.envelope.set_body(terms.SerializeAsString());
      owners.install({}, std::make_shared<const wire::Certificate>(certificate), {}, {});
    }
    prefixes_->follow(owners);
    forwarder_.execute(boundary::SetPrefixes{prefixes_});
    forwarder_.execute(boundary::SetSampling{{{kNear, {}}, {kFar, {}}}});
  }

  // A packet is known by its length.
  static Buffer packet_to(uint8_t site, uint8_t length, uint8_t from_site = 0) {
    Buffer packet{0x45, 0, 0, length, 0, 0, 0, 0, 64, 253, 0, 0, 10, from_site, 0, 1, 10, site, 0, 1};
    packet.resize(length);
    return packet;
  }
  void offer(uint8_t site, uint8_t length = 50) {
    forwarder_.on_customer_packet(packet_to(site, length));
    forwarder_.flush();
  }
  boundary::SetRoutes routes_to_far(size_t buckets = 1) const {
    boundary::SetRoutes routes{kFar};
    routes.buckets.assign(buckets, {chain_.whole(), 10, false});
    return routes;
  }
  boundary::Usage collect() {
    forwarder_.execute(boundary::Collect{});
    return usage_;
  }
  void pass(Duration time) { chain_.clock.advance(chain_.clock.now() + time); }

  audit::Chain chain_{3};
  audit::Chain::Node& node_ = chain_[0];
  std::shared_ptr<PrefixOwners> prefixes_ = std::make_shared<PrefixOwners>();
  Customers customers_;
  Forwarder forwarder_{node_.context,
                       node_.tallies,
                       *this,
                       customers_,
                       1400,
                       0,
                       {[](auto&&...) {}, [](const wire::IpHeader&) { return wire::NextHops(); }}};
  OwnerCache owners_{node_.context, *this};
  std::vector<RouterId> missed_;
  std::vector<int> sent_;  // their lengths
  count::Sender last_sender_;
  RouterId last_egress_{};

 private:
  void on(const boundary::Misrouted& /*event*/) override {}
  void on(const boundary::Surplus& /*event*/) override {}
  void on(const boundary::Silence& /*event*/) override {}
  void on(const boundary::Carried& /*event*/) override {}
  void on(const boundary::ProbePassed& /*event*/) override {}
  void on(const boundary::ForeignSource& /*event*/) override {}
  void on(const boundary::Miss& event) override { missed_.push_back(event.router); }
  void on(const boundary::Usage& event) override { usage_ = event; }
  void on(const boundary::Sampled& event) override {
    sent_.push_back(event.sender.length);
    last_sender_ = event.sender;
    last_egress_ = event.egress;
  }

  boundary::Usage usage_;
};

TEST_F(AWorkerApart, TellsAMissOnceAndSendsWhatItHasHeldInOrder) {
  for (const uint8_t length : {51, 52, 53}) offer(2, length);
  EXPECT_THAT(missed_, testing::ElementsAre(kFar));
  EXPECT_THAT(sent_, testing::IsEmpty());
  forwarder_.execute(routes_to_far());
  offer(2, 54);
  EXPECT_THAT(sent_, testing::ElementsAre(51, 52, 53, 54));
  EXPECT_EQ(node_.counters.packets_refused, 0);
  EXPECT_EQ(customers_.take_sent().at(CustomerId{}), 4);
}

TEST_F(AWorkerApart, SaysWhenItsHoldIsFullAndRefusesNothingHoweverLongTheAnswerTakes) {
  for (int packet = 0; packet < 1000; ++packet) {
    EXPECT_EQ(forwarder_.is_hold_full(), packet >= 256);
    offer(2);
  }
  pass(limits::kLifetime + 1ms);
  forwarder_.refresh();
  forwarder_.execute(routes_to_far());
  EXPECT_FALSE(forwarder_.is_hold_full());
  EXPECT_EQ(node_.counters.packets_refused, 0);
  EXPECT_EQ(collect().counts.at(0).packets, 1000);
}

TEST_F(AWorkerApart, HoldsMoreIfTheAnswerIsLateSoThatOtherCustomersAreRead) {
  for (int packet = 0; packet < 256; ++packet) offer(2);
  pass(5ms);
  for (int packet = 256; packet < 8192; ++packet) {
    ASSERT_FALSE(forwarder_.is_hold_full());
    offer(2);
  }
  EXPECT_TRUE(forwarder_.is_hold_full());
  forwarder_.execute(routes_to_far());
  EXPECT_FALSE(forwarder_.is_hold_full());
  EXPECT_EQ(collect().counts.at(0).packets, 8192);
}

TEST_F(AWorkerApart, GoesOnByAnOutdatedRouteThatIsInUse) {
  forwarder_.execute(routes_to_far());
  offer(2, 51);
  forwarder_.execute(boundary::SetConditions{.routes_revision = 2});
  offer(2, 52);
  offer(2, 53);
  EXPECT_THAT(sent_, testing::ElementsAre(51, 52, 53));
  EXPECT_THAT(missed_, testing::ElementsAre(kFar));
}

TEST_F(AWorkerApart, TakesNoOutdatedRouteThatHasLongBeenIdle) {
  forwarder_.execute(routes_to_far());
  for (int round = 0; round < 4; ++round) collect();
  forwarder_.execute(boundary::Outdate{kFar});
  offer(2);
  EXPECT_THAT(sent_, testing::IsEmpty());
}

TEST_F(AWorkerApart, TakesNoOutdatedRouteThatIsDown) {
  forwarder_.execute(routes_to_far());
  chain_.advertise(1, false);
  forwarder_.execute(boundary::Outdate{kFar});
  offer(2);
  EXPECT_THAT(sent_, testing::IsEmpty());
}

TEST_F(AWorkerApart, AsksAgainWhenABackupsTimeIsUp) {
  boundary::SetRoutes routes = routes_to_far();
  routes.until = chain_.clock.now() + 20ms;
  forwarder_.execute(routes);
  offer(2);
  EXPECT_THAT(missed_, testing::IsEmpty());
  pass(20ms);
  offer(2);
  EXPECT_THAT(missed_, testing::ElementsAre(kFar));
}

TEST_F(AWorkerApart, TellsEachByteOnceThoughTheBucketsAreDividedMeanwhile) {
  forwarder_.execute(routes_to_far());
  offer(2, 50);
  forwarder_.execute(routes_to_far(4));
  offer(2, 70);
  uint64_t packets = 0;
  uint64_t bytes = 0;
  for (const auto& count : collect().counts) packets += count.packets, bytes += count.bytes;
  EXPECT_EQ(packets, 2);
  EXPECT_EQ(bytes, 50 + 70 + 2 * 10);
  EXPECT_THAT(collect().counts, testing::IsEmpty());
}

TEST_F(AWorkerApart, ProtectsWhatIsClaimedAndSaysSoOnceARound) {
  boundary::SetRoutes routes = routes_to_far();
  routes.claims = {{{CustomerId{}}, chain_.clock.now() + 1s}, {{CustomerId{7}}, Instant::max()}};
  forwarder_.execute(routes);
  offer(2);
  EXPECT_TRUE(last_sender_.is_rescued);
  pass(1s);
  offer(2);
  EXPECT_EQ(last_sender_.traffic_class, wire::Class::kProtected);
  EXPECT_FALSE(last_sender_.is_rescued);
  EXPECT_THAT(collect().claimed, testing::SizeIs(1));
  EXPECT_THAT(collect().claimed, testing::IsEmpty());
}

TEST_F(AWorkerApart, SendsAHeldPacketToAnotherOwnerIfItsOwnHasFailedMeanwhile) {
  forwarder_.execute(boundary::SetStanding{kNear, {10}});
  forwarder_.execute(boundary::SetStanding{kFar, {20}});
  offer(kSharedSite);
  forwarder_.execute(boundary::SetStanding{kNear, {routing::kBarred, false}});
  forwarder_.execute(boundary::SetRoutes{kNear, {{Route(), 10, false}}});
  forwarder_.execute(routes_to_far());
  EXPECT_THAT(missed_, testing::ElementsAre(kNear, kFar));
  EXPECT_THAT(sent_, testing::SizeIs(1));
  EXPECT_EQ(last_egress_, kFar);
}

TEST_F(AWorkerApart, LeavesAnOwnerItsAddressesUntilItHearsThatItIsGone) {
  owners_.set(boundary::SetPrefixes{prefixes_});
  const Buffer packet = packet_to(0, 50, /*from_site=*/2);
  EXPECT_EQ(owners_.source_of(packet, kFar), Source::kOwn);
  EXPECT_EQ(owners_.source_of(packet, kNear), Source::kAnothers);
  owners_.set(boundary::SetStanding{kFar, {routing::kBarred, false, /*has_lost_its_claim=*/true}});
  EXPECT_EQ(owners_.source_of(packet, kNear), Source::kOwn);
  pass(1h);
  EXPECT_EQ(owners_.source_of(packet, kNear), Source::kOwn);
  owners_.set(boundary::SetStanding{kFar, {20}});
  EXPECT_EQ(owners_.source_of(packet, kNear), Source::kAnothers);
}

TEST(ASampler, KeepsRoomForAVictimBesideAFlood) {
  constexpr CustomerId kVictim{1};
  Sampler sampler;
  sampler.set({{{RouterId{2}, {kVictim}}}});
  int taken = 0;
  for (int packet = 0; packet < 100'000; ++packet) taken += sampler.takes(Instant(1h), RouterId{2}, {}) ? 1 : 0;
  EXPECT_THAT(taken, testing::AllOf(testing::Gt(0), testing::Lt(1000)));
  EXPECT_TRUE(sampler.takes(Instant(1h), RouterId{2}, {kVictim}));
  EXPECT_FALSE(sampler.takes(Instant(1h), RouterId{3}, {kVictim}));
}

}  // namespace
}  // namespace tallymesh::forward
