// Routers a to d, while k is being raised from 1 to 2. tests/hostile/new_k_test.cc has the restarts themselves.
#include <gmock/gmock.h>

#include "core/chain.h"

namespace tallymesh::audit {
namespace {

using testing::ElementsAre;

// b and c are a's only way, so they choose which of d's certificates it sees.
TEST(TwoDroppersThatShowTheFarEndsOldCertificate, AreExcluded) {
  Chain chain(4, 2);
  auto old = std::make_shared<wire::Certificate>(chain[3].self.certificate);
  old->max_adjacent = 1;
  pb::Advertisement says;
  says.set_up("\1");
  chain.topology.install(chain.clock.now(), old, says, {});
  for (int packet = 0; packet < 100; ++packet) {
    const Buffer frame = chain.packet();
    chain.carry(frame, 0, 0);
    chain[2].tallies.segment_counters.on_arrival(wire::Packet::parse(frame).value(), 2, {});
  }
  chain.wait(60s);
  EXPECT_THAT(chain[0].verdicts(), ElementsAre("lossy:a:b:c:d"));
}

TEST(AnInnerRouterWithTheOldK, NotesItsOverflowOnALongerSegment) {
  for (const size_t inner : {1, 2}) {
    Chain chain(4, 2);
    chain[inner].self.certificate.max_adjacent = 1;
    chain.overflow(100, inner);
    const count::Span span{chain.interval(), chain.interval() + 1};
    EXPECT_EQ(chain[inner].tallies.overflows.of(chain.whole(), span).all, 100);
  }
}

// b's own protected packets have used up the floor of b, c, d. Those of a are within what a takes for promised.
bool is_kept_by_c(uint32_t k) {
  Chain chain(4, 2);
  chain[2].self.certificate.max_adjacent = k;
  Buffer frame;
  wire::RouteHeader::put(frame, route({1, 2, 3}), {}, 0, {});
  frame.resize(1000);
  for (int packet = 0; packet < 1000; ++packet) chain[2].tallies.guarantees.add(wire::Packet::parse(frame).value(), 1);
  frame = chain.packet(wire::Class::kProtected);
  return chain[2].tallies.guarantees.add(wire::Packet::parse(frame).value(), 2);
}

TEST(AnInnerRouterWithTheOldK, KeepsTheFloorOfALongerSegment) {
  EXPECT_TRUE(is_kept_by_c(2));
  EXPECT_TRUE(is_kept_by_c(1));
}

}  // namespace
}  // namespace tallymesh::audit
