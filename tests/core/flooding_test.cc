#include "routing/flooding.h"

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
  flooding.on_certificate(later);
  flooding.on_advertisement(kSecond, advertisement);
  const auto forgotten = flooding.take_forgotten_certificate();
  ASSERT_TRUE(forgotten);
  node.self.certificate = *forgotten;
  flooding.poll();
  flooding.on_certificate(later);
  EXPECT_FALSE(flooding.has_offers_from(kSecond));
}

}  // namespace
}  // namespace tallymesh::routing
