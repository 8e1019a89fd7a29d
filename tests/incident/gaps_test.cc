// What the operator is shown of a verdict on every way between two routers.
#include <gmock/gmock.h>

#include "cli/incident/mesh.h"
#include "cli/incident/story.h"
#include "cli/incident/testimony.h"
#include "core/keeper.h"

namespace tallymesh::incident {
namespace {

using testing::HasSubstr;

const std::string kId = "accused:b:*:*:c";

pb::Evidence evidence_with_gaps() {
  verdict::Keeper keeper;
  for (const uint8_t inner : {3, 5, 7})
    keeper.keep(verdict::segment_accusation({1, inner, static_cast<uint8_t>(inner + 1), 2}));
  return keeper.ledger.evidence(kId).value();
}

TEST(EvidenceWithGaps, IsTakenFromARouterForItsOwnVerdictAndNoOther) {
  pb::Evidence evidence = evidence_with_gaps();
  const auto key = verdict::kOperator.public_key();
  EXPECT_TRUE(proof_in(evidence.SerializeAsString(), kId, key).value().is_verified);
  EXPECT_FALSE(proof_in(evidence.SerializeAsString(), "accused:b:d:e:c", key));
  evidence.mutable_accusations()->RemoveLast();
  EXPECT_FALSE(proof_in(evidence.SerializeAsString(), kId, key).value().is_verified);
}

TEST(EvidenceWithGaps, IsToldAsBlameOnTheNamedRoutersAlone) {
  Account account{"a"};
  const Json held = {{"id", kId}, {"verdict", "accused"}, {"routers", {"b", "*", "*", "c"}}};
  account.status = status_in({{"exclusions", Json::array({held})}});
  const Accounts accounts{.heard = {account}, .exhibit = [](const std::string&, const Keys&) {
                            return Exhibit{.evidence = evidence_with_gaps()};
                          }};
  Story story = verdicts_in(accounts).at(0);
  tell(story, accounts);
  EXPECT_THAT(story.proven, HasSubstr("one of b and c is faulty"));
  EXPECT_THAT(story.suspected, HasSubstr("The star stands for any router"));
  EXPECT_EQ(story.likelier, "");
}

}  // namespace
}  // namespace tallymesh::incident
