#include "control/steer/stretches.h"

#include <gmock/gmock.h>

#include "control/steer/suspects.h"
#include "core/fluid_mesh.h"

namespace tallymesh::steer {
namespace {

audit::Incident placed(const Route& way, size_t hop, Instant when = {}) {
  return {.route = way, .suspects = {way[hop], way[hop + 1]}, .when = when, .hop = hop};
}

// For ways from 0 to 99, on a map whose ways all pass those routers.
Guess guess_for(const std::vector<audit::Incident>& latest_first, const Route& on_every_way = {}) {
  std::vector<Stretch> stretches;
  stretches.reserve(latest_first.size());
  for (const audit::Incident& incident : latest_first) stretches.emplace_back(incident);
  return explain(stretches,
                 [&](const Guess& guess) { return std::ranges::find_first_of(guess, on_every_way) == guess.end(); });
}

Guess routers(std::initializer_list<int> ids) {
  const Route all = route(ids);
  return {all.begin(), all.end()};
}

audit::Incident near(const Route& way, const Route& suspects, Instant when) {
  return {way, {suspects.begin(), suspects.end()}, "a trace ended there", when};
}

TEST(AGuess, IsTheOneRouterThatAllStretchesHold) {
  EXPECT_EQ(guess_for({placed(route({0, 1, 7, 99}), 1), placed(route({0, 7, 2, 99}), 1)}), routers({7}));
}

TEST(AGuess, HasAnotherRouterForAStretchThatSharesNone) {
  EXPECT_THAT(guess_for({placed(route({0, 1, 7, 99}), 1), placed(route({0, 2, 8, 99}), 1)}), testing::SizeIs(2));
}

TEST(AGuess, LeavesAWay) {
  EXPECT_EQ(guess_for({placed(route({0, 1, 7, 99}), 1), placed(route({0, 1, 8, 99}), 1)}, route({1})), routers({7, 8}));
}

TEST(AGuess, PassesOverAStretchThatEveryWayHas) {
  EXPECT_EQ(guess_for({placed(route({0, 1, 2, 99}), 1), placed(route({0, 1, 8, 99}), 1)}, route({1, 2})), routers({8}));
}

// 7 is a hub, and the only way round it has had an honest fault.
TEST(AGuess, KeepsToTheRouterThatExplainsMostThoughThatLeavesAStretchUnexplained) {
  std::vector<Stretch> stretches;
  for (const Route& way : {route({0, 1, 2, 99}), route({0, 3, 7, 99}), route({0, 7, 4, 99})})
    stretches.emplace_back(placed(way, 1));
  const auto leaves_a_way = [](const Guess& guess) {
    return !guess.contains(RouterId{7}) || !(guess.contains(RouterId{1}) || guess.contains(RouterId{2}));
  };
  EXPECT_EQ(explain(stretches, leaves_a_way), routers({7}));
}

TEST(AGuess, TurnsToAnEarlierRouterOnceThatExplainsSeveralDistantStretches) {
  std::vector<audit::Incident> incidents{placed(route({0, 7, 10, 11, 99}), 2)};
  EXPECT_EQ(guess_for(incidents), routers({11}));
  for (const int far : {20, 30}) incidents.push_back(placed(route({0, 7, far, far + 1, 99}), 2));
  EXPECT_EQ(guess_for(incidents), routers({7}));
}

TEST(AGuess, ExplainsManyLongStretchesThatShareNothing) {
  std::vector<audit::Incident> incidents;
  for (int first = 100; first < 3300; first += 100) {
    Route way{RouterId{0}};
    for (int at = first; at < first + 100; ++at) way.push_back(wire::router_id(at));
    way.push_back(RouterId{99});
    incidents.push_back({.route = way});
  }
  EXPECT_THAT(guess_for(incidents), testing::SizeIs(incidents.size()));
}

TEST(AGuess, IsNotSoughtWhileThereIsNoWayAtAll) {
  size_t asked = 0;
  const auto none = [&](const Guess&) { return ++asked == 0; };
  EXPECT_THAT(explain({Stretch(placed(route({0, 1, 7, 99}), 1))}, none), testing::IsEmpty());
  EXPECT_EQ(asked, 1);
}

TEST(TheStretches, MakeASuspectAgainOfARouterWhoseTroubleCameAgainBeforeARestart) {
  Suspects before;
  before.add({.route = route({0, 1, 7, 99}), .when = Instant(1h)});
  before.add({.route = route({0, 7, 2, 99}), .when = Instant(1h + 5s)});
  Suspects after;
  for (const audit::Incident& incident : before.incidents()) after.recall(incident);
  EXPECT_EQ(after.all(), routers({7}));
  EXPECT_EQ(before.all(), routers({7}));
}

TEST(TheStretches, AreKnownAgainAfterARestart) {
  Suspects before;
  before.add(placed(route({0, 1, 7, 99}), 1, Instant(1h)));
  before.add(placed(route({0, 7, 2, 99}), 1, Instant(1h + 1s)));
  Suspects after;
  for (const audit::Incident& incident : before.incidents()) after.recall(incident);
  EXPECT_TRUE(after.is_spoilt(route({0, 3, 1, 7, 99}), Instant(1h)));
  EXPECT_TRUE(after.is_spoilt(route({0, 7, 2, 3, 99}), Instant(1h)));
  EXPECT_FALSE(after.is_spoilt(route({0, 1, 2, 99}), Instant(1h)));
}

TEST(Steering, ALateTraceOfAnOldRouteMovesNothingOffAWayThatWorks) {
  FluidMesh mesh(
      {{0, 1, 100}, {1, 7, 100}, {7, 9, 100}, {0, 7, 100, 9}, {1, 2, 100}, {2, 3, 100}, {3, 9, 100}, {7, 2, 100, 9}});
  mesh.offer(0, 9, 10);
  mesh.steering(0).on_suspicion({route({0, 7, 9}), {}, "reports went missing", mesh.now()});
  mesh.run(10s);
  ASSERT_EQ(mesh.share_through(0, 9, 7), 0);
  mesh.steering(0).on_suspicion(near(route({0, 1, 7, 2, 3, 9}), route({1, 7, 2, 3}), mesh.now() - 10s));
  for (int second = 0; second < 60; ++second, mesh.run(1s)) ASSERT_EQ(mesh.share_through(0, 9, 7), 0) << second;
}

TEST(Steering, TrafficLeavesALastResortForASuspectWhoseTroubleWentOnOnlyWhenCopiesPass) {
  for (const double dropped : {0.0, 0.05}) {
    FluidMesh mesh({{0, 1, 100}, {1, 9, 100}, {0, 2, 100}, {2, 9, 100}});
    mesh.declare(verdict::Verdict::kLossy, route({9, 2, 0}));
    mesh.conduct[1].dropped = dropped;
    mesh.offer(0, 9, 10);
    for (int strike = 0; strike < 2; ++strike, mesh.run(limits::kStrikeSpacing))
      mesh.steering(0).on_suspicion(near(route({0, 1, 9}), route({1}), mesh.now()));
    for (int second = 0; second < (dropped > 0 ? 300 : 20); ++second, mesh.run(1s))
      ASSERT_EQ(mesh.share_through(0, 9, 1), 0) << second;
    mesh.run(40s);
    EXPECT_NEAR(mesh.share_through(0, 9, 1), dropped > 0 ? 0 : 1, 1e-6);
  }
}

}  // namespace
}  // namespace tallymesh::steer
