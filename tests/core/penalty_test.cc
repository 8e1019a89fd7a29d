#include "control/audit/penalty.h"

#include <gmock/gmock.h>

namespace tallymesh::audit {
namespace {

using testing::IsEmpty;
using verdict::Verdict;

constexpr RouterId kSelf{1};
const Route kLink{kSelf, RouterId{2}};
const Route kSegment{kSelf, RouterId{2}, RouterId{3}};

class APenalty : public testing::Test {
 protected:
  void wait(Duration time) {
    for (const Instant end = now() + time; now() < end;) {
      clock_.advance(now() + 1s);
      for (const Route& passed : penalty_.review(declared_)) {
        std::erase_if(declared_, [&](const auto& declaration) { return declaration.segment == passed; });
      }
    }
  }
  void strike_each_interval(int times) {
    for (int strike = 0; strike < times; ++strike) {
      if (strike > 0) wait(5s);
      penalty_.report(kSegment, Offence::kSomeLoss, now());
    }
  }
  Duration time_until_lifted() {
    const Instant from = now();
    while (!declared_.empty()) wait(1s);
    return now() - from;
  }
  Instant now() const { return clock_.now(); }
  std::optional<Verdict> verdict() const {
    return declared_.empty() ? std::nullopt : std::optional(declared_.back().verdict);
  }

  Clock clock_{Instant(1h), MeshTime(1'700'000'000s)};
  link::Overload overload_{clock_};
  std::vector<verdict::Declaration> declared_;
  Penalty penalty_{clock_, overload_, kSelf, [this](const Route& subject, Verdict verdict, std::string_view) {
                     if (this->verdict() != verdict) declared_.push_back({subject, verdict, clock_.epoch()});
                   }};
};

TEST_F(APenalty, IsForgivenByAnOrderFromBeforeTheHostsBoot) {
  penalty_.resume(kLink, {.until = now() + 10min, .offended = Instant(-20s)});
  penalty_.forgive(kLink, Instant(-30s));
  EXPECT_TRUE(penalty_.is_on_probation(kLink));
  penalty_.forgive(kLink, Instant(-10s));
  EXPECT_FALSE(penalty_.is_on_probation(kLink));
}

TEST_F(APenalty, IsForgivenByAPardonWhateverTheOffence) {
  for (const Sanction& row : kSanctions) {
    for (int times = 0; times < 3; ++times, wait(5s)) penalty_.report(kLink, row.offence, now());
    ASSERT_TRUE(penalty_.is_on_probation(kLink)) << row.reason;
    penalty_.forgive(kLink.back());
    EXPECT_FALSE(penalty_.is_on_probation(kLink)) << row.reason;
    EXPECT_EQ(penalty_.of(kLink), 0) << row.reason;
    wait(1h);
  }
}

TEST_F(APenalty, CountsEveryOffenceAfterAClearHoweverOftenThatIsApplied) {
  for (const Sanction& row : kSanctions) {
    const Instant issued = now();
    for (int times = 0; times < 3; ++times) {
      wait(5s);
      penalty_.report(kLink, row.offence, now());
      penalty_.forgive(kLink, issued);
    }
    EXPECT_TRUE(penalty_.is_on_probation(kLink)) << row.reason;
    wait(1h);
  }
}

TEST_F(APenalty, PutsAVerdictDownToCutsOnlyWhileTheLinksFailuresWouldGiveNone) {
  penalty_.report(kLink, Offence::kFailure, now());
  EXPECT_FALSE(penalty_.is_unstable_for_cuts(kLink));
  for (int cut = 0; cut < 2; ++cut) {
    wait(6s);
    penalty_.report(kLink, Offence::kShortCut, now());
  }
  ASSERT_EQ(verdict(), Verdict::kUnstable);
  EXPECT_TRUE(penalty_.is_unstable_for_cuts(kLink));
  penalty_.report(kLink, Offence::kFailure, now());
  EXPECT_FALSE(penalty_.is_unstable_for_cuts(kLink));
}

TEST_F(APenalty, CallsASegmentLossyAtTheThirdStrikeForTenMinutes) {
  strike_each_interval(2);
  EXPECT_THAT(declared_, IsEmpty());
  wait(5s);
  penalty_.report(Route(kSegment.rbegin(), kSegment.rend()), Offence::kSomeLoss, now());
  declared_.at(0).segment = kSegment;
  EXPECT_EQ(verdict(), Verdict::kLossy);
  EXPECT_EQ(time_until_lifted(), 10min);
}

TEST_F(APenalty, CountsOneStallOnceHoweverOftenItIsReported) {
  const Instant stalled = now();
  for (int report = 0; report < 10; ++report, wait(5s)) {
    penalty_.report(kSegment, Offence::kFailure, stalled);
    penalty_.report(kLink, Offence::kSomeLoss, stalled);
  }
  EXPECT_THAT(declared_, IsEmpty());
}

TEST_F(APenalty, TakesTwoQuickFailuresForOneFaultAndThreeForALinkThatIsBeingReset) {
  for (int failure = 0; failure < 3; ++failure) {
    wait(8s);
    EXPECT_THAT(declared_, IsEmpty());
    penalty_.report(kLink, Offence::kFailure, now());
  }
  EXPECT_EQ(verdict(), Verdict::kUnstable);
  EXPECT_EQ(time_until_lifted(), 10min);
}

TEST_F(APenalty, GivesNoVerdictForACrashAndAStrike) {
  penalty_.report(kSegment, Offence::kFailure, now());
  penalty_.report(kSegment, Offence::kSomeLoss, now());
  EXPECT_THAT(declared_, IsEmpty());
}

TEST_F(APenalty, NeverAddsUpFailuresThatAreFiveMinutesApart) {
  for (int failure = 0; failure < 100; ++failure) {
    penalty_.report(kLink, Offence::kFailure, now());
    ASSERT_THAT(declared_, IsEmpty());
    wait(5min);
  }
}

TEST_F(APenalty, CallsABlackoutEvery64SecondsUnstableUntilItIsNeverReadmitted) {
  penalty_.report(kLink, Offence::kFailure, now());
  wait(64s);
  for (const Duration probation : {30s, 60s}) {
    penalty_.report(kLink, Offence::kFailure, now());
    EXPECT_EQ(verdict(), Verdict::kUnstable);
    EXPECT_EQ(time_until_lifted(), probation);
    wait(64s - probation);
  }
  for (int blackout = 0; blackout < 20; ++blackout) {
    penalty_.report(kLink, Offence::kFailure, now());
    wait(64s);
    EXPECT_EQ(verdict(), Verdict::kUnstable);
  }
  EXPECT_EQ(time_until_lifted(), 120s - 64s);
}

TEST_F(APenalty, LetsFailuresLeadOnlyToUnstable) {
  penalty_.report(kSegment, Offence::kFailure, now());
  strike_each_interval(2);
  EXPECT_EQ(verdict(), Verdict::kUnstable);
  wait(5s);
  strike_each_interval(1);
  EXPECT_EQ(verdict(), Verdict::kLossy);
}

TEST_F(APenalty, KeepsABadWireOutOnlyWhileItStaysBad) {
  for (int strike = 0; strike < 100; ++strike) {
    wait(5s);
    EXPECT_EQ(declared_.empty(), strike < 3);
    penalty_.report(kLink, Offence::kBadWire, now());
  }
  EXPECT_EQ(verdict(), Verdict::kLossy);
  EXPECT_EQ(time_until_lifted(), 30s);
}

TEST_F(APenalty, ForgetsRelapsesAfterALongCalm) {
  for (int storm = 0; storm < 3; ++storm, wait(15min)) {
    penalty_.report(kLink, Offence::kFailure, now());
    wait(20s);
    penalty_.report(kLink, Offence::kFailure, now());
    EXPECT_EQ(time_until_lifted(), 30s);
  }
}

TEST_F(APenalty, CountsNothingFromATimeWhenItsJudgeLagged) {
  for (int interval = 0; interval < 20; ++interval) {
    const Instant began = now();
    for (int poll = 0; poll < 5; ++poll, wait(1s)) overload_.on_poll(0);
    penalty_.report(kSegment, Offence::kSomeLoss, began);
    penalty_.report(kLink, Offence::kFailure, now());
  }
  EXPECT_THAT(declared_, IsEmpty());
  wait(5s);
  strike_each_interval(3);
  EXPECT_EQ(verdict(), Verdict::kLossy);
}

TEST_F(APenalty, CountsBesideTwiceAsManyStallingNeighboursAsMayBeFaultyButNotBesideMore) {
  for (const uint16_t neighbors : {5, 4}) {
    for (int interval = 0; interval < 3; ++interval, wait(5s)) {
      for (uint16_t neighbor = 0; neighbor < neighbors; ++neighbor)
        overload_.on_stalled_neighbor(RouterId{neighbor}, 2);
      penalty_.report(kSegment, Offence::kSomeLoss, now());
    }
    EXPECT_EQ(declared_.empty(), neighbors == 5);
    wait(10s);
  }
}

TEST_F(APenalty, ResumesAProbationThatBeganBeforeARestart) {
  declared_.push_back({kSegment, Verdict::kLossy, clock_.epoch() - 60});
  EXPECT_EQ(time_until_lifted(), 9min);
}

TEST_F(APenalty, LetsTheWorstOutageOfEachLinkGoFree) {
  penalty_.report(kSegment, {0, now(), 20s});
  wait(5s);
  penalty_.report(kSegment, {0, now(), 20s});  // the same fault
  wait(2min);
  penalty_.report(kSegment, {1, now(), 20s});
  EXPECT_THAT(declared_, IsEmpty());
}

TEST_F(APenalty, AddsUpTheOtherOutagesOfALinkForTenMinutes) {
  const auto black_out_after = [&](Duration time) {
    wait(time);
    penalty_.report(kSegment, {1, now(), 400ms});
  };
  for (int times = 0; times < 3; ++times) black_out_after(310s);
  EXPECT_THAT(declared_, IsEmpty());
  black_out_after(4min);
  EXPECT_EQ(verdict(), Verdict::kUnstable);
}

TEST_F(APenalty, ForgetsOutagesOnlyForAnOrderThatCameAfterThem) {
  for (const Duration order : {1s, -1s}) {
    penalty_.report(kSegment, {1, now(), 1s});
    penalty_.forgive(kSegment, now() + order);
    wait(2min);
    penalty_.report(kSegment, {1, now(), 1s});
    EXPECT_EQ(verdict().has_value(), order < 0s);
    wait(1h);
  }
}

}  // namespace
}  // namespace tallymesh::audit
