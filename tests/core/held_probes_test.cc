#include "dataplane/count/held_probes.h"

#include <gmock/gmock.h>

#include "core/chain.h"

namespace tallymesh::count {
namespace {

using audit::Chain;
using audit::route;

struct LargeMesh : Chain {
  explicit LargeMesh(size_t routers, uint32_t k = 1) : Chain(routers, k) {
    for (size_t position = 0; position < routers; ++position)
      (*this)[position].self.certificate.mesh_size = HeldProbes::kLeastMesh;
  }
};

Buffer empty_packet(Chain& chain) {
  Buffer frame = chain.packet();
  frame.resize(wire::packet_overhead(chain.whole().size()));
  return frame;
}

void send_probes(Chain& chain, size_t probes, size_t first, size_t last) {
  for (; probes > 0; --probes) chain.carry(empty_packet(chain), first, last);
}

TEST(AFewProbes, MakeNoSegmentAndNoSummary) {
  LargeMesh chain(4, 2);
  send_probes(chain, HeldProbes::kMost, 0, 3);
  for (size_t position = 0; position < 4; ++position) EXPECT_EQ(chain[position].tallies.segment_counters.size(), 0);
  chain.wait(40s);
  for (size_t position = 0; position < 4; ++position) EXPECT_EQ(chain[position].counters.summaries, 0);
}

// Promise 1. The far end counts them, and asks an end that has not.
TEST(AFewProbes, AreInTheSummaryOfAnEndThatIsAsked) {
  for (const Duration gap : {0s, 10s, 20s, 30s, 40s}) {
    LargeMesh chain(3);
    send_probes(chain, HeldProbes::kMost, 0, 2);
    chain.wait(gap);
    SegmentCounters& far_end = chain[2].tallies.segment_counters;
    for (Entry& entry : far_end.find_or_admit(route({2, 1, 0}))->entries) entry.is_settled = false;
    chain.wait(40s);
    EXPECT_GT(chain[0].counters.summaries, 0);
    for (const size_t end : {0, 2}) EXPECT_THAT(chain[end].verdicts(), testing::IsEmpty());
  }
}

TEST(AFewProbes, AreCountedWithTheFirstPacketAsIfNoneHadWaited) {
  LargeMesh chain(3);
  const Span span{chain.interval(), chain.interval() + 3};
  SegmentCounters& upstream = chain[0].tallies.segment_counters;
  SegmentCounters& downstream = chain[2].tallies.segment_counters;
  send_probes(chain, 1, 0, 2);
  downstream.find_or_admit(route({2, 1, 0}));
  chain.wait(10s);
  send_probes(chain, 2, 0, 2);
  chain.send(1, 2);
  const pb::Summary up = upstream.summarise(*upstream.find(route({0, 1, 2})), span);
  const pb::Summary down = downstream.summarise(*downstream.find(route({2, 1, 0})), span);
  EXPECT_THAT(up.sent().by_interval(), testing::ElementsAre(1, 0, 3));
  EXPECT_EQ(up.sent().SerializeAsString(), down.arrived().SerializeAsString());
}

TEST(AFewProbes, AreStillCountedForAnEndThatAsksAfterALongOutage) {
  LargeMesh chain(3);
  const Span span{chain.interval(), chain.interval() + 1};
  send_probes(chain, 1, 0, 2);
  chain.wait(2min);
  SegmentCounters& upstream = chain[0].tallies.segment_counters;
  const pb::Summary summary = upstream.summarise(*upstream.find_or_admit(route({0, 1, 2})), span);
  EXPECT_THAT(summary.sent().by_interval(), testing::ElementsAre(1));
}

TEST(OneProbeMore, ShowsTheRouterThatMadeThemUp) {
  LargeMesh chain(3);
  send_probes(chain, HeldProbes::kMost + 1, 2, 2);
  chain.wait(40s);
  EXPECT_THAT(chain[2].verdicts(), testing::ElementsAre(testing::StartsWith("accused")));
}

TEST(HeldProbes, HaveRoomForSoManySegmentsUntilOldOnesAreForgotten) {
  HeldProbes held;
  for (SegmentKey key = 0; key < HeldProbes::kMostSegments; ++key) held.add(key, {.dated = {.interval = 7}});
  held.add(0, {.dated = {.interval = 8}});
  held.forget_before(7);
  EXPECT_FALSE(held.has_room(HeldProbes::kMostSegments));
  held.forget_before(8);
  EXPECT_TRUE(held.has_room(HeldProbes::kMostSegments));
  EXPECT_EQ(held.take(0).size(), 2);
  EXPECT_EQ(held.take(1).size(), 0);
}

TEST(ProbesThatVanish, GiveAVerdictWhenTheyAreMany) {
  LargeMesh chain(3);
  send_probes(chain, limits::kLeastLoss * 2, 0, 1);
  chain.wait(60s);
  EXPECT_THAT(chain[0].verdicts(), testing::ElementsAre(testing::StartsWith("lossy")));
}

}  // namespace
}  // namespace tallymesh::count
