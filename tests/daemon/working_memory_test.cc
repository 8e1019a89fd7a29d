#include "daemon/loop/working_memory.h"

#include <gtest/gtest.h>

namespace tallymesh {
namespace {

size_t megabytes_set_aside_for(size_t links, uint64_t mbps) {
  wire::Certificate certificate;
  certificate.links.resize(links);
  for (auto& link : certificate.links) link.capacity_bps = mbps * 1'000'000;
  return WorkingMemory::bytes_for(certificate) >> 20;
}

TEST(WorkingMemory, GrowsWithTheCertifiedCapacitiesUpToABound) {
  EXPECT_EQ(megabytes_set_aside_for(8, 0), 14);
  EXPECT_EQ(megabytes_set_aside_for(8, 25), 41);
  EXPECT_EQ(megabytes_set_aside_for(100, 400'000), 128);
}

}  // namespace
}  // namespace tallymesh
