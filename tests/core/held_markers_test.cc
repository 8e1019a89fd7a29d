#include "tally/held_markers.h"

#include <gmock/gmock.h>

#include "core/chain.h"

namespace tallymesh::tally {
namespace {

using audit::Chain;
using audit::route;

struct LargeMesh : Chain {
  explicit LargeMesh(size_t routers, uint32_t k = 1) : Chain(routers, k) {
    for (size_t position = 0; position < routers; ++position)
      (*this)[position].self.certificate.mesh_size = HeldMarkers::kLeastMesh;
  }
};

Buffer empty_packet(Chain& chain) {
  Buffer frame = chain.packet();
  frame.resize(wire::packet_overhead(chain.whole().size()));
  return frame;
}

void send_markers(Chain& chain, size_t markers, size_t first, size_t last) {
  for (; markers > 0; --markers) chain.carry(empty_packet(chain), first, last);
}

TEST(AFewMarkers, MakeNoSegmentAndNoSummary) {
  LargeMesh chain(4, 2);
  send_markers(chain, HeldMarkers::kMost, 0, 3);
  for (size_t position = 0; position < 4; ++position) EXPECT_EQ(chain[position].auditor.census.size(), 0);
  chain.wait(40s);
  for (size_t position = 0; position < 4; ++position) EXPECT_EQ(chain[position].counters.summaries, 0);
}

// Promise 1. The far end counts them, and asks an end that has not.
TEST(AFewMarkers, AreInTheSummaryOfAnEndThatIsAsked) {
  for (const Duration gap : {0s, 10s, 20s, 30s, 40s}) {
    LargeMesh chain(3);
    send_markers(chain, HeldMarkers::kMost, 0, 2);
    chain.wait(gap);
    Census& far_end = chain[2].auditor.census;
    for (Entry& entry : far_end.find_or_admit(route({2, 1, 0}))->entries) entry.is_settled = false;
    chain.wait(40s);
    EXPECT_GT(chain[0].counters.summaries, 0);
    for (const size_t end : {0, 2}) EXPECT_THAT(chain[end].verdicts(), testing::IsEmpty());
  }
}

TEST(AFewMarkers, AreCountedWithTheFirstPacketAsIfNoneHadWaited) {
  LargeMesh chain(3);
  const Span span{chain.interval(), chain.interval() + 3};
  Census& upstream = chain[0].auditor.census;
  Census& downstream = chain[2].auditor.census;
  send_markers(chain, 1, 0, 2);
  downstream.find_or_admit(route({2, 1, 0}));
  chain.wait(10s);
  send_markers(chain, 2, 0, 2);
  chain.send(1, 2);
  const pb::Summary up = upstream.summarise(*upstream.find(route({0, 1, 2})), span);
  const pb::Summary down = downstream.summarise(*downstream.find(route({2, 1, 0})), span);
  EXPECT_THAT(up.sent().by_interval(), testing::ElementsAre(1, 0, 3));
  EXPECT_EQ(up.sent().SerializeAsString(), down.arrived().SerializeAsString());
}

TEST(AFewMarkers, AreStillCountedForAnEndThatAsksAfterALongOutage) {
  LargeMesh chain(3);
  const Span span{chain.interval(), chain.interval() + 1};
  send_markers(chain, 1, 0, 2);
  chain.wait(2min);
  Census& upstream = chain[0].auditor.census;
  const pb::Summary summary = upstream.summarise(*upstream.find_or_admit(route({0, 1, 2})), span);
  EXPECT_THAT(summary.sent().by_interval(), testing::ElementsAre(1));
}

TEST(OneMarkerMore, ShowsTheRouterThatMadeThemUp) {
  LargeMesh chain(3);
  send_markers(chain, HeldMarkers::kMost + 1, 2, 2);
  chain.wait(40s);
  EXPECT_THAT(chain[2].verdicts(), testing::ElementsAre(testing::StartsWith("accused")));
}

TEST(HeldMarkers, HaveRoomForSoManySegmentsUntilOldOnesAreForgotten) {
  HeldMarkers held;
  for (SegmentKey key = 0; key < HeldMarkers::kMostSegments; ++key) held.add(key, {.dated = {.interval = 7}});
  held.add(0, {.dated = {.interval = 8}});
  held.forget_before(7);
  EXPECT_FALSE(held.has_room(HeldMarkers::kMostSegments));
  held.forget_before(8);
  EXPECT_TRUE(held.has_room(HeldMarkers::kMostSegments));
  EXPECT_EQ(held.take(0).size(), 2);
  EXPECT_EQ(held.take(1).size(), 0);
}

TEST(MarkersThatVanish, GiveAVerdictWhenTheyAreMany) {
  LargeMesh chain(3);
  send_markers(chain, limits::kLeastLoss * 2, 0, 1);
  chain.wait(60s);
  EXPECT_THAT(chain[0].verdicts(), testing::ElementsAre(testing::StartsWith("lossy")));
}

}  // namespace
}  // namespace tallymesh::tally
