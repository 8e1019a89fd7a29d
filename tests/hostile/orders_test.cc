// The operator's orders reach every router, end when they say, and cannot be forged or played again.
#include "hostile/ordered_mesh.h"

namespace tallymesh::attack {
namespace {

// They give the link ten minutes.
constexpr const char* kThreeQuickCuts =
    "{at_s: 3, cut: [[x, c]], for_s: 2.5}, {at_s: 11, cut: [[x, c]], for_s: 2.5}, {at_s: 19, cut: [[x, c]], for_s: "
    "2.5}";

TEST(AnOrderToAvoid, MovesTrafficFromWhereverItIsHandedOverUntilItsEnd) {
  for (const std::vector<std::string>& subject : {std::vector<std::string>{"x"}, {"x", "c"}}) {
    OrderedMesh mesh;
    ASSERT_EQ(mesh.hand("z", mesh.avoid(subject, 10s)), "");
    EXPECT_FALSE(mesh.uses_x());
    EXPECT_NEAR(mesh.status("a").orders(0).remaining_s(), 9, 1);
    mesh.wait(11s);
    EXPECT_TRUE(mesh.uses_x());
    EXPECT_THAT(mesh.status("a").orders(), testing::IsEmpty());
  }
}

TEST(AnOrderToAvoid, LeavesTheOnlyWayInUse) {
  OrderedMesh mesh;
  ASSERT_EQ(mesh.hand("z", mesh.avoid({"b"}, 1h)), "");
  EXPECT_EQ(mesh.run.route_of_stream("acme"), mesh.map.route({"a", "b", "x", "c", "z"}));
}

TEST(AnOrderToAvoid, CutsNobodyOffThoughItNamesEveryRouterAndLinkOfEveryWay) {
  OrderedMesh mesh;
  const std::vector<std::vector<std::string>> subjects{{"a"},      {"b"},      {"x"},      {"y"},      {"c"},     {"z"},
                                                       {"a", "b"}, {"b", "x"}, {"x", "c"}, {"b", "y"}, {"c", "z"}};
  for (const auto& subject : subjects) ASSERT_EQ(mesh.hand("z", mesh.avoid(subject, 1h)), "");
  EXPECT_EQ(mesh.run.route_of_stream("acme"), mesh.map.route({"a", "b", "y", "c", "z"}));
}

TEST(AnOrderToAvoid, GivesWayWhileTheOtherWayIsCut) {
  OrderedMesh mesh("{at_s: 5, cut: [[y, c]], for_s: 3}");
  ASSERT_EQ(mesh.hand("z", mesh.avoid({"x"}, 1h)), "");
  ASSERT_FALSE(mesh.uses_x());
  mesh.wait(4s);
  EXPECT_TRUE(mesh.uses_x());
  mesh.wait(10s);
  EXPECT_FALSE(mesh.uses_x());
}

TEST(AnOrderToAvoid, HoldsThoughTheOtherWayHasFlapped) {
  OrderedMesh mesh(
      "{at_s: 5, cut: [[y, c]], for_s: 1.5}, {at_s: 11, cut: [[y, c]], for_s: 1.5}, "
      "{at_s: 17, cut: [[y, c]], for_s: 1.5}");
  ASSERT_EQ(mesh.hand("z", mesh.avoid({"x"}, 1h)), "");
  const uint32_t links = mesh.status("a").links_up();
  mesh.wait(15s);
  for (int second = 0; second < 60 && mesh.status("a").links_up() < links; ++second) mesh.wait(1s);
  for (int second = 0; second < 30; ++second) {
    mesh.wait(1s);
    ASSERT_FALSE(mesh.uses_x()) << second;
  }
}

TEST(AnOrderToAvoid, KeepsTheCopiesThatTestAnAccusedRouterAwayToo) {
  Sketch map;
  map.line({"a", "x", "z"}).line({"a", "b", "z"}, "cost: 50, delay_ms: 5").line({"x", "v", "z"});
  sim::Simulation run(map.scenario(1, R"(
duration_s: 20
protocol: {k: 1, max_compromised: 1}
traffic: {pps_per_router: 0, streams: [{name: acme, from: a, to: z, pps: 100}]}
events: [{at_s: 5, attack: {routers: [x], action: drop, rate: 0.1, cover: lie}}])"));
  run.run_until(2s);
  pb::Order order;
  order.set_kind(pb::Order::AVOID);
  order.add_names("v"), order.add_routers(number(map["v"]));
  order.set_issued_ms(static_cast<uint64_t>(1000 * run.router("a")->status(Router::Detail::kBrief).mesh_time()));
  order.set_lasts_s(3600);
  ASSERT_EQ(run.router("a")->submit_order(wire::sign(order, run.plan().operator_key())), "");
  run.run_until(15s);
  const pb::Status v = run.router("v")->status(Router::Detail::kBrief);
  ASSERT_THAT(v.exclusions(), testing::Not(testing::IsEmpty()));
  EXPECT_EQ(v.counters().packets_forwarded(), 0);
}

TEST(AnOrderToAvoid, OutlastsALostDiskAndARestartOfTheWholeMesh) {
  OrderedMesh mesh("{at_s: 5, crash: [a], for_s: 1, disk: empty}, {at_s: 15, crash: [a, b, x, y, c, z], for_s: 1}");
  ASSERT_EQ(mesh.hand("a", mesh.avoid({"x"}, 1h)), "");
  for (const Duration time : {14s, 30s}) {
    mesh.run.run_until(time);
    EXPECT_EQ(mesh.run.route_of_stream("acme"), mesh.map.route({"a", "b", "y", "c", "z"}));
  }
}

TEST(AnOrderThatWasReplaced, IsRefusedEvenAfterALostDisk) {
  OrderedMesh mesh("{at_s: 6, crash: [a], for_s: 1, disk: empty}");
  const pb::Signed old = mesh.avoid({"x"}, 1h);
  ASSERT_EQ(mesh.hand("z", old), "");
  ASSERT_EQ(mesh.hand("z", old), "") << "a second try is no replay";
  ASSERT_EQ(mesh.hand("z", mesh.avoid({"x"}, 0s)), "");
  mesh.wait(10s);
  EXPECT_THAT(mesh.hand("a", old), testing::HasSubstr("replaced"));
  EXPECT_TRUE(mesh.uses_x());
}

TEST(AnOrderThatWasReplaced, GivesWayWhenAPartitionHeals) {
  OrderedMesh mesh("{at_s: 3, partition: [a], for_s: 6}");
  const pb::Signed old = mesh.avoid({"x"}, 1h);
  mesh.wait(3s);
  ASSERT_EQ(mesh.hand("z", mesh.avoid({"x"}, 0s)), "");
  ASSERT_EQ(mesh.hand("a", old), "");
  mesh.wait(10s);
  EXPECT_TRUE(mesh.uses_x());
  for (const char* router : {"a", "z"}) EXPECT_THAT(mesh.status(router).orders(), testing::IsEmpty());
}

TEST(AnOrder, IsRefusedIfItIsForgedMisdatedOrEndless) {
  OrderedMesh mesh;
  const auto refusal = [&](Duration lasts, Duration ahead) {
    return mesh.hand("a", mesh.sign(mesh.order(pb::Order::AVOID, {"x"}, lasts, ahead)));
  };
  EXPECT_THAT(refusal(1h, 1h), testing::HasSubstr("ahead"));
  EXPECT_THAT(refusal(1h, -2h), testing::HasSubstr("ended"));
  EXPECT_THAT(refusal(31 * 24h, 0s), testing::HasSubstr("damaged"));
  EXPECT_THAT(mesh.hand("a", wire::sign(mesh.order(pb::Order::AVOID, {"x"}, 1h), crypto::SecretKey(crypto::Secret{7}))),
              testing::HasSubstr("not signed"));
  EXPECT_TRUE(mesh.uses_x());
}

TEST(AnOrderThatNeighborsFoundTooEarly, IsSentAgain) {
  OrderedMesh mesh("{at_s: 3, clock_step: {routers: [a], by_ms: 200}}, {at_s: 4, crash: [a], for_s: 0.5}");
  mesh.run.run_until(6s);
  ASSERT_EQ(mesh.hand("a", mesh.sign(mesh.order(pb::Order::AVOID, {"x"}, 1h, 59990ms))), "");
  ASSERT_EQ(mesh.status("z").orders_size(), 0);
  mesh.wait(35s);
  EXPECT_EQ(mesh.status("z").orders_size(), 1);
}

TEST(AnOrderToAvoid, IsObeyedFromTheFirstPacketByAnIngressThatBootsAnHourAhead) {
  OrderedMesh mesh("{at_s: 5, clock_step: {routers: [a], by_ms: 3600000}}, {at_s: 6, crash: [a], for_s: 0.5}");
  ASSERT_EQ(mesh.hand("a", mesh.avoid({"x"}, 10min)), "");
  for (mesh.run.run_until(6600ms); mesh.run.now() < 15s; mesh.wait(20ms)) ASSERT_FALSE(mesh.uses_x());
  EXPECT_EQ(mesh.run.route_of_stream("acme"), mesh.map.route({"a", "b", "y", "c", "z"}));
}

constexpr const char* kAllBootInThePast =
    "{at_s: 10, clock_step: {routers: [a, b, x, y, c, z], by_ms: -3600000}}, "
    "{at_s: 11, crash: [a, b, x, y, c, z], for_s: 1}";

TEST(AnOrderThatHasEnded, StaysSoWhenAllBootInThePast) {
  OrderedMesh mesh(kAllBootInThePast);
  ASSERT_EQ(mesh.hand("a", mesh.avoid({"x"}, 5s)), "");
  mesh.run.run_until(40s);
  EXPECT_EQ(mesh.status("a").orders_size(), 0);
}

TEST(AnOrderToAvoid, IsObeyedForItsLengthAgainWhenAllBootInThePastBeforeItsEnd) {
  OrderedMesh mesh(kAllBootInThePast);
  ASSERT_EQ(mesh.hand("a", mesh.avoid({"x"}, 50s)), "");
  mesh.run.run_until(40s);
  EXPECT_EQ(mesh.run.route_of_stream("acme"), mesh.map.route({"a", "b", "y", "c", "z"}));
  ASSERT_EQ(mesh.status("a").orders_size(), 1);
  EXPECT_NEAR(mesh.status("a").orders(0).remaining_s(), 22, 1);
  mesh.run.run_until(70s);
  EXPECT_EQ(mesh.status("a").orders_size(), 0);
  EXPECT_TRUE(mesh.uses_x());
}

TEST(APardon, EndsAVerdictWithoutBlameThatCameBetweenItsSigningAndItsArrival) {
  for (const std::string restart : {"", ", {at_s: 40.1, crash: [c], for_s: 0.5}"}) {
    OrderedMesh mesh(kThreeQuickCuts + restart);
    const MeshTime signed_at(static_cast<int64_t>(mesh.status("a").mesh_time()) * 1s);
    const pb::Signed pardon = mesh.run.plan().pardon(mesh.map["x"], 2, signed_at, {});
    mesh.run.run_until(40s);
    ASSERT_TRUE(mesh.is_unstable());
    ASSERT_EQ(mesh.run.router("c")->submit_pardon(pardon), "");
    mesh.run.run_until(80s);
    EXPECT_FALSE(mesh.is_unstable()) << restart;
  }
}

TEST(APardon, EndsAVerdictWithoutBlameHoweverSoonAfterItTheAuthorRestarts) {
  for (const double at_s : {40.2, 40.5, 40.8}) {
    OrderedMesh mesh(
        fmt::format("{}, {{at_s: 40, pardon: [x]}}, {{at_s: {}, crash: [c], for_s: 0.5}}", kThreeQuickCuts, at_s));
    mesh.run.run_until(39s);
    ASSERT_TRUE(mesh.is_unstable());
    mesh.run.run_until(80s);
    EXPECT_FALSE(mesh.is_unstable()) << at_s;
  }
}

TEST(AnOrderThatARouterHasSignedItself, IsRejectedByItsNeighbours) {
  RogueRun run("m2", Arena());
  run.act([](Scene& scene) {
    pb::Order order;
    order.add_routers(number(id("m4")));
    order.add_names("m4");
    order.set_issued_ms(scene.router.mesh_time().time_since_epoch() / 1ms);
    order.set_lasts_s(3600);
    pb::Control message;
    *message.mutable_order() = scene.gang.sign(order);
    scene.broadcast(message);
  });
  run.wait(1s);
  EXPECT_EQ(run.rejects("m1", "bad_signature"), 1);
  EXPECT_THAT(run.router("m1").status(Router::Detail::kBrief).orders(), testing::IsEmpty());
}

TEST(ALiar, ChangesNoAvoidByAMoveNorEndsItWithAnOrderThatIsDatedAhead) {
  RogueRun run("m2", Arena());
  const scenario::Plan plan(Arena().scenario());
  run.wait(2s);
  const auto signed_order = [&](Duration ahead, Duration lasts) {
    pb::Order order;
    order.add_routers(number(id("m4")));
    order.add_names("m4");
    order.set_issued_ms(1000 * (run.router("m1").status(Router::Detail::kBrief).mesh_time() + seconds(ahead)));
    order.set_lasts_s(lasts / 1s);
    return wire::sign(order, plan.operator_key());
  };
  const pb::Signed avoid = signed_order(-2min, 1h);  // too old for any router to be sure of its date
  ASSERT_EQ(run.router("m1").submit_order(avoid), "");
  run.wait(1s);
  for (const pb::Signed& order : {avoid, signed_order(1h, 0s)}) {
    for (const int moved_s : {-7200, -7200, -3600, 100, 0}) {
      pb::Control message;
      *message.mutable_order() = order;
      message.set_order_moved_s(moved_s);
      run.act([&](Scene& scene) { scene.broadcast(message); });
      const pb::Status status = run.router("m1").status(Router::Detail::kBrief);
      ASSERT_EQ(status.orders_size(), 1) << moved_s;
      EXPECT_NEAR(status.orders(0).remaining_s(), 3479, 3) << moved_s;
    }
  }
}

TEST(AVerdictWithoutBlame, ShowsItsTimeLeftAndNoRouterShowsMoreThanItsAuthor) {
  OrderedMesh mesh(kThreeQuickCuts);
  mesh.run.run_until(100s);
  const auto left_at = [&](const std::string& router) {
    const pb::Status status = mesh.status(router);
    const auto link = std::ranges::find(status.exclusions(), "unstable:x:c", &pb::Exclusion::id);
    return link == status.exclusions().end() ? 0 : link->remaining_s();
  };
  EXPECT_NEAR(left_at("x"), 600 - 80, 3);
  EXPECT_THAT(left_at("a"), testing::AllOf(testing::Gt(500), testing::Le(left_at("x") + 1)));
}

TEST(AVerdictWithoutBlame, HasNoTimeLeftOnceOneOfItsRoutersIsPardoned) {
  OrderedMesh mesh(fmt::format("{}, {{at_s: 25, pardon: [c]}}", kThreeQuickCuts));
  mesh.run.run_until(28s);
  for (const char* router : {"a", "x"}) {
    const pb::Status status = mesh.status(router);
    ASSERT_FALSE(status.exclusions().empty()) << router;
    for (const pb::Exclusion& one : status.exclusions()) EXPECT_EQ(one.remaining_s(), 0) << router << " " << one.id();
  }
  mesh.run.run_until(60s);
  EXPECT_FALSE(mesh.is_unstable());
}

TEST(AnOrderToClear, LiftsVerdictsWithoutBlameAndBringsTrafficPrimaryInFiveSeconds) {
  OrderedMesh mesh(kThreeQuickCuts);
  mesh.run.run_until(60s);
  ASSERT_EQ(mesh.hand("z", mesh.clear({"b", "y"})), "");
  mesh.wait(4s);
  ASSERT_FALSE(mesh.uses_x()) << "that was another link";
  ASSERT_EQ(mesh.hand("z", mesh.clear({"x", "c"})), "");
  mesh.wait(4s);
  EXPECT_THAT(mesh.status("a").exclusions(), testing::IsEmpty());
  EXPECT_TRUE(mesh.uses_x());
  EXPECT_TRUE(Outcome(mesh.run.finish()).passes_every_check_but({}));
}

TEST(AnOrderToClear, IsAsQuickWhenFurtherFailuresHaveLengthenedTheProbation) {
  OrderedMesh mesh(
      "{at_s: 3, cut: [[x, c]], for_s: 2.5}, {at_s: 20, cut: [[x, c]], for_s: 2.5}, "
      "{at_s: 28, cut: [[x, c]], for_s: 2.5}, {at_s: 36, cut: [[x, c]], for_s: 2.5}");
  mesh.run.run_until(25s);
  ASSERT_FALSE(mesh.status("a").exclusions().empty());
  mesh.run.run_until(60s);
  ASSERT_EQ(mesh.hand("z", mesh.clear({"x", "c"})), "");
  mesh.wait(4s);
  EXPECT_TRUE(mesh.uses_x());
  mesh.wait(25s);
  EXPECT_TRUE(mesh.uses_x());
}

TEST(AnOrderToClear, LiftsAVerdictThatIsSecondsOldAndNoNeighborObjects) {
  OrderedMesh mesh(kThreeQuickCuts);
  mesh.run.run_until(26s);
  ASSERT_FALSE(mesh.status("a").exclusions().empty());
  ASSERT_EQ(mesh.hand("z", mesh.clear({"x", "c"})), "");
  mesh.wait(4s);
  for (int second = 0; second < 40; ++second, mesh.wait(1s))
    ASSERT_THAT(mesh.status("a").exclusions(), testing::IsEmpty()) << second;
  EXPECT_TRUE(Outcome(mesh.run.finish()).passes_every_check_but({}));
}

// Neighbours then hold two versions of a slot that its author has forgotten, and would object to a third.
TEST(AnOrderToClear, GetsNoLinkCalledLossyIfTheAuthorsThenLoseTheirDisksAndJudgeAgain) {
  for (const std::string_view disk : {"empty", "old"}) {
    std::string events = fmt::format("{}, {{at_s: 29, crash: [x, c], for_s: 0.5, disk: {}}}", kThreeQuickCuts, disk);
    for (const int at_s : {31, 35, 39, 43}) events += fmt::format(", {{at_s: {}, cut: [[x, c]], for_s: 1}}", at_s);
    OrderedMesh mesh(events);
    mesh.run.run_until(26s);
    ASSERT_FALSE(mesh.status("a").exclusions().empty());
    ASSERT_EQ(mesh.hand("z", mesh.clear({"x", "c"})), "");
    mesh.run.run_until(28900ms);
    ASSERT_TRUE(mesh.status("a").exclusions().empty());
    mesh.run.run_until(48s);
    EXPECT_FALSE(mesh.status("a").exclusions().empty()) << "no verdict came within the first one's rest";
    for (; mesh.run.now() < 70s; mesh.wait(1s)) {
      const pb::Status status = mesh.status("a");
      for (const auto& exclusion : status.exclusions()) ASSERT_EQ(exclusion.verdict(), "unstable") << exclusion.id();
    }
    EXPECT_TRUE(Outcome(mesh.run.finish()).passes_every_check_but({})) << disk;
  }
}

TEST(AnOrderToClear, ForgivesNothingThatCameAfterItWasSigned) {
  OrderedMesh mesh(kThreeQuickCuts);
  const pb::Signed held_back = mesh.clear({"x"});
  mesh.run.run_until(60s);
  ASSERT_EQ(mesh.hand("x", held_back), "");
  mesh.wait(10s);
  EXPECT_FALSE(mesh.status("a").exclusions().empty());
  EXPECT_FALSE(mesh.uses_x());
}

TEST(AnOrderToClear, IsCarriedOutHoweverSoonAfterItTheAuthorsRestart) {
  for (const double at_s : {40.1, 40.6, 41.1}) {
    OrderedMesh mesh(fmt::format("{}, {{at_s: {}, crash: [x, c], for_s: 0.5}}", kThreeQuickCuts, at_s));
    mesh.run.run_until(40s);
    ASSERT_TRUE(mesh.is_unstable());
    ASSERT_EQ(mesh.hand("x", mesh.clear({"x", "c"})), "");
    mesh.wait(35s);
    EXPECT_FALSE(mesh.is_unstable()) << at_s;
  }
}

TEST(AnOrderToClear, GoesByItsDateWhateverDiskTheAuthorsComeBackWith) {
  for (const std::string_view disk : {"", ", disk: empty", ", disk: old"}) {
    for (const bool is_older : {true, false}) {
      OrderedMesh mesh(fmt::format("{}, {{at_s: 40, crash: [x, c], for_s: 0.5{}}}", kThreeQuickCuts, disk));
      if (!is_older) mesh.run.run_until(35s);
      const pb::Signed clear = mesh.clear({"x", "c"});
      mesh.run.run_until(50s);
      ASSERT_TRUE(mesh.is_unstable());
      ASSERT_EQ(mesh.hand("b", clear), "");
      mesh.wait(35s);
      EXPECT_EQ(mesh.is_unstable(), is_older) << disk;
    }
  }
}

TEST(AnOrderToClear, ThatIsDatedAheadLiftsNoLaterVerdictAfterARestart) {
  OrderedMesh mesh(fmt::format("{}, {{at_s: 30, crash: [x, c], for_s: 0.5}}", kThreeQuickCuts));
  ASSERT_EQ(mesh.hand("b", mesh.sign(mesh.order(pb::Order::CLEAR, {"x", "c"}, 10min, 55s))), "");
  mesh.run.run_until(70s);
  EXPECT_TRUE(mesh.is_unstable());
}

TEST(AnOrderToClear, IsCarriedOutThoughAnotherOrderFollowsAtOnce) {
  for (const std::string away :
       {"", ", {at_s: 39, crash: [x, c], for_s: 3}", ", {at_s: 40.2, crash: [x, c], for_s: 0.5}"}) {
    OrderedMesh mesh(kThreeQuickCuts + away);
    mesh.run.run_until(40s);
    ASSERT_TRUE(mesh.is_unstable());
    ASSERT_EQ(mesh.run.router("b")->submit_order(mesh.clear({"x", "c"})), "");
    ASSERT_EQ(mesh.hand("b", mesh.sign(mesh.order(pb::Order::AVOID, {"x", "c"}, 0s, 10ms))), "");
    mesh.wait(35s);
    EXPECT_FALSE(mesh.is_unstable()) << away;
  }
}

// Without the way by y, c hears of b's verdict only from b's summaries, as x passes on no record.
TEST(AnOrderToClear, IsNotUndoneByLossThatWasJudgedBeforeIt) {
  for (const std::string cut : {"", "{at_s: 1, cut: [[b, y]]}, "}) {
    for (Duration at = cut.empty() ? 35s : 29s; at < 40s; at += 700ms) {
      OrderedMesh mesh(cut + "{at_s: 10, for_s: 8, attack: {routers: [x], action: drop, rate: 0.2, cover: wire}}");
      mesh.run.run_until(at);
      ASSERT_GT(mesh.status("a").exclusions_size(), 0);
      const pb::Signed clear = mesh.clear({"x"});
      mesh.wait(1s);
      for (const char* router : {"b", "c"}) ASSERT_EQ(mesh.run.router(router)->submit_order(clear), "");
      mesh.wait(20s);
      for (const char* router : {"a", "z"}) EXPECT_EQ(mesh.status(router).exclusions_size(), 0) << cut << seconds(at);
    }
  }
}

TEST(AnOrderToClear, LetsNoDropperStay) {
  OrderedMesh mesh("{at_s: 6, attack: {routers: [x], action: drop, rate: 0.1, cover: wire}}");
  mesh.run.run_until(80s);
  ASSERT_EQ(mesh.hand("z", mesh.clear({"x"})), "");
  mesh.wait(2s);
  ASSERT_THAT(mesh.status("a").exclusions(), testing::IsEmpty());
  mesh.wait(60s);
  EXPECT_FALSE(mesh.status("a").exclusions().empty());
  EXPECT_FALSE(mesh.uses_x());
}

TEST(AnOrderToClear, NeverLiftsBlame) {
  OrderedMesh mesh("{at_s: 6, attack: {routers: [x], action: drop, rate: 0.1, cover: lie}, for_s: 10}");
  mesh.run.run_until(50s);
  const pb::Status before = mesh.status("a");
  ASSERT_THAT(before.exclusions(0).verdict(), testing::AnyOf("accused", "convicted"));
  ASSERT_EQ(mesh.hand("z", mesh.clear({"x"})), "");
  mesh.wait(35s);
  EXPECT_EQ(mesh.status("a").current_set(), before.current_set());
  EXPECT_FALSE(mesh.uses_x());
}

}  // namespace
}  // namespace tallymesh::attack
