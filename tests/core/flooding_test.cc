#include "control/flood/flooding.h"

#include <gtest/gtest.h>

#include "core/chain.h"

namespace tallymesh::routing {
namespace {

// An offer that is left open ends that neighbour's session a minute later.
TEST(ARouterWithAnOlderCertificate, TakesEveryNeighborsAnswerAboutItsLaterOne) {
  constexpr RouterId kFirst{0}, kSecond{2};
  audit::Chain chain(3);
  auto& node = chain[1];
  Topology topology;
  Flooding flooding(node.self, chain.clock, node.counters, node.links, topology, node.ledger.excluded());
  pb::Certificate terms = node.self.certificate.message();
  terms.set_serial(terms.serial() + 1);
  const pb::Signed later = wire::certify(terms, crypto::SecretKey({99}));
  pb::Advertisement says;
  says.set_router(number(node.self.id()));
  says.set_serial(terms.serial());
  const pb::Signed advertisement = wire::sign(says, node.self.key);

  flooding.on_advertisement(kFirst, advertisement);
  flooding.on_certificate(kFirst, later);
  flooding.on_advertisement(kSecond, advertisement);
  const auto forgotten = flooding.take_forgotten_certificate();
  ASSERT_TRUE(forgotten);
  node.self.certificate = *forgotten;
  flooding.poll();
  flooding.on_certificate(kSecond, later);
  EXPECT_FALSE(flooding.has_offers_from(kSecond));
}

TEST(ANeighborWhoseCertificateIsNotBelieved, HasAnsweredAndTheOthersAreStillAsked) {
  constexpr RouterId kFirst{0}, kSecond{2};
  audit::Chain chain(4);
  auto& node = chain[1];
  Topology topology;
  Flooding flooding(node.self, chain.clock, node.counters, node.links, topology, node.ledger.excluded());
  pb::Certificate terms = chain[3].self.certificate.message();
  terms.set_serial(1);
  pb::Advertisement says;
  says.set_router(terms.id());
  says.set_serial(terms.serial());
  for (const RouterId from : {kFirst, kSecond}) flooding.on_advertisement(from, wire::sign(says, chain[3].self.key));

  flooding.on_certificate(kFirst, wire::certify(terms, crypto::SecretKey({98})));
  EXPECT_FALSE(flooding.has_offers_from(kFirst));
  EXPECT_TRUE(flooding.has_offers_from(kSecond));
  EXPECT_EQ(topology.certificate(chain[3].self.id()), nullptr);
}

}  // namespace
}  // namespace tallymesh::routing
