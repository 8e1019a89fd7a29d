// A router with an old operator.pub refuses what the latest key vouches for, so it may lack a verdict, and must wait.
#include <gmock/gmock.h>

#include <numeric>

#include "hostile/missed_conviction.h"
#include "known_bug.h"

namespace tallymesh::up_to_date {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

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

// The mesh begins anew, with the latest key's signature on those routers' certificates.
void recertify(Yard& yard, std::string_view routers) {
  for (const char name : routers) {
    pb::Signed& certificate = yard[name].config.certificate;
    certificate = wire::certify(wire::peek<pb::Certificate>(certificate).value(), verdict::kOperator);
  }
  yard.wipe(yard.names);
  yard.start(yard.names);
  yard.run(5s);
  ASSERT_EQ(yard.running(yard.names), yard.names);
}

// The routers whose certificates the latest key has signed, and whether the leaf restarts.
class AGatewayFromAnOldImage : public testing::TestWithParam<std::tuple<std::string, bool>> {};
INSTANTIATE_TEST_SUITE_P(Maps, AGatewayFromAnOldImage, testing::Combine(testing::Values("", "abcd"), testing::Bool()));

TEST_P(AGatewayFromAnOldImage, WaitsAndSoDoesItsLeafThatHasAHistory) {
  const auto [recertified, does_leaf_restart] = GetParam();
  Yard yard(kWithALeaf);
  recertify(yard, recertified);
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

// The shortest way from f to d is by a and e, and a longer one leads round e.
class ARouterThatCannotCheckAConviction : public testing::Test {
 protected:
  std::string way() {
    const pb::Status status = yard['f'].router.value().status(Router::Detail::kFull);
    const auto route = std::ranges::find(status.routes(), "d", &pb::RouteEntry::egress);
    return route == status.routes().end()
               ? ""
               : std::accumulate(route->routers().begin(), route->routers().end(), std::string());
  }
  void come_back() {
    yard.wipe("f");
    give_old_key(yard, "f");
    ASSERT_FALSE(yard.holds('f', "convicted:e"));
  }

  Yard yard{"ab bc ca fa fb ae ed bg gh hd"};
};

TEST_F(ARouterThatCannotCheckAConviction, KeepsOffTheConvictThatItsNeighborsName) {
  ASSERT_EQ(way(), "faed");
  convict(yard, 'e');
  come_back();
  EXPECT_EQ(way(), "fbghd");
}

TEST_F(ARouterThatCannotCheckAConviction, KeepsOffNobodyOnTheWordOfFNeighbors) {
  Yard other("ab bc");
  convict(other, 'e');
  pb::Record finding;
  ASSERT_TRUE(finding.ParseFromString(other['c'].disk.lower_bound("finding/")->second));
  come_back();
  yard.say('a', "f", finding);
  yard.run(1s);
  EXPECT_EQ(way(), "faed");
  yard.say('b', "f", finding);
  yard.run(1s);
  EXPECT_EQ(way(), "fbghd");
}

std::string sealers_in_a_site_with_an_old_key(const std::string& links, std::string_view recertified = "") {
  Yard yard(links);
  if (!recertified.empty()) recertify(yard, recertified);
  give_old_key(yard, "fgh");
  convict(yard);
  yard.run(2s);
  EXPECT_THAT(yard['f'].alarms, Contains(HasSubstr("the latest operator.pub and reload")));
  return yard.running("fgh");
}

// The old key was lost, and has signed no retirement.
TEST(ARunningSiteWithAnOldOperatorsKey, SealsNothingWithoutWhatItRefuses) {
  EXPECT_EQ(sealers_in_a_site_with_an_old_key(kWithASite + std::string(" dg")), "");
  EXPECT_EQ(sealers_in_a_site_with_an_old_key(kWithASite), "");
}

// They can check no word but e's, and so receive just what they would if e had forged the records.
TEST(ARunningSiteWithAnOldOperatorsKey, SealsNothingEitherIfTheRestHaveNewCertificates) {
  const std::string sealers = sealers_in_a_site_with_an_old_key(kWithASite, "abcd");
  known_bug("stale-site-seals", [&] { EXPECT_EQ(sealers, ""); });
}

TEST(ARunningSiteWithAnOldOperatorsKey, LearnsOfARotationAsTheRestReloadAndWaitsOnlyForWhatItRefuses) {
  Yard yard(kWithASite);
  give_old_key(yard, yard.names);
  give_latest_key(yard, "abcde");
  EXPECT_EQ(yard.running(yard.names), yard.names);
  convict(yard);
  yard.run(2s);
  for (const char* routers : {"", "f", "fgh", "e"}) {
    yard.start(routers);
    for (int turn = 0; turn < 250; ++turn) {
      yard.run(kPollPeriod);
      ASSERT_EQ(yard.running("fgh"), "") << routers << ' ' << turn;
    }
  }
  give_latest_key(yard, "fgh");
  EXPECT_EQ(yard.running(yard.names), yard.names);
  for (const char name : yard.names) EXPECT_TRUE(yard.holds(name, kConviction)) << name;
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

TEST_F(ARetirement, IsNotProvenByTheWordOfFRouters) {
  yard_['e'].lies.set_retired_keys(9);
  yard_.start("e");
  yard_.run(8s);
  lie(retirement_of_old_key());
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
