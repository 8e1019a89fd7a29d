// What was dated by a clock that was ahead: the mesh's own, or that of the operator's laptop.
#include <gmock/gmock.h>

#include "control/ledger/branches.h"
#include "core/keeper.h"
#include "known_bug.h"

namespace tallymesh::verdict {
namespace {

void convict_b(Keeper& keeper) {
  for (const uint8_t accuser : {2, 3, 4}) keeper.keep(accusation(1, accuser));
  ASSERT_THAT(keeper.ids(), testing::ElementsAre("convicted:b"));
}

constexpr int kSpell = 10 + kRestOfWait;

// Of the epochs that it seals in so many seconds.
std::set<std::string> next_seals(Keeper& keeper) {
  keeper.sealed.clear();
  for (int second = 0; second < kSpell; ++second, keeper.flush()) keeper.run(1);
  std::set<std::string> digests;
  for (const auto& [epoch, digest] : keeper.sealed) digests.insert(digest);
  return digests;
}

std::set<std::string> what_it_excludes(const Keeper& keeper) { return {keeper.ledger.excluded().digest()}; }

TEST(AConviction, StaysInTheSealsWhenTheClockIsSteppedBack) {
  Keeper keeper;
  keeper.ledger.epochs().resume(kNow);
  convict_b(keeper);
  next_seals(keeper);
  keeper.step_clock(-1h);
  EXPECT_EQ(next_seals(keeper), what_it_excludes(keeper));
}

TEST(AConviction, StaysInTheSealsAfterABootWithTheClockPutBack) {
  Keeper before;
  convict_b(before);
  Keeper after;
  after.step_clock(-10min);
  after.ledger.load(before.disk);
  EXPECT_EQ(next_seals(after), what_it_excludes(before));
}

TEST(AConviction, KeepsItsEpochWhileTheClockMayBeWrong) {
  Keeper keeper;
  convict_b(keeper);
  keeper.step_clock(-1h);
  keeper.ledger.epochs().suspend();
  next_seals(keeper);
  EXPECT_EQ(keeper.ledger.excluded().all().at("convicted:b").epoch, kNow + 4);
}

TEST(APardon, EndsAConvictionInTheSealsWhateverTheClockOfItsSigner) {
  for (const Epoch signed_for : {kNow + 3600, kNow - 3600}) {
    Keeper keeper;
    keeper.ledger.epochs().resume(kNow);
    convict_b(keeper);
    next_seals(keeper);
    keeper.keep(pardon(1, {}, signed_for));
    next_seals(keeper);
    ASSERT_THAT(keeper.ids(), testing::IsEmpty());
    EXPECT_EQ(next_seals(keeper), what_it_excludes(keeper)) << signed_for;
    Keeper restarted;
    restarted.step_clock(1min);
    EXPECT_EQ(restarted.ledger.load(keeper.disk), 0);
    EXPECT_EQ(next_seals(restarted), what_it_excludes(keeper)) << signed_for;
  }
}

TEST(APardon, StaysInTheSealsWhenTheClockIsSteppedBackAndForgivesOnlyOnce) {
  Keeper keeper;
  for (const uint8_t accuser : {2, 3, 4}) keeper.keep(accusation(1, accuser, kNow - 7200));
  keeper.keep(pardon(1));
  next_seals(keeper);
  keeper.step_clock(-1h);
  EXPECT_EQ(next_seals(keeper), what_it_excludes(keeper));
  EXPECT_EQ(keeper.pardons, 1);
}

TEST(APardon, CannotBePutOffByWhoeverPassesItOn) {
  pb::Record message = pardon(1);
  message.set_epoch(kNow + 5);
  EXPECT_EQ(Record::read(message)->epoch, kNow + 4);
}

// As from a snapshot of memory and disk, with a wall clock that shows so much later than at the first start.
bool has_history_when_booted(Duration later, const Keeper& before) {
  Keeper after;
  after.wait(before.uptime());
  after.set_wall_clock(later - before.uptime());
  after.restart_after(before, before.disk);
  return after.ledger.has_history();
}

TEST(ADiskThatOnceSealedEpochsStillToCome, HasAHistoryOnlyIfItWasInUseJustNow) {
  Keeper keeper;
  keeper.step_clock(1h);
  next_seals(keeper);
  keeper.step_clock(-1h);
  next_seals(keeper);
  EXPECT_TRUE(has_history_when_booted(keeper.uptime() + 2s, keeper));
  EXPECT_FALSE(has_history_when_booted(10min, keeper));
}

TEST(ADiskThatBootsWithItsClockBehind, HasNoHistory) {
  Keeper keeper;
  keeper.ledger.set_has_history();
  keeper.flush();
  EXPECT_FALSE(has_history_when_booted(-1h, keeper));
  keeper.ledger.epochs().resume(kNow);
  for (int round = 0; round < 10; ++round) next_seals(keeper);
  for (const Duration later : {Duration(-1h), Duration(50s)}) EXPECT_FALSE(has_history_when_booted(later, keeper));
  Keeper put_on;  // as at a boot, to the end of what it has sealed
  put_on.wait(keeper.uptime());
  put_on.set_wall_clock(-keeper.uptime());
  put_on.step_clock(keeper.uptime());
  put_on.restart_after(keeper, keeper.disk);
  EXPECT_FALSE(put_on.ledger.has_history());
}

// Its author is down.
TEST(AnothersVerdictWithoutBlame, IsObeyedAndSealedWhenTheClockIsSteppedBack) {
  Keeper keeper;
  keeper.ledger.epochs().resume(kNow);
  keeper.keep(declaration({1, 2}));
  next_seals(keeper);
  ASSERT_EQ(next_seals(keeper), what_it_excludes(keeper));
  keeper.step_clock(-1h);
  EXPECT_EQ(next_seals(keeper), what_it_excludes(keeper));
  EXPECT_THAT(keeper.ids(), testing::ElementsAre("lossy:b:c"));
}

TEST(AnothersVerdictWithoutBlame, IsTakenFromFarAheadByARouterThatLacksItAndIsLateThere) {
  Keeper keeper;
  keeper.step_clock(-1h);
  next_seals(keeper);
  keeper.keep(declaration({1, 2}));
  EXPECT_THAT(keeper.ids(), testing::ElementsAre("lossy:b:c"));
  EXPECT_EQ(next_seals(keeper), what_it_excludes(keeper));
  EXPECT_EQ(keeper.sealed.begin()->first, kNow - 3600 + kSpell + 1)
      << "none that a neighbour may have sealed without it";
}

TEST(AnothersVerdictWithoutBlame, IsStillObeyedAndSealedWhenItsTimeComes) {
  Keeper keeper;
  keeper.keep(declaration({1, 2}));
  keeper.step_clock(-1h);
  next_seals(keeper);
  keeper.keep(declaration({3, 4}, kNow - 3600));
  EXPECT_THAT(keeper.ids(), testing::ElementsAre("lossy:b:c", "lossy:d:e"));
  keeper.step_clock(1h - (kSpell - 4) * 1s);
  EXPECT_EQ(next_seals(keeper), what_it_excludes(keeper));
  EXPECT_THAT(keeper.ids(), testing::ElementsAre("lossy:b:c", "lossy:d:e"));
}

// Or one relay could make every correct author late.
TEST(AnothersVerdictWithoutBlame, TakesNoDateFromWhoeverPassesItOn) {
  for (const Epoch signed_for : {kNow + 4, kNow + 3600}) {
    pb::Record message = declaration({1, 2}, signed_for);
    message.set_epoch(kNow - 1);
    EXPECT_EQ(Record::read(message)->epoch, signed_for);
  }
}

TEST(AVerdictFromBeforeTheClockWentBack, IsLiftedAndGivenAgainByItsAuthorAsEver) {
  Keeper author;
  author.ledger.declare(route({0, 1}), Verdict::kLossy, "");
  author.step_clock(-1h);
  next_seals(author);
  ASSERT_THAT(author.ids(), testing::ElementsAre("lossy:a:b"));
  EXPECT_TRUE(author.ledger.lift(route({0, 1})));
  next_seals(author);
  EXPECT_THAT(author.ids(), testing::IsEmpty());
  EXPECT_EQ(next_seals(author), what_it_excludes(author));
  EXPECT_TRUE(author.ledger.declare(route({0, 1}), Verdict::kLossy, ""));
  next_seals(author);
  EXPECT_THAT(author.ids(), testing::ElementsAre("lossy:a:b"));
  EXPECT_EQ(next_seals(author), what_it_excludes(author));
}

TEST(AConvictionOrPardon, KeepsItsDateAtARouterThatGetsItBeforeItKnowsTheTime) {
  Keeper neighbor;
  convict_b(neighbor);
  neighbor.keep(pardon(9));
  Keeper slow;
  slow.set_wall_clock(-30 * 24h);
  slow.hear_from(neighbor);
  slow.step_clock(30 * 24h);
  next_seals(slow);
  ASSERT_EQ(slow.ids(), neighbor.ids());
  for (const auto& [key, record] : slow.ledger.records()) EXPECT_EQ(record.epoch, kNow + 4) << key;
}

TEST(AConvictionOrPardon, FromFarAheadIsInTheSealsOfARouterThatGotItBeforeItKnewTheTime) {
  Keeper keeper;
  keeper.ledger.epochs().resume(kNow);
  next_seals(keeper);
  keeper.ledger.epochs().suspend();
  for (const uint8_t accuser : {2, 3, 4}) keeper.keep(accusation(1, accuser, kNow + 3600));
  keeper.step_clock(0s);
  EXPECT_EQ(next_seals(keeper), what_it_excludes(keeper));
}

TEST(AnothersVerdictWithoutBlame, IsInEverySealWhileTheClockComesRoundToItsDateAgain) {
  Keeper keeper;
  keeper.ledger.epochs().resume(kNow);
  next_seals(keeper);
  keeper.keep(declaration({1, 2}, kNow + kSpell + 4));
  next_seals(keeper);
  keeper.step_clock(-(30 + 2 * kSpell) * 1s);
  std::set<std::string> seals;
  for (int round = 0; round < 7; ++round) seals.merge(next_seals(keeper));
  EXPECT_EQ(seals, what_it_excludes(keeper));
}

TEST(AnothersVerdictWithoutBlame, IsInEverySealThoughNoneWasMadeAroundItsDate) {
  Keeper keeper;
  keeper.keep(declaration({1, 2}));
  keeper.step_clock(-50s);
  std::set<std::string> seals;
  for (int round = 0; round < 7; ++round) seals.merge(next_seals(keeper));
  EXPECT_EQ(seals, what_it_excludes(keeper));
}

TEST(AnothersVerdictWithoutBlame, IsInEverySealThoughNoneWasMadeAroundItsDateAndTheRouterHasRebooted) {
  Keeper before;
  before.keep(declaration({1, 2}));
  Keeper keeper;
  keeper.set_wall_clock(-50s);
  keeper.boot(1, before.disk);
  keeper.step_clock(0s);
  std::set<std::string> seals;
  for (int round = 0; round < 7; ++round) seals.merge(next_seals(keeper));
  EXPECT_EQ(seals, what_it_excludes(keeper));
}

// A liar can give the router the same inputs. So it complains, and as a judge it leaves the author out, and says so.
TEST(AnothersVerdictWithoutBlame, IsInEveryWholeSealThoughNoneWasMadeAroundItsDateAndTheRouterWasAway) {
  Keeper keeper;
  keeper.step_clock(-50s);
  keeper.keep(declaration({1, 2}));
  std::set<std::string> seals;
  for (int round = 0; round < 7; ++round) seals.merge(next_seals(keeper));
  seals.erase(ExcludedSet({}, 2, kNow, {route({1})}).digest());
  EXPECT_EQ(seals, what_it_excludes(keeper));
}

TEST(AnothersVerdictWithoutBlame, StopsNoSealByADateThatTheMeshHasNeverSeen) {
  Keeper keeper;
  keeper.step_clock(-50s);
  keeper.keep(declaration({1, 2}));
  next_seals(keeper);
  std::vector<size_t> seals;
  for (int round = 0; round < 6; ++round) {
    next_seals(keeper);
    seals.push_back(keeper.sealed.size());
  }
  known_bug("late-records-worse", [&] { EXPECT_THAT(seals, testing::Each(kSpell)); });
}

TEST(AnothersVerdictWithoutBlame, StopsNoSealButThoseJustBeforeItsDateAndNoneOnceItsAuthorIsDeferred) {
  for (const bool is_deferred : {false, true}) {
    Keeper keeper;
    keeper.step_clock(0s);
    keeper.keep(declaration({1, 2}, kNow + 50));
    for (uint8_t other = 3; other < 6 && is_deferred; ++other) keeper.keep(complaint(other, 1));
    for (int second = 0; second < 150; ++second, keeper.flush()) keeper.run(1);
    for (Epoch epoch = kNow + 1; epoch <= kNow + 130; ++epoch) {
      const bool may_be_skipped = !is_deferred && epoch >= kNow + 50 - kLongestLead && epoch < kNow + 50;
      EXPECT_TRUE(may_be_skipped || keeper.sealed.contains(epoch)) << epoch - kNow;
    }
    const auto complains = [](const auto& one) { return one.second.author() == RouterId{0}; };
    EXPECT_EQ(std::ranges::any_of(keeper.ledger.records(), complains), !is_deferred);
  }
}

TEST(AnothersVerdictWithoutBlame, ThatCameWhileTheClockWasAheadIsNotLateWhenThatTimeComes) {
  Keeper keeper;
  keeper.set_wall_clock(40s);
  keeper.keep(declaration({1, 2}, kNow - 10));
  keeper.step_clock(-40s);
  next_seals(keeper);
  for (int round = 0; round < 6; ++round) {
    next_seals(keeper);
    EXPECT_EQ(keeper.sealed.size(), kSpell);
  }
  EXPECT_THAT(keeper.announced, testing::ElementsAre("lossy:b:c"));
}

}  // namespace
}  // namespace tallymesh::verdict
