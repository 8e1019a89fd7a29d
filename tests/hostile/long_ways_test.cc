// Ways that have more routers than a route header can hold.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

// From r0 to r129.
Sketch cheap_chain() {
  std::vector<std::string> names;
  for (int at = 0; at < 130; ++at) names.push_back(nth("r", at));
  return Sketch().line(names, "cost: 1, delay_ms: 1");
}

scenario::Scenario with_a_stream(const Sketch& map) {
  return map.scenario(1, R"(
duration_s: 10
protocol: {k: 2, max_compromised: 2}
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: r0, to: r129, pps: 200}]})");
}

TEST(AStreamWhoseCheapestWayIsTooLong, TakesAShortOne) {
  const Outcome outcome = play(with_a_stream(cheap_chain().line({"r0", "far", "r129"}, "cost: 100, delay_ms: 5")));
  EXPECT_LT(outcome.loss_since(0), 0.02);
  EXPECT_THAT(outcome.events("alarm"), IsEmpty());
}

TEST(AStreamWhoseCheapestWayIsTooLong, ArrivesByOneThatJustFits) {
  sim::Simulation run(with_a_stream(cheap_chain().line({"r20", "r23"}, "cost: 100, delay_ms: 5")));
  run.run_until(5s);
  EXPECT_EQ(run.route_of_stream("acme").size(), wire::kMaxRoute);
  const Outcome outcome(run.finish());
  EXPECT_EQ(outcome.loss_since(0), 0);
  EXPECT_THAT(outcome.verdicts(), IsEmpty());
}

TEST(AStreamWhoseOnlyWayIsTooLong, RaisesOneAlarm) {
  const Outcome outcome = play(with_a_stream(cheap_chain()), kDelivery);
  const auto alarms = outcome.events("alarm");
  ASSERT_EQ(alarms.size(), 1);
  EXPECT_THAT(alarms[0].event.detail(), HasSubstr("way to r129 has over 128 routers"));
  known_bug("only-way-too-long", [&] { EXPECT_LT(outcome.loss_since(0), 0.02); });
}

TEST(AStreamWhoseShortWayKeepsFailing, RaisesTheAlarmAgainOnlyAfterAQuietMinute) {
  const Outcome outcome = play(cheap_chain().line({"r0", "far", "r129"}, "cost: 100, delay_ms: 5").scenario(1, R"(
duration_s: 90
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: r0, to: r129, pps: 20}]}
events:
  - {at_s: 3, cut: [[far, r129]], for_s: 2}
  - {at_s: 15, cut: [[far, r129]], for_s: 2}
  - {at_s: 85, cut: [[far, r129]], for_s: 2})"),
                               kDelivery);
  std::vector<int> seconds;
  for (const auto& [t, event] : outcome.events("alarm")) seconds.push_back(second_of(outcome, t));
  EXPECT_THAT(seconds, testing::ElementsAre(3, 85));
}

}  // namespace
}  // namespace tallymesh::attack
