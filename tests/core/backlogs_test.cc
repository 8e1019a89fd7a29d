// Which waits of summaries are news for the whole mesh.
#include <gmock/gmock.h>

#include "core/chain.h"

namespace tallymesh::audit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr RouterId kNeighbor{1};
constexpr size_t kSummary = 300;  // bytes

// What a router advertises when a summary has waited for 3 s, on a link for which so many bytes were queued with it.
std::vector<routing::Backlog> advertised_after_a_wait(size_t bytes) {
  Chain chain(2);
  Backlogs backlogs(chain[0].auditor.context);
  backlogs.on_queued(kNeighbor, bytes);
  chain.wait(3s);
  backlogs.on_waiting(kNeighbor, 3s);
  return backlogs.own();
}

TEST(AWaitOfSummaries, IsAdvertisedIfTheyFillTheirShareOfTheLink) {
  EXPECT_THAT(advertised_after_a_wait(1000 * kSummary), ElementsAre(routing::Backlog{kNeighbor, 4, 0}));
}

TEST(AWaitOfSummaries, IsNoNewsIfOnlyAStallExplainsIt) {
  EXPECT_THAT(advertised_after_a_wait(10 * kSummary), IsEmpty());
}

}  // namespace
}  // namespace tallymesh::audit
