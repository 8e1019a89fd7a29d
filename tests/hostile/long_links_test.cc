// Sound links whose round trip is far longer than a session first assumes, and single faults on them.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

using testing::IsEmpty;

// A stream crosses the long link from a to b, and goes on to z.
scenario::Scenario over_a_link_of(int delay_ms, int pps, const std::string& events = "") {
  constexpr auto kRest = R"(
duration_s: 30
protocol: {{k: 1, max_compromised: 1}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, from: a, to: z, pps: {}, start_s: 2}}]}}
events: [{}])";
  return Sketch()
      .line({"a", "b"}, fmt::format("cost: 1, delay_ms: {}, capacity_mbps: 100", delay_ms))
      .line({"b", "z"})
      .scenario(1, fmt::format(kRest, pps, events));
}

pb::Neighbor long_link_in(sim::Simulation& run) { return run.router("a")->status(Router::Detail::kBrief).neighbors(0); }

TEST(ASatelliteLink, IsMeasuredStaysUpAndLosesNothing) {
  for (const int delay_ms : {280, 350, 600}) {
    SCOPED_TRACE(delay_ms);
    sim::Simulation run(over_a_link_of(delay_ms, 100));
    run.run_until(2s);
    const uint64_t repairs = long_link_in(run).datagrams_repaired();  // before the session's first ACK
    run.run_until(25s);
    EXPECT_NEAR(long_link_in(run).rtt_ms(), 2 * delay_ms, 20);
    EXPECT_EQ(long_link_in(run).datagrams_repaired(), repairs);
    const Outcome outcome(run.finish());
    EXPECT_EQ(outcome.failures_of_correct_links(), 0);
    EXPECT_EQ(loss_between(outcome, 0, 28), 0);
    EXPECT_THAT(outcome.verdicts(), IsEmpty());
  }
}

TEST(AQuietLinkThatMovesToALongerWay, IsMeasuredAnewAndThenRepairsNothing) {
  for (const int delay_ms : {40, 110}) {
    SCOPED_TRACE(delay_ms);
    sim::Simulation run(
        over_a_link_of(3, 2, fmt::format("{{at_s: 6, impair: {{links: [[a, b]], delay_ms: {}}}}}", delay_ms)));
    run.run_until(14s);
    EXPECT_NEAR(long_link_in(run).rtt_ms(), 2 * delay_ms, 20);
    const uint64_t repairs = long_link_in(run).datagrams_repaired();
    run.run_until(28s);
    EXPECT_EQ(long_link_in(run).datagrams_repaired(), repairs);
  }
}

// Whether it shows depends on the cut's place among the account's ticks, so this tries the whole of one.
std::set<std::string> verdicts_after_one_cut(int delay_ms) {
  std::set<std::string> verdicts;
  for (int step = 0; step < 10; ++step) {
    const double at_s = 8 + step * seconds(limits::kAccountTick) / 10;
    const std::string cut = fmt::format("{{at_s: {}, cut: [[a, b]], one_way: true, for_s: 4}}", at_s);
    verdicts.merge(play(over_a_link_of(delay_ms, 200, cut), kNoGroundlessVerdict).verdicts());
  }
  return verdicts;
}

TEST(OneCutOfOneWayOfALongLink, GivesNoVerdict) {
  for (const int delay_ms : {110, 140, 200}) EXPECT_THAT(verdicts_after_one_cut(delay_ms), IsEmpty()) << delay_ms;
}

TEST(AShortCutOfOneWayOfALongLink, DoesNotFailIt) {
  const Outcome outcome = play(over_a_link_of(100, 200, "{at_s: 8, cut: [[a, b]], one_way: true, for_s: 0.6}"));
  EXPECT_THAT(outcome.verdicts(), IsEmpty());
  EXPECT_EQ(loss_between(outcome, 10, 28), 0);
  known_bug("short-cut-fails-a-long-link", [&] { EXPECT_EQ(outcome.failures_of_correct_links(), 0); });
}

TEST(OneCutOfOneWayOfASatelliteLink, GivesNoVerdict) {
  for (const int delay_ms : {250, 300, 350, 450, 550})
    EXPECT_THAT(verdicts_after_one_cut(delay_ms), IsEmpty()) << delay_ms;
}

// The next session must not give its first datagrams up before their ACKs can come.
TEST(OneCutOfOneWayOfALinkOf700Ms, GivesNoVerdict) {
  const scenario::Scenario scenario = over_a_link_of(700, 200, "{at_s: 8, cut: [[a, b]], one_way: true, for_s: 4}");
  const Outcome outcome(sim::Simulation(scenario).finish());
  EXPECT_THAT(outcome.verdicts(), IsEmpty());
  for (const int delay_ms : {600, 650, 700}) EXPECT_THAT(verdicts_after_one_cut(delay_ms), IsEmpty()) << delay_ms;
}

// The news has to travel back to the judge, and the packets that are lost left it as much earlier.
TEST(OnePauseAtTheEndOfFourLongLinks, GivesNoVerdict) {
  constexpr auto kRest = R"(
duration_s: 30
protocol: {{k: 3, max_compromised: 3}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, from: a, to: z, pps: 200, start_s: 2}}]}}
events: [{{at_s: {}, pause: [z], for_s: 4}}])";
  Sketch map;
  map.line({"a", "b", "c", "d", "z"}, "cost: 1, delay_ms: 140, capacity_mbps: 100");
  std::set<std::string> verdicts;
  for (int step = 0; step < 10 && verdicts.empty(); ++step) {
    const double at_s = 8 + step * seconds(limits::kAccountTick) / 10;
    verdicts = play(map.scenario(1, fmt::format(kRest, at_s)), kNoGroundlessVerdict).verdicts();
  }
  EXPECT_THAT(verdicts, IsEmpty());
}

}  // namespace
}  // namespace tallymesh::attack
