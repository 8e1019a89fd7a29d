#include "dataplane/link/control_queue.h"

#include <gtest/gtest.h>

namespace tallymesh::link {
namespace {

TEST(ControlQueue, HoldAFewMegabytesHoweverManyAskersFillTheirLines) {
  ControlQueue traces(256);
  size_t held = 0;
  for (int round = 0; round < 16; ++round) {
    for (uint16_t asker = 0; asker < 640; ++asker) held += traces.add({RouterId{asker}}, Buffer(9000)) ? 9000 : 0;
  }
  EXPECT_LE(held, 8 << 20);
  EXPECT_TRUE(traces.add({RouterId{640}}, Buffer(400))) << "an asker that has nothing waiting";
}

TEST(ControlQueue, HoldAFewMegabytesHoweverManySegmentsAreNamed) {
  ControlQueue summaries(8);
  size_t held = 0;
  for (uint16_t a = 0; a < 300; ++a) {
    for (uint16_t b = 0; b < 300; ++b) held += summaries.add({RouterId{a}, RouterId{b}}, Buffer(250)) ? 250 : 0;
  }
  EXPECT_LE(held, 8 << 20);
  while (!summaries.empty()) held -= summaries.next().size();
  EXPECT_EQ(held, 0);
  EXPECT_TRUE(summaries.add({RouterId{1}, RouterId{2}}, Buffer(1 << 20)));
}

TEST(ControlQueue, GoRoundWhereNamesPartHoweverManyLinesOneWayFills) {
  ControlQueue summaries(8);
  for (uint16_t far = 0; far < 100; ++far) summaries.add({RouterId{1}, RouterId{2}, RouterId{far}}, Buffer{'j'});
  summaries.add({RouterId{1}, RouterId{3}}, Buffer{'a'});
  summaries.add({RouterId{1}}, Buffer{'b'});
  summaries.add({RouterId{4}, RouterId{2}}, Buffer{'c'});
  std::string order;
  for (int turn = 0; turn < 6; ++turn) order += static_cast<char>(summaries.next()[0]);
  EXPECT_EQ(order, "bcjajj");
}

}  // namespace
}  // namespace tallymesh::link
