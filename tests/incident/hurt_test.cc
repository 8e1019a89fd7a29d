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
Hurt hurt_by(const std::string& verdict, const Names& routers, const std::vector<Json>& counts) {
  Json all = Json::array();
  for (const Json& count : counts) {
    all.push_back({{"routers", {"a", "v", "w", "x", "y", "b"}}, {"first_at", 4998}, {"last_at", 4999}});
    all.back().update(count);
  }
  Accounts accounts{.heard = {Account{"a"}}};
  EXPECT_TRUE(from_json({{"harm", all}}, accounts.heard[0].status.emplace()));
  return Hurt::by({.verdict = verdict, .routers = routers, .from = 5000}, accounts);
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

}  // namespace
}  // namespace tallymesh::incident
