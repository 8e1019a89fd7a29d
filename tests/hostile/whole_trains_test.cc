#include "hostile/railway.h"

namespace tallymesh {
namespace {

constexpr uint64_t kRailwayBps = 10'000'000'000;

// As a daemon gives them: all at once, and perhaps joined beforehand.
void deliver_at_once(End& to, const Datagrams& datagrams, link::JoinedTrains* joined) {
  const std::vector<Bytes> views(datagrams.begin(), datagrams.end());
  if (joined) joined->join(views);
  to.links.on_datagrams(views, joined);
}

// Every other datagram from the far end is lost.
void leave_gaps_for_the_next_ack(Railway& link) {
  for (uint16_t name = 0; name < 400; ++name) {
    link.to.link().send_frame({}, frame_named(name), 3);
    link.to.poll();
    name % 2 == 0 ? link.to.sent.clear() : link.to.deliver_to(link.from);
  }
}

TEST(ATrainThatTheHostSeals, HasTheBytesThatTheRouterWouldHaveSent) {
  Railway by_router;
  Railway by_host(kRailwayBps, /*host_seals_trains=*/true);
  for (const bool has_gaps : {false, true}) {
    if (has_gaps) leave_gaps_for_the_next_ack(by_router), leave_gaps_for_the_next_ack(by_host);
    for (size_t frame_bytes = 40; frame_bytes < 1300; frame_bytes += 37)
      ASSERT_EQ(by_host.send(45, frame_bytes), by_router.send(45, frame_bytes)) << frame_bytes;
  }
  EXPECT_FALSE(by_host.from.lent.empty());
}

TEST(ATrainThatTheHostSeals, IsRepairedAndAckedLikeAnother) {
  Railway link(kRailwayBps, /*host_seals_trains=*/true);
  Datagrams train = link.send(20);
  train.erase(train.begin() + 3);
  link.deliver(train);
  link.deliver(link.send(20));
  link.run(1s);
  EXPECT_TRUE(link.has_taken_all_in_order());
}

TEST(ATrainThatTheHostSeals, KeepsItsContentIfTheSessionEndsMeanwhile) {
  Railway link(kRailwayBps, /*host_seals_trains=*/true);
  for (int frames = 0; frames < 20; ++frames) link.from.link().send_frame({}, Buffer(500, 0x80), 500);
  link.from.poll();
  const Buffer before(link.from.lent.begin(), link.from.lent.end());
  ASSERT_GT(before.size(), 10'000);
  link.from.link().close("for the test");
  EXPECT_THAT(before, testing::ElementsAreArray(link.from.lent));
  EXPECT_EQ(link.from.given_up.size(), 20);
}

class AWholeTrain : public testing::TestWithParam<bool> {
 protected:
  AWholeTrain() { deliver(link_.send(20)); }  // by which the keys are learned
  void deliver(const Datagrams& datagrams) { deliver_at_once(link_.to, datagrams, GetParam() ? &joined_ : nullptr); }

  Railway link_;
  link::JoinedTrains joined_;
};

TEST_P(AWholeTrain, IsTakenOnceAndInOrder) {
  const Datagrams first = link_.send(20);
  const Datagrams later = link_.send(300);
  for (const Datagrams* datagrams : {&later, &first, &first, &later}) deliver(*datagrams);
  EXPECT_EQ(joined_.all().size(), GetParam() ? 3 : 0);
  link_.run(1s);
  EXPECT_TRUE(link_.has_taken_all_in_order());
}

TEST_P(AWholeTrain, IsRefusedIfAnyByteButOfATicketIsChanged) {
  const Datagrams train = link_.send(8);
  const size_t taken = link_.to.taken.size();
  for (size_t nth = 0; nth < train.size(); ++nth) {
    const size_t end = train[nth].size() - (is_piece(train[nth]) ? wire::kPieceTrailerSize : 0);
    for (size_t at = 0; at < end; ++at) {
      Datagrams changed = train;
      changed[nth][at] ^= 1;
      // Else the sound pieces of several tries would add up.
      for (Buffer& datagram : changed) datagram.back() ^= is_piece(datagram) ? 1 : 0;
      deliver(changed);
      ASSERT_EQ(link_.to.taken.size(), taken) << nth << " " << at;
    }
  }
  link_.run(1s);
  EXPECT_TRUE(link_.has_taken_all_in_order());
}

INSTANTIATE_TEST_SUITE_P(JoinedBeforehand, AWholeTrain, testing::Bool());

TEST(ATrainThatWasJoinedBeforehand, CountsOnlyUnderTheKeysOfTheSessionThatTakesIt) {
  Railway link;
  link::JoinedTrains joined;
  deliver_at_once(link.to, link.send(20), &joined);
  const Datagrams train = link.send(20);
  const std::vector<Bytes> views(train.begin(), train.end());
  joined.join(views);
  ASSERT_EQ(joined.all().size(), 1);
  EXPECT_TRUE(joined.find(views, joined.all().front().keys));
  EXPECT_FALSE(joined.find(views, link::TagKeys(crypto::Secret{7})));
}

// In a second in which 80 Mbit/s are offered.
double carried_mbps(Railway& link) {
  const size_t before = link.to.bytes_taken;
  for (int round = 0; round < 500; ++round) {
    link.deliver(link.send(20, 1000));
    link.run(1ms);
  }
  return 8e-6 * static_cast<double>(link.to.bytes_taken - before);
}

TEST(ALinkThatIsAskedToSlowDown, KeepsToThatUntilItIsAskedForMore) {
  for (const uint64_t capacity_bps : {kRailwayBps, uint64_t{0}}) {
    Railway link(capacity_bps);
    link.from.neighbors.on_slow_down(kDownstream, 20'000'000);
    EXPECT_NEAR(carried_mbps(link), 23, 6);  // a pace goes on probing
    link.from.neighbors.on_slow_down(kDownstream, capacity_bps > 0 ? 0 : UINT64_MAX);
    EXPECT_GE(carried_mbps(link), 80);
  }
}

TEST(ALinkThatIsAskedToSlowDown, NeitherStopsNorExceedsItsCapacity) {
  Railway link(40'000'000);
  link.from.neighbors.on_slow_down(kDownstream, UINT64_MAX);
  EXPECT_NEAR(carried_mbps(link), 37, 3);
  link.from.neighbors.on_slow_down(kDownstream, 1);
  EXPECT_GT(carried_mbps(link), 0.5);
  EXPECT_EQ(link.from.link().failures(), 0);
}

}  // namespace
}  // namespace tallymesh
