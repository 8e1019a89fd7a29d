#include "cli/incident/story.h"

#include <gmock/gmock.h>

#include "cli/web/page.h"

namespace tallymesh::incident {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

const Json kConvictedX = {{"id", "convicted:x"}, {"verdict", "convicted"}, {"routers", {"x"}}, {"epoch", 50}};
const Json kConvictedA = {{"id", "convicted:a"}, {"verdict", "convicted"}, {"routers", {"a"}}, {"epoch", 50}};
const Json kLossyAX = {{"id", "lossy:a:x"}, {"verdict", "lossy"}, {"routers", Names{"a", "x"}}, {"epoch", 20}};

Json event(const std::string& kind, Json verdict, double t) {
  verdict.update({{"event", kind}, {"t", t}});
  return verdict;
}

// Placed at every router of its route, so that only the route decides whose it is.
Json harm(const std::string& customer, const Names& route, int dropped) {
  return {{"customer", customer}, {"routers", route}, {"dropped", dropped}, {"found_at", route}, {"proven_at", route}};
}

using List = std::vector<Json>;

List holding(const Json& verdict) { return List(1, verdict); }

Account account(const std::string& name, const List& exclusions, const List& events = {}, const List& harm = {}) {
  Account made{name};
  EXPECT_TRUE(from_json({{"exclusions", exclusions}, {"harm", harm}}, made.status.emplace()));
  for (const Json& line : events) made.add_event(line);
  return made;
}

// As from the records of a run.
Accounts accounts_of(std::vector<Account> heard) {
  return {.heard = std::move(heard), .exhibit = [](const std::string&, const Keys&) { return std::nullopt; }};
}

// As from running routers, of which one may lie. Only x's conviction has any evidence.
Accounts accounts_of(std::vector<Account> heard, Standing of_x) {
  Accounts accounts = accounts_of(std::move(heard));
  accounts.scrutiny = {.cases = {{"convicted:x", {of_x, {std::make_shared<Proof>()}}}}, .most_compromised = 1};
  accounts.set_aside_convicted();
  return accounts;
}

Names customers_hurt(const Json& verdict, const List& harm) {
  const Accounts accounts =
      accounts_of({account("a", holding(verdict), {}, harm), account("b", holding(verdict), {}, harm)});
  Story story = verdicts_in(accounts).at(0);
  tell(story, accounts);
  Names customers;
  for (const pb::Harm& entry : story.hurt->tied) customers.push_back(entry.customer());
  return customers;
}

TEST(Story, RunsFromTheFirstRouterThatExcludedItToTheLast) {
  const Story story =
      verdicts_in(accounts_of({account("a", holding(kConvictedX), List(1, event("excluded", kConvictedX, 47.5))),
                               account("b", holding(kConvictedX), List(1, event("excluded", kConvictedX, 47.25)))}))
          .at(0);
  EXPECT_EQ(std::tuple(story.from, story.spread, story.holders), std::tuple(47.25, 47.5, 2));
  EXPECT_FALSE(story.until || story.doubtful);
}

TEST(Story, IsDatedByItsEpochOnceTheEventsAreForgotten) {
  EXPECT_EQ(verdicts_in(accounts_of({account("a", holding(kConvictedX))})).at(0).from, 50);
}

TEST(Story, ThatEndedComesAfterMilderOnesInForce) {
  const List events = {event("excluded", kConvictedX, 10), event("readmitted", kConvictedX, 15)};
  const std::vector<Story> stories = verdicts_in(accounts_of({account("a", holding(kLossyAX), events)}));
  ASSERT_EQ(stories.size(), 2);
  EXPECT_EQ(stories[0].verdict, "lossy");
  EXPECT_EQ(stories[1].until, 15);
}

TEST(Story, OfAnAccusationLastsUntilTheConvictionThatReplacesIt) {
  const Json accused = {{"id", "accused:a:x"}, {"verdict", "accused"}, {"routers", Names{"a", "x"}}};
  const List events = {event("excluded", accused, 10), event("excluded", kConvictedX, 12)};
  const Story story = verdicts_in(accounts_of({account("a", holding(kConvictedX), events)})).at(1);
  EXPECT_EQ(story.until, 12);
  EXPECT_EQ(story.narrowed_to, "x");
}

TEST(Story, OfALossyLinkLastsUntilTheConvictionThatReplacesIt) {
  const List events = {event("excluded", kLossyAX, 10), event("excluded", kConvictedX, 30)};
  const Story story = verdicts_in(accounts_of({account("a", holding(kConvictedX), events)})).at(1);
  EXPECT_EQ(story.until, 30);
  EXPECT_EQ(story.narrowed_to, "");
}

TEST(Story, OfARouterThatCannotTellDoesNotSayThatItsQueuesDrop) {
  const Json held = {{"id", "congested:x"}, {"verdict", "congested"}, {"routers", {"x"}}, {"cannot_tell", true}};
  const Accounts accounts = accounts_of({account("a", holding(held))});
  Story story = verdicts_in(accounts).at(0);
  tell(story, accounts);
  EXPECT_THAT(story.proven, testing::HasSubstr("has lost its disk"));
  EXPECT_EQ(story_json(story).at("congestion").at("cannot_tell"), true);
}

TEST(Story, OfARouterThatDelaysSummariesDoesNotSayThatItsQueuesDrop) {
  const Json held = {{"id", "congested:x"}, {"verdict", "congested"}, {"routers", {"x"}}, {"delays_summaries", true}};
  const Accounts accounts = accounts_of({account("a", holding(held))});
  Story story = verdicts_in(accounts).at(0);
  tell(story, accounts);
  EXPECT_THAT(story.proven, testing::HasSubstr("cannot carry summaries in time"));
  EXPECT_EQ(story_json(story).at("congestion").at("delays_summaries"), true);
}

TEST(Story, OfAConvictionListsOnlyTransitHarmWorstFirst) {
  const List all = {harm("small", {"a", "x", "b"}, 1), harm("elsewhere", {"a", "c", "b"}, 5),
                    harm("ends_there", {"a", "c", "x"}, 5), harm("large", {"a", "c", "x", "b"}, 9)};
  EXPECT_THAT(customers_hurt(kConvictedX, all), ElementsAre("large", "small"));
}

TEST(Story, OfALinkListsHarmInBothDirectionsAndNoOther) {
  const List all = {harm("out", {"a", "x", "b"}, 2), harm("back", {"b", "x", "a"}, 1),
                    harm("round", {"a", "c", "x"}, 1)};
  EXPECT_THAT(customers_hurt(kLossyAX, all), ElementsAre("out", "back"));
}

TEST(Story, ClaimsNoProofWithoutEvidence) {
  const Accounts accounts = accounts_of({account("a", holding(kConvictedX))});
  Story story = verdicts_in(accounts).at(0);
  tell(story, accounts);
  EXPECT_THAT(story.proven, HasSubstr("Nothing can be shown"));
}

TEST(Story, PointsAtTheEndThatAccusedLinksShare) {
  const auto accused = [](const std::string& one, const std::string& other) {
    return Json{{"id", one + other}, {"verdict", "accused"}, {"routers", Names{one, other}}};
  };
  Names likelier;
  for (const Story& story :
       verdicts_in(accounts_of({account("a", {accused("a", "x"), accused("c", "d"), accused("x", "b")})}))) {
    likelier.push_back(story.likelier);
  }
  EXPECT_THAT(likelier, ElementsAre("x", "", "x"));
}

const Json kCongestedX = {{"id", "congested:x"}, {"verdict", "congested"}, {"routers", {"x"}}, {"epoch", 900}};

// x has links of 100 bit/s to a, b and c. This neighbour handed it so much for the link to c.
Account neighbor_of_x(const std::string& name, int bps, const Json& differences = Json::object()) {
  const Json load = {{"to", "c"}, {"capacity_bps", 100}, {"bps", bps}, {"ingresses", {{name + "'s", bps}}}};
  Json status = {{"mesh_time", 1000}, {"uptime_s", 200}, {"exclusions", holding(kCongestedX)}};
  Json view = {{"name", "x"}, {"neighbors", {"a", "b", "c"}}, {"onward", List(1, load)}, {"seen_full", name == "c"}};
  view.update(differences);
  status.update(differences);
  status["neighbors"] = List(1, view);
  Account made{name};
  EXPECT_TRUE(from_json(status, made.status.emplace()));
  return made;
}

Account far_end_with_room() { return neighbor_of_x("c", 0, {{"seen_full", false}}); }

std::string_view reading(const Account& a, const Account& b, const Account& c = neighbor_of_x("c", 0)) {
  return Congestion("x", accounts_of({a, b, c})).reading_name();
}

TEST(Congestion, IsReadFromTheSumOfWhatTheNeighboursHandedOver) {
  EXPECT_EQ(reading(neighbor_of_x("a", 45), neighbor_of_x("b", 45)), "busy");
  EXPECT_EQ(reading(neighbor_of_x("a", 30), neighbor_of_x("b", 30)), "unclear");
  EXPECT_EQ(reading(neighbor_of_x("a", 20), neighbor_of_x("b", 20), far_end_with_room()), "unfounded");
}

TEST(Congestion, IsNotDoubtedIfALinkWasFullAsItsOwnCustomersCanFillIt) {
  EXPECT_EQ(reading(neighbor_of_x("a", 20), neighbor_of_x("b", 20)), "unclear");
}

TEST(Congestion, IsNotBorneOutByAnAccompliceUpstreamIfTheFarEndSawRoom) {
  EXPECT_EQ(reading(neighbor_of_x("a", 200), neighbor_of_x("b", 0), neighbor_of_x("c", 0, {{"seen_full", false}})),
            "unclear");
}

TEST(Congestion, CountsNoMoreFromANeighbourThanItsLinkCarries) {
  EXPECT_EQ(reading(neighbor_of_x("a", 200, {{"capacity_bps", 30}}), neighbor_of_x("b", 0), far_end_with_room()),
            "unfounded");
}

TEST(Congestion, IsNotDoubtedOnTheWordOfANeighbourThatHasRestartedSince) {
  EXPECT_EQ(reading(neighbor_of_x("a", 10), neighbor_of_x("b", 0, {{"uptime_s", 50}}), far_end_with_room()), "unclear");
}

TEST(Story, OfCongestionComesAfterEveryExclusion) {
  const std::vector<Story> stories = verdicts_in(accounts_of({account("a", {kCongestedX, kLossyAX})}));
  EXPECT_EQ(stories.at(0).verdict, "lossy");
  EXPECT_FALSE(stories.at(1).excludes() || stories.at(1).blames());
}

TEST(Accounts, OfAConvictedRouterAreNotBelieved) {
  const Accounts accounts = accounts_of(
      {account("a", holding(kConvictedX)), account("b", holding(kConvictedX)), account("x", holding(kConvictedA))},
      Standing::kProven);
  EXPECT_THAT(accounts.set_aside, ElementsAre("x"));
  EXPECT_EQ(verdicts_in(accounts).size(), 1);
}

TEST(Accounts, OfAPardonedRouterDoNotKeepItsConvictionAlive) {
  EXPECT_THAT(verdicts_in(accounts_of({account("a", {}), account("x", holding(kConvictedX))}, Standing::kPardoned)),
              IsEmpty());
}

TEST(Accounts, OfOneLiarSilenceNoOneAndAreDoubted) {
  const Accounts accounts =
      accounts_of({account("a", {}), account("b", {}), account("x", holding(kConvictedA))}, Standing::kNone);
  EXPECT_THAT(accounts.set_aside, IsEmpty());
  EXPECT_TRUE(verdicts_in(accounts).at(0).doubtful);
}

TEST(EvidenceFileName, StaysInItsFolderWhateverARouterCallsAVerdict) {
  EXPECT_EQ(evidence_file_name("accused:new-york:de"), "accused_new-york_de.evidence");
  EXPECT_EQ(evidence_file_name("../x;$(y)"), ".._x___y_.evidence");
}

TEST(Page, CannotBeBrokenOutOfByARoutersWords) {
  EXPECT_THAT(web::page_showing({{"detail", "</script><img src=x>"}}), Not(HasSubstr("<img src=x>")));
}

}  // namespace
}  // namespace tallymesh::incident
