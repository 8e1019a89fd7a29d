// What an ingress counts for a customer is what the customer's own endpoints see.
#include "dataplane/forward/customers.h"
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

struct Complained {
  scenario::StreamRow truth;
  uint64_t sent = 0;
  uint64_t lost = 0;
  uint64_t unreported = 0;
  pb::Loss worst;
  double round_trip_s = 0;
};

// acme's stream crosses a row of routers from r0 on, in which only r1 - r2 has a capacity. It ends after 15 s.
Complained complain_after(int routers, const std::string& stream, const std::string& events, bool has_backup = false) {
  Sketch map;
  for (int at = 1; at < routers; ++at)
    map.line({nth("r", at - 1), nth("r", at)},
             at == 2 ? "cost: 1, delay_ms: 5, capacity_mbps: 2" : "cost: 1, delay_ms: 5");
  if (has_backup) map.line({"r0", "spare", nth("r", routers - 1)}, "cost: 50, delay_ms: 5");
  sim::Simulation run(map.scenario(1, fmt::format(R"(
duration_s: 40
protocol: {{k: 1, max_compromised: 1}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, from: r0, to: r{}, stop_s: 15, {}}}]}}
events: [{}])",
                                                  routers - 1, stream, events)));
  run.run_until(39s);
  const pb::CustomerCounts counts = run.router("r0")->take_customer_counts();
  Complained seen{.sent = counts.sent(0).packets()};
  for (const pb::Loss& loss : counts.losses()) {
    seen.lost += loss.lost();
    seen.unreported += loss.unreported();
    if (loss.lost() + loss.unreported() > seen.worst.lost() + seen.worst.unreported()) seen.worst = loss;
  }
  seen.round_trip_s = counts.round_trips(0).sum_s() / static_cast<double>(counts.round_trips(0).count());
  const scenario::Records records = run.finish();
  for (const scenario::StreamRow& row : records.streams) seen.truth += row;
  EXPECT_EQ(counts.sent(0).customer(), "acme");
  EXPECT_EQ(seen.sent, seen.truth.sent);
  return seen;
}

TEST(ACustomersCounts, ShowNoLossAndTheRoundTripOnAQuietDay) {
  const Complained seen = complain_after(4, "pps: 200", "");
  EXPECT_EQ(seen.lost + seen.unreported, 0);
  EXPECT_THAT(seen.round_trip_s, testing::AllOf(testing::Ge(0.030), testing::Le(0.045)));
}

TEST(ACustomersCounts, GiveEveryPacketThatAFullLinkLostAndThatLink) {
  for (const int routers : {4, 12}) {  // on the long route each packet takes two datagrams
    const Complained seen = complain_after(routers, "pps: 250, size: 1400", "");
    const auto lost = static_cast<double>(seen.truth.sent - seen.truth.delivered);
    ASSERT_GT(lost, 500);
    EXPECT_NEAR(static_cast<double>(seen.lost), lost, lost / 100) << routers;
    EXPECT_EQ(seen.worst.cause(), pb::Loss::CONGESTION);
    EXPECT_THAT(seen.worst.place(), testing::ElementsAre("r1", "r2"));
  }
}

TEST(ACustomersCounts, BoundWhatAnOutageLost) {
  for (const std::string router : {"r2", "r3"}) {
    const Complained seen = complain_after(4, "pps: 200", "{at_s: 6, crash: [" + router + "], for_s: 3}");
    const uint64_t lost = seen.truth.sent - seen.truth.delivered;
    EXPECT_THAT(lost, testing::AllOf(testing::Ge(seen.lost), testing::Le(seen.lost + seen.unreported))) << router;
    EXPECT_EQ(seen.worst.cause(), pb::Loss::NO_ROUTE);
  }
}

TEST(ACustomersCounts, CallNoPacketLostWhoseRepeatHasArrived) {
  for (const char* fault : {"crash: [r2], for_s: 3", "cut: [[r2, r3]], for_s: 0.4", "pause: [r2], for_s: 0.6"}) {
    const Complained seen = complain_after(5, "pps: 200", fmt::format("{{at_s: 6, {}}}", fault), /*has_backup=*/true);
    const uint64_t lost = seen.truth.sent - seen.truth.delivered;
    EXPECT_THAT(lost, testing::AllOf(testing::Ge(seen.lost), testing::Le(seen.lost + seen.unreported))) << fault;
  }
}

TEST(ACustomersCounts, SayWhereADropperWasTraced) {
  const Complained seen =
      complain_after(6, "pps: 200", "{at_s: 6, attack: {routers: [r3], action: drop, rate: 0.05, cover: wire}}");
  EXPECT_EQ(seen.lost, seen.truth.sent - seen.truth.delivered);
  EXPECT_EQ(seen.worst.cause(), pb::Loss::UNEXPLAINED);
  EXPECT_THAT(seen.worst.traced_to(), testing::Contains("r3"));
}

TEST(ACustomersCounts, OutgrowTheirSmallCounterAndOutlastAReload) {
  const wire::Prefix prefix = wire::Prefix::parse("10.1.0.0/16").value();
  forward::Customers customers;
  for (int reloads = 0; reloads < 2; ++reloads) {
    customers.configure(std::array{Customer{"acme", {prefix}}});
    for (int packet = 0; packet < 200'000; ++packet) customers.count(prefix.address);
  }
  EXPECT_EQ(customers.take_sent().at(CustomerId{1}), 400'000);
  EXPECT_TRUE(customers.take_sent().empty());
}

}  // namespace
}  // namespace tallymesh::attack
