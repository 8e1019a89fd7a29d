// The two facts that blame rests on, attacked below the reach of a Stage: an ACK means that the neighbour took the
// frame, and one boot id means one unbroken log.
#include <random>

#include "hostile/two_ends.h"

namespace tallymesh {
namespace {

// Greetings show the boot id. Else the thief could give ACKs for the router that has just replaced its key.
TEST_F(TwoEnds, AThiefOfTheOldKeyDoesNotPassForTheSameBootAsTheNewKey) {
  End thief(clock_, {kDownstream, 1, BootId{7}});
  exchange(thief);
  End owner(clock_, {kDownstream, 2, BootId{7}});
  exchange(owner);
  EXPECT_THAT(upstream_.rebooted, testing::ElementsAre(false, true));
}

// As when a starved router has not yet read the ACKs that wait in its socket.
TEST_F(TwoEnds, AFlushSendsWhatIsQueuedAndGivesNothingUpHoweverLongTheSilence) {
  End downstream(clock_, {kDownstream});
  exchange(downstream);
  for (const uint16_t name : {1, 2}) {
    ASSERT_TRUE(upstream_.link().session()->push({}, frame_named(name), 1));
    upstream_.link().session()->flush();
    clock_.advance(clock_.now() + 10s);
  }
  upstream_.deliver_to(downstream);
  EXPECT_THAT(downstream.taken, testing::ElementsAre(1, 2));
  EXPECT_THAT(upstream_.given_up, testing::IsEmpty());
}

TEST_F(TwoEnds, AThiefOfTheOldKeyCannotSaveItsSessionByShowingTheNewIdentity) {
  End thief(clock_, {kDownstream, 1});
  exchange(thief);
  End owner(clock_, {kDownstream, 2});
  owner.poll();
  owner.deliver_to(upstream_);
  EXPECT_EQ(upstream_.link().peer_generation(), 1);
}

// It may have been resumed from a snapshot, which has its boot id but not all that it gave ACKs for.
TEST_F(TwoEnds, ANeighborMayHaveForgottenBetweenAnyTwoSessions) {
  End downstream(clock_, {kDownstream});
  exchange(downstream);
  upstream_.neighbor().close("it fell silent");
  exchange(downstream);
  EXPECT_THAT(upstream_.rebooted, testing::ElementsAre(false, true));
}

TEST_F(TwoEnds, ARebootIsNoticedAlthoughTheLinkWasUncertifiedMeanwhile) {
  End before(clock_, {kDownstream, 1, BootId{7}});
  exchange(before);
  const auto terms = std::exchange(upstream_.self.certificate.links, {});
  upstream_.neighbors.follow_certificate();
  upstream_.self.certificate.links = terms;
  upstream_.neighbors.follow_certificate();
  End after(clock_, {kDownstream, 1, BootId{8}});
  exchange(after);
  EXPECT_THAT(upstream_.rebooted, testing::ElementsAre(false, true));
}

// A router takes a new boot id without restarting once its clock has been stepped.
TEST_F(TwoEnds, AGreetingHeldBackFromBeforeANewBootIdOpensNoLastingSession) {
  End downstream(clock_, {kDownstream, 1, BootId{7}});
  downstream.poll();
  downstream.deliver_to(upstream_);
  upstream_.deliver_to(downstream);
  downstream.neighbor().close("its clock was stepped");
  downstream.self.boot = BootId{8};
  downstream.deliver_to(upstream_);
  exchange(downstream, 200);
  EXPECT_EQ(upstream_.link().peer_boot(), BootId{8});
}

TEST_F(TwoEnds, NorDoesOneThatWasAnsweredFromWithinASession) {
  End downstream(clock_, {kDownstream, 1, BootId{7}});
  exchange(downstream);
  upstream_.neighbor().close("its clock was stepped");
  clock_.advance(clock_.now() + 100ms);
  upstream_.poll();
  upstream_.deliver_to(downstream);
  downstream.neighbor().close("its clock was stepped");
  downstream.self.boot = BootId{8};
  downstream.deliver_to(upstream_);
  upstream_.deliver_to(downstream);
  exchange(downstream, 200);
  EXPECT_EQ(upstream_.link().peer_boot(), BootId{8});
}

// Only 32 bits of a number travel. So in a long session a taped ACK would one day speak for new datagrams, which
// whoever holds the tape could then drop.
TEST_F(TwoEnds, ATapedDatagramIsRefusedLongBeforeItsNumbersComeRound) {
  End downstream(clock_, {kDownstream});
  exchange(downstream);
  clock_.advance(clock_.now() + limits::kHelloPeriod);
  downstream.poll();
  const Buffer taped = downstream.sent.at(0);
  for (int round = 0; round < 1 << 16; ++round) {  // all under one key, or its tag would refuse it
    downstream.link().session()->push({kDownstream}, Buffer(1), 1);
    exchange(downstream, 1, 1ms);
  }
  ASSERT_EQ(upstream_.rebooted.size(), 1);
  const auto refused = [&] { return upstream_.counters.rejects[static_cast<size_t>(Reject::kOutOfWindow)]; };
  const uint64_t before = refused();
  upstream_.links.on_datagram(taped);
  EXPECT_EQ(refused(), before + 1);
}

bool is_greeting(const Buffer& datagram) { return datagram[0] == static_cast<uint8_t>(wire::DatagramType::kGreeting); }

TEST_F(TwoEnds, KeysAreRenewedWithinTheSessionAndCostNoDatagramThoughGreetingsAreLost) {
  End downstream(clock_, {kDownstream});
  exchange(downstream);
  clock_.advance(clock_.now() + limits::kHelloPeriod);
  downstream.poll();
  const Buffer taped = downstream.sent.at(0);
  crypto::Random dice({});
  const auto is_lost = [&](const Buffer& datagram) { return is_greeting(datagram) && dice.below(2) == 0; };
  for (const Instant end = clock_.now() + 5 * limits::kRekeyAfter; clock_.now() < end;) {
    clock_.advance(clock_.now() + 50ms);
    for (End* one : {&upstream_, &downstream}) one->poll();
    for (End* one : {&upstream_, &downstream}) std::erase_if(one->sent, is_lost);
    auto crossing = std::exchange(upstream_.sent, {});
    downstream.deliver_to(upstream_);
    for (const Buffer& datagram : crossing) downstream.links.on_datagram(datagram);
  }
  const auto bad_tags = [](const End& end) { return end.counters.rejects[static_cast<size_t>(Reject::kBadTag)]; };
  EXPECT_EQ(upstream_.rebooted.size() + downstream.rebooted.size(), 2);
  EXPECT_EQ(bad_tags(upstream_) + bad_tags(downstream), 0);
  upstream_.links.on_datagram(taped);
  EXPECT_EQ(bad_tags(upstream_), 1) << "the first keys are gone";
}

TEST_F(TwoEnds, KeysThatCannotBeRenewedExpire) {
  End downstream(clock_, {kDownstream});
  exchange(downstream);
  for (const Instant end = clock_.now() + limits::kKeyLifetime; clock_.now() < end;) {
    clock_.advance(clock_.now() + 100ms);
    for (End* one : {&upstream_, &downstream}) one->poll();
    std::erase_if(upstream_.sent, is_greeting);
    upstream_.deliver_to(downstream);
    downstream.deliver_to(upstream_);
  }
  EXPECT_EQ(upstream_.link().state(), link::State::kDown);
}

TEST_F(TwoEnds, ReplayedGreetingsCostNoKeyExchange) {
  End downstream(clock_, {kDownstream});
  std::vector<Buffer> tape;
  for (int round = 0; round < 20; ++round) {
    clock_.advance(clock_.now() + 20ms);
    for (End* one : {&upstream_, &downstream}) one->poll();
    std::ranges::copy_if(upstream_.sent, std::back_inserter(tape), is_greeting);
    upstream_.deliver_to(downstream);
    downstream.deliver_to(upstream_);
  }
  const uint64_t before = crypto::work().key_exchanges;
  for (const Buffer& datagram : tape) downstream.links.on_datagram(datagram);
  exchange(downstream);
  EXPECT_EQ(crypto::work().key_exchanges, before);
  EXPECT_EQ(downstream.rebooted.size(), 1);
}

TEST_F(TwoEnds, ALinkThatStaysDownSaysWhy) {
  using link::Obstacle;
  EXPECT_EQ(upstream_.neighbor().why_no_session(), describe(Obstacle::kSilence));
  upstream_.links.on_datagram(Buffer{0x11, number(kDownstream), 0});
  EXPECT_EQ(upstream_.neighbor().why_no_session(), describe(Obstacle::kOtherVersion));
  End stranger(clock_, {.id = kDownstream, .operator_seed = {9}});
  exchange(stranger);
  EXPECT_EQ(upstream_.neighbor().why_no_session(), describe(Obstacle::kOtherOperator));
  End deaf(clock_, {kDownstream});
  deaf.poll();
  deaf.deliver_to(upstream_);
  EXPECT_EQ(upstream_.neighbor().why_no_session(), describe(Obstacle::kUnanswered));
  clock_.advance(clock_.now() + 2s);
  EXPECT_EQ(upstream_.neighbor().why_no_session(), describe(Obstacle::kSilence));
}

TEST_F(TwoEnds, ARouterOfTheSecondVersionIsRefusedAndTheReasonIsPlain) {
  End old(clock_, {kDownstream});
  for (int round = 0; round < 20; ++round) {
    clock_.advance(clock_.now() + 20ms);
    for (End* end : {&upstream_, &old}) end->poll();
    upstream_.deliver_to(old);
    for (Buffer& datagram : old.sent) datagram[0] = 0x20 | (datagram[0] & 0xf);
    old.deliver_to(upstream_);
  }
  EXPECT_EQ(upstream_.link().state(), link::State::kDown);
  EXPECT_THAT(std::string(upstream_.neighbor().why_no_session()), testing::HasSubstr("another version"));
}

// It sums packets differently, so a segment with an end of each version would be accused.
TEST_F(TwoEnds, ARouterOfTheFourthVersionIsRefused) {
  upstream_.links.on_datagram(Buffer{0x41, number(kDownstream), 0});
  EXPECT_EQ(upstream_.neighbor().why_no_session(), describe(link::Obstacle::kOtherVersion));
}

// Upstream takes the link for unlimited, and so shapes nothing. To it the link seems choked, and it keeps beginning
// anew.
TEST_F(TwoEnds, ANeighbourThatSendsTenTimesTheCapacityGetsLittleOverItTaken) {
  constexpr size_t kBytesPerSecond = 1'000'000;
  End downstream(clock_, {.id = kDownstream, .capacity_bps = 8 * kBytesPerSecond});
  exchange(downstream);
  const Buffer frame(1000);
  for (int round = 0; round < 1000; ++round) {
    link::Session* session = upstream_.link().session();
    for (int frames = 0; session && frames < 200; ++frames) session->push({kUpstream}, frame, frame.size());
    exchange(downstream, 1, 20ms);
  }
  EXPECT_THAT(downstream.bytes_taken / 20,
              testing::AllOf(testing::Gt(kBytesPerSecond), testing::Lt(2 * kBytesPerSecond)));
}

using testing::ElementsAre;
using testing::IsEmpty;

class ALinkThatKeepsOrder : public TwoEnds {
 protected:
  ALinkThatKeepsOrder() { exchange(downstream_); }

  link::Session& session() { return *upstream_.link().session(); }
  // In a datagram of its own, which is returned.
  Buffer send(const Buffer& frame) {
    session().push({kUpstream}, frame, frame.size());
    upstream_.poll();
    return std::exchange(upstream_.sent, {}).back();
  }
  // Packet 1 is lost, and packet 2 arrives.
  void open_a_gap() {
    send(frame_named(1));
    downstream_.links.on_datagram(send(frame_named(2)));
    downstream_.poll();
    downstream_.deliver_to(upstream_);
  }

  End downstream_{clock_, {kDownstream}};
};

TEST_F(ALinkThatKeepsOrder, HoldsWhatFollowsAGapUntilTheRepairComes) {
  open_a_gap();
  EXPECT_THAT(downstream_.taken, IsEmpty());
  EXPECT_TRUE(session().holds(frame_named(2)));
  exchange(downstream_);
  EXPECT_THAT(downstream_.taken, ElementsAre(1, 2));
  EXPECT_FALSE(session().holds(frame_named(2)));
}

// Else one end would sign that it passed the packet, and the other that it never took it.
TEST_F(ALinkThatKeepsOrder, GivesUpAHeldPacketWhenTheSessionEnds) {
  open_a_gap();
  for (End* end : {&upstream_, &downstream_}) end->neighbor().close("it was reset");
  EXPECT_THAT(downstream_.taken, IsEmpty());
  EXPECT_THAT(upstream_.given_up, ElementsAre(1, 2));
}

// A summary that was checked for one session is no evidence in the next.
TEST_F(ALinkThatKeepsOrder, DropsAMessageThatWasMeantForAnEarlierSession) {
  const auto send_in = [this](uint64_t session) {
    return upstream_.link().execute(boundary::Send{
        boundary::SessionId{session}, boundary::Send::By::kSummaries, as_bytes("summary"), {kDownstream}});
  };
  EXPECT_TRUE(send_in(1));
  for (End* end : {&upstream_, &downstream_}) end->neighbor().close("it was reset");
  exchange(downstream_);
  ASSERT_TRUE(upstream_.link().session());
  EXPECT_FALSE(send_in(1));
  EXPECT_TRUE(send_in(2));
}

TEST_F(ALinkThatKeepsOrder, HoldsNoReportAndNoControlMessage) {
  open_a_gap();
  upstream_.neighbor().send_message(as_bytes("news"));
  session().push({kUpstream}, frame_named(3, wire::FrameKind::kReport), 0);
  session().push({kUpstream}, frame_named(4), 3);
  upstream_.poll();
  upstream_.deliver_to(downstream_);
  EXPECT_THAT(downstream_.taken, ElementsAre(3));
  EXPECT_TRUE(downstream_.link().session()->stream().has_unread());
  exchange(downstream_);
  EXPECT_THAT(downstream_.taken, ElementsAre(3, 1, 2, 4));
}

TEST_F(ALinkThatKeepsOrder, ReleasesWhatItHoldsOnceTheSenderGivesUpThoughNothingMoreIsSent) {
  Buffer doomed = frame_named(1);
  doomed.resize(1000);
  send(doomed);
  downstream_.links.on_datagram(send(frame_named(2)));
  for (Duration waited{}; waited < limits::kRepairTime + 20ms; waited += 10ms) {
    clock_.advance(clock_.now() + 10ms);
    for (End* end : {&upstream_, &downstream_}) end->poll();
    std::erase_if(upstream_.sent, [&](const Buffer& datagram) { return datagram.size() > doomed.size(); });
    upstream_.deliver_to(downstream_);
    downstream_.deliver_to(upstream_);
  }
  EXPECT_THAT(downstream_.taken, ElementsAre(2));
  EXPECT_THAT(upstream_.given_up, testing::Contains(1));
}

TEST_F(ALinkThatKeepsOrder, TakesEachPacketInOrderOrGivesItUpWhateverTheWireDoes) {
  constexpr uint16_t kPackets = 6000;
  std::mt19937 random(1);
  for (uint16_t name = 0; name < kPackets + 1000; ++name) {
    clock_.advance(clock_.now() + 1ms);
    if (name < kPackets) session().push({kUpstream}, frame_named(name), 3);
    const unsigned percent_lost = name < kPackets ? name / 65 : 0;
    for (auto [from, to] : {std::pair(&upstream_, &downstream_), std::pair(&downstream_, &upstream_)}) {
      from->poll();
      if (name % 5 != 0) continue;
      std::ranges::shuffle(from->sent, random);
      std::erase_if(from->sent,
                    [&, from = from](const Buffer&) { return from == &upstream_ && random() % 100 < percent_lost; });
      from->deliver_to(*to);
    }
    ASSERT_TRUE(upstream_.link().session());
  }
  EXPECT_EQ(std::ranges::adjacent_find(downstream_.taken, std::greater_equal()), downstream_.taken.end());
  std::set<uint16_t> ended(downstream_.taken.begin(), downstream_.taken.end());
  ended.insert(upstream_.given_up.begin(), upstream_.given_up.end());
  EXPECT_EQ(ended.size(), kPackets);
}

TEST_F(ALinkThatKeepsOrder, SendsNoMoreThanAWindowBeyondItsFloor) {
  session().push({kUpstream}, frame_named(0), 3);
  const Buffer message(limits::kLargestMessage);
  while (session().push({kUpstream}, Buffer(1000), 1000)) continue;
  upstream_.neighbor().send_message(message);
  upstream_.poll();
  EXPECT_EQ(upstream_.sent.size(), limits::kWindowDatagrams);
}

TEST_F(ALinkThatKeepsOrder, AnswersNoReplay) {
  const Buffer taped = send(frame_named(1));
  downstream_.links.on_datagram(taped);
  exchange(downstream_, 5);
  downstream_.links.on_datagram(taped);
  downstream_.poll();
  EXPECT_THAT(downstream_.sent, IsEmpty());
  EXPECT_THAT(downstream_.taken, ElementsAre(1));
}

TEST(ASenderThatNeverFillsItsGap, GetsNoMoreThanAWindowHeld) {
  link::ReorderBuffer order;
  Buffer content;
  Buffer frame = frame_named(0);
  frame.resize(8000);
  wire::put_frame(content, frame);
  uint64_t held = 0;
  while (order.has_room()) order.hold(++held, content, [](Bytes, const wire::FrameMetadata&) {});
  EXPECT_EQ(held, limits::kWindowBytes / content.size() + 1);
  order.release_below(held + 1, [](Bytes, const wire::FrameMetadata&) {});
  EXPECT_TRUE(order.has_room());
}

// Headers are most of such a packet, and a datagram's own headers most of a datagram that holds only one.
TEST(TinyPackets, CannotMakeACorrectRouterSendMoreThanItsCapacity) {
  constexpr size_t kBytesPerSecond = 100'000;
  Clock clock{Instant(1h), MeshTime(1'700'000'000s)};
  End upstream(clock, {.id = kUpstream, .capacity_bps = 8 * kBytesPerSecond});
  End downstream(clock, {.id = kDownstream, .capacity_bps = 8 * kBytesPerSecond});
  const Buffer frame(40);
  size_t on_the_wire = 0;
  for (int round = 0; round < 10'000; ++round) {
    clock.advance(clock.now() + 1ms);
    for (int i = 0; i < 20 && upstream.link().session(); ++i) upstream.link().session()->push({kUpstream}, frame, 1);
    for (End* end : {&upstream, &downstream}) end->poll();
    for (const Buffer& datagram : upstream.sent) on_the_wire += datagram.size() + wire::kUnderlayOverhead;
    upstream.deliver_to(downstream);
    downstream.deliver_to(upstream);
  }
  EXPECT_NEAR(on_the_wire / 10.0, kBytesPerSecond, 0.02 * kBytesPerSecond);
  EXPECT_GT(downstream.bytes_taken / 10, 0.8 * kBytesPerSecond);
}

}  // namespace
}  // namespace tallymesh
