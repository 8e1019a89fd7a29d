// A router that may lack a verdict neither seals, answers nor vouches: whatever its disk, and wherever it is killed.
#include <gmock/gmock.h>

#include "hostile/missed_conviction.h"
#include "known_bug.h"

namespace tallymesh::up_to_date {
namespace {

using testing::Contains;
using testing::HasSubstr;

// f's disk, whether it has a mark, and whether the rest of its site is off or has empty disks.
class ARouterThatMissedAConviction : public testing::TestWithParam<std::tuple<std::string, bool, bool>> {
 protected:
  const std::string& disk() const { return std::get<0>(GetParam()); }
  bool has_mark() const { return std::get<1>(GetParam()); }
  bool is_alone() const { return std::get<2>(GetParam()); }
  bool is_whole() const { return has_mark() && (disk() == "current" || disk() == "unnamed"); }

  void lose_touch(Yard& yard) const {
    const Yard::Disk old = yard['f'].disk;
    if (disk() == "old") yard.run(4s);
    yard.stop("f");
    convict(yard);
    yard.wipe("gh");
    yard.cut_off = "fgh";
    Yard::Disk& own = yard['f'].disk;
    if (disk() == "old") own = old;
    if (disk() == "empty") own.clear();
    if (disk() == "torn") own["accusation/1.1/2.1"] = "junk";
    if (disk() == "unnamed") own["history"] = "1800000003";
    if (disk() == "foreign") own = Yard("ab", 7)['a'].disk;
    yard['f'].has_mark = has_mark() && disk() != "old" && disk() != "empty";  // those do not match it
    if (!is_alone()) yard.start("gh");
  }

  void expect_no_wrong_word(Yard& yard) const {
    for (const char name : yard.running("fgh"))
      EXPECT_TRUE(yard.holds(name, kConviction) || (name == 'f' && is_whole())) << name;
    // One neighbour of three may have missed the pardon of a witness.
    if (is_alone() && !is_whole()) {
      EXPECT_FALSE(yard.holds('f', kConviction));
    }
  }

  // False if it has fewer steps to take.
  bool kill_at(size_t step, bool is_cut_off, bool keeps_unconfirmed) const {
    SCOPED_TRACE(testing::Message() << "step " << step << ", cut off " << is_cut_off << ", " << keeps_unconfirmed);
    Yard yard(kWithASite);
    lose_touch(yard);
    if (!is_cut_off) yard.cut_off.clear();
    yard['f'].steps_left = step;
    yard.start("f");
    yard.run(1s);
    const bool was_killed = std::exchange(yard['f'].steps_left, SIZE_MAX) == 0;
    if (keeps_unconfirmed) yard['f'].disk = yard['f'].written;
    if (!is_alone()) yard.cut_off = "fgh";
    for (const Duration life : {9s, 4s}) {
      yard.start("f");
      yard.run(life);
      expect_no_wrong_word(yard);
      EXPECT_TRUE(!is_whole() || is_alone() || yard.running("f") == "f");
    }
    yard.cut_off.clear();
    if (is_alone()) yard.start("gh");
    yard.run(5s);
    EXPECT_EQ(yard.running("fgh"), "fgh");
    for (const char name : {'f', 'g', 'h'}) EXPECT_TRUE(yard.holds(name, kConviction)) << name;
    return was_killed;
  }
};
INSTANTIATE_TEST_SUITE_P(Disks, ARouterThatMissedAConviction,
                         testing::Combine(testing::Values("current", "unnamed", "foreign", "old", "torn", "empty"),
                                          testing::Bool(), testing::Bool()));

TEST_P(ARouterThatMissedAConviction, MisleadsNobodyWhereverItIsKilledAndHoweverOftenItRestarts) {
  for (const bool is_cut_off : {true, false}) {
    for (const bool keeps_unconfirmed : {true, false}) {
      size_t step = 1;
      while (kill_at(step, is_cut_off, keeps_unconfirmed) && !HasFailure()) ++step;
      EXPECT_TRUE(is_cut_off || step > 2 || HasFailure());
    }
  }
}

TEST(ARouterThatWasPaused, GivesEmptyDisksNoHistoryBehindACut) {
  Yard yard("ab bc cd de ea ac eg fg gh hf");
  yard['f'].is_paused = true;
  convict(yard);
  yard.run(1s);
  yard.wipe("gh");
  yard.cut_off = "fgh";
  yard.start("gh");
  yard['f'].is_paused = false;
  yard.run(10s);
  EXPECT_EQ(yard.running("gh"), "");
}

TEST(ARouterThatWasStopped, GivesNoHistoryToEmptyDisksThatAreMostOfTheMesh) {
  Yard yard(kWithASite);
  yard.stop("h");
  convict(yard);
  yard.wipe("defg");
  yard.cut_off = "defgh";
  yard.start("defgh");
  yard.run(15s);
  EXPECT_EQ(yard.running("defgh"), "h");
}

// In a line of four, c comes back with an old disk and reaches only d, which has restarted in no time with its store
// whole. Nothing that either has or hears shows whether c stored a conviction while d did not hear it.
class AnOldDiskBesideARestartedRouter : public testing::Test {
 protected:
  void come_back(bool has_lost_a_conviction) {
    const Yard::Disk old = yard['c'].disk;
    yard.cut_off = "d";
    has_lost_a_conviction ? convict(yard) : yard.run(500ms);
    yard.wipe("c");
    yard.run(2s);
    yard.start("d");
    yard.run(7s);
    yard.cut_off = "cd";
    yard['c'].disk = old;
    yard['c'].seals = 0;
    yard.start("c");
    yard.run(25s);
  }

  Yard yard{"ab bc cd"};
};

TEST_F(AnOldDiskBesideARestartedRouter, GoesOnSealingIfItHasLostNothing) {
  come_back(false);
  ASSERT_EQ(yard.running("d"), "d");
  known_bug("waits-for-the-operator", [&] { EXPECT_GT(yard.status('c').seals_from(), 0); });
}

TEST_F(AnOldDiskBesideARestartedRouter, SealsNothingUntilItHasTheConvictionThatItLost) {
  come_back(true);
  ASSERT_FALSE(yard.holds('d', kConviction));
  EXPECT_EQ(yard.running("cd"), "d");
  EXPECT_EQ(yard['c'].seals, 0);
  EXPECT_EQ(yard.status('c').seals_from(), 0);
  yard.cut_off.clear();
  yard.run(8s);
  EXPECT_TRUE(yard.holds('c', kConviction));
  yard.run(verdict::kRestOfWait * 1s);
  EXPECT_GT(yard['c'].seals, 0);
}

TEST_F(AnOldDiskBesideARestartedRouter, NamesItsMissingNeighbourAndSealsAtTheOperatorsRisk) {
  come_back(false);
  EXPECT_THAT(yard['c'].alarms, Contains(HasSubstr("it cannot reach b,")));
  Router& waiting = yard['c'].router.value();
  EXPECT_THAT(waiting.resume(false), HasSubstr("only 2 of about 4 routers"));
  EXPECT_EQ(waiting.resume(true), "");
  yard.run(8s + verdict::kRestOfWait * 1s);
  EXPECT_GT(yard['c'].seals, 0);
}

// No map has the certificates of that conviction, so g cannot complete an abridged copy.
TEST(AnEmptyDiskBehindAnother, NeverRunsWithoutAConvictionThatIsOnItsWay) {
  Yard yard(kWithALeaf);
  convict(yard);
  yard.wipe("fg");
  yard.cut_off = "fg";
  yard.start("fg");
  yard.run(3s);
  yard.cut_off.clear();
  for (Duration time{}; time < 5s && yard.running("g").empty(); time += kPollPeriod) yard.run(kPollPeriod);
  EXPECT_EQ(yard.running("g"), "g");
  EXPECT_TRUE(yard.holds('g', kConviction));
}

// It is back, or on its way back, at each step between its neighbour's taking the record and that disk's confirming it.
TEST(ASenderThatLosesItsDisk, GetsItsRecordBackWheneverTheNeighbourStoresIt) {
  for (const int lost_after : {1, 3}) {
    for (int stored_after = 0; stored_after < 25; ++stored_after) {
      Yard yard("ab bc");
      yard['b'].does_disk_hang = true;
      yard.say('a', "b", verdict::accusation(20, 21));
      yard.run((1 + lost_after) * kPollPeriod);
      yard.wipe("a");
      yard.start("a");
      yard.run(stored_after * kPollPeriod);
      yard['b'].does_disk_hang = false;
      yard.run(3s);
      for (const char name : yard.names)
        EXPECT_TRUE(yard.holds(name, "accused:u:v")) << name << ", after " << lost_after << " and " << stored_after;
    }
  }
}

// Every host has rebooted, and e is convicted. Its neighbours have kept their disks, or have lost them.
class AConvictInAMeshThatWaits : public testing::TestWithParam<bool> {
 protected:
  AConvictInAMeshThatWaits() {
    convict(yard, 'e');
    yard.has_operator = false;
    yard.stop(yard.names);
    for (const char name : yard.names) yard[name].has_mark = false;
  }
  void start_the_others() {
    if (GetParam()) yard.wipe("abcd");
    yard.start("abcd");
    yard.run(8s);
  }

  Yard yard{"ab bc cd de ea ac"};
};
INSTANTIATE_TEST_SUITE_P(Disks, AConvictInAMeshThatWaits, testing::Bool());

TEST_P(AConvictInAMeshThatWaits, IsNotResumedUnlessTheOperatorInsists) {
  yard.start("e");
  start_the_others();
  EXPECT_THAT(yard['e'].router->resume(false), HasSubstr("it is convicted"));
  EXPECT_EQ(yard['e'].router->resume(true), "");
  yard.run(8s);
  EXPECT_EQ(yard.running(yard.names), "e");
}

TEST_P(AConvictInAMeshThatWaits, NeitherEndsNorProlongsTheWaitByItsWord) {
  yard.start("e");
  yard['e'].router->resume(true);
  start_the_others();
  EXPECT_EQ(yard.running("abcd"), "");
  EXPECT_TRUE(yard['a'].router->needs_resume());
  EXPECT_EQ(yard['b'].router->resume(false), "");
  yard.run(2s);
  EXPECT_EQ(yard.running("abcd"), "abcd");
}

TEST(AMeshThatWasPausedAsAWhole, VouchesAgainThoughOneRouterStaysOff) {
  Yard yard(kWithASite);
  yard.stop("h");
  for (const bool is_paused : {true, false}) {
    for (const char name : yard.names) yard[name].is_paused = is_paused;
    yard.run(10s);
  }
  yard.wipe("b");
  yard.start("b");
  yard.run(2s);
  EXPECT_EQ(yard.running("b"), "b");
}

TEST(AStoresMesh, IsTheSameAfterTheOperatorsKeyIsReplaced) {
  Yard yard(kWithASite);
  yard.wipe("f");
  yard['f'].config.operator_key = yard.old_key();
  yard.start("f");
  yard.run(3s);
  yard.wipe("gh");
  yard.cut_off = "fgh";
  yard['f'].config.operator_key = yard.latest_key;
  yard.start("fgh");
  yard.run(3s);
  EXPECT_EQ(yard.running("fgh"), "f");
}

}  // namespace
}  // namespace tallymesh::up_to_date
