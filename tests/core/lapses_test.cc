// No conviction falls in silence.
#include <gmock/gmock.h>

#include "core/keeper.h"

namespace tallymesh::verdict {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr uint8_t kConvict = 1;  // b

void convict_by(Keeper& keeper, const std::vector<uint8_t>& witnesses) {
  for (const uint8_t witness : witnesses) keeper.keep(accusation(kConvict, witness));
}

std::vector<std::string> lapsed_at(const Keeper& keeper) {
  std::vector<std::string> names;
  for (const auto& [router, lapse] : keeper.ledger.lapsed()) names.push_back(lapse.routers.at(0).name);
  return names;
}

void restart(Keeper& keeper, const std::map<std::string, std::string>& disk) {
  keeper.disk = disk;
  EXPECT_EQ(keeper.ledger.load(disk), 0);
  keeper.flush();
}

// One that kills no key.
pb::Record ruling(const std::map<uint32_t, uint32_t>& upheld, const std::map<uint32_t, uint32_t>& lifted,
                  Epoch epoch = kNow + 4) {
  pb::Pardon says;
  says.mutable_upheld()->insert(upheld.begin(), upheld.end());
  says.mutable_lifted()->insert(lifted.begin(), lifted.end());
  says.set_epoch(epoch);
  pb::Record record;
  *record.mutable_pardon() = wire::sign(says, kOperator);
  return record;
}

class AFallenConviction : public testing::TestWithParam<bool> {
 protected:
  AFallenConviction() {
    convict_by(keeper, {2, 3, 4});
    EXPECT_THAT(lapsed_at(keeper), IsEmpty());
    GetParam() ? keeper.keep(pardon(2)) : keeper.ledger.set_f(3);
    keeper.flush();
  }

  Keeper keeper;
};

INSTANTIATE_TEST_SUITE_P(By, AFallenConviction, testing::Bool(),
                         [](const auto& one) { return one.param ? "APardon" : "AHigherF"; });

TEST_P(AFallenConviction, IsLapsedAlsoAfterARestartAndSaysWhy) {
  Keeper restarted;
  restart(restarted, keeper.disk);
  for (const Keeper* one : {&keeper, &restarted}) {
    ASSERT_THAT(lapsed_at(*one), ElementsAre("b"));
    EXPECT_THAT(one->ledger.lapsed().begin()->second.detail,
                HasSubstr(GetParam() ? "pardon of c" : "max_compromised 3"));
  }
}

TEST(ANoteOfAConviction, GoesToTheDiskWithItsFinding) {
  Keeper author;
  convict_by(author, {2, 3, 4});
  const auto& records = author.ledger.records();
  const auto finding = std::ranges::find_if(records, [](auto& one) { return one.second.convicts_by_witnesses(); });
  ASSERT_NE(finding, records.end());

  Keeper keeper;
  keeper.ledger.submit(finding->second.message, RouterId{0});
  const uint64_t one_commit = keeper.ledger.last_ticket();
  keeper.flush();
  EXPECT_EQ(keeper.ledger.last_ticket(), one_commit);
  EXPECT_TRUE(std::ranges::any_of(keeper.disk, [](const auto& entry) { return Lapses::is_note(entry.first); }));
}

TEST(ANoteOfAConviction, MakesNoRouterLapsedIfOneBitOfItIsTorn) {
  Keeper keeper;
  convict_by(keeper, {2, 3, 4});
  const auto note = std::ranges::find_if(keeper.disk, [](const auto& entry) { return Lapses::is_note(entry.first); });
  ASSERT_NE(note, keeper.disk.end());
  for (size_t at = 0; at < note->second.size(); ++at) {
    auto torn = keeper.disk;
    torn[note->first][at] ^= 2;
    Keeper restarted;
    restart(restarted, torn);
    EXPECT_THAT(lapsed_at(restarted), IsEmpty()) << torn[note->first];
  }
}

TEST(ANoteOfAConviction, WhoseFindingIsLostCountsOnlyOnceTheNeighboursHaveSentTheirs) {
  Keeper keeper;
  convict_by(keeper, {2, 3, 4});
  std::erase_if(keeper.disk, [](const auto& entry) { return !Lapses::is_note(entry.first); });
  Keeper restarted;
  restarted.ledger.set_starting(true);
  restart(restarted, keeper.disk);
  EXPECT_THAT(lapsed_at(restarted), IsEmpty());
  restarted.ledger.set_starting(false);
  restarted.ledger.on_stored(restarted.ledger.stored_ticket());
  EXPECT_THAT(lapsed_at(restarted), ElementsAre("b"));
}

TEST_P(AFallenConviction, IsNeitherFloodedNorSealed) {
  Keeper late;
  if (!GetParam()) late.ledger.set_f(3);
  if (GetParam()) late.keep(pardon(2));
  for (const auto& [key, record] : keeper.ledger.records()) late.keep(record.message);
  EXPECT_THAT(lapsed_at(late), IsEmpty());
  EXPECT_EQ(late.ledger.excluded().digest(), keeper.ledger.excluded().digest());
}

TEST_P(AFallenConviction, ComesBackByAPardonThatKillsNoKey) {
  const int pardons = keeper.pardons;
  keeper.keep(ruling({{kConvict, 1}}, {}));
  EXPECT_THAT(keeper.ids(), ElementsAre("convicted:b"));
  EXPECT_THAT(lapsed_at(keeper), IsEmpty());
  EXPECT_EQ(keeper.pardons, pardons);
  EXPECT_FALSE(keeper.ledger.excluded().is_dead_key(RouterId{0}, 1));
}

TEST_P(AFallenConviction, EndsForGoodWhenItIsLifted) {
  keeper.keep(ruling({}, {{kConvict, 1}}));
  Keeper restarted;
  restart(restarted, keeper.disk);
  for (const Keeper* one : {&keeper, &restarted}) {
    EXPECT_THAT(lapsed_at(*one), IsEmpty());
    EXPECT_THAT(one->ids(), Not(Contains("convicted:b")));
  }
}

// It takes every note that begins with a router's id for an open one.
TEST_P(AFallenConviction, LeavesNoNoteThatRelease020ReadsOnceItIsLifted) {
  keeper.keep(ruling({}, {{kConvict, 1}}));
  keeper.flush();
  EXPECT_THAT(keeper.disk.at(keeper.ledger.key_of_note({wire::router_id(kConvict), 1, "b"})),
              testing::ContainsRegex("^[^0-9]"));
}

TEST_P(AFallenConviction, EndsWithTheRoutersOwnPardon) {
  keeper.keep(pardon(kConvict));
  EXPECT_THAT(lapsed_at(keeper), IsEmpty());
}

TEST_P(AFallenConviction, EndsWhenOneMoreWitnessConvictsAgain) {
  convict_by(keeper, {5});
  EXPECT_THAT(keeper.ids(), ElementsAre("convicted:b"));
  EXPECT_THAT(lapsed_at(keeper), IsEmpty());
}

TEST_P(AFallenConviction, OutlastsPardonsThatNameOtherRoutersOrKeys) {
  keeper.keep(ruling({{kConvict, 2}, {7, 1}}, {{8, 1}}));
  keeper.keep(pardon(3));
  keeper.keep(pardon(4));
  EXPECT_THAT(lapsed_at(keeper), ElementsAre("b"));
}

TEST(AConvictionThatWasLiftedBeforehand, StandsUntilItFallsAndIsThenNotLapsed) {
  Keeper keeper;
  convict_by(keeper, {2, 3, 4});
  keeper.keep(ruling({}, {{kConvict, 1}}));
  EXPECT_THAT(keeper.ids(), ElementsAre("convicted:b"));
  keeper.ledger.set_f(3);
  EXPECT_THAT(lapsed_at(keeper), IsEmpty());
}

TEST(ASecondConvictionOfOneKey, LapsesAlthoughTheFirstWasLifted) {
  Keeper keeper;
  convict_by(keeper, {2, 3, 4});
  keeper.keep(pardon(2));
  keeper.keep(ruling({}, {{kConvict, 1}}));
  convict_by(keeper, {5});
  keeper.keep(pardon(3));
  EXPECT_THAT(lapsed_at(keeper), ElementsAre("b"));
  keeper.keep(ruling({}, {{kConvict, 1}}, kNow + 5));
  EXPECT_THAT(lapsed_at(keeper), IsEmpty());
}

TEST(AConvictionThatReachesTheDiskTogetherWithAPardon, IsLapsedOnlyIfItCameFirst) {
  Keeper neighbor;
  convict_by(neighbor, {2, 3, 4});
  const pb::Record finding = neighbor.ledger.records().at(neighbor.ledger.excluded().all().begin()->second.key).message;
  for (const bool came_first : {true, false}) {
    Keeper keeper;
    keeper.ledger.submit(came_first ? finding : pardon(2), RouterId{0});
    keeper.ledger.submit(came_first ? pardon(2) : finding, RouterId{0});
    EXPECT_THAT(lapsed_at(keeper), IsEmpty()) << "nothing is on the disk yet";
    Keeper crashed;
    restart(crashed, keeper.disk);
    keeper.flush();
    for (const Keeper* one : {&keeper, &crashed}) EXPECT_EQ(lapsed_at(*one).size(), came_first ? 1 : 0);
  }
}

TEST(AConvictionThatReachesTheDiskJustBehindAnEarlierLifting, StillLapses) {
  Keeper neighbor;
  convict_by(neighbor, {2, 3, 4});
  const pb::Record finding = neighbor.ledger.records().at(neighbor.ledger.excluded().all().begin()->second.key).message;
  for (const bool is_one_commit : {false, true}) {
    Keeper keeper;
    keeper.ledger.submit(ruling({}, {{kConvict, 1}}, kNow - 60), RouterId{0});
    if (!is_one_commit) keeper.flush();
    keeper.ledger.submit(finding, RouterId{0});
    keeper.flush();
    ASSERT_THAT(keeper.ids(), Contains("convicted:b"));
    keeper.keep(pardon(2));
    EXPECT_THAT(lapsed_at(keeper), ElementsAre("b")) << is_one_commit;
  }
}

TEST(AConvictionWithAWitnessToSpare, IsNotLapsedWhileItIsDrawnAnew) {
  Keeper keeper;
  for (const uint8_t witness : {2, 3, 4, 5}) keeper.ledger.submit(accusation(kConvict, witness), RouterId{0});
  keeper.flush();
  keeper.ledger.submit(pardon(2), RouterId{0});
  keeper.ledger.on_stored(keeper.ledger.last_ticket());
  ASSERT_THAT(keeper.ids(), Not(Contains("convicted:b")));
  EXPECT_THAT(lapsed_at(keeper), IsEmpty());
  keeper.flush();
  EXPECT_THAT(keeper.ids(), ElementsAre("convicted:b"));
}

TEST(AConvictionInAStoreOfTheFirstRelease, LapsesLikeAnyOther) {
  Keeper earlier;
  convict_by(earlier, {2, 3, 4});
  std::erase_if(earlier.disk, [](const auto& entry) { return Lapses::is_note(entry.first); });
  Keeper keeper;
  restart(keeper, earlier.disk);
  keeper.keep(pardon(2));
  EXPECT_THAT(lapsed_at(keeper), ElementsAre("b"));
}

TEST(AConvictionThatARouterGetsAfterItsLifting, LapsesOnlyIfItIsTheLaterOfTheTwo) {
  for (const bool is_later : {false, true}) {
    Keeper keeper;
    keeper.keep(ruling({}, {{kConvict, 1}}, is_later ? kNow - 60 : kNow + 10));
    convict_by(keeper, {2, 3, 4});
    keeper.ledger.set_f(3);
    keeper.flush();
    Keeper restarted;
    restart(restarted, keeper.disk);
    for (const Keeper* one : {&keeper, &restarted}) EXPECT_EQ(lapsed_at(*one).size(), is_later ? 1 : 0);
  }
}

TEST(AConvictionThatARouterGetsAfterItsLifting, DoesNotLapseBecauseALiarHasDatedTheLiftingBack) {
  Keeper keeper;
  pb::Record lifting = ruling({}, {{kConvict, 1}}, kNow + 10);
  lifting.set_epoch(kNow - 60);
  keeper.keep(lifting);
  convict_by(keeper, {2, 3, 4});
  keeper.ledger.set_f(3);
  keeper.flush();
  EXPECT_THAT(lapsed_at(keeper), IsEmpty());
}

TEST(AConvictionThatIsDatedBeforeALifting, LapsesIfTheRouterHadSealedWithTheLiftingAlone) {
  for (const bool has_sealed : {false, true}) {
    Keeper keeper;
    if (has_sealed) keeper.ledger.epochs().resume(kNow);
    keeper.keep(ruling({}, {{kConvict, 1}}, kNow + 10));
    keeper.run(20 + kRestOfWait);
    Keeper restarted;
    restart(restarted, keeper.disk);
    for (Keeper* one : {&keeper, &restarted}) {
      convict_by(*one, {2, 3, 4});
      one->keep(pardon(2));
      EXPECT_EQ(lapsed_at(*one), std::vector<std::string>(has_sealed, "b"));
    }
  }
}

TEST(AConvictionThatWasLiftedBeforehand, IsNotLapsedHoweverLongItStoodOrWaited) {
  for (const bool waits : {false, true}) {
    Keeper keeper;
    keeper.ledger.epochs().resume(kNow);
    keeper.ledger.set_doubts_witnesses(waits);
    convict_by(keeper, {2, 3, 4});
    keeper.keep(ruling({}, {{kConvict, 1}}, kNow + 10));
    keeper.run(20 + kRestOfWait);
    keeper.ledger.set_doubts_witnesses(false);
    keeper.ledger.on_stored(keeper.ledger.last_ticket());
    ASSERT_THAT(keeper.ids(), ElementsAre("convicted:b"));
    keeper.keep(pardon(2));
    EXPECT_THAT(lapsed_at(keeper), IsEmpty());
  }
}

TEST_P(AFallenConviction, IsLapsedOrCountedAsDamageWhicheverByteOfItsNoteIsTorn) {
  const auto note = std::ranges::find_if(keeper.disk, [](const auto& entry) { return Lapses::is_note(entry.first); });
  ASSERT_NE(note, keeper.disk.end());
  const size_t key_size = note->first.size();
  for (size_t at = 0; at < key_size + note->second.size(); ++at) {
    std::string entry = note->first + note->second;
    entry[at] ^= 2;
    Keeper restarted;
    restarted.disk = keeper.disk;
    restarted.disk.erase(note->first);
    restarted.disk[entry.substr(0, key_size)] = entry.substr(key_size);
    const size_t damaged = restarted.ledger.load(std::map(restarted.disk));
    restarted.flush();
    if (Lapses::is_note(entry)) {
      EXPECT_THAT(lapsed_at(restarted), ElementsAre("b")) << entry;
    } else {
      EXPECT_EQ(damaged, 1) << entry;
    }
  }
}

TEST(AConvictionInAStoreOfTheFirstRelease, LapsesIfItsFirstStartHasAHigherF) {
  Keeper earlier;
  convict_by(earlier, {2, 3, 4});
  earlier.ledger.set_f(3);
  std::erase_if(earlier.disk, [](const auto& entry) { return Lapses::is_note(entry.first); });
  Keeper keeper;
  restart(keeper, earlier.disk);
  EXPECT_THAT(lapsed_at(keeper), ElementsAre("b"));
}

TEST(AConvictionThatFellBothWays, ComesBackWhenItIsUpheldAfterFWasPutBack) {
  Keeper keeper;
  convict_by(keeper, {2, 3, 4});
  keeper.ledger.set_f(3);
  keeper.keep(pardon(2));
  keeper.run(20);
  keeper.ledger.set_f(2);
  keeper.keep(ruling({{kConvict, 1}}, {}));
  EXPECT_THAT(keeper.ids(), ElementsAre("convicted:b"));
}

}  // namespace
}  // namespace tallymesh::verdict
