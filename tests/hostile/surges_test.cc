// Customers of one ingress that fill a link, with no attacker, beside one that needs a fiftieth of it.
#include <gmock/gmock.h>

#include "hostile/sketch.h"
#include "known_bug.h"
#include "sim/simulation.h"

namespace tallymesh::attack {
namespace {

// Of `small`, from second 25 to the end.
double loss_beside(std::string_view events, const std::string& egress = "e", int pps = 20) {
  Sketch map;
  map.line({"a", "t"}, "cost: 1, delay_ms: 2, capacity_mbps: 20").line({"c", "e"}, "cost: 1, delay_ms: 2");
  map.line({"t", "c"}, "cost: 1, delay_ms: 2, capacity_mbps: 2");
  if (egress != "e") map.line({"c", egress}, "cost: 1, delay_ms: 2");
  constexpr auto kScenario = R"(
duration_s: 35
protocol: {{k: 1, max_compromised: 1}}
traffic:
  pps_per_router: 0
  streams:
    - {{name: small, customer: small, from: a, to: {}, pps: {}, size: 200}}
    - {{name: big, customer: big, from: a, to: e, pps: 20, size: 1200}}
    - {{name: bigger, customer: bigger, from: a, to: e, pps: 20, size: 1200}}
events: [{}])";
  const auto records = sim::Simulation(map.scenario(1, fmt::format(kScenario, egress, pps, events))).finish();
  double sent = 0;
  double delivered = 0;
  for (const auto& row : records.streams) {
    if (row.stream != "small" || row.t < records.streams.front().t + 25) continue;
    sent += static_cast<double>(row.sent);
    delivered += static_cast<double>(row.delivered);
  }
  return 1 - delivered / sent;
}

TEST(ACustomerThatOnceFilledALink, IsNotStarvedByTheNextThatDoes) {
  EXPECT_LT(loss_beside("{at_s: 3, surge: {customer: small, factor: 80}, for_s: 5},"
                        "{at_s: 15, surge: {customer: big, factor: 30}, for_s: 30}"),
            0.02);
}

TEST(ASmallCustomer, IsNotStarvedByTwoOthersThatSurgeAtOnce) {
  ASSERT_LT(loss_beside("{at_s: 15, surge: {customer: big, factor: 30}, for_s: 30}"), 0.02);
  const double loss = loss_beside(
      "{at_s: 15, surge: {customer: big, factor: 15}, for_s: 30},"
      "{at_s: 15, surge: {customer: bigger, factor: 15}, for_s: 30}");
  EXPECT_LT(loss, 0.01);
}

TEST(ASmallCustomer, IsNotStarvedByOneSurgeToAnotherEgress) {
  const double loss = loss_beside("{at_s: 15, surge: {customer: big, factor: 30}, for_s: 30}", "f");
  EXPECT_LT(loss, 0.01);
}

TEST(ACustomerThatNeedsAThirdOfALink, LosesNothingToASurge) {
  const double loss = loss_beside("{at_s: 15, surge: {customer: big, factor: 30}, for_s: 30}", "e", 350);
  known_bug("two-surges", [&] { EXPECT_LT(loss, 0.02); });
}

}  // namespace
}  // namespace tallymesh::attack
