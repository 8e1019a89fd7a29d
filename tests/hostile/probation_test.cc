// A verdict without blame lasts as long as its author had decided, whatever then happens to the author.
#include "control/audit/probation_store.h"
#include "core/keeper.h"
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

// The link from b to z has the verdict. The stream leaves it for the way through c.
Outcome square(int duration_s, const std::string& events) {
  Sketch map;
  map.line({"a", "b", "z"}).line({"a", "c", "z"}, "cost: 50, delay_ms: 5");
  return play(map.scenario(1, fmt::format(R"(
duration_s: {}
protocol: {{k: 1, max_compromised: 1}}
network: {{batch_ms: 10}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, customer: acme, from: a, to: z, pps: 20}}]}}
events: [{}])",
                                          duration_s, events)));
}

// The second at which `a` readmits it for the last time.
double lifted_at(const Outcome& outcome, const std::string& id) {
  double second = -kNever;
  for (const auto& [t, event] : outcome.records().events.at("a")) {
    if (event.id() == id && event.event() == "excluded") second = kNever;
    if (event.id() == id && event.event() == "readmitted") second = second_of(outcome, t);
  }
  return second;
}

std::string cuts(int first_s, int spacing_s, int times) {
  std::string events;
  for (int cut = 0; cut < times; ++cut)
    events += fmt::format("{{at_s: {}, cut: [[b, z]], for_s: 2.5}},", first_s + cut * spacing_s);
  return events;
}

std::string restarts(int at_s, std::string_view disk) {
  return fmt::format("{{at_s: {}, crash: [b], for_s: 1, disk: {}}}, {{at_s: {}, crash: [z], for_s: 1, disk: {}}}", at_s,
                     disk, at_s + 4, disk);
}

class AProbation : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(WhateverBecomesOfTheDisks, AProbation, testing::Values("kept", "torn", "empty"));

TEST_P(AProbation, OfTenMinutesIsNotCutShortByItsAuthorsRestart) {
  const Outcome outcome = square(100, cuts(3, 8, 3) + restarts(35, GetParam()));
  EXPECT_EQ(lifted_at(outcome, "unstable:b:z"), kNever);
}

// Two failures give half a minute. Two more in quick succession make it ten, while the verdict is in force.
TEST_P(AProbation, ThatHasGrownLongerIsNotCutShortByItsAuthorsRestart) {
  const Outcome outcome = square(110, cuts(3, 0, 1) + cuts(20, 8, 3) + restarts(55, GetParam()));
  ASSERT_THAT(outcome.verdicts(), testing::Contains("unstable:b:z"));
  EXPECT_EQ(lifted_at(outcome, "unstable:b:z"), kNever);
}

TEST_P(AProbation, OfABadWireIsNotStretchedByItsAuthorsRestart) {
  const Outcome outcome =
      square(90, "{at_s: 1, impair: {links: [[b, z]], wire_loss: 0.2}, for_s: 39}, " + restarts(45, GetParam()));
  EXPECT_LE(lifted_at(outcome, "lossy:b:z"), 80);
}

TEST(AProbationThatHasBegunAgain, OutlastsItsAuthorsRestart) {
  const Outcome outcome =
      square(130, "{at_s: 1, impair: {links: [[b, z]], wire_loss: 0.2}, for_s: 79}, " + restarts(82, "kept"));
  EXPECT_THAT(lifted_at(outcome, "lossy:b:z"), testing::AllOf(testing::Ge(104), testing::Le(115)));
}

TEST(AProbationThatHasBegunAgain, IsBegunOnceMoreByARebootButNotByARestart) {
  const auto lifted_after = [](const std::string& how) {
    const std::string wire = "{at_s: 1, impair: {links: [[b, z]], wire_loss: 0.2}, for_s: 39}";
    return lifted_at(square(100, wire + ", {at_s: 55, crash: [b, z], for_s: 1, " + how + "}"), "lossy:b:z");
  };
  EXPECT_LE(lifted_after("reboot: false"), 75);
  EXPECT_THAT(lifted_after("reboot: true"), testing::AllOf(testing::Ge(85), testing::Le(95)));
}

TEST(AProbationOfTenMinutes, OutlastsAStepOfItsAuthorsClocks) {
  const Outcome outcome = square(110, cuts(3, 8, 3) + R"(
      {at_s: 35, clock_step: {routers: [b, z], by_ms: 3600000}}, {at_s: 35, crash: [b], for_s: 1},
      {at_s: 45, crash: [z], for_s: 1})");
  EXPECT_EQ(lifted_at(outcome, "unstable:b:z"), kNever);
}

TEST(AProbationThatHasBegunAgain, OutlastsTheLossOfItsAuthorsDisk) {
  const Outcome outcome =
      square(130, "{at_s: 1, impair: {links: [[b, z]], wire_loss: 0.2}, for_s: 79}, " + restarts(82, "empty"));
  ASSERT_THAT(outcome.verdicts(), testing::Contains("lossy:b:z"));
  EXPECT_GE(lifted_at(outcome, "lossy:b:z"), 104);
}

TEST(AProbationThatHasBegunAgain, OutlastsTheReturnOfAnOldDisk) {
  const wire::Self self{verdict::kOperator.public_key(), verdict::key_of(0),
                        wire::Certificate::read(verdict::certificate_of(0)).value()};
  Clock clock(Instant(1h), MeshTime(verdict::kNow * 1s));
  const link::Overload overload(clock);
  const Route link = verdict::route({0, 1});
  verdict::Keeper keeper;
  keeper.keep(verdict::declaration({0, 1}));
  audit::Penalty before(clock, overload, self.id(), [](auto&&...) {});
  static_assert(audit::sanction_for(audit::Offence::kUsedWhileDown).probation == 30s);
  const auto offend = [&] { before.report(link, audit::Offence::kUsedWhileDown, clock.now()); };
  offend();
  audit::ProbationStore(self, clock, keeper.ledger, before).review();
  const auto backup = keeper.disk;
  clock.advance(clock.now() + 25s);
  offend();
  clock.advance(clock.now() + 10s);
  ASSERT_TRUE(before.is_on_probation(link));

  audit::Penalty after(clock, overload, self.id(), [](auto&&...) {});
  audit::ProbationStore book(self, clock, keeper.ledger, after);
  book.load(backup);
  book.review();
  EXPECT_TRUE(after.is_on_probation(link));
}

}  // namespace
}  // namespace tallymesh::attack
