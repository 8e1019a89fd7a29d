// A router that may have lost a pardon, or never had it, and hears from just one neighbour. f is 1.
#include <gmock/gmock.h>

#include "hostile/frame_up.h"
#include "hostile/sealing.h"
#include "known_bug.h"

namespace tallymesh::attack {
namespace {

using testing::Contains;
using testing::Not;

pb::Status status_of_s3(RogueRun& run) { return run.router("s3").status(Router::Detail::kBrief); }

std::vector<std::string> verdicts_of_s3(RogueRun& run) {
  std::vector<std::string> ids;
  const pb::Status status = status_of_s3(run);
  for (const pb::Exclusion& one : status.exclusions()) ids.push_back(one.id());
  return ids;
}

// m2 is pardoned at 8 s, and m3 has its old key. From 7 s to 30 s, s3 hears only m3, which tells it of no pardon.
class BehindTheLiar {
 public:
  explicit BehindTheLiar(std::vector<std::string> events) : arena_(arena_with(std::move(events))) {
    run.on_control_in = [](const pb::Control& heard) { return !heard.record().has_pardon(); };
    run.wait(kAttackTime);
    run.act([&](Scene& scene) { finding_ = frame_up(id("n2"), route({"m2", "m3"}), arena_, scene); });
    run.wait(2s);
    hand_over_pardon(run, arena_, id("m2"));
    run.wait(8s);
    run.act([&](Scene& scene) { scene.send(id("s3"), finding_); });
  }

 private:
  static Arena arena_with(std::vector<std::string> events) {
    events.insert(events.begin(), "{at_s: 7, cut: [[s3, s2], [s3, s4], [s3, m4]], for_s: 23}");
    return {.f = 1, .duration_s = 45, .victim_pps = 20, .background_pps = 0, .events = std::move(events)};
  }

  Arena arena_;
  pb::Control finding_;

 public:
  RogueRun run{{id("m3"), id("m2")}, arena_.scenario()};
};

TEST(ARouterThatIsNotWhole, WaitsWithAFindingThroughARestartUntilThePardonVoidsIt) {
  BehindTheLiar s3({"{at_s: 12, crash: [s3], for_s: 1, disk: empty}", "{at_s: 19, crash: [s3], for_s: 0.5}"});
  for (const Duration wait : {1s, 11s}) {
    s3.run.wait(wait);
    EXPECT_EQ(status_of_s3(s3.run).state(), "catching_up");
    EXPECT_THAT(status_of_s3(s3.run).waits_for(), Contains("s2"));
    EXPECT_THAT(verdicts_of_s3(s3.run), Contains("accused:m3:n2")) << "its accusations count meanwhile";
  }
  EXPECT_FALSE(has_begun_to_seal(status_of_s3(s3.run)));
  s3.run.wait(12s);
  EXPECT_EQ(status_of_s3(s3.run).state(), "running");
  EXPECT_EQ(status_of_s3(s3.run).lapsed_size(), 0);
  const Outcome outcome = s3.run.finish();
  EXPECT_THAT(outcome.blame(), Not(Contains("convicted:n2")));
  const auto tells_of_it = [](const scenario::EventRow& row) { return row.event.detail().starts_with("convicted:n2"); };
  EXPECT_EQ(std::ranges::count_if(outcome.events("alarm"), tells_of_it), 1);
}

// It has forgotten nothing, and sees just what it would see had there been no pardon.
TEST(ARouterThatThePardonHasNotReached, ConvictsNoCorrectRouterOrAtLeastTellsOfItAfterwards) {
  BehindTheLiar s3({});
  s3.run.wait(2s);
  known_bug("dead-keys-convict", [&] { EXPECT_THAT(verdicts_of_s3(s3.run), Not(Contains("convicted:n2"))); });
  s3.run.wait(22s);
  EXPECT_THAT(verdicts_of_s3(s3.run), Not(Contains("convicted:n2")));
  ASSERT_EQ(status_of_s3(s3.run).lapsed_size(), 1);
  EXPECT_EQ(status_of_s3(s3.run).lapsed(0).id(), "lapsed:n2");
}

// For good, s3 hears only s2. The conviction comes either before it loses its disk, or after.
TEST(ARouterThatIsNotWhole, ConvictsWithinSecondsOnceOthersVouchForTheFinding) {
  for (const Duration convicted_at : {6s, 16s}) {
    Arena arena{.f = 1, .duration_s = 30, .victim_pps = 20, .background_pps = 0};
    arena.events = {"{at_s: 7, cut: [[s3, m3], [s3, s4], [s3, m4]], for_s: 23}",
                    "{at_s: 12, crash: [s3], for_s: 1, disk: empty}"};
    RogueRun run({id("n0"), id("m0")}, arena.scenario());
    run.wait(convicted_at);
    run.act([&](Scene& scene) { scene.send(id("n1"), frame_up(id("m1"), route({"n0", "m0"}), arena, scene)); });
    run.wait(18s - convicted_at);
    EXPECT_THAT(verdicts_of_s3(run), Contains("convicted:m1"));
    EXPECT_EQ(status_of_s3(run).state(), "running");
  }
}

}  // namespace
}  // namespace tallymesh::attack
