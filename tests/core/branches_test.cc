// What a router makes of a slot's versions, whoever signed them and however they are dated. The author is b.
#include "control/ledger/branches.h"

#include <gmock/gmock.h>

#include <random>

#include "core/keeper.h"
#include "known_bug.h"

namespace tallymesh::verdict {
namespace {

using testing::ElementsAre;

// A verdict on the link to `far`, or without one the lifting of that version.
pb::Record version_of(Branch branch, uint32_t version, Epoch epoch, std::optional<uint8_t> far = {}) {
  pb::Record record = far ? declaration({1, *far}, epoch) : declaration({1}, epoch);
  pb::Signed& envelope = *record.mutable_declared()->mutable_declaration();
  pb::Declaration says = wire::peek<pb::Declaration>(envelope).value();
  says.set_branch(branch.number);
  says.set_branch_tag(branch.tag);
  says.set_version(version);
  envelope = wire::sign(says, key_of(1));
  return record;
}

TEST(ALifting, EndsTheVersionThatItNamesWhateverItsDate) {
  for (const Epoch epoch : {kNow - 3600, kNow + 4, kNow + 3600}) {
    Keeper keeper;
    keeper.keep(version_of({1, 7}, 2, kNow, 2));
    keeper.keep(version_of({1, 7}, 1, epoch));
    keeper.keep(version_of({1, 8}, 2, epoch));
    keeper.keep(version_of({2, 7}, 2, epoch));
    EXPECT_THAT(keeper.ids(), ElementsAre("lossy:b:c"));
    keeper.keep(version_of({1, 7}, 2, epoch));
    EXPECT_THAT(keeper.ids(), testing::IsEmpty());
  }
}

TEST(AFifthBranch, EvictsTheLowestOnlyFromItsOwnEpochOn) {
  Keeper keeper;
  keeper.step_clock(0s);
  for (uint8_t branch = 1; branch <= 4; ++branch) keeper.keep(version_of({branch, 0}, 1, kNow + 1, 1 + branch));
  const std::string four = keeper.ledger.excluded().digest();
  keeper.run(3);  // or its date would be too far ahead for a new one
  keeper.keep(version_of({5, 0}, 1, kNow + 10));
  EXPECT_THAT(keeper.ids(), ElementsAre("lossy:b", "lossy:b:d", "lossy:b:e", "lossy:b:f"));
  keeper.run(6 + limits::kSealWait);
  EXPECT_EQ(keeper.sealed.at(kNow + 9), four);
  EXPECT_EQ(keeper.ledger.records().size(), 5);
  keeper.run(2);
  EXPECT_EQ(keeper.sealed.at(kNow + 10), keeper.ledger.excluded().digest());
  EXPECT_EQ(keeper.ledger.records().size(), 4);
}

TEST(AnAuthorThatBeginsABranchForEachVersion, GivesItsSlotNoRest) {
  Keeper keeper;
  for (uint8_t branch = 1; branch <= 3; ++branch) keeper.keep(version_of({branch, 0}, 1, kNow + branch, 2));
  EXPECT_TRUE(has_had_no_rest(keeper.ledger.records().rbegin()->second, keeper.ledger.records()));
}

TEST(ADeclaration, IsRefusedIfItsKeyWouldNotShowItsBranch) {
  EXPECT_EQ(Keeper().ledger.submit(version_of({0, 7}, 1, kNow, 2), RouterId{0}), Reject::kMalformed);
}

// No horizon keeps them out. In the 28 epochs before each date another version stands, so those must be kept.
TEST(AnAuthorThatDatesEveryVersionFarAhead, MakesARouterKeepFew) {
  Keeper keeper;
  for (uint32_t turn = 1; turn <= 600; ++turn) keeper.keep(version_of({1 + turn / 150, 0}, turn, kNow + 3600 + turn));
  keeper.run(1);
  EXPECT_LE(keeper.ledger.records().size(), limits::kBranches * (kLongestLead + 1));
  known_bug("seal-gaps", [&] { EXPECT_LE(keeper.ledger.records().size(), 48); });
}

// Each router gets the same versions at times of its own, and prunes as it goes.
TEST(Routers, SealWhatAllVersionsOfASlotComeToWhateverTheirDatesAndOrder) {
  size_t fewest_seals_in_80_s = SIZE_MAX;
  for (uint32_t seed = 0; seed < 40; ++seed) {
    std::mt19937 dice(seed);
    const auto below = [&](uint32_t limit) { return static_cast<uint32_t>(dice() % limit); };
    Records all;
    std::multimap<uint32_t, pb::Record> arrivals;  // by second
    for (uint8_t far = 2; far < 22; ++far) {
      const Branch branch{1 + below(3), below(2)};
      const uint32_t version = 1 + below(4);
      const Epoch epoch = kNow + below(70);
      const pb::Record message = version_of(branch, version, epoch, below(3) > 0 ? std::optional(far) : std::nullopt);
      const Record record = Record::read(message).value();
      all.emplace(record.key, record);
      arrivals.emplace(below(8), message);
    }
    Keeper keeper;
    keeper.step_clock(0s);
    for (uint32_t second = 0; second < 160; ++second, keeper.run(1), keeper.flush()) {
      for (auto [at, end] = arrivals.equal_range(second); at != end; ++at) keeper.keep(at->second);
      if (second == 80) fewest_seals_in_80_s = std::min(fewest_seals_in_80_s, keeper.sealed.size());
      if (second < 8) continue;
      const Epoch due = Epochs::due_at(kNow + second);  // most are skipped, for versions that wait for their dates
      ASSERT_EQ(ExcludedSet(keeper.ledger.records(), 2, due).digest(), ExcludedSet(all, 2, due).digest()) << seed;
    }
    ASSERT_GE(keeper.sealed.size(), 65);
    for (auto at = keeper.sealed.lower_bound(kNow + 7 - limits::kDelta); at != keeper.sealed.end(); ++at) {
      if (at->second.starts_with("partial-")) continue;  // as a judge, it has left the late author out
      ASSERT_EQ(at->second, ExcludedSet(all, 2, at->first).digest()) << "seed " << seed << ", " << at->first - kNow;
    }
    const auto is_of_b = [](const auto& entry) { return entry.second.author() == RouterId{1}; };
    EXPECT_LE(std::ranges::count_if(keeper.ledger.records(), is_of_b), limits::kBranches);
  }
  known_bug("late-records-worse", [&] { EXPECT_GE(fewest_seals_in_80_s, 65); });
}

}  // namespace
}  // namespace tallymesh::verdict
