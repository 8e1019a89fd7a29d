// A router that comes back with the files of an earlier day.
#include "hostile/row.h"

namespace tallymesh {
namespace {

// b is the nearer of two ways out to c's prefix.
TEST(ARouterFromAnImageOfBeforeItHadPrefixes, LeavesThemToAnotherEgressUntilItHasItsLatestFiles) {
  Row row;
  const auto delivered_with = [&](uint32_t serial, const std::vector<std::string>& prefixes) {
    row.nodes[1].amend = [=](CertificateTerms& terms) { terms.serial = serial, terms.prefixes = prefixes; };
    row.restart(1);
    row.run(5s);
    for (Row::Node& node : row.nodes) node.delivered = 0;
    row.run(1s);
    return std::pair(row.nodes[1].delivered > 0, row.nodes[2].delivered > 0);
  };
  ASSERT_EQ(delivered_with(3, {"10.0.2.0/24"}), std::pair(true, false));
  EXPECT_EQ(delivered_with(2, {}), std::pair(false, true));
  EXPECT_EQ(delivered_with(3, {"10.0.2.0/24"}), std::pair(true, false));
}

}  // namespace
}  // namespace tallymesh
