// A script may give an order for each link of a large mesh, and all of them are flooded at once.
#include "hostile/row.h"
#include "wire/signed.h"

namespace tallymesh {
namespace {

void give_many_orders(Row& row, uint32_t count, const crypto::SecretKey& signer) {
  Router& router = *row.nodes[0].router;
  const auto issued_ms = static_cast<uint64_t>(router.status(Router::Detail::kBrief).mesh_time() * 1000);
  for (uint32_t subject = 100; subject < 100 + count; ++subject) {
    pb::Order order;
    order.add_routers(subject);
    order.add_names("far" + std::to_string(subject));
    order.set_issued_ms(issued_ms);
    order.set_lasts_s(3600);
    ASSERT_EQ(router.submit_order(wire::sign(order, signer)), "");
  }
}

pb::Status brief_status_of_last(Row& row) { return row.nodes[2].router->status(Router::Detail::kBrief); }

TEST(ManyOrders, CostARouterThatLacksTheNewKeyNoLink) {
  Row row;
  row.run(limits::kDistrustTime + 5s);
  wire::SignatureIds kept;
  for (Row::Node& node : row.nodes) {
    kept.insert(wire::signature_id(node.router->certificate()));
    kept.insert(wire::signature_id(wire::peek<pb::Certificate>(node.router->certificate()).value().identity()));
  }
  const crypto::SecretKey next(crypto::Secret{9});
  const wire::OperatorKey key(next.public_key(), {crypto::SecretKey(crypto::Secret{}).public_key()}, kept);
  for (const uint16_t id : {0, 1}) {
    RouterConfig config{key, Row::key_seed(id), row.nodes[id].router->certificate()};
    config.requires_ntp = false;
    ASSERT_EQ(row.nodes[id].router->reconfigure(config), "");
  }
  row.run(5s);
  give_many_orders(row, 400, next);
  row.run(5s);
  const size_t delivered = row.nodes[2].delivered;
  row.run(1s);
  EXPECT_GT(row.nodes[2].delivered, delivered);
  EXPECT_EQ(brief_status_of_last(row).links_up(), 2);
  EXPECT_EQ(brief_status_of_last(row).orders_size(), 0);
}

TEST(ManyOrders, AreAllAtARouterWithANewDiskBeforeItRuns) {
  Row row;
  row.run(10s);
  give_many_orders(row, 2000, crypto::SecretKey(crypto::Secret{}));
  row.run(5s);
  row.restart(2);
  const Instant deadline = row.now() + 30s;
  while (brief_status_of_last(row).state() != "running" && row.now() < deadline) row.run(kPollPeriod);
  EXPECT_EQ(brief_status_of_last(row).state(), "running");
  EXPECT_EQ(brief_status_of_last(row).orders_size(), 2000);
}

}  // namespace
}  // namespace tallymesh
