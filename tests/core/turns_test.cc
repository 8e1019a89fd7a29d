#include "link/turns.h"

#include <gtest/gtest.h>

namespace tallymesh::link {
namespace {

TEST(Turns, HoldAFewMegabytesHoweverManyAskersFillTheirLines) {
  Turns traces(256);
  size_t held = 0;
  for (int round = 0; round < 16; ++round) {
    for (uint16_t asker = 0; asker < 640; ++asker) held += traces.add({RouterId{asker}}, Buffer(9000)) ? 9000 : 0;
  }
  EXPECT_LE(held, 8 << 20);
  EXPECT_TRUE(traces.add({RouterId{640}}, Buffer(400))) << "an asker that has nothing waiting";
}

TEST(Turns, HoldAFewMegabytesHoweverManySegmentsAreNamed) {
  Turns summaries(8);
  size_t held = 0;
  for (uint16_t a = 0; a < 300; ++a) {
    for (uint16_t b = 0; b < 300; ++b) held += summaries.add({RouterId{a}, RouterId{b}}, Buffer(250)) ? 250 : 0;
  }
  EXPECT_LE(held, 8 << 20);
  while (!summaries.empty()) held -= summaries.next().size();
  EXPECT_EQ(held, 0);
  EXPECT_TRUE(summaries.add({RouterId{1}, RouterId{2}}, Buffer(1 << 20)));
}

}  // namespace
}  // namespace tallymesh::link
