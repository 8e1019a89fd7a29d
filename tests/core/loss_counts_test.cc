#include "dataplane/count/loss_counts.h"

#include <gtest/gtest.h>

namespace tallymesh::count {
namespace {

TEST(LossCounts, CountsWhatIsShedForEachCustomerAndStillHasRoomForPlaces) {
  LossCounts counts;
  constexpr uint16_t kCustomers = 2 * LossCounts::kMostPlaces;
  for (uint16_t customer = 1; customer <= kCustomers; ++customer) counts.add(CustomerId{customer}, pb::Loss::OVERLOAD);
  counts.add(CustomerId{7}, pb::Loss::OVERLOAD);
  const Route link{RouterId{1}, RouterId{2}};
  counts.add(CustomerId{7}, pb::Loss::CONGESTION, link);
  counts.gather();
  EXPECT_EQ(counts.losses.size(), kCustomers + 1);
  EXPECT_EQ(counts.losses.at({CustomerId{7}, pb::Loss::OVERLOAD, {}}).lost, 2);
  EXPECT_EQ(counts.losses.at({CustomerId{7}, pb::Loss::CONGESTION, link}).lost, 1);
}

}  // namespace
}  // namespace tallymesh::count
