// The query behind an operator's answer: who signs it, what they sign, and what a liar can make of it.
#include "hostile/row.h"
#include "hostile/sketch.h"

namespace tallymesh::attack {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

// a - b - c - d - e - g, with f = 2 and b compromised. z hangs off c.
class ASignedQuery : public testing::Test {
 protected:
  void start(const std::string& events = "") {
    map_.line({"a", "b", "c", "d", "e", "g"}).line({"z", "c"}, "cost: 50, delay_ms: 5");
    run_.emplace(map_.route({"b"}), map_.scenario(1, fmt::format("duration_s: 60\nprotocol: {{max_compromised: 2}}\n"
                                                                 "traffic: {{pps_per_router: 1}}\nevents: [{}]",
                                                                 events)));
    run_->wait(6s);
  }
  wire::QueryOutcome ask(const std::string& asker, const std::vector<std::string>& items = {}) {
    const uint64_t challenge = ++challenge_;
    EXPECT_EQ(run_->router(asker).signed_query(challenge, items), "");
    run_->wait(700ms);
    return run_->router(asker).query_outcome(challenge).value_or(wire::QueryOutcome());
  }
  std::vector<std::string> signers(const wire::QueryOutcome& result, const std::string& item = "") {
    const pb::Query query = wire::read_query(as_bytes(result.query)).value();
    const size_t place = std::ranges::find(query.items(), item) - query.items().begin();
    std::vector<std::string> names;
    for (const auto& answer : result.answers) {
      const wire::Certificate signer = wire::Certificate::read(answer.certificate).value();
      const pb::Holding says = wire::open_holding(answer.envelope, signer, as_bytes(result.query)).value();
      if (item.empty() || wire::holds(says, place)) names.push_back(signer.name);
    }
    return names;
  }
  pb::Control query_along(const std::vector<uint32_t>& route) {
    pb::Query query;
    query.add_challenges(++challenge_);
    pb::Control message;
    message.mutable_canvass()->mutable_route()->Add(route.begin(), route.end());
    message.mutable_canvass()->set_query(query.SerializeAsString());
    return message;
  }
  uint32_t id_of(const std::string& name) { return number(map_[name]); }
  void send_to_c(const pb::Control& message) {
    run_->act([&](Scene& scene) { scene.send(map_["c"], message); });
    run_->wait(100ms);
  }

  Sketch map_;
  std::optional<RogueRun> run_;
  uint64_t challenge_ = 0;
};

TEST_F(ASignedQuery, IsSignedByTheAskerAndTheTwoFNearest) {
  start();
  EXPECT_THAT(signers(ask("g")), ElementsAre("g", "e", "d", "c", "b"));
  EXPECT_THAT(signers(ask("c")), UnorderedElementsAre("c", "b", "d", "z", "a"));
}

TEST_F(ASignedQuery, HoldsARunOfVerdictsOnlyIfItHoldsEveryOne) {
  for (int leaf = 0; leaf < 34; ++leaf) map_.line({"hub", nth("leaf", leaf)});
  map_.line({"hub", "g"});
  start("{at_s: 3, crash: [hub], for_s: 2}, {at_s: 20, crash: [hub], for_s: 2}");
  run_->wait(24s);
  const pb::Status status = run_->router("g").status(Router::Detail::kBrief);
  ASSERT_GE(status.exclusions_size(), wire::kIdsInARun);
  std::vector<std::string_view> ids(wire::kIdsInARun);
  for (size_t place = 0; place < ids.size(); ++place) ids[place] = status.exclusions(static_cast<int>(place)).id();
  const std::string held = wire::run_item(ids);
  ids[20] = "unstable:c:d";
  const wire::QueryOutcome result = ask("g", {held, wire::run_item(ids), "run:"});
  EXPECT_EQ(signers(result, held).size(), 5);
  EXPECT_THAT(signers(result, wire::run_item(ids)), IsEmpty());
  EXPECT_THAT(signers(result, "run:"), IsEmpty());
}

TEST_F(ASignedQuery, SaysWhichLinksAreDown) {
  start("{at_s: 3, crash: [g]}");
  const wire::QueryOutcome result = ask("c", {"down:e:g", "down:c:d", "down:a:g", "down:e:nobody", "lossy:c:d", ""});
  EXPECT_EQ(signers(result, "down:e:g").size(), 5);
  for (const char* item : {"down:c:d", "down:a:g", "down:e:nobody", "lossy:c:d"})
    EXPECT_THAT(signers(result, item), IsEmpty()) << item;
}

TEST_F(ASignedQuery, AnswersEveryToolHoweverManyAskAtOnce) {
  start();
  for (uint64_t challenge = 1; challenge <= 500; ++challenge) {
    ASSERT_EQ(run_->router("g").signed_query(challenge, {"lossy:c:d"}), "");
    run_->wait(20ms);
    if (challenge <= 35) continue;
    ASSERT_EQ(signers(run_->router("g").query_outcome(challenge - 35).value()).size(), 5) << challenge;
  }
  EXPECT_EQ(run_->rejects("e", "over_budget"), 0);
}

TEST_F(ASignedQuery, RefusesAQueryThatIsTooLong) {
  start();
  EXPECT_NE(run_->router("g").signed_query(1, {std::string(wire::kLargestQuery, 'x')}), "");
}

TEST_F(ASignedQuery, TakesNoAnswerThatARelayHasChanged) {
  start();
  run_->on_control_out = [&](pb::Control& message) {
    if (!message.canvass().has_holding() || message.canvass().route_size() == 2) return;
    pb::Holding says = wire::peek<pb::Holding>(message.canvass().holding()).value();
    says.add_convicted(0);
    message.mutable_canvass()->mutable_holding()->set_body(says.SerializeAsString());
  };
  EXPECT_THAT(signers(ask("a")), ElementsAre("a", "b"));
  EXPECT_EQ(run_->rejects("a", "bad_signature"), 3);
}

TEST_F(ASignedQuery, CountsEachBadMessageByName) {
  start();
  const uint32_t a = id_of("a"), b = id_of("b"), c = id_of("c"), d = id_of("d");
  pb::Control junk = query_along({b, c});
  junk.mutable_canvass()->set_query("\xff");
  for (const pb::Control& message : {junk, query_along({c}), query_along({b, c, b}), query_along({b, c, 1U << 16})})
    send_to_c(message);
  EXPECT_EQ(run_->rejects("c", "malformed"), 4);
  for (const auto& route : std::vector<std::vector<uint32_t>>{{d, c}, {c, b}, {a, b}, {b, c, a}})
    send_to_c(query_along(route));
  EXPECT_EQ(run_->rejects("c", "off_route"), 4);
  for (pb::Control unasked : {query_along({c, b}), query_along({d, c, b})}) {
    unasked.mutable_canvass()->mutable_holding();
    send_to_c(unasked);
  }
  EXPECT_EQ(run_->rejects("c", "unexpected"), 2);
}

TEST_F(ASignedQuery, IsAnsweredTwiceASecondAlongOneRoute) {
  start();
  int answers = 0;
  run_->on_control_in = [&](const pb::Control& message) { return answers += message.has_canvass(), true; };
  run_->on_poll = [&](Scene& scene) { scene.send(map_["c"], query_along({id_of("b"), id_of("c"), id_of("d")})); };
  run_->wait(10s);
  EXPECT_THAT(answers, testing::AllOf(testing::Ge(28), testing::Le(30)));
}

TEST_F(ASignedQuery, IsNotCrowdedOutByALiarThatMakesUpAskers) {
  start();
  int answers = 0;
  uint32_t made_up = 100;
  run_->on_control_in = [&](const pb::Control& message) { return answers += message.has_canvass(), true; };
  run_->on_poll = [&](Scene& scene) {
    scene.send(map_["c"], query_along({id_of("z"), id_of("b"), id_of("c"), id_of("d")}));
    for (int more = 0; more < 20; ++more)
      scene.send(map_["c"], query_along({++made_up % 60000 + 100, id_of("b"), id_of("c"), id_of("d")}));
  };
  run_->wait(10s);
  EXPECT_LE(answers, 64 * (10 + 5));
  EXPECT_GT(run_->rejects("c", "over_budget"), 0);
  EXPECT_THAT(signers(ask("z")), testing::IsSupersetOf({"z", "c", "d"}));
}

// p, and q behind it, can be reached through d too.
TEST_F(ASignedQuery, GetsMoreThanFSignersPastANeighborThatPassesOnNothing) {
  map_.line({"a", "b", "p", "q"}).line({"a", "d", "p"});
  run_.emplace(map_.route({"b"}),
               map_.scenario(1, "duration_s: 60\nprotocol: {max_compromised: 2}\ntraffic: {pps_per_router: 1}"));
  run_->wait(6s);
  ASSERT_EQ(signers(ask("a")).size(), 5);
  run_->on_control_in = [](const pb::Control& message) { return !message.has_canvass(); };
  ask("a");
  EXPECT_THAT(signers(ask("a")), testing::UnorderedElementsAre("a", "d", "p", "q"));
}

// Every query to the leaves crosses the same four relays, whose budgets hold fewer at once.
TEST_F(ASignedQuery, OfEveryRouterKeepsWithinItsRelaysBudgets) {
  for (int leaf = 0; leaf < 100; ++leaf) map_.line({"g", nth("leaf", leaf)});
  start();
  Router& asker = run_->router("a");
  const std::vector<std::string> items = {std::string(1000, 'x')};
  for (uint64_t challenge = 101; challenge <= 102; ++challenge) {
    ASSERT_EQ(asker.signed_query(challenge, items, 1000), "");
    run_->wait(100ms);
  }
  EXPECT_EQ(signers(ask("a")).size(), 5);  // the nearest do not wait behind those
  for (uint64_t challenge = 101; challenge <= 102; ++challenge) {
    for (Duration waited{}; asker.query_outcome(challenge).value_or(wire::QueryOutcome()).answers.size() < 107;
         waited += 1s) {
      ASSERT_LT(waited, 15s);
      run_->wait(1s);
    }
  }
  for (const char* relay : {"c", "d", "e", "g"}) EXPECT_EQ(run_->rejects(relay, "over_budget"), 0);
}

TEST_F(ASignedQuery, CountsTheMeshAndItsLinksThatAreDown) {
  start("{at_s: 8, crash: [g]}");
  EXPECT_EQ(ask("c").answers.at(1).says.links_down(), 0);
  run_->wait(5s);
  const pb::Holding says = ask("c").answers.at(1).says;
  EXPECT_EQ(says.links_down(), 1);
  EXPECT_EQ(says.mesh_routers(), 7);
}

TEST(JunkQueries, LeaveAStreamItsHalfOfAThinLink) {
  Sketch map;
  map.line({"rogue", "near", "in"}).line({"near", "far"}, "cost: 1, delay_ms: 1, capacity_mbps: 0.25");
  RogueRun run(map.route({"rogue"}),
               map.scenario(1,
                            "duration_s: 30\ntraffic: {pps_per_router: 0, streams: [{name: acme, from: in, to: far, "
                            "pps: 25, size: 200}]}"));
  run.on_poll = [&, made_up = 100](Scene& scene) mutable {
    pb::Control message;
    for (const int router : {++made_up, 0, 1, 3}) message.mutable_canvass()->add_route(router);
    message.mutable_canvass()->set_query(std::string(wire::kLargestQuery, 'x'));
    scene.send(map["near"], message);
  };
  const Outcome outcome = run.finish();
  EXPECT_LT(outcome.loss_since(5), 0.05);
  EXPECT_THAT(sound_exclusions(outcome), IsEmpty());
}

TEST(ARouterThatIsCatchingUp, SignsNoQuery) {
  Row row;
  row.run(5s);
  row.nodes[2].is_paused = true;
  row.run(8s);
  row.nodes[2].is_paused = false;
  Router& resumed = *row.nodes[2].router;
  resumed.signed_query(1, {});
  row.run(kPollPeriod);
  ASSERT_EQ(resumed.status(Router::Detail::kBrief).state(), "catching_up");
  EXPECT_THAT(resumed.query_outcome(1).value().answers, IsEmpty());
  row.run(5s);
  resumed.signed_query(2, {});
  row.run(200ms);
  EXPECT_EQ(resumed.query_outcome(2).value().answers.size(), 3);
}

}  // namespace
}  // namespace tallymesh::attack
