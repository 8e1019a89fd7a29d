// What it costs a trace to ask whether a link still holds its packet.
#include "dataplane/link/header_search.h"

#include <gtest/gtest.h>

#include "dataplane/link/queue.h"

namespace tallymesh::link {
namespace {

class AQueueThatIsAsked : public testing::Test {
 protected:
  static Buffer header_of(uint16_t ingress, uint32_t sequence) {
    Buffer header;
    wire::RouteHeader::put(header, {RouterId{ingress}, RouterId{500}, RouterId{501}}, wire::RunId{7}, sequence, {});
    return header;
  }
  static void push(Queue& queue, uint16_t ingress, uint32_t sequence, uint8_t hops = 1) {
    Buffer frame = header_of(ingress, sequence);
    frame.resize(200);
    queue.push(Instant(1h), {RouterId{ingress}, hops}, frame, 150);
  }
  bool holds(const Queue& queue, uint16_t ingress, uint32_t sequence) {
    const Buffer header = header_of(ingress, sequence);
    HeaderSearch search(header);
    queue.search(search);
    looks_ = search.looks();
    return search.is_found();
  }
  Queue queue_of(uint64_t capacity_bps) {
    return {capacity_bps, 9000, pool_, random_, [](const auto&) { FAIL() << "it overflowed"; }};
  }

  BufferPool pool_;
  crypto::Random random_{crypto::Secret()};
  size_t looks_ = 0;
};

TEST_F(AQueueThatIsAsked, ReadsOnlyTheBufferThatHasThePacketAlsoWhileThatGrows) {
  Queue queue = queue_of(0);
  for (uint32_t sequence = 0; sequence < 2000; ++sequence) {
    ASSERT_FALSE(holds(queue, 1, sequence));
    push(queue, 1, sequence);
    ASSERT_TRUE(holds(queue, 1, sequence));
    ASSERT_TRUE(holds(queue, 1, sequence / 2));
    ASSERT_FALSE(holds(queue, 2, sequence));
    ASSERT_LT(looks_, 100);
  }
}

TEST_F(AQueueThatIsAsked, ReadsOnlyTheLinesOfThePacketsIngress) {
  Queue queue = queue_of(1'000'000'000);
  queue.charge(static_cast<size_t>(queue.spare_bytes(Instant(1h))) + 10'000);
  for (uint32_t sequence = 0; sequence < 2000; ++sequence) push(queue, sequence % 100, sequence, 1 + sequence % 3);
  ASSERT_TRUE(queue.has_backlog());
  for (uint32_t sequence = 0; sequence < 2000; ++sequence) {
    ASSERT_TRUE(holds(queue, sequence % 100, sequence));
    ASSERT_LT(looks_, 100);
    ASSERT_FALSE(holds(queue, sequence % 100, sequence + 1));
  }
}

}  // namespace
}  // namespace tallymesh::link
