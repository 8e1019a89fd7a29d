#include <gmock/gmock.h>

#include "control/ledger/summary.h"
#include "core/chain.h"

namespace tallymesh::count {
namespace {

using audit::Chain;
using audit::route;
using testing::ElementsAre;

pb::Summary summary_of(Chain& chain, const Route& segment, Interval first, Interval intervals = 1) {
  SegmentCounters& segment_counters = chain[number(segment.front())].tallies.segment_counters;
  return segment_counters.summarise(*segment_counters.find_or_admit(segment), {first, first + intervals});
}

std::pair<int, int> counted_and_undated(Chain& chain, const Route& segment) {
  SegmentCounters& segment_counters = chain[number(segment.front())].tallies.segment_counters;
  segment_counters.post();
  std::pair<int, int> packets;
  for (const Entry& entry : segment_counters.find_or_admit(segment)->entries) {
    packets.first += static_cast<int>(entry.arrived.packets());
    packets.second += static_cast<int>(entry.undated);
  }
  return packets;
}

TEST(TheSegmentCounters, CountsEverySegmentOfUpToKPlusTwoRoutersThatBeginsOrEndsHere) {
  Chain chain(7, 2);
  chain.send(1, 6);
  std::vector<Route> counted;
  for (const Segment* segment : chain[3].tallies.segment_counters.segments()) counted.push_back(segment->route);
  EXPECT_THAT(counted, testing::UnorderedElementsAre(route({3, 4, 5}), route({3, 4, 5, 6}), route({3, 2, 1}),
                                                     route({3, 2, 1, 0})));
}

TEST(TheSegmentCounters, PutsAPacketIntoTheIntervalOfItsHeaderWheneverItComes) {
  Chain chain(3);
  const Interval first = chain.interval();
  chain.wait(limits::kSummaryInterval - 100ms);
  const Buffer slow = chain.packet();
  chain.carry(slow, 0, 1);
  chain.wait(500ms);
  chain.carry(slow, 2, 2);
  chain.send(2, 2);
  EXPECT_THAT(summary_of(chain, route({0, 1, 2}), first, 2).sent().by_interval(), ElementsAre(1, 2));
  EXPECT_THAT(summary_of(chain, route({2, 1, 0}), first, 2).arrived().by_interval(), ElementsAre(1, 2));
}

TEST(TheSegmentCounters, GivesBothEndsTheSameSumsUnlessPacketsWereAltered) {
  for (const bool alters : {false, true}) {
    Chain chain(3);
    for (int packet = 0; packet < 200; ++packet) {
      Buffer frame = chain.packet();
      chain.carry(frame, 0, 1);
      frame.back() ^= alters;
      chain.carry(frame, 2, 2);
    }
    const pb::Summary up = summary_of(chain, route({0, 1, 2}), chain.interval());
    const pb::Summary down = summary_of(chain, route({2, 1, 0}), chain.interval());
    EXPECT_THAT(down.arrived().packets(), testing::ElementsAreArray(up.sent().packets()));
    EXPECT_EQ(verdict::is_subset(down.arrived(), up.sent()), !alters);
  }
}

// The marks with which the packet leaves that router.
wire::FrameMetadata depart(Chain& chain, Bytes frame, size_t position, wire::FrameMetadata metadata = {}) {
  EXPECT_TRUE(chain[position].tallies.segment_counters.on_departure(wire::Packet::parse(frame).value(), position, false,
                                                                    metadata));
  return metadata;
}

TEST(TheSegmentCounters, CountsAPacketAtBothEndsInTheIntervalInWhichItLeftHoweverFarOffItsHeaderIs) {
  constexpr Duration kWrap = 1ms * (1 << 27);
  for (const Duration off : std::to_array<Duration>({400ms, 4s, 1h, kWrap - 10ms, kWrap, 24h * 40})) {
    for (const Duration age : {off, -off}) {
      Chain chain(4);
      const Buffer frame = chain.packet(wire::Class::kOrdinary, age);
      const wire::FrameMetadata metadata = depart(chain, frame, 1);
      chain.wait(100ms);
      chain.carry(frame, 2, 3, metadata);
      const pb::Summary::Count sent = summary_of(chain, route({1, 2, 3}), chain.interval()).sent();
      EXPECT_THAT(sent.by_interval(), testing::ElementsAre(1)) << age / 1ms;
      EXPECT_EQ(summary_of(chain, route({3, 2, 1}), chain.interval()).arrived().DebugString(), sent.DebugString());
    }
  }
}

TEST(TheSegmentCounters, SpendsNoBytesOnTheDatesOfAFreshPacket) {
  Chain chain(4);
  EXPECT_TRUE(depart(chain, chain.packet(wire::Class::kOrdinary, 334ms), 1).are_plain());
  EXPECT_THAT(depart(chain, chain.packet(wire::Class::kOrdinary, 335ms), 1).dates, testing::ElementsAre(335, 0, 0, 0));
}

TEST(TheSegmentCounters, LeavesAPacketUncountedOnlyInTheSegmentThatTookTooLong) {
  for (const Duration held : {1300ms, 1400ms}) {
    Chain chain(5);
    const Buffer frame = chain.packet();
    chain.carry(frame, 0, 1);
    chain.wait(held);
    chain.carry(frame, 2, 4);
    EXPECT_EQ(counted_and_undated(chain, route({2, 1, 0})), held <= deadline(2) ? std::pair(1, 0) : std::pair(0, 1));
    EXPECT_EQ(counted_and_undated(chain, route({4, 3, 2})), std::pair(1, 0));
  }
}

TEST(TheSegmentCounters, ShowsDatesThatWereMovedWithinTheirInterval) {
  Chain chain(3);
  for (int packet = 0; packet < 100; ++packet) {
    const Buffer frame = chain.packet();
    chain.carry(frame, 0, 1);
    chain.carry(frame, 2, 2, {.dates = {1000, 1000}});
  }
  const pb::Summary down = summary_of(chain, route({2, 1, 0}), chain.interval());
  EXPECT_THAT(down.arrived().by_interval(), testing::ElementsAre(100));
  EXPECT_FALSE(verdict::is_subset(down.arrived(), summary_of(chain, route({0, 1, 2}), chain.interval()).sent()));
}

// Promise 1 rests on these three.
TEST(TheSegmentCounters, NeverReopensAnIntervalThoughTheClockIsSlewedBack) {
  Chain chain(4);
  const Buffer frame = chain.packet();
  chain.wait(limits::kSummaryInterval + limits::kLongestLifetime);
  chain.clock.adjust(-limits::kSummaryInterval - limits::kLongestLifetime);
  wire::FrameMetadata metadata;
  EXPECT_FALSE(chain[1].tallies.segment_counters.on_departure(wire::Packet::parse(frame).value(), 1, false, metadata));
  EXPECT_EQ(summary_of(chain, route({1, 2, 3}), chain.interval()).sent().by_interval_size(), 0);
}

TEST(TheSegmentCounters, VoidsADateThatIsOverThreeSecondsAheadAndLeavesAVoidOneSo) {
  Chain chain(5);
  EXPECT_THAT(depart(chain, chain.packet(), 3, {.dates = {3000, 3001, wire::kVoidDate}}).dates,
              testing::ElementsAre(0, 3000, wire::kVoidDate, wire::kVoidDate));
}

TEST(TheSegmentCounters, CountsNoArrivalByADateThatIsVoidOrOverThreeSecondsAhead) {
  for (const wire::Date date : {3000, 3001, wire::kVoidDate}) {
    Chain chain(3);
    chain.carry(chain.packet(), 2, 2, {.dates = {0, date}});
    EXPECT_EQ(counted_and_undated(chain, route({2, 1, 0})), date == 3000 ? std::pair(1, 0) : std::pair(0, 1));
  }
}

// Its fields 4 and 7 are no longer written. A field that is unknown would be put last, and the bytes would differ.
TEST(ASummaryOfTheSeventhVersion, IsStillRead) {
  using namespace std::string_literals;
  pb::Signed envelope;
  envelope.set_body("\x0a\x03\x01\x02\x03\x12\x03\x01\x01\x01\x2a\x0a\x0a\x01\x05\x20\x05\x2a\x01\x05\x38\x05"s);
  envelope.set_signature(std::string(64, 's'));
  const auto summary = verdict::Summary::read(envelope);
  ASSERT_TRUE(summary);
  EXPECT_THAT(summary->says.sent().packets(), ElementsAre(5));
}

TEST(TheSegmentCounters, SaysFromWhichIntervalItHasCountedAfterARestart) {
  Chain chain(3);
  const Interval first = chain.interval();
  chain.send(1, 2);
  chain[2].auditor.forget();
  chain.wait(15s);
  const pb::Summary before = summary_of(chain, route({2, 1, 0}), first);
  EXPECT_TRUE(before.blind());
  EXPECT_EQ(before.counted_from(), first + 1);
  EXPECT_FALSE(summary_of(chain, route({2, 1, 0}), first + 1).blind());
}

TEST(TheSegmentCounters, KeepsNoRecordOfAnUncertifiedSegmentNorOfOneThatHasLongBeenIdle) {
  Chain chain(4);
  SegmentCounters& segment_counters = chain[3].tallies.segment_counters;
  EXPECT_EQ(segment_counters.find_or_admit(route({3, 2, 0})), nullptr);
  Segment& too_long = *segment_counters.find_or_admit(route({3, 2, 1, 0}));  // for our k: it is kept only to answer
  EXPECT_EQ(segment_counters.summarise(too_long, {chain.interval(), chain.interval() + 1}).counted_from(),
            chain.interval() + 1);
  chain.send(1, 3);
  chain.wait(limits::kAccountTick + Chain::kStep);
  EXPECT_EQ(segment_counters.size(), 1);
  chain.wait(limits::kAccountMemory - 1s - limits::kAccountTick - Chain::kStep);
  EXPECT_EQ(segment_counters.size(), 1);
  chain.wait(2s);
  EXPECT_EQ(segment_counters.size(), 0);
}

}  // namespace
}  // namespace tallymesh::count
