#include "control/routing/egress_lookup.h"

#include <gtest/gtest.h>

namespace tallymesh::forward {
namespace {

wire::Address address(const std::string& text) { return wire::Prefix::parse(text + "/32").value().address; }

class EgressLookupTest : public testing::Test {
 protected:
  void certify(int id, routing::Penalty distance, const std::vector<std::string>& prefixes,
               const std::vector<int>& neighbors = {}) {
    pb::Certificate terms;
    terms.mutable_prefixes()->Add(prefixes.begin(), prefixes.end());
    wire::Certificate certificate{.id = wire::router_id(id)};
    for (const int neighbor : neighbors) certificate.links.push_back({.neighbor = wire::router_id(neighbor)});
    certificate.envelope.set_body(terms.SerializeAsString());
    topology.install({}, std::make_shared<const wire::Certificate>(certificate), {}, {});
    distances[id] = distance;
  }

  int egress(const std::string& destination) {
    const auto found = egresses.of({.destination = address(destination)});
    return found ? number(*found) : kNone;
  }

  bool is_spoofed(int ingress, const std::string& source) {
    const auto standing = [&](RouterId owner) { return egresses.standing_of(owner); };
    return egresses.prefixes().other_owner(address(source), wire::router_id(ingress), standing).has_value();
  }

  static constexpr int kNone = -1;
  routing::Topology topology;
  std::map<int, routing::Penalty> distances;
  wire::NextHops next_hops;
  std::set<int> dead;
  EgressLookup egresses{topology, [this](RouterId router) { return distances.at(number(router)); },
                        [this](const wire::IpHeader&) { return next_hops; },
                        [this](const wire::Certificate& one) { return dead.contains(number(one.id)); }};
};

TEST_F(EgressLookupTest, APrefixOnTwoRoutersGoesToTheNearerAndFailsOver) {
  certify(1, 20, {"10.9.0.0/16"});
  certify(2, 10, {"10.9.0.0/16"});
  EXPECT_EQ(egress("10.9.0.1"), 2);
  distances[2] = routing::kBarred;
  EXPECT_EQ(egress("10.9.0.1"), 1);
  distances[2] = 10;
  EXPECT_EQ(egress("10.9.0.1"), 2);
}

TEST_F(EgressLookupTest, ALongerPrefixWinsOnlyWhileItsRouterIsInReach) {
  certify(1, 10, {"10.0.0.0/8"});
  certify(2, 99, {"10.9.0.0/16"});
  EXPECT_EQ(egress("10.9.0.1"), 2);
  distances[2] = routing::kBarred;
  EXPECT_EQ(egress("10.9.0.1"), 1);
}

TEST_F(EgressLookupTest, OnlyTheOwnersOfAnAddressSpeakFromItToTheHostItself) {
  certify(1, 10, {"10.1.0.0/16", "10.9.0.0/16"});
  certify(2, 20, {"10.0.0.0/8", "10.9.0.0/16"});
  certify(3, 30, {"0.0.0.0/0"});
  EXPECT_FALSE(is_spoofed(1, "10.1.0.1"));
  EXPECT_TRUE(is_spoofed(2, "10.1.0.1"));
  EXPECT_TRUE(is_spoofed(3, "10.1.0.1"));
  EXPECT_FALSE(is_spoofed(2, "10.9.0.1"));
  EXPECT_FALSE(is_spoofed(1, "203.0.113.1"));
  distances[1] = routing::kBarred;
  EXPECT_FALSE(is_spoofed(2, "10.1.0.1")) << "it has inherited the address";
  EXPECT_TRUE(is_spoofed(3, "10.1.0.1"));
}

TEST_F(EgressLookupTest, RoutersThatAreDownKeepTheirAddressesAndRemovedOnesDoNot) {
  certify(1, 10, {}, {2});
  certify(2, routing::kBarred, {"10.2.0.0/16"}, {1, 3});
  certify(3, routing::kBarred, {"10.3.0.0/16"}, {2});
  EXPECT_TRUE(is_spoofed(1, "10.2.0.1") && is_spoofed(1, "10.3.0.1"));
  certify(2, routing::kBarred, {"10.2.0.0/16"}, {1, 3, 4});
  certify(4, 10, {});
  EXPECT_TRUE(is_spoofed(1, "10.2.0.1")) << "it has lost only one of its links";
  certify(1, 10, {});
  EXPECT_FALSE(is_spoofed(1, "10.2.0.1") || is_spoofed(1, "10.3.0.1"));
}

TEST_F(EgressLookupTest, ADeadCertificateKeepsNoAddressOnceItsRouterIsOutOfReach) {
  certify(1, 10, {}, {2, 3});
  certify(2, routing::kBarred, {"10.2.0.0/16"}, {1, 4});
  certify(3, 10, {"10.3.0.0/16"}, {1});
  certify(4, routing::kBarred, {"10.4.0.0/16"}, {2});
  EXPECT_TRUE(is_spoofed(1, "10.2.0.1"));
  dead = {2, 3};
  egresses.on_keys_changed();
  EXPECT_FALSE(is_spoofed(1, "10.2.0.1"));
  EXPECT_TRUE(is_spoofed(1, "10.3.0.1"));
  EXPECT_TRUE(is_spoofed(1, "10.4.0.1")) << "it is only cut off";
}

TEST_F(EgressLookupTest, ANewCertificateTakesAwayOnlyItsOwnRoutersPrefixes) {
  certify(1, 10, {"10.1.0.0/16", "10.9.0.0/16", "10.9.0.0/16"});
  certify(2, 20, {"10.9.0.0/16"});
  EXPECT_EQ(egress("10.9.0.1"), 1);
  certify(1, 10, {"10.5.0.0/16"});
  EXPECT_EQ(egress("10.1.0.1"), kNone);
  EXPECT_EQ(egress("10.5.0.1"), 1);
  EXPECT_EQ(egress("10.9.0.1"), 2);
}

TEST_F(EgressLookupTest, TheHostsFirstNextHopThatIsInReachWinsAndNoDefaultRouteResolvesIt) {
  certify(1, 30, {"10.0.0.1/32"});
  certify(2, 20, {"10.0.0.2/32"});
  certify(3, 10, {"0.0.0.0/0"});
  EXPECT_EQ(egress("203.0.113.1"), 3);
  next_hops = {address("10.0.0.77"), address("10.0.0.1"), address("10.0.0.2")};
  EXPECT_EQ(egress("203.0.113.1"), 1);
  distances[1] = routing::kBarred;
  EXPECT_EQ(egress("203.0.113.1"), 2);
  next_hops = {address("10.0.0.77")};
  EXPECT_EQ(egress("203.0.113.1"), kNone);
}

TEST_F(EgressLookupTest, AnotherNextHopMayStandInForADeadGatewayButNoAggregate) {
  certify(1, routing::kBarred, {"10.1.0.0/16"});
  certify(2, 20, {"10.2.0.0/16"});
  certify(3, 10, {"10.0.0.0/8"});
  next_hops = {address("10.1.0.1"), address("10.2.0.1")};
  EXPECT_EQ(egress("203.0.113.1"), 2);
  distances[2] = routing::kBarred;
  EXPECT_EQ(egress("203.0.113.1"), 2) << "which is out of reach";
  next_hops = {address("10.1.0.1")};
  dead = {1};
  EXPECT_EQ(egress("203.0.113.1"), 1);
  EXPECT_EQ(egress("10.1.0.1"), 3) << "a route without a gateway";
}

}  // namespace
}  // namespace tallymesh::forward
