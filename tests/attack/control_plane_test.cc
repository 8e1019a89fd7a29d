// Attacks on the control plane, by as many routers as the mesh allows for.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "attack/arena.h"
#include "attack/attack.h"
#include "base/limits.h"

namespace tallymesh::attack {
namespace {

using testing::Contains;
using testing::Not;

// One register for each end of each of the gang's 16 links, and one accusation for each link and member.
constexpr uint32_t kMostRecords = 2 * 16 + 16 + 3;
// Each slot of each member, with the version that it is about to lose.
constexpr uint32_t kMostRecordsOnSegments = 3 * 2 * limits::kSlots;

class APlot : public testing::TestWithParam<std::string_view> {
 protected:
  static std::string also() { return fmt::format("also: [{}]", GetParam()); }

  static void expect_a_working_mesh(const Outcome& run) {
    EXPECT_TRUE(run.keeps_the_promises());
    EXPECT_EQ(run.failures_of_correct_links(), 0);
    EXPECT_GE(run.epochs_sealed_since(15), 10);
    const bool fills_slots = GetParam().find("flood") != GetParam().npos;
    for (const auto& [router, status] : run.records().statuses) {
      EXPECT_LE(status.ledger_records(), kMostRecords + (fills_slots ? kMostRecordsOnSegments : 0)) << router;
    }
  }
};

TEST_P(APlot, AloneLeavesTrafficAndEpochsAlone) {
  const Outcome run(Arena{.k = 3}.attack(3, "action: none, " + also()));
  expect_a_working_mesh(run);
  EXPECT_LT(run.loss_since(0), 0.01);
}

TEST_P(APlot, DoesNotSaveTheLiarsWhoHatchIt) {
  const Outcome run(Arena{.k = 3}.attack(3, "action: drop, rate: 0.02, customer: acme, cover: lie, " + also()));
  expect_a_working_mesh(run);
  EXPECT_LE(run.bypass(), 5);
  EXPECT_LE(run.time_to_exclude(), 10);
}

// On some seeds a plot moves the victim off the dropper, which then strikes late or never. The next seed is tried too.
TEST_P(APlot, DoesNotDelayTheVerdictOnAnotherRouter) {
  Arena arena;
  arena.events = {fmt::format("{{at_s: 1, attack: {{routers: [n2, s3], action: none, {}}}}}", also())};
  scenario::Scenario scenario = arena.attack(1, "action: drop, rate: 0.02, customer: acme, cover: none").scenario();
  for (; scenario.seed <= 20; ++scenario.seed) {
    SCOPED_TRACE(scenario.seed);
    const Outcome run(sim::Simulation(scenario).finish());
    expect_a_working_mesh(run);
    const scenario::Records& records = run.records();
    if (records.harm.empty()) continue;
    EXPECT_THAT(run.verdicts(), Contains("convicted:m2"));
    EXPECT_LE(run.time_to({"convicted"}), 2);
    // A bypass counts only after 15 quiet seconds.
    const double first_harm = std::ranges::min(records.harm, {}, &scenario::HarmRow::t).t - records.run.started_at;
    if (first_harm + 2 + 15 >= records.run.duration_s) continue;
    EXPECT_LE(run.bypass(), 2);
    return;
  }
  FAIL() << "on no seed did the dropper do harm early enough to time its bypass";
}

INSTANTIATE_TEST_SUITE_P(Every, APlot, testing::ValuesIn(kUnaimedAlsoNames.begin(), kUnaimedAlsoNames.end()),
                         [](const auto& also) { return std::string(also.param); });
INSTANTIATE_TEST_SUITE_P(AllAtOnce, APlot, testing::Values("frame, equivocate, late, replay, flood, attract, block"));

TEST(AsManyFalseWitnessesAsTheMeshAllowsFor, CannotConvictTheRouterThatTheyAllContradict) {
  Arena arena{.duration_s = 15};
  arena.events = {"{at_s: 1, attack: {routers: [n3, s3, m2], action: none, also: [frame], victims: [m3]}}"};
  const Outcome run(arena);
  EXPECT_TRUE(run.keeps_the_promises());
  std::set<std::string> links = run.blame();
  std::erase_if(links, [](const std::string& id) { return std::ranges::count(id, ':') > 2; });
  EXPECT_THAT(links, testing::ElementsAre("accused:m2:m3", "accused:m3:n3", "accused:m3:s3"));
  EXPECT_THAT(run.verdicts(), Not(Contains("convicted:m3")));
  EXPECT_THAT(run.verdicts(), Not(Contains("lossy:m3")));
}

TEST(ARouterThatContradictsAllItsNeighbours, ConvictsOnlyItself) {
  const Outcome run(
      Arena{.duration_s = 15}.attack(1, "action: none, also: [frame], victims: [m1, m3, n1, n2, s1, s2, m6]"));
  EXPECT_TRUE(run.keeps_the_promises());
  EXPECT_THAT(run.verdicts(), Contains("convicted:m2"));
}

}  // namespace
}  // namespace tallymesh::attack
