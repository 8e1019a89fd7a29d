// Whose time a mesh takes when hosts boot with wrong clocks, and how it finds the true one again.
#include "hostile/open_bugs.h"
#include "hostile/sealing.h"

namespace tallymesh::attack {
namespace {

constexpr std::string_view kCoreAndEdges = "pqrabcdez";

// A core of p, q and r, each with two edges. Times are in seconds.
class NineClocks {
 public:
  explicit NineClocks(const std::vector<std::string>& events, const sim::Options& options = {}, int lasts = 120)
      : run(scenario_of(events, lasts), after_seals(options)) {
    run.run_until(1s);
    start_ = status('a').mesh_time() - 1;
  }

  static std::string reboot(std::string_view routers, int at, int error, int ntp_after, int off = 1) {
    return fmt::format(
        "{{at_s: {1}, clock_step: {{routers: [{0}], by_ms: {2}000}}, for_s: {3}}}, "
        "{{at_s: {1}, crash: [{0}], for_s: {4}, reboot: true}}",
        fmt::join(routers, ", "), at, error, ntp_after, off);
  }
  static std::string shift(std::string_view hosts, int at, int by) {
    return fmt::format("{{at_s: {}, clock_step: {{routers: [{}], by_ms: {}000}}}}", at, fmt::join(hosts, ", "), by);
  }
  pb::Status status(char router) { return run.router(std::string(1, router))->status(Router::Detail::kBrief); }
  std::string routers_that(const std::function<bool(const pb::Status&)>& test) {
    std::string all;
    std::ranges::copy_if(kCoreAndEdges, std::back_inserter(all), [&](char router) { return test(status(router)); });
    return all;
  }
  std::string on_time() {
    return routers_that([&](const auto& one) { return std::abs(one.mesh_time() - start_ - seconds(run.now())) < 1; });
  }
  void resume(std::string_view routers) {
    for (const char router : routers) EXPECT_EQ(run.router(std::string(1, router))->resume(false), "") << router;
  }
  // Lets the rest of a seal's wait pass.
  std::string routers_that_go_on_to_seal() {
    run.run_until(run.now() + scenario::kTimeToSeal);
    return routers_that([](const auto& one) { return has_a_fresh_seal(one); });
  }
  // Ends the run.
  std::string routers_that_said(std::string_view words) {
    std::string all;
    for (const auto& [router, events] : run.finish().events) {
      const auto has_them = [&](const auto& row) { return row.event.detail().find(words) != std::string::npos; };
      if (std::ranges::any_of(events, has_them)) all += router;
    }
    return all;
  }

  sim::Simulation run;

 private:
  static sim::Options after_seals(sim::Options options) {
    options.begins_with_seals = true;
    return options;
  }
  static scenario::Scenario scenario_of(const std::vector<std::string>& events, int lasts) {
    Sketch map;
    map.line({"p", "q", "r", "p"}).line({"a", "p", "b"}).line({"c", "q", "d"}).line({"e", "r", "z"});
    return map.scenario(1, fmt::format("duration_s: {}\nprotocol: {{k: 1, max_compromised: 2}}\n"
                                       "traffic: {{pps_per_router: 0}}\nevents: [{}]",
                                       lasts, fmt::join(events, ", ")));
  }

  double start_ = 0;
};

class HostsThatBootWithAWrongTime : public testing::TestWithParam<int> {};

TEST_P(HostsThatBootWithAWrongTime, DoNotMoveEdgesThatHaveRunOn) {
  NineClocks mesh({NineClocks::reboot("pqr", 10, GetParam(), 100, 3), "{at_s: 10, partition: [p, q, r], for_s: 5}"});
  mesh.run.run_until(25s);
  EXPECT_EQ(mesh.on_time(), kCoreAndEdges);
  EXPECT_EQ(mesh.routers_that_said("its clock was stepped"), "pqr");
}

TEST_P(HostsThatBootWithAWrongTime, DoNotMoveThemInAMeshWithoutNtp) {
  NineClocks mesh({"{at_s: 5, clock_step: {routers: [a, b, c, d, e, z], by_ms: 1}}",
                   "{at_s: 5, crash: [a, b, c, d, e, z], for_s: 1}", NineClocks::reboot("pqr", 25, GetParam(), 90, 3),
                   "{at_s: 25, partition: [p, q, r], for_s: 5}"});
  mesh.run.run_until(40s);
  EXPECT_EQ(mesh.on_time(), kCoreAndEdges);
  EXPECT_EQ(mesh.routers_that_said("its clock was stepped"), "pqr");
}

TEST_P(HostsThatBootWithAWrongTime, DoNotMoveSynchronisedOnesThatStartAfterOneOfThem) {
  std::vector events{NineClocks::reboot("p", 10, GetParam(), 100)};
  for (size_t place = 1; place < kCoreAndEdges.size(); ++place)
    events.push_back(
        fmt::format("{{at_s: 10, crash: [{}], for_s: {}, reboot: true}}", kCoreAndEdges[place], place + 1));
  NineClocks mesh(events);
  mesh.run.run_until(25s);
  EXPECT_EQ(mesh.on_time(), kCoreAndEdges);
  EXPECT_EQ(mesh.routers_that_said("its clock was stepped"), "p");
}

TEST_P(HostsThatBootWithAWrongTime, FindTheTrueOneWithinAMinuteOfNtpAtAllOrAtMoreThanF) {
  for (const int at_the_rest_after : {8, 100}) {
    NineClocks mesh({NineClocks::reboot("ace", 10, GetParam(), 8),
                     NineClocks::reboot("pqrbdz", 10, GetParam(), at_the_rest_after)});
    mesh.run.run_until(78s);
    EXPECT_EQ(mesh.on_time(), kCoreAndEdges);
    EXPECT_EQ(mesh.routers_that_go_on_to_seal(), kCoreAndEdges);
  }
}

TEST_P(HostsThatBootWithAWrongTime, AreNotMovedByTheWordOfFHostsWhichRaiseTheAlarm) {
  NineClocks mesh({NineClocks::reboot("ap", 10, GetParam(), 8), NineClocks::reboot("qrbcdez", 10, GetParam(), 200)});
  mesh.run.run_until(78s);
  EXPECT_EQ(mesh.on_time(), "");
  EXPECT_EQ(mesh.routers_that([](const auto& one) { return one.ahead_of_host_s() != 0; }), "pa");
  EXPECT_EQ(mesh.routers_that_said("from this host's synchronised clock"), "ap");
}

INSTANTIATE_TEST_SUITE_P(BySeconds, HostsThatBootWithAWrongTime, testing::Values(-86'400, -3600, -4, 4, 3600, 86'400));

constexpr std::string_view kStepped = "its clock was stepped";

TEST(HostsWhoseTimeServersDiffer, MoveTheMeshOnceIfMostAgreeWhereverTheRestAre) {
  for (const char* most : {"abcdez", "abcde", "pqrab", "pcdez"}) {
    NineClocks mesh({NineClocks::shift(most, 10, 10)}, {.has_wrong_time_servers = true});
    for (Duration until = 45s; until < 120s; until += 1s) {
      mesh.run.run_until(until);
      ASSERT_EQ(mesh.on_time(), "") << most;
    }
    EXPECT_EQ(mesh.routers_that_said("it keeps failing"), "") << most;
  }
}

class AMeshThatStepsToItsHostsTime : public testing::TestWithParam<int> {
 protected:
  // The host of d keeps the old time.
  sim::Simulation& start(const std::string& more_events = "") {
    Sketch map;
    map.line({"a", "b", "c", "d"}, "cost: 1, delay_ms: 20").line({"a", "e", "d"}, "cost: 9, delay_ms: 20");
    scenario::Scenario scenario = map.scenario(1, R"(
duration_s: 100
protocol: {k: 1, max_compromised: 1}
traffic: {pps_per_router: 0, streams: [{name: acme, from: a, to: d, pps: 100}]}
events: [{at_s: 10, clock_step: {routers: [a, b, c, e], by_ms: 1}}, )" +
                                                      more_events + "]");
    std::ranges::find(scenario.events, scenario::Event::Kind::kClockStep, &scenario::Event::kind)->step =
        GetParam() * 1s;
    return run_.emplace(scenario, sim::Options{.has_wrong_time_servers = true});
  }

 private:
  std::optional<sim::Simulation> run_;
};

TEST_P(AMeshThatStepsToItsHostsTime, LosesNoPacket) {
  sim::Simulation& run = start();
  const auto time = [&] { return run.router("d")->status(Router::Detail::kBrief).mesh_time(); };
  const double began = time();
  run.run_until(70s);
  EXPECT_NEAR(time() - began, 70 + GetParam(), 1);
  const Outcome outcome(run.finish());
  EXPECT_EQ(outcome.loss_since(0), 0);
  EXPECT_EQ(outcome.events("link_down").size(), 0);
  EXPECT_THAT(outcome.verdicts(), testing::IsEmpty());
}

TEST_P(AMeshThatStepsToItsHostsTime, StillBlamesADropper) {
  const Outcome outcome(start("{at_s: 50, attack: {routers: [b], action: drop, rate: 0.05}}").finish());
  EXPECT_LT(excluded_at(outcome, "a", "b", {"a", "b", "c"}), 55);
  EXPECT_THAT(sound_exclusions(outcome), testing::IsEmpty());
}

TEST_P(AMeshThatStepsToItsHostsTime, TakesBackRoutersThatRestartWithOrWithoutTheirDisks) {
  const Outcome outcome(start("{at_s: 50, crash: [a, b, c], for_s: 1}, {at_s: 70, crash: [e], for_s: 1, disk: empty}, "
                              "{at_s: 75, crash: [b]}")
                            .finish());
  EXPECT_EQ(loss_between(outcome, 54, 74), 0);
  EXPECT_EQ(outcome.loss_since(77), 0);
  for (const auto& [router, events] : outcome.records().events) {
    for (const auto& [t, event] : events) {
      const bool is_due = router == "d" && event.detail().find("of this host bears out") != std::string::npos;
      EXPECT_TRUE(event.event() != "alarm" || second_of(outcome, t) < 50 || is_due) << router << ": " << event.detail();
    }
  }
  known_bug("operators-word", [&] {
    for (const auto& [t, event] : outcome.events("alarm")) EXPECT_LT(second_of(outcome, t), 50) << event.detail();
  });
}

INSTANTIATE_TEST_SUITE_P(BySeconds, AMeshThatStepsToItsHostsTime, testing::Values(-900'000'000, -4, 4, 3600));

TEST(HostsWhoseTimeServersDiffer, MoveNobodyIfNoOtherTimeHasMoreOfThemThanTheMeshs) {
  NineClocks mesh({NineClocks::shift("pa", 10, 10), NineClocks::shift("qc", 10, -20), NineClocks::shift("re", 10, 30)},
                  {.has_wrong_time_servers = true});
  EXPECT_EQ(mesh.routers_that_said(kStepped), "");
}

TEST(HostsWhoseTimeServersDiffer, MoveTheMeshOnceTheyHaveComeToAgree) {
  NineClocks mesh(
      {NineClocks::shift("pab", 10, 10), NineClocks::shift("qcd", 10, 30), NineClocks::shift("qc", 50, -20)},
      {.has_wrong_time_servers = true});
  EXPECT_EQ(mesh.routers_that_said("to its host's"), "abcpq");
}

// Each step doubles the rest before the next.
TEST(HostsWhoseTimeServersKeepJumping, AreFollowedAsSoonAsTheirAlarmSaysAndNoSooner) {
  std::vector<std::string> events;
  for (const int at : {10, 45, 85, 145, 245}) events.push_back(NineClocks::shift(kCoreAndEdges, at, 100));
  NineClocks mesh(events, {.has_wrong_time_servers = true}, 480);
  std::vector<double> waits;
  double alarmed_at = 0;
  int promised_s = 0;
  const scenario::Records records = mesh.run.finish();
  for (const auto& [t, event] : records.events.at("a")) {
    if (const size_t words = event.detail().find("It asks the mesh to step "); words != std::string::npos) {
      alarmed_at = t;
      promised_s = std::atoi(event.detail().c_str() + event.detail().find_first_of("0123456789,", words));
    } else if (event.detail().find(kStepped) != std::string::npos) {
      EXPECT_THAT(waits.emplace_back(t - alarmed_at) - promised_s, testing::AllOf(testing::Gt(0), testing::Lt(60)));
    }
  }
  ASSERT_EQ(waits.size(), 5);
  EXPECT_GT(waits.back(), 60);
}

TEST(ACoreThatRebootsWithAWrongTimeServer, DoesNotMoveItsEdges) {
  NineClocks mesh({NineClocks::reboot("pqr", 10, 3600, 200, 3), "{at_s: 10, partition: [p, q, r], for_s: 5}"},
                  {.has_wrong_time_servers = true});
  mesh.run.run_until(55s);
  EXPECT_EQ(mesh.on_time(), kCoreAndEdges);
  EXPECT_EQ(mesh.routers_that_said(kStepped), "pqr");
}

TEST(TheOnlyRouterThatKnowsTheTime, IsNotMovedByThoseThatGuess) {
  NineClocks mesh({NineClocks::reboot("pqrbcdez", 10, 3600, 100, 3), "{at_s: 10, partition: [a], for_s: 6}"});
  mesh.run.run_until(30s);
  const std::string on_time = mesh.on_time();
  known_bug("few-know-the-time", [&] { EXPECT_EQ(on_time, kCoreAndEdges); });
}

TEST(TheOnlyRouterThatKnowsTheTime, SetsAnyNumberRightWhoseDisksRefuteTheirClocks) {
  NineClocks mesh({NineClocks::reboot("pqrbcdez", 10, -3600, 100, 3), "{at_s: 10, partition: [a], for_s: 6}"});
  mesh.run.run_until(30s);
  EXPECT_EQ(mesh.on_time(), kCoreAndEdges);
  EXPECT_EQ(mesh.routers_that_said(kStepped), "bcdepqrz");
}

bool is_sealing(const pb::Status& one) { return one.seals_from() > 0 || has_a_fresh_seal(one); }

// Only a has run on, and it gives the others its history.
TEST(AMeshWhoseTimeIsAGuess, SealsNothingUntilItIsResumed) {
  NineClocks mesh({NineClocks::reboot("pqrbcdez", 10, 30, 200, 3), "{at_s: 10, partition: [a], for_s: 6}"});
  mesh.run.run_until(45s);
  EXPECT_EQ(mesh.routers_that(is_sealing), "");
  mesh.resume(kCoreAndEdges);
  mesh.run.run_until(55s);
  EXPECT_EQ(mesh.routers_that_go_on_to_seal(), kCoreAndEdges);
  EXPECT_EQ(mesh.routers_that_said("no synchronised clock of this host bears out"), "abcdepqrz");
}

// Before its first seal is on its disk. No host's clock is synchronised after those reboots.
TEST(TheOperatorsWordOnTheTime, OutlastsARestartAtOnceButNoReboot) {
  NineClocks mesh({NineClocks::reboot("pqrabcdez", 10, 30, 200, 3), "{at_s: 31, crash: [z], for_s: 1}",
                   "{at_s: 31, crash: [e], for_s: 1, reboot: true}", "{at_s: 40, crash: [e, z], for_s: 1}"});
  mesh.run.run_until(30s);
  mesh.resume(kCoreAndEdges);
  for (const Duration until : {39s, 50s}) {
    mesh.run.run_until(until);
    EXPECT_EQ(mesh.routers_that([](const auto& one) { return one.needs_resume_for_clock(); }), "e");
  }
}

// Most have lost the disks that would refute it.
TEST(AMeshWhoseTimeIsAGuess, SealsNothingIfThatIsBehindEither) {
  NineClocks mesh({NineClocks::reboot("z", 10, -3600, 200, 3),
                   "{at_s: 10, clock_step: {routers: [p, q, r, b, c, d, e], by_ms: -3600000}}",
                   "{at_s: 10, crash: [p, q, r, b, c, d, e], for_s: 3, disk: empty}",
                   "{at_s: 10, partition: [a], for_s: 6}", "{at_s: 30, crash: [z], for_s: 1}"});
  mesh.run.run_until(45s);
  EXPECT_EQ(mesh.routers_that(is_sealing), "");
  mesh.resume(kCoreAndEdges);
  mesh.run.run_until(55s);
  EXPECT_EQ(mesh.routers_that_go_on_to_seal(), kCoreAndEdges);
}

TEST(AMeshWhoseTimeIsAGuess, SealsNothingForARouterThatWasResumedBeforeItTookThatTime) {
  NineClocks mesh({NineClocks::reboot("pqrbcdez", 10, 3600, 200, 3), NineClocks::reboot("a", 10, 30, 200),
                   "{at_s: 10, partition: [a], for_s: 10}"});
  mesh.run.run_until(15s);
  ASSERT_EQ(mesh.run.router("a")->resume(true), "");
  mesh.run.run_until(45s);
  ASSERT_GT(mesh.status('a').mesh_time(), mesh.status('z').mesh_time() - 1);
  EXPECT_EQ(mesh.routers_that(is_sealing), "");
}

// By those clocks the last seals came after the reboot.
TEST(AMeshWhoseTimeIsAGuess, SealsNothingIfThatIsALittleBehindAndARouterRestarts) {
  NineClocks mesh({NineClocks::reboot("pqrbcdez", 40, -25, 200, 3), "{at_s: 40, partition: [a], for_s: 6}",
                   "{at_s: 80, crash: [z], for_s: 1}"});
  for (const Duration until : {79s, 100s}) {
    mesh.run.run_until(until);
    EXPECT_EQ(mesh.routers_that(is_sealing), "");
  }
}

class AMeshWhoseDisksRefuteItsClocks : public testing::Test {
 protected:
  // These boot a day ahead behind a cut, and some are resumed with that time. The others cannot tell those from liars.
  NineClocks& a_minute_with(std::string_view ahead, std::string_view resumed, const std::string& more_events = "") {
    std::string behind;
    std::ranges::copy_if(kCoreAndEdges, std::back_inserter(behind),
                         [&](char one) { return ahead.find(one) == std::string_view::npos; });
    mesh_.emplace(
        std::vector{NineClocks::reboot(behind, 10, -3600, 200, 3), NineClocks::reboot(ahead, 10, 86'400, 200),
                    fmt::format("{{at_s: 10, partition: [{}], for_s: 15}}, {}", fmt::join(ahead, ", "), more_events)});
    began_ = mesh_->status('z').mesh_time();
    mesh_->run.run_until(20s);
    for (const char router : resumed) EXPECT_EQ(mesh_->run.router(std::string(1, router))->resume(true), "");
    mesh_->run.run_until(60s);
    return *mesh_;
  }
  std::string those_that_sealed_ahead() {
    return mesh_->routers_that(
        [&](const auto& one) { return std::max(one.sealed_epoch(), one.seals_from()) >= began_ + 60; });
  }

 private:
  std::optional<NineClocks> mesh_;
  double began_ = 0;
};

TEST_F(AMeshWhoseDisksRefuteItsClocks, SealsNoFutureEpochOnTheWordOfFRouters) {
  NineClocks& mesh = a_minute_with("ap", "ap");
  EXPECT_EQ(those_that_sealed_ahead(), "pa");
  mesh.resume("q");
  mesh.run.run_until(70s);
  EXPECT_EQ(mesh.routers_that(is_sealing), "pqa") << "nor on that of more";
  EXPECT_EQ(mesh.routers_that_go_on_to_seal(), "pqa");
}

TEST_F(AMeshWhoseDisksRefuteItsClocks, SealsNoFutureEpochOnTheWordOfOneWhoseTimeFHostsShare) {
  a_minute_with("abp", "a");
  EXPECT_EQ(those_that_sealed_ahead(), "a");
}

TEST_F(AMeshWhoseDisksRefuteItsClocks, NorDoesItOnceThoseHostsHaveRestarted) {
  NineClocks& mesh = a_minute_with("abp", "a", "{at_s: 40, crash: [b, p], for_s: 1}");
  mesh.run.run_until(80s);
  EXPECT_EQ(those_that_sealed_ahead(), "a");
}

TEST_F(AMeshWhoseDisksRefuteItsClocks, SealsNoFutureEpochOnTheWordOfOneWhoseTimeMostHostsShare) {
  a_minute_with("abcpq", "a");
  EXPECT_EQ(those_that_sealed_ahead(), "a");
}

// The mesh was once resumed a day ahead. After a power cut, a claims a time among those seals, and then the one
// after them. It and p are no more than f.
TEST(AMeshThatHasSealedInTheFuture, IsNotLuredPastThoseSealsByOneRouter) {
  NineClocks mesh({NineClocks::reboot(kCoreAndEdges, 10, 86'400, 190),
                   NineClocks::reboot("qrbcdez", 260, -3600, 200, 3), NineClocks::shift("ap", 260, 86'400 - 240),
                   "{at_s: 260, crash: [a, p], for_s: 1, disk: empty}", "{at_s: 260, partition: [a, p], for_s: 6}"},
                  {}, 340);
  mesh.run.run_until(20s);
  mesh.resume(kCoreAndEdges);
  for (const Duration at : {265s, 280s}) {
    mesh.run.run_until(at);
    ASSERT_EQ(mesh.run.router("a")->resume(true), "");
  }
  mesh.run.run_until(335s);
  EXPECT_THAT(mesh.routers_that_go_on_to_seal(), testing::AnyOf("a", "pa"));
  EXPECT_EQ(mesh.routers_that_said("past seconds that the mesh has sealed"), "abcdepqrz");
}

// c has failed its links once. It and d then follow the other four, one a moment before the other.
TEST(ANeighbourThatStepsFirst, MakesNoLinkUnstable) {
  Sketch map;
  map.line({"a", "b", "c", "d"}).line({"c", "e", "z", "a"}).line({"z", "b", "e"});
  map.line({"d", "e"}, "cost: 10, delay_ms: 100");
  for (int seed = 1; seed <= 10; ++seed) {
    const Outcome outcome = play(map.scenario(seed, R"(
duration_s: 45
protocol: {k: 1, max_compromised: 3}
traffic: {pps_per_router: 0}
events: [{at_s: 2, cut: [[c, d]], for_s: 3}, {at_s: 25, clock_step: {routers: [a, b, e, z], by_ms: -15000}},
         {at_s: 25, crash: [a, b, e, z], for_s: 1.5}, {at_s: 25, partition: [c, d], for_s: 5}])"));
    EXPECT_THAT(outcome.verdicts(), testing::Not(testing::Contains("unstable:c:d"))) << seed;
  }
}

TEST(AnIngressThatBootsDaysAheadBehindACut, StillKnowsWhoWasHurt) {
  Sketch map;
  map.line({"i", "a", "b", "x", "c", "z"}).line({"a", "d", "e", "z"}, "cost: 20, delay_ms: 2");
  scenario::Scenario scenario = map.scenario(1, R"(
duration_s: 60
protocol: {k: 1, max_compromised: 1}
traffic: {pps_per_router: 0, streams: [{name: acme, customer: acme, from: i, to: z, pps: 100}]}
events:
  - {at_s: 4, attack: {routers: [x], action: drop, rate: 0.2, cover: none}, for_s: 10}
  - {at_s: 30, partition: [i, a], for_s: 12}
  - {at_s: 30, clock_step: {routers: [i, a], by_ms: 1}, for_s: 9}
  - {at_s: 30, crash: [i, a], for_s: 1, reboot: true}
  - {at_s: 39, crash: [i, a], for_s: 1, reboot: true})");
  std::ranges::find(scenario.events, scenario::Event::Kind::kClockStep, &scenario::Event::kind)->step = 48h;
  sim::Simulation run(scenario);
  const auto dropped = [&] {
    const pb::Status status = run.router("i")->status(Router::Detail::kFull);
    return std::ranges::count_if(status.harm(), [](const pb::Harm& harm) { return harm.dropped() > 0; });
  };
  run.run_until(29s);
  ASSERT_GT(dropped(), 0);
  run.run_until(55s);
  EXPECT_GT(dropped(), 0);
}

}  // namespace
}  // namespace tallymesh::attack
