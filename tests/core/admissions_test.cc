// A router's word that it is congested.
#include <gmock/gmock.h>

#include "core/chain.h"
#include "core/keeper.h"
#include "manage/query_answers.h"

namespace tallymesh::audit {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kRounding = limits::kSummaryInterval + 2s;  // of an end, and the wait for a review and a write

Admissions& at(Chain& chain, size_t position) { return chain[position].auditor.admissions; }

pb::Admissions admission(Chain& chain, uint32_t router, Duration lasts, std::optional<size_t> signer = {}) {
  pb::Admission says;
  says.set_router(router);
  says.set_generation(1);
  says.set_until(count::interval_of(chain.clock.mesh() + lasts));
  pb::Admissions bundle;
  *bundle.add_admissions() = wire::sign(says, chain[signer.value_or(router)].self.key);
  return bundle;
}

// Of those that a sends.
void count_admissions(Chain& chain, int& count) {
  chain.on_control = [&count](RouterId from, RouterId, pb::Control& message) {
    if (from == RouterId{0}) count += message.admissions().admissions_size();
    return true;
  };
}

TEST(Congested, IsNeitherShownNorAnnouncedUntilTheDiskConfirmsIt) {
  Chain chain(2);
  chain[0].is_disk_slow = true;
  at(chain, 0).admit();
  chain.wait(3s);
  EXPECT_EQ(chain[0].disk.count("admissions"), 1);
  EXPECT_THAT(chain[0].verdicts(), IsEmpty());
  EXPECT_THAT(chain[1].verdicts(), IsEmpty());
  chain[0].is_disk_slow = false;
  chain.wait(100ms);
  EXPECT_THAT(chain[0].verdicts(), ElementsAre("congested:a"));
  EXPECT_THAT(chain[1].verdicts(), ElementsAre("congested:a"));
}

struct NoOrders final : Orders::Listener {
  void on_order(const Orders::Order&) override {}
  void on_cleared(const Route&, Instant, bool) override {}
  void on_avoided(std::vector<Route>) override {}
  bool is_time_a_guess() const override { return false; }
};

TEST(Congested, IsSignedForInRuns) {
  Chain chain(wire::kIdsInARun);
  for (size_t router = 0; router < wire::kIdsInARun; ++router) at(chain, router).admit();
  chain.wait(60s);
  std::vector<std::string> held;
  for (const auto& [router, one] : at(chain, 0).in_force()) held.push_back(one->id());
  ASSERT_EQ(held.size(), wire::kIdsInARun);
  std::ranges::sort(held);
  std::vector<std::string_view> ids(held.begin(), held.end());
  pb::Query query;
  query.add_challenges(1);
  query.add_items(wire::run_item(ids));
  ids[20] = "congested:nobody";
  query.add_items(wire::run_item(ids));
  const control::Context& context = chain[0].auditor.context;
  NoOrders listener;
  const Orders orders(context.self, context.clock, context.counters, context.links, context.ledger, listener);
  const auto answer =
      QueryAnswers(context, at(chain, 0), orders, [] { return 0; }).answer(as_bytes(query.SerializeAsString()));
  const pb::Holding says = wire::peek<pb::Holding>(answer.value()).value();
  EXPECT_TRUE(wire::holds(says, 0));
  EXPECT_FALSE(wire::holds(says, 1));
}

TEST(Congested, SaysThatItCannotTellOnlyUntilItHasCountedCause) {
  Chain chain(2);
  const auto cannot_tell = [&] { return at(chain, 1).in_force().at(RouterId{0})->cannot_tell; };
  at(chain, 0).admit_ignorance();
  chain.wait(2s);
  EXPECT_TRUE(cannot_tell());
  at(chain, 0).admit();
  chain.wait(2s);
  EXPECT_FALSE(cannot_tell());
  at(chain, 0).admit_ignorance();
  chain.wait(2s);
  EXPECT_FALSE(cannot_tell());
}

TEST(Congested, SaysThatItOnlyDelaysSummariesUntilItHasCountedCause) {
  Chain chain(2);
  const auto held = [&] { return *at(chain, 1).in_force().at(RouterId{0}); };
  at(chain, 0).admit_backlog();
  chain.wait(2s);
  EXPECT_TRUE(held().only_summaries);
  EXPECT_FALSE(held().cannot_tell);
  at(chain, 0).admit();
  chain.wait(2s);
  EXPECT_TRUE(held().is_for_overflow());
}

TEST(Congested, SurvivesARestartAndStillEndsInTime) {
  Chain chain(2);
  at(chain, 0).admit();
  chain.wait(1s);
  Chain restarted(2);
  EXPECT_EQ(restarted[1].ledger.load(chain[1].disk), 0);
  at(restarted, 1).load(chain[1].disk);
  EXPECT_THAT(restarted[1].verdicts(), ElementsAre("congested:a"));
  restarted.wait(limits::kCongestedTime - 1s);
  EXPECT_THAT(restarted[1].verdicts(), ElementsAre("congested:a"));
  restarted.wait(1s + kRounding);
  EXPECT_THAT(restarted[1].verdicts(), IsEmpty());
}

TEST(Congested, IsNotReadFromAnotherRoutersDisk) {
  Chain chain(2);
  at(chain, 0).admit();
  chain.wait(1s);
  Chain restarted(2);
  at(restarted, 1).load(chain[0].disk);
  EXPECT_THAT(restarted[1].verdicts(), IsEmpty());
}

TEST(Congested, IsSignedOnceInThreeMinutesAndEndsFiveMinutesAfterItsLastCause) {
  Chain chain(2);
  int sent = 0;
  count_admissions(chain, sent);
  for (int second = 0; second < 170; ++second, chain.wait(1s)) at(chain, 0).admit();
  EXPECT_EQ(sent, 1);
  for (int second = 2; second < limits::kCongestedTime / 1s; ++second, chain.wait(1s)) {
    ASSERT_THAT(chain[1].verdicts(), ElementsAre("congested:a"));
  }
  chain.wait(1s + kRounding);
  EXPECT_THAT(chain[1].verdicts(), IsEmpty());
  EXPECT_EQ(sent, 2);
  at(chain, 0).admit();
  chain.wait(1100ms);
  EXPECT_THAT(chain[1].verdicts(), ElementsAre("congested:a")) << "it comes back at once";
}

TEST(Congested, ExcludesNothingAndMakesNoOtherVerdictNeedless) {
  Chain chain(3);
  for (const size_t router : {0, 1}) at(chain, router).admit();
  chain.wait(3s);
  EXPECT_EQ(chain[0].ledger.excluded().digest(), verdict::ExcludedSet().digest());
  chain[0].ledger.declare(chain.whole(), verdict::Verdict::kUnstable, "because");
  chain.wait(1s);
  EXPECT_THAT(chain[0].verdicts(), ElementsAre("unstable:a:b:c", "congested:a", "congested:b"));
}

TEST(Congested, IsRefusedOfAnyoneButItsAuthor) {
  Chain chain(3);
  at(chain, 0).on_message(RouterId{1}, admission(chain, 2, 4min, 1));
  chain.wait(1s);
  EXPECT_THAT(chain[0].verdicts(), IsEmpty());
  EXPECT_EQ(chain[0].counters.rejects[static_cast<size_t>(Reject::kBadSignature)], 1);
}

TEST(Congested, AsAnEarlierVersionStoredItIsDroppedWithoutAnAlarm) {
  const pb::Record old = verdict::declaration({1}, verdict::kNow, 32);
  verdict::Keeper keeper;
  EXPECT_EQ(keeper.ledger.submit(old, RouterId{1}), Reject::kMalformed);
  EXPECT_EQ(keeper.ledger.load({{verdict::declaration_key(old.declared().declaration()), old.SerializeAsString()}}), 0);
  EXPECT_THAT(keeper.ids(), IsEmpty());
}

TEST(AnAdmission, CannotBeTakenBack) {
  Chain chain(3);
  at(chain, 1).on_message(RouterId{2}, admission(chain, 2, 4min));
  at(chain, 0).on_message(RouterId{1}, admission(chain, 2, 10s));
  chain.wait(3min);
  EXPECT_THAT(chain[0].verdicts(), ElementsAre("congested:c"));
}

TEST(AnAdmission, ExcusesNothingIfItCouldEndBeforeAllHaveHeededItOrIfOthersWouldRefuseIt) {
  for (const Duration lasts : {1min, 2min, 10min}) {
    Chain chain(2);
    at(chain, 0).on_message(RouterId{1}, admission(chain, 1, lasts));
    EXPECT_EQ(at(chain, 0).excuses(RouterId{1}), lasts == 2min);
  }
}

TEST(AnAuthorThatKeepsSigning, HasOneVersionInFiveSecondsPassedOn) {
  Chain chain(3);
  int passed = 0;
  chain.on_control = [&](RouterId, RouterId to, pb::Control& message) {
    if (to == RouterId{0}) passed += message.admissions().admissions_size();
    return true;
  };
  for (int tenth = 0; tenth < 200; ++tenth, chain.wait(100ms)) {
    at(chain, 1).on_message(RouterId{2}, admission(chain, 2, limits::kCongestedTime + 20s));
  }
  EXPECT_THAT(chain[0].verdicts(), ElementsAre("congested:c"));
  EXPECT_LE(passed, 4);
}

TEST(AnAdmissionThatOutrunsItsAuthorsCertificate, CountsWhenThatComes) {
  Chain chain(3);
  chain.topology = {};
  for (const size_t router : {0, 1}) chain.advertise(router, true);
  at(chain, 0).on_message(RouterId{1}, admission(chain, 2, 4min));
  chain.wait(5s);
  EXPECT_THAT(chain[0].verdicts(), IsEmpty());
  chain.advertise(2, true);
  chain.wait(2s);
  EXPECT_THAT(chain[0].verdicts(), ElementsAre("congested:c"));
}

size_t bytes_of_admissions(const std::map<std::string, std::string>& disk) {
  size_t bytes = 0;
  for (const auto& [key, value] : disk) bytes += key.starts_with("admissions") ? value.size() : 0;
  return bytes;
}

class ManyAdmissions : public testing::Test {
 protected:
  static constexpr uint32_t kAuthors = 24;

  // The last author has yet to sign, and the first one's ends soon.
  ManyAdmissions() {
    for (uint32_t router = 0; router + 1 < kAuthors; ++router) hear(router, router == 0 ? 10s : 1min);
    chain_.wait(2s);
  }
  void hear(uint32_t router, Duration lasts) {
    at(chain_, 0).on_message(RouterId{1}, admission(chain_, router, lasts));
  }
  static Admissions::Held after_restart(const std::map<std::string, std::string>& disk) {
    Chain restarted(2);
    EXPECT_EQ(restarted[0].ledger.load(disk), 0);
    at(restarted, 0).load(disk);
    return at(restarted, 0).in_force();
  }

  Chain chain_{kAuthors};
};

TEST_F(ManyAdmissions, AreNotWrittenAgainWhenOneComesOrEnds) {
  const std::string whole = chain_[0].disk.at("admissions");
  hear(kAuthors - 1, 1min);
  chain_.wait(2s);
  EXPECT_EQ(after_restart(chain_[0].disk).size(), kAuthors);
  chain_.wait(10s);
  EXPECT_EQ(after_restart(chain_[0].disk).size(), kAuthors - 1);
  EXPECT_EQ(chain_[0].disk.at("admissions"), whole);
}

TEST(TooManyAdmissionsToHeed, AreWrittenEveryThreeSeconds) {
  constexpr uint32_t kCrowd = limits::kMostShunned + 1;
  constexpr uint32_t kMore = 12;
  Chain chain(kCrowd + kMore);
  const auto hear = [&](uint32_t router) { at(chain, 0).on_message(RouterId{1}, admission(chain, router, 2min)); };
  for (uint32_t router = 0; router < kCrowd; ++router) hear(router);
  chain.wait(2s);
  std::set<size_t> sizes{at(chain, 0).in_force().size()};
  for (uint32_t router = kCrowd; router < kCrowd + kMore; ++router) {
    hear(router);
    chain.wait(1s);
    sizes.insert(at(chain, 0).in_force().size());
  }
  EXPECT_EQ(sizes.size(), 1 + kMore / 3);
  chain.wait(limits::kCrowdedSpacing);
  EXPECT_EQ(at(chain, 0).in_force().size(), kCrowd + kMore);
}

TEST_F(ManyAdmissions, TakeNoMoreOfTheDiskHoweverOftenTheyAreRenewed) {
  const size_t before = bytes_of_admissions(chain_[0].disk);
  for (int renewal = 0; renewal < 40; ++renewal, chain_.wait(1100ms)) {
    hear(1, 70s + renewal * limits::kSummaryInterval);
    ASSERT_LT(bytes_of_admissions(chain_[0].disk), before * 3 / 2);
  }
}

TEST_F(ManyAdmissions, AreNotSetBackByEntriesThatACrashKeptFromBeingDeleted) {
  std::map<std::string, std::string> never_deleted;
  for (int renewal = 0; renewal < 6; ++renewal) {
    hear(1, 70s + renewal * limits::kSummaryInterval);
    chain_.wait(1100ms);
    for (const auto& [key, value] : chain_[0].disk) {
      if (!value.empty()) never_deleted[key] = value;
    }
    EXPECT_EQ(after_restart(never_deleted).at(RouterId{1})->version, at(chain_, 0).in_force().at(RouterId{1})->version);
  }
}

// c drops 5% in each of three intervals. b is its judge.
void overflow_at_c(Chain& chain) {
  chain[3].auditor.exchange.set_edit([](pb::Summary& summary) { summary.set_saw_full(true); });
  for (int interval = 0; interval < 3; ++interval, chain.wait(limits::kSummaryInterval)) {
    chain.send(limits::kThinPackets, 3);
    chain.overflow(limits::kThinPackets / 20, 2);
  }
  chain.wait(30s);
}

TEST(ThatARouterHasOverflowed, SurvivesARestartForAsLongAsItCanBeAskedAbout) {
  Chain chain(3);
  chain.overflow(limits::kThinPackets / 20, 1);
  chain.wait(100ms);
  Chain restarted(3);
  for (const size_t router : {0, 1}) at(restarted, router).load(chain[router].disk);
  EXPECT_FALSE(at(restarted, 0).may_have_overflowed());
  restarted.wait(limits::kLongProbation - 1s);
  EXPECT_TRUE(at(restarted, 1).may_have_overflowed());
  restarted.wait(2s);
  EXPECT_FALSE(at(restarted, 1).may_have_overflowed());
  EXPECT_EQ(restarted[1].disk.at("admissions"), "");
}

TEST(ARouterThatAdmitsItOnlyToItsJudge, IsKnownAsCongestedBeyondThatJudge) {
  Chain chain(4);
  chain[2].is_disk_slow = true;  // so it floods nothing
  overflow_at_c(chain);
  EXPECT_THAT(chain[0].verdicts(), ElementsAre("congested:c"));
  EXPECT_EQ(chain[1].counters.strikes, 0);
}

TEST(ARouterThatPleadsAndShowsNoAdmission, MakesItsSegmentLossy) {
  Chain chain(4);
  chain.on_control = [](RouterId, RouterId, pb::Control& message) { return !message.has_admissions(); };
  overflow_at_c(chain);
  EXPECT_THAT(chain[0].verdicts(), Contains("lossy:b:c:d"));
}

TEST(TheOverflowReportOfAFurtherInnerRouter, TakesItsAdmissionAllTheWayToTheJudge) {
  Chain chain(4, 2);
  for (const size_t inner : {1, 2}) chain[inner].is_disk_slow = true;
  overflow_at_c(chain);
  EXPECT_THAT(chain[0].verdicts(), ElementsAre("congested:c"));
  EXPECT_EQ(chain[0].counters.strikes, 0);
}

}  // namespace
}  // namespace tallymesh::audit
