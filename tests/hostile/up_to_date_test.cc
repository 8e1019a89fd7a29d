// A router that may lack a verdict neither seals, answers nor vouches: whatever its disk, and wherever it is killed.
#include <gmock/gmock.h>

#include "hostile/yard.h"
#include "known_bug.h"

namespace tallymesh::up_to_date {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

// Five routers, and a site of three that hangs on e.
constexpr const char* kWithASite = "ab bc cd de ea ac ef fg gh hf";
constexpr const char* kWithALeaf = "ab bc cd de ea ac ef fg";
constexpr const char* kConviction = "convicted:z";

// By witnesses, and with certificates that only the operator's latest key has signed.
void convict(Yard& yard) {
  for (const uint8_t witness : {20, 21}) {
    pb::Record record = verdict::accusation(witness, 25);
    for (pb::Signed& envelope : *record.mutable_accusation()->mutable_certificates()) {
      pb::Certificate terms = wire::peek<pb::Certificate>(envelope).value();
      terms.set_max_compromised(1);
      envelope = wire::certify(terms, verdict::kOperator);
    }
    yard.say('a', "b", record);
  }
  yard.run(500ms);
  ASSERT_TRUE(yard.holds('c', kConviction));
}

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

// As an image from before the rotation has it: its store does not know of that either.
void give_old_key(Yard& yard, std::string_view routers) {
  for (const char name : routers) {
    yard[name].config.operator_key = yard.old_key();
    yard[name].disk.erase("aside/operator");
  }
  yard.start(routers);
  yard.run(8s);
}

void give_latest_key(Yard& yard, std::string_view routers) {
  for (const char name : routers) {
    yard[name].config.operator_key = yard.latest_key;
    ASSERT_EQ(yard[name].router.value().reconfigure(yard[name].config), "");
  }
  yard.run(8s);
}

// The routers with an old operator.pub, those that so lack the conviction, and whether they have lost their disks.
class AnOldOperatorsKey : public testing::TestWithParam<std::tuple<std::string, std::string, bool>> {};
INSTANTIATE_TEST_SUITE_P(Routers, AnOldOperatorsKey,
                         testing::Values(std::tuple("d", "d", false), std::tuple("de", "defgh", false),
                                         std::tuple("d", "d", true), std::tuple("f", "fgh", true),
                                         std::tuple("gh", "gh", true), std::tuple("fgh", "fgh", true)));

TEST_P(AnOldOperatorsKey, KeepsAllThatLackAVerdictWaitingThroughRestartsUntilItIsReplaced) {
  const auto [stale, lacking, are_wiped] = GetParam();
  Yard yard(kWithASite);
  give_old_key(yard, stale);
  convict(yard);
  if (are_wiped) yard.wipe(lacking), yard.start(lacking);
  for (int life = 0; life < 2; ++life) {
    yard.run(2s);
    for (const char name : lacking) yard[name].seals = 0;
    yard.run(10s);
    EXPECT_EQ(yard.running(lacking), "");
    EXPECT_EQ(yard.running(yard.names).size(), yard.names.size() - lacking.size());
    for (const char name : lacking) {
      EXPECT_EQ(yard[name].seals, 0);
      EXPECT_EQ(yard.status(name).seals_from(), 0);
      EXPECT_THAT(yard[name].alarms, Contains(HasSubstr("the latest operator.pub and reload"))) << name;
    }
    yard.start(stale);
    for (int turn = 0; turn < 100; ++turn) {
      yard.run(kPollPeriod);
      ASSERT_EQ(yard.running(lacking), "") << turn;
    }
  }
  give_latest_key(yard, stale);
  EXPECT_EQ(yard.running(yard.names), yard.names);
  for (const char name : yard.names) EXPECT_TRUE(yard.holds(name, kConviction)) << name;
}

// The routers whose certificates the latest key has signed, and whether the leaf restarts.
class AGatewayFromAnOldImage : public testing::TestWithParam<std::tuple<std::string, bool>> {};
INSTANTIATE_TEST_SUITE_P(Maps, AGatewayFromAnOldImage, testing::Combine(testing::Values("", "abcd"), testing::Bool()));

TEST_P(AGatewayFromAnOldImage, WaitsAndSoDoesItsLeafThatHasAHistory) {
  const auto [recertified, does_leaf_restart] = GetParam();
  Yard yard(kWithALeaf);
  for (const char name : recertified) {
    pb::Signed& certificate = yard[name].config.certificate;
    certificate = wire::certify(wire::peek<pb::Certificate>(certificate).value(), verdict::kOperator);
  }
  yard.wipe(yard.names);
  yard.start(yard.names);
  yard.run(5s);
  ASSERT_EQ(yard.running(yard.names), yard.names);
  yard.wipe("f");
  convict(yard);
  if (does_leaf_restart) yard.start("g");
  give_old_key(yard, "f");
  for (const char name : {'f', 'g'}) yard[name].seals = 0;
  yard.run(10s);
  EXPECT_EQ(yard.running(yard.names), "abcde");
  for (const char name : {'f', 'g'}) {
    EXPECT_EQ(yard[name].seals, 0) << name;
    EXPECT_EQ(yard.status(name).seals_from(), 0) << name;
    EXPECT_THAT(yard[name].alarms, Contains(HasSubstr("refused records"))) << name;
  }
  give_latest_key(yard, "f");
  EXPECT_EQ(yard.running(yard.names), yard.names);
  EXPECT_TRUE(yard.holds('g', kConviction));
}

TEST(ARouterThatRefusesARecord, NamesItsSendersAndGoesOnAtTheOperatorsWordUntilItRefusesAnother) {
  Yard yard(kWithASite);
  give_old_key(yard, "d");
  convict(yard);
  EXPECT_THAT(yard.status('d').waits_for(), ElementsAre("c", "e"));
  ASSERT_EQ(yard['d'].router.value().resume(false), "");
  yard.run(5s);
  EXPECT_EQ(yard.running("d"), "d");
  yard.say('a', "b", verdict::accusation(18, 19));
  yard.run(1s);
  EXPECT_EQ(yard.running("d"), "");
}

TEST(ARouterThatRefusesHundredsOfRecords, KeepsItsLinksAndWaitsOnlyIfOneOfThemIsAVerdict) {
  Yard yard(kWithASite);
  yard.stop("d");
  for (uint8_t author = 10; author < 25; ++author) {
    for (uint32_t slot = 0; slot < 20; ++slot) yard.say('a', "b", verdict::declaration({author}, verdict::kNow, slot));
  }
  yard.run(3s);
  give_old_key(yard, "d");
  ASSERT_GE(yard.status('d').counters().rejects().at("bad_signature"), 600);
  EXPECT_EQ(yard.status('d').reachable_routers(), 8);
  EXPECT_EQ(yard.running("d"), "d");
}

TEST(ARouterThatRefusesHundredsOfOrders, KeepsItsLinksAndCallsNoneLossy) {
  Yard yard(kWithASite);
  yard.stop("d");
  for (uint32_t subject = 100; subject < 350; ++subject) {
    pb::Order order;
    order.set_kind(pb::Order::CLEAR);
    order.add_routers(subject);
    order.add_names("spare");
    order.set_issued_ms(uint64_t{verdict::kNow} * 1000);
    order.set_lasts_s(60);
    ASSERT_EQ(yard['a'].router.value().submit_order(wire::sign(order, verdict::kOperator)), "");
  }
  yard.run(1s);
  give_old_key(yard, "d");
  EXPECT_GE(yard.status('d').counters().rejects().at("bad_signature"), 500);
  EXPECT_EQ(yard.status('d').reachable_routers(), 8);
  EXPECT_EQ(yard.status('d').exclusions_size(), 0);
}

std::string sealers_in_a_site_with_an_old_key(const std::string& links) {
  Yard yard(links);
  give_old_key(yard, "fgh");
  convict(yard);
  yard.run(2s);
  EXPECT_THAT(yard['f'].alarms, Contains(HasSubstr("the latest operator.pub and reload")));
  return yard.running("fgh");
}

// The old key was lost. With one link, they then receive just what they would if e had forged the records.
TEST(ARunningSiteWithAnOldOperatorsKey, SealsNothingWithoutWhatItRefuses) {
  EXPECT_EQ(sealers_in_a_site_with_an_old_key(kWithASite + std::string(" dg")), "");
  const std::string sealers = sealers_in_a_site_with_an_old_key(kWithASite);
  known_bug("stale-site-seals", [&] { EXPECT_EQ(sealers, ""); });
}

TEST(ARunningSiteBehindAnOldImage, SealsNothingWithoutWhatItsGatewayRefuses) {
  Yard yard(kWithASite);
  yard.wipe("f");
  convict(yard);
  give_old_key(yard, "f");
  EXPECT_EQ(yard.running("f"), "");
  EXPECT_EQ(yard.running("gh"), "");
  EXPECT_THAT(yard['g'].alarms, Contains(HasSubstr("Give f the latest operator.pub")));
  for (const char name : {'g', 'h'}) yard[name].seals = 0;
  yard.start("f");
  yard.run(30s);
  EXPECT_EQ(yard.running(yard.names), "abcde");
  EXPECT_EQ(yard['g'].seals + yard['h'].seals, 0);
  give_latest_key(yard, "f");
  EXPECT_EQ(yard.running(yard.names), yard.names);
  for (const char name : yard.names) EXPECT_TRUE(yard.holds(name, kConviction)) << name;
}

TEST(ARunningSiteBehindAnOldImage, GoesOnAtTheOperatorsWord) {
  Yard yard(kWithASite);
  yard.wipe("f");
  convict(yard);
  give_old_key(yard, "f");
  ASSERT_EQ(yard.running("gh"), "");
  for (const char name : {'g', 'h'}) ASSERT_EQ(yard[name].router.value().resume(true), "");
  yard.run(5s);
  EXPECT_EQ(yard.running("gh"), "gh");
}

TEST(ARunningSiteBehindAnOldImage, GoesOnIfItHasAWayRoundThat) {
  Yard yard(kWithASite + std::string(" dg"));
  yard.wipe("f");
  convict(yard);
  give_old_key(yard, "f");
  EXPECT_EQ(yard.running(yard.names), "abcdegh");
}

TEST(ARunningSiteBehindAnEmptyDisk, IsNotHeldUpByAForgerIfTheOperatorsKeyWasNeverReplaced) {
  Yard yard(kWithASite);
  yard.wipe(yard.names);
  give_old_key(yard, yard.names);
  pb::Record forged = verdict::pardon(20);
  forged.mutable_pardon()->mutable_signature()->front() ^= 1;
  yard.wipe("f");
  yard.start("f");
  for (Duration time{}; time < 1s; time += kPollPeriod) yard.say('e', "f", forged), yard.run(kPollPeriod);
  yard.run(8s);
  ASSERT_THAT(yard['f'].alarms, Contains(HasSubstr("refused records from e")));
  EXPECT_EQ(yard.running("fgh"), "gh");
}

pb::Signed retirement_of_old_key() { return wire::sign(pb::Retirement(), crypto::SecretKey(crypto::Secret{})); }

// The old key was at hand when it was replaced.
class ARetirement : public testing::Test {
 protected:
  ARetirement() {
    yard_.latest_key = yard_.latest_key.with_retirements({retirement_of_old_key().signature()});
    give_latest_key(yard_, yard_.names);
  }

  // e shows that to f, and then forges records.
  void lie(const pb::Signed& retirement) {
    pb::Control message;
    *message.mutable_retirement() = retirement;
    yard_['e'].to_say.emplace_back(RouterId{'f' - 'a'}, message.SerializeAsString());
    pb::Record forged = verdict::pardon(20);
    forged.mutable_pardon()->mutable_signature()->front() ^= 1;
    yard_.say('e', "f", forged);
    yard_.run(5s);
    ASSERT_GT(yard_.status('f').counters().rejects().at("bad_signature"), 0);
  }

  void expect_site_to_wait() {
    yard_.run(2s);
    for (const char name : {'f', 'g', 'h'}) yard_[name].seals = 0;
    yard_.run(30s);
    EXPECT_EQ(yard_.running(yard_.names), "abcde");
    for (const char name : {'f', 'g', 'h'}) {
      EXPECT_EQ(yard_[name].seals, 0) << name;
      EXPECT_THAT(yard_[name].alarms, Contains(HasSubstr("the latest operator.pub and reload"))) << name;
    }
  }

  Yard yard_{kWithASite};
};

TEST_F(ARetirement, MakesARunningSiteWithOneLinkWaitThroughRestartsUntilItHasTheLatestKey) {
  give_old_key(yard_, "fgh");
  convict(yard_);
  expect_site_to_wait();
  for (const char* routers : {"f", "g", "fgh", "e"}) {
    yard_.start(routers);
    for (int turn = 0; turn < 250; ++turn) {
      yard_.run(kPollPeriod);
      ASSERT_EQ(yard_.running("fgh"), "") << routers << ' ' << turn;
    }
  }
  give_latest_key(yard_, "fgh");
  EXPECT_EQ(yard_.running(yard_.names), yard_.names);
  for (const char name : yard_.names) EXPECT_TRUE(yard_.holds(name, kConviction)) << name;
}

TEST_F(ARetirement, MakesThoseWaitThatHaveTheLatestKeyBehindARunningRouterThatLacksIt) {
  give_old_key(yard_, "f");
  convict(yard_);
  expect_site_to_wait();
  give_latest_key(yard_, "f");
  EXPECT_EQ(yard_.running(yard_.names), yard_.names);
  for (const char name : yard_.names) EXPECT_TRUE(yard_.holds(name, kConviction)) << name;
}

TEST_F(ARetirement, IsShownByARouterThatHasItOnlyInItsStore) {
  yard_['e'].config.operator_key = yard_.old_key();
  yard_.start("e");
  give_old_key(yard_, "fgh");
  convict(yard_);
  expect_site_to_wait();
}

TEST_F(ARetirement, CostsNoEpochWhileNothingIsRefused) {
  give_old_key(yard_, "dfgh");
  yard_.run(5s + verdict::kRestOfWait * 1s);
  for (const char name : yard_.names) yard_[name].seals = 0;
  yard_.run(10s);
  for (const char name : yard_.names) EXPECT_EQ(yard_[name].seals, 10) << name;
}

TEST_F(ARetirement, LetsNoLiarHoldUpRoutersWithTheLatestKey) {
  lie(retirement_of_old_key());
  lie(wire::sign(pb::Retirement(), crypto::SecretKey(yard_['e'].config.key_seed)));
  EXPECT_EQ(yard_.running("fgh"), "fgh");
}

TEST_F(ARetirement, ThatAThiefHasSignedOnlyMakesRoutersWait) {
  lie(wire::sign(pb::Retirement(), verdict::kOperator));
  EXPECT_EQ(yard_.running("fgh"), "");
  convict(yard_);
  for (const char name : yard_.names) EXPECT_TRUE(yard_.holds(name, kConviction)) << name;
  EXPECT_EQ(yard_.status('g').reachable_routers(), 8);
}

TEST(ALiarThatForgesTheOperatorsSignature, CostsNoEpochAndKeepsNobodyFromCatchingUp) {
  Yard yard("ab ac ad bc cd");
  pb::Record forged = verdict::pardon(20);
  forged.mutable_pardon()->mutable_signature()->front() ^= 1;
  const auto lie_for = [&](Duration time) {
    for (; time > 0s; time -= 100ms) yard.say('a', "bcd", forged), yard.run(100ms);
  };
  yard.run(5s + verdict::kRestOfWait * 1s);
  for (const char name : yard.names) yard[name].seals = 0;
  lie_for(10s);
  for (const char name : {'b', 'c', 'd'}) EXPECT_EQ(yard[name].seals, 10) << name;
  yard.wipe("b");
  for (const char* routers : {"b", "c", "bcd"}) {
    yard.start(routers);
    lie_for(8s);
    EXPECT_EQ(yard.running("bcd"), "bcd") << routers;
  }
  yard.wipe(yard.names);
  yard.start(yard.names);
  lie_for(8s);
  EXPECT_EQ(yard.running("bcd"), "bcd");
}

}  // namespace
}  // namespace tallymesh::up_to_date
