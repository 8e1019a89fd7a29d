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

// Whether the last of these, one a step, goes in full to a neighbour that wants only offers. Good news has used up its
// share of such links by then.
bool goes_to_every_neighbor(const std::vector<std::pair<uint64_t, bool>>& boots_and_drains) {
  constexpr RouterId kSource{0}, kNotFed{2};
  audit::Chain chain(3 + 2 * limits::kManyLinks);
  auto& node = chain[1];
  Flooding flooding(node.self, chain.clock, node.counters, node.links, chain.topology, node.ledger.excluded());
  pb::Inventory inventory;
  flooding.open(kNotFed, inventory);
  node.links.feeds().on_choice(kNotFed, /*only_offer=*/true);
  bool was_sent = false;
  chain.on_control = [&](RouterId, RouterId, pb::Control& message) {
    return was_sent |= message.has_advertisement(), false;
  };
  const auto hear = [&](size_t author, uint64_t boot, bool is_drained) {
    pb::Advertisement says;
    says.set_router(author);
    says.set_serial(chain[author].self.certificate.serial);
    says.set_sequence(chain.topology.node(wire::router_id(author)).version.sequence + 1);
    says.set_up("\xff");
    says.set_boot(boot);
    says.set_drained(is_drained);
    EXPECT_FALSE(flooding.on_advertisement(kSource, wire::sign(says, chain[author].self.key)));
    was_sent = false;
    flooding.poll();
    chain.wait(2 * audit::Chain::kStep);
  };
  for (size_t author = 4; author < 3 + 2 * limits::kManyLinks; ++author) hear(author, 1, false);
  for (const auto& [boot, is_drained] : boots_and_drains) hear(3, boot, is_drained);
  return was_sent;
}

TEST(ADrain, GoesToEveryNeighborOnceButNotIfItsRouterIsStarting) {
  EXPECT_TRUE(goes_to_every_neighbor({{1, false}, {1, true}}));
  EXPECT_FALSE(goes_to_every_neighbor({{1, false}, {1, true}, {1, true}}));
  EXPECT_FALSE(goes_to_every_neighbor({{1, false}, {2, true}}));
}

}  // namespace
}  // namespace tallymesh::routing
