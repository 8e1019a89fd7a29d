#include <gmock/gmock.h>

#include "core/chain.h"
#include "verdict/summary.h"

namespace tallymesh::tally {
namespace {

using audit::Chain;
using audit::route;
using testing::ElementsAre;

pb::Summary summary_of(Chain& chain, const Route& segment, Interval first, Interval intervals = 1) {
  Census& census = chain[number(segment.front())].auditor.census;
  return census.summarise(*census.find_or_admit(segment), {first, first + intervals});
}

TEST(ACensus, CountsEverySegmentOfUpToKPlusTwoRoutersThatBeginsOrEndsHere) {
  Chain chain(7, 2);
  chain.send(1, 6);
  std::vector<Route> counted;
  for (const Segment* segment : chain[3].auditor.census.segments()) counted.push_back(segment->route);
  EXPECT_THAT(counted, testing::UnorderedElementsAre(route({3, 4, 5}), route({3, 4, 5, 6}), route({3, 2, 1}),
                                                     route({3, 2, 1, 0})));
}

TEST(ACensus, PutsAPacketIntoTheIntervalOfItsStampWheneverItComes) {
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

TEST(ACensus, GivesBothEndsTheSameSumsUnlessPacketsWereAltered) {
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

TEST(ACensus, LetsAPacketDepartOnlyWithinTheDeadlineOfItsPositionWhetherOldOrEarly) {
  Chain chain(12);
  for (size_t position = 1; position < 11; ++position) {
    const auto departs = [&](Duration age) {
      const Buffer frame = chain.packet(wire::Class::kOrdinary, age);
      return chain[position].auditor.census.on_departure(wire::Packet::parse(frame).value(), position, false);
    };
    const Duration limit = std::min<Duration>(1s + 334ms * (position - 1), 3s);
    EXPECT_TRUE(departs(limit) && departs(-limit)) << position;
    EXPECT_FALSE(departs(limit + 1ms) || departs(-limit - 1ms)) << position;
  }
}

TEST(ACensus, AllowsOneStepMoreAfterAStallButNeverMoreThanTheLongestLifetime) {
  Chain chain(3);
  const Census& census = chain[1].auditor.census;
  EXPECT_EQ(census.deadline_at(1), deadline(1));
  chain.clock.advance(chain.clock.now() + 1s);
  EXPECT_EQ(census.deadline_at(1), deadline(2));
  EXPECT_EQ(census.deadline_at(20), limits::kLongestLifetime);
}

TEST(ACensus, CountsAPacketAsOverdueOnALongRouteASecondBeforeItIsDropped) {
  for (const size_t routers : {8, 9}) {
    Chain chain(routers);
    const Interval first = chain.interval();
    chain.wait(4s);
    chain.carry(chain.packet(wire::Class::kOrdinary, 2500ms), 7, 7);
    EXPECT_EQ(summary_of(chain, route({7, 6, 5}), first).arrived().overdue(), routers > 8);
    EXPECT_EQ(summary_of(chain, route({7, 6, 5}), first).arrived().by_interval_size(), 1);
  }
}

// Promise 1 rests on this.
TEST(ACensus, NeverReopensAnIntervalThoughTheClockIsSlewedBack) {
  Chain chain(3);
  const Buffer frame = chain.packet();
  chain.wait(limits::kSummaryInterval + limits::kLongestLifetime);
  chain.clock.adjust(-limits::kSummaryInterval - limits::kLongestLifetime);
  EXPECT_FALSE(chain[1].auditor.census.on_departure(wire::Packet::parse(frame).value(), 1, false));
}

TEST(ACensus, SaysFromWhichIntervalItHasCountedAfterARestart) {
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

TEST(ACensus, KeepsNoRecordOfAnUncertifiedSegmentNorOfOneThatHasLongBeenIdle) {
  Chain chain(4);
  Census& census = chain[3].auditor.census;
  EXPECT_EQ(census.find_or_admit(route({3, 2, 0})), nullptr);
  Segment& too_long = *census.find_or_admit(route({3, 2, 1, 0}));  // for our k: it is kept only to answer
  EXPECT_EQ(census.summarise(too_long, {chain.interval(), chain.interval() + 1}).counted_from(), chain.interval() + 1);
  chain.send(1, 3);
  chain.wait(limits::kAccountTick + Chain::kStep);
  EXPECT_EQ(census.size(), 1);
  chain.wait(limits::kAccountMemory - 1s - limits::kAccountTick - Chain::kStep);
  EXPECT_EQ(census.size(), 1);
  chain.wait(2s);
  EXPECT_EQ(census.size(), 0);
}

}  // namespace
}  // namespace tallymesh::tally
