// What of the ingresses' counts is laid to a verdict, and what is told apart.
#include "cli/incident/hurt.h"

#include <gmock/gmock.h>

#include "cli/incident/story.h"

namespace tallymesh::incident {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

// Each count is on the route a, v, w, x, y, b, just before the verdict, unless it says otherwise.
Hurt hurt_by(const std::string& verdict, const Names& routers, const std::vector<Json>& counts,
             const std::vector<Names>& all_blamed = {}, Json status = Json::object()) {
  Json all = Json::array();
  for (const Json& count : counts) {
    all.push_back({{"routers", {"a", "v", "w", "x", "y", "b"}}, {"first_at", 4998}, {"last_at", 4999}});
    all.back().update(count);
  }
  Accounts accounts{.heard = {Account{"a"}}};
  status["harm"] = all;
  EXPECT_TRUE(from_json(status, accounts.heard[0].status.emplace()));
  const auto blamed = std::make_shared<std::vector<Story::Blamed>>();
  for (const Names& one : all_blamed) blamed->push_back({one});
  return Hurt::by({.verdict = verdict, .routers = routers, .from = 5000, .all_blamed = blamed}, accounts);
}

Names whose(const Harms& harms) {
  Names customers;
  for (const pb::Harm& harm : harms) customers.push_back(harm.customer());
  return customers;
}

const Names kAtX = {"x", "y"};
const Json kProvenAtX = {{"customer", "acme"}, {"dropped", 2}, {"found_at", kAtX}, {"proven_at", kAtX}};
const Json kExcusedAtX = {{"customer", "bank"}, {"dropped", 5}, {"found_at", kAtX}};
const Json kUntraced = {{"customer", "crowd"}, {"dropped", 900}};
const Json kInTheQueueOfX = {{"customer", "queued"}, {"cause", "OVERFLOW"}, {"dropped", 7}, {"found_at", Names{"x"}}};

TEST(AConvict, HurtOnlyThoseWhoseLossAContradictionPlacesThere) {
  const Hurt hurt = hurt_by("convicted", {"x"}, {kUntraced, kExcusedAtX, kProvenAtX, kInTheQueueOfX});
  EXPECT_EQ(hurt.tied_text(), "acme: 2 packets dropped.");
  EXPECT_THAT(hurt.untied_text(),
              StartsWith("crowd, queued and bank: 905 packets missing and 7 packets put down to a"));
}

TEST(AConvict, DidNotHurtTheVictimOfAnotherOnTheSameRoute) {
  const Hurt hurt = hurt_by("convicted", {"v"}, {kProvenAtX, kInTheQueueOfX});
  EXPECT_THAT(hurt.tied_text(), StartsWith("Not known."));
  EXPECT_THAT(whose(hurt.untied), ElementsAre("acme"));
}

// With k = 2, as the place of a contradiction between w and x.
const Json kProvenNearX = {
    {"customer", "acme"}, {"dropped", 2}, {"found_at", Names{"w", "x"}}, {"proven_at", Names{"v", "w", "x", "y"}}};

TEST(AConvict, DidNotHurtTheVictimOfAnotherThatIsNearIt) {
  EXPECT_THAT(whose(hurt_by("convicted", {"y"}, {kProvenNearX}, {{"y"}}).tied), ElementsAre("acme"));
  const std::vector<Names> both = {{"w"}, {"y"}};
  const Hurt hurt = hurt_by("convicted", {"y"}, {kProvenNearX}, both);
  EXPECT_THAT(hurt.tied, IsEmpty());
  EXPECT_THAT(whose(hurt.untied), ElementsAre("acme"));
  EXPECT_EQ(hurt_by("convicted", {"w"}, {kProvenNearX}, both).tied_text(), "acme: 2 packets dropped.");
}

TEST(AConvict, SharesTheDoubtWithAnotherAtTheSameContradiction) {
  EXPECT_THAT(hurt_by("convicted", {"x"}, {kProvenNearX}, {{"w"}, {"x"}}).blamed_too, ElementsAre("w"));
  EXPECT_EQ(hurt_by("convicted", {"x"}, {kProvenNearX}, {Names{"w", "x"}, {"x"}}).tied_text(),
            "acme: 2 packets dropped.");
}

TEST(AConvict, MayOnlyHaveLiedIfThePlaceOfTheContradictionBeginsBeforeIt) {
  EXPECT_TRUE(hurt_by("convicted", {"w"}, {kProvenNearX}).may_only_have_lied);
  EXPECT_FALSE(hurt_by("convicted", {"x"}, {kProvenAtX}).may_only_have_lied);
}

TEST(ANewVerdict, IsSaidToHaveCountsThatMayStillGrow) {
  const auto at = [](double time) { return Json{{"mesh_time", time}, {"uptime_s", 900}}; };
  EXPECT_THAT(hurt_by("convicted", {"x"}, {kProvenAtX}, {}, at(5001)).tied_text(), HasSubstr("there may be more"));
  EXPECT_THAT(hurt_by("convicted", {"x"}, {}, {}, at(5001)).tied_text(), StartsWith("Not known."));
  EXPECT_FALSE(hurt_by("convicted", {"x"}, {kProvenAtX}, {}, at(5010)).is_early);
  EXPECT_TRUE(hurt_by("unstable", kAtX, {}, {}, at(5010)).is_early);
}

TEST(AnIngressThatRestartedJustAfterAVerdict, IsNotTakenToHaveSeenNoHarm) {
  const auto up_for = [](double time) { return Json{{"mesh_time", 9000}, {"uptime_s", time}}; };
  EXPECT_THAT(hurt_by("convicted", {"x"}, {}, {}, up_for(3998)).tied_text(), StartsWith("Not known. a restarted"));
  EXPECT_THAT(hurt_by("convicted", {"x"}, {}, {}, up_for(4100)).restarted, IsEmpty());
  EXPECT_THAT(hurt_by("convicted", {"x"}, {}, {}, up_for(10)).restarted, IsEmpty());
}

TEST(AVerdictWithoutBlame, HurtThoseWhoseLossWasFoundWithinIt) {
  const std::vector<Json> counts = {kUntraced, kExcusedAtX, kInTheQueueOfX};
  EXPECT_THAT(whose(hurt_by("lossy", {"y", "*", "w"}, counts).tied), ElementsAre("queued", "bank"));
  EXPECT_THAT(whose(hurt_by("unstable", kAtX, counts).tied), ElementsAre("bank"));
  EXPECT_THAT(hurt_by("lossy", {"v", "w", "x"}, counts).tied, IsEmpty());
  EXPECT_THAT(whose(hurt_by("congested", {"x"}, counts).tied), ElementsAre("queued", "bank"));
  EXPECT_THAT(hurt_by("congested", {"y"}, counts).tied, IsEmpty());
}

TEST(PacketsWithoutAReport, AreNeitherCalledLostNorLeftOut) {
  const auto unreported = [](const std::string& customer) {
    return Json{{"customer", customer}, {"cause", "LINK_FAILURE"}, {"unreported", 40}, {"found_at", kAtX}};
  };
  const Hurt hurt = hurt_by("unstable", kAtX, {kExcusedAtX, unreported("bank"), unreported("crowd")});
  EXPECT_EQ(hurt.tied_text(), "bank: 5 packets dropped, and up to 40 more on which no report came.");
  EXPECT_EQ(hurt.untied_text(), "");
  EXPECT_THAT(hurt.unknown_text(), StartsWith("No report came on 40 packets of crowd "));
  EXPECT_THAT(hurt_by("unstable", kAtX, {unreported("crowd")}).tied_text(),
              StartsWith("crowd: up to 40 packets lost."));
}

TEST(LossThatWasFoundInTwoPlaces, IsNotAllLaidToOne) {
  Json count = kProvenAtX;
  count["found_at"] = {"a", "v", "x", "y"};
  EXPECT_THAT(hurt_by("convicted", {"x"}, {count}).tied_text(), HasSubstr("some of that at other routers"));
}

TEST(LossLongBeforeAVerdict, IsLeftOutUnlessItIsProven) {
  std::vector<Json> counts = {kUntraced, kExcusedAtX, kProvenAtX};
  for (Json& count : counts) count.update({{"first_at", 1000}, {"last_at", 1001}});
  const Hurt hurt = hurt_by("convicted", {"x"}, counts);
  EXPECT_THAT(whose(hurt.tied), ElementsAre("acme"));
  EXPECT_THAT(hurt.untied, IsEmpty());
}

TEST(AnIngressWithAFullBook, IsSaidToHaveLeftSomeOut) {
  const Hurt hurt = hurt_by("convicted", {"x"}, std::vector<Json>(256, kUntraced));
  EXPECT_THAT(hurt.unknown_text(), HasSubstr("Only the 256 worst counts are kept at a."));
}

TEST(AnIngressWithAFullBook, IsNotSaidToHaveSeenNoDamage) {
  EXPECT_EQ(hurt_by("convicted", {"elsewhere"}, std::vector<Json>(256, kUntraced)).tied_text(), "Not known.");
}

}  // namespace
}  // namespace tallymesh::incident
