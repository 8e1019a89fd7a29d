#include "operator/mesh_routes.h"

#include <gmock/gmock.h>

namespace tallymesh {
namespace {

using testing::ElementsAre;
using Texts = std::vector<std::string>;

Texts parts_of(const Texts& routes, const Texts& kept_out, const Texts& hosts_routes = {}) {
  const auto hosts_route = [&](const wire::Prefix& prefix) {
    uint8_t longest = 0;
    for (const wire::Prefix& route : wire::parse_prefixes(hosts_routes)) {
      if (route.length <= prefix.length && wire::Prefix::covering(prefix.address, route.length) == route)
        longest = std::max(longest, route.length);
    }
    return longest;
  };
  Texts parts;
  for (const auto& part : route_around(wire::parse_prefixes(routes), wire::parse_prefixes(kept_out), hosts_route))
    parts.push_back(to_text(part));
  return parts;
}

TEST(MeshRoutesTest, AnAggregateIsRoutedAroundWhatTheHostReachesByAWiderRoute) {
  EXPECT_THAT(parts_of({"10.0.0.0/13", "10.1.7.0/24"}, {"10.1.0.0/16", "10.6.0.0/15"}, {"0.0.0.0/0"}),
              ElementsAre("10.0.0.0/16", "10.2.0.0/15", "10.4.0.0/15", "10.1.7.0/24"));
  EXPECT_THAT(parts_of({"2001:db8::/32"}, {"2001:db8::/34"}), ElementsAre("2001:db8:4000::/34", "2001:db8:8000::/33"));
  EXPECT_THAT(parts_of({"10.1.0.0/30"}, {"10.1.0.1/32"}, {"10.0.0.0/8"}), ElementsAre("10.1.0.0/32", "10.1.0.2/31"));
}

TEST(MeshRoutesTest, NoPartOutbidsARouteOfTheHostThatTheWholeDidNot) {
  EXPECT_THAT(parts_of({"10.0.0.0/8"}, {"10.1.0.1/32"}, {"10.1.0.0/24"}), ElementsAre("10.0.0.0/8"));
  EXPECT_THAT(parts_of({"10.0.0.0/8"}, {"10.1.0.1/32"}, {"10.0.0.0/8"}), ElementsAre("10.0.0.0/8"));
  EXPECT_THAT(parts_of({"10.0.0.0/14"}, {"10.0.0.1/32", "10.3.0.0/16"}, {"10.0.0.0/24"}),
              ElementsAre("10.0.0.0/15", "10.2.0.0/16"));
  EXPECT_THAT(parts_of({"0.0.0.0/0", "::/0"}, {"10.1.0.0/16", "2001:db8::/34"}), ElementsAre("0.0.0.0/0", "::/0"));
}

TEST(MeshRoutesTest, AnIpv6AggregateHoldsNoIpv4Prefix) {
  EXPECT_THAT(parts_of({"::/1"}, {"10.1.0.0/16"}), ElementsAre("::/1"));
}

}  // namespace
}  // namespace tallymesh
