#include "scenario/traffic.h"

#include <gmock/gmock.h>

#include "scenario/load.h"
#include "scenario/samples.h"
#include "scenario/stream.h"
#include "scenario/wire.h"
#include "wire/datagram.h"

namespace tallymesh::scenario {
namespace {

using testing::ElementsAre;

size_t count_until(Background& source, Duration time, std::optional<CustomerId> customer = std::nullopt) {
  size_t count = 0;
  for (Bytes packet; !(packet = source.next(time)).empty();) count += !customer || customer_of(packet) == customer;
  return count;
}

TEST(Plan, EveryRouterCanStartFromItsConfiguration) {
  const Plan plan(example("one-customer"));
  for (const RouterId router : plan.topology().ids()) EXPECT_EQ(check_config(plan.config(router)), "");
}

TEST(Plan, ALoadedPlanIsTheOneThatWasSaved) {
  const Plan plan(example("one-customer"));
  const Plan loaded = Plan::load(plan.save());
  EXPECT_EQ(loaded.save(), plan.save());
  EXPECT_EQ(loaded.certificate(kB).signature(), plan.certificate(kB).signature());
  EXPECT_EQ(loaded.offered_pps(kB), plan.offered_pps(kB));
}

TEST(Plan, HalfOfTheLinksGetTheMedianCapacity) {
  const Plan plan(example("one-customer"));
  std::multiset<uint64_t> capacities;
  for (size_t link = 0; link < plan.topology().links().size(); ++link) capacities.insert(plan.capacity_bps(link));
  EXPECT_GT(*capacities.begin(), 0);
  EXPECT_GE(2 * capacities.count(*capacities.begin()), capacities.size());
}

TEST(Background, PacketsAreValidAndComeAtThePlannedRate) {
  Scenario scenario = square();
  scenario.traffic.pps_per_router = 2000;
  scenario.traffic.burstiness = 3;
  const Plan plan(scenario);
  Background source(plan, kA);
  const Bytes packet = source.next(1s);
  EXPECT_TRUE(wire::IpHeader::parse(packet));
  EXPECT_EQ(wire::internet_checksum(packet.first(20)), 0);
  EXPECT_NEAR(count_until(source, 200s) / 200.0 / plan.offered_pps(kA), 1, 0.03);
}

TEST(Background, ABurstyCustomerPeaksAtItsBurstiness) {
  Scenario scenario = square();
  scenario.traffic.customers = 1;
  scenario.traffic.burstiness = 4;
  const Plan plan(scenario);
  Background source(plan, kA);
  size_t peak = 0;
  for (Duration now = 250ms; now < 20s; now += 250ms) peak = std::max(peak, count_until(source, now));
  EXPECT_NEAR(4 * peak / plan.offered_pps(kA), 4, 0.2);
}

TEST(Background, CountsWhatALateTurnDoesNotOffer) {
  const Plan plan(square());
  Background source(plan, kA);
  size_t offered = 0;
  const auto take_turns = [&](Duration from, Duration period) {
    for (Duration now = from + period; now <= from + 50s; now += period) {
      source.limit_backlog(now);
      offered += count_until(source, now);
    }
  };
  take_turns(0s, 50ms);
  EXPECT_EQ(source.unoffered(), 0);
  take_turns(50s, 500ms);
  EXPECT_NEAR(source.unoffered() / plan.offered_pps(kA), 40, 2);
  EXPECT_NEAR((offered + source.unoffered()) / plan.offered_pps(kA), 100, 3);
}

TEST(Background, ASurgeMultipliesOneCustomer) {
  const Plan plan(square());
  Background source(plan, kA);
  const double before = count_until(source, 10s, CustomerId{0});
  source.surge(CustomerId{0}, 3);
  EXPECT_NEAR(count_until(source, 20s, CustomerId{0}) / before, 3, 0.15);
}

TEST(Streams, ADuplicateCountsOnceAndAnyChangedByteIsDamage) {
  const Plan plan(square());
  StreamSender sender(plan, 0);
  StreamChecker checker(plan, 0);
  const Bytes sent = sender.next(0s);
  for (size_t at = 0; at < sent.size(); ++at) {
    Buffer changed(sent.begin(), sent.end());
    changed[at] ^= 1;
    checker.receive(changed);
  }
  checker.receive(sent);
  checker.receive(sent);
  EXPECT_THAT(checker.damaged(), ElementsAre(sent.size()));
  EXPECT_THAT(checker.delivered(), ElementsAre(1));
  EXPECT_THAT(checker.doubled(), ElementsAre(1));
}

TEST(Wire, LossComesInRunsOfTheGivenLength) {
  const Plan plan(square("network: {wire_loss: 0.02, wire_loss_burst: 5}"));
  Wire wire(plan, kA, kB);
  double lost = 0;
  double runs = 0;
  bool losing = false;
  for (int i = 0; i < 1'000'000; ++i) {
    const bool was_losing = std::exchange(losing, wire.carry(0s, 100).empty());
    lost += losing;
    runs += losing && !was_losing;
  }
  EXPECT_NEAR(lost, 20'000, 1500);
  EXPECT_NEAR(lost / runs, 5, 0.3);
}

TEST(Wire, OverlappingFaultsEndOneByOne) {
  const Plan plan(square());
  Wire wire(plan, kA, kB);
  wire.begin(1, parse_event("{cut: [[a, b]]}", plan.scenario()));
  wire.begin(2, parse_event("{impair: {routers: [a], delay_ms: 70}}", plan.scenario()));
  EXPECT_TRUE(wire.carry(0s, 100).empty());
  wire.end(1);
  EXPECT_EQ(wire.carry(0s, 100).at(0).delay, 70ms);
  wire.end(2);
  EXPECT_EQ(wire.carry(0s, 100).at(0).delay, 2ms);
}

TEST(Wire, ASlowedWireCarriesItsCapacityAndLosesTheRest) {
  const Plan plan(square());
  Wire wire(plan, kA, kB);
  wire.begin(1, parse_event("{impair: {routers: [a], capacity_mbps: 1}}", plan.scenario()));
  size_t carried = 0;
  for (Duration now{}; now < 10s; now += 1ms) carried += wire.carry(now, 1000 - wire::kUnderlayOverhead).size();
  EXPECT_NEAR(carried, 1250, 15);
}

}  // namespace
}  // namespace tallymesh::scenario
