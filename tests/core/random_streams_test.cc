#include "router/random_streams.h"

#include <gmock/gmock.h>

#include <set>

namespace tallymesh {
namespace {

std::array<uint64_t, 4> next_of_each(RandomStreams& random) {
  return {random.router(), random.links(), random.steering(), random.audit()};
}

TEST(RandomStreams, AnExtraDrawInOnePartMovesNoOther) {
  RandomStreams plain({1});
  RandomStreams changed({1});
  changed.links();
  const auto drawn = next_of_each(plain);
  EXPECT_THAT(next_of_each(changed), testing::ElementsAre(drawn[0], testing::Ne(drawn[1]), drawn[2], drawn[3]));
}

TEST(RandomStreams, NoTwoPartsAndNoTwoRestoresOfASnapshotDrawAlike) {
  RandomStreams original({1});
  std::array copies{original, original, original};
  copies[1].stir({2});
  copies[2].stir({3});
  std::set<uint64_t> drawn;
  for (RandomStreams& copy : copies) std::ranges::copy(next_of_each(copy), std::inserter(drawn, drawn.end()));
  EXPECT_EQ(drawn.size(), 3 * 4);
}

}  // namespace
}  // namespace tallymesh
