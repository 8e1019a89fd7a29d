// What a router sends its neighbour of its ledger, and in which order.
#include "control/sync/ledger_sync.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/chain.h"
#include "core/keeper.h"
#include "wire/control.h"

namespace tallymesh::verdict {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// a's side of a session with b. The ledger is the keeper's, so its clock stands still unless the keeper runs.
class ASession : public testing::Test {
 protected:
  static constexpr RouterId kNeighbor{1};

  ASession() {
    chain[0].links.set_filter([this](RouterId, pb::Control& message) {
      if (message.has_record()) sent_.push_back(message);
      if (message.has_record_request()) requests.push_back(message.record_request());
      return false;
    });
    sync.open(kNeighbor, inventory);
  }

  std::string announce(const pb::Record& message) {
    keeper.keep(message);
    const Record record = Record::read(message).value();
    sync.announce(record, RouterId{0});
    return record.key;
  }

  // The keys of the records that go out now.
  std::vector<std::string> sent() {
    sync.poll();
    std::vector<std::string> keys;
    for (const pb::Control& message : std::exchange(sent_, {})) {
      keys.push_back(message.abridged().empty() ? Record::read(message.record()).value().key
                                                : "abridged " + message.abridged());
    }
    return keys;
  }

  audit::Chain chain{2};
  Keeper keeper;
  Counters counters;
  LedgerSync sync{keeper.ledger, chain[0].links, chain.clock, counters, [](const std::string&) {}};
  pb::Inventory inventory;
  std::vector<std::string> requests;

 private:
  std::vector<pb::Control> sent_;
};

// The neighbour was cut off while c was pardoned, and may still hold an accusation by c's old key.
TEST_F(ASession, CarriesNoNewAccusationAheadOfAnOldPardon) {
  keeper.keep(pardon(2));
  const std::string key = announce(accusation(4, 3));
  EXPECT_THAT(sent(), IsEmpty());
  sync.on_inventory(kNeighbor, {});
  EXPECT_THAT(sent(), ElementsAre("pardon/2.2", key));
}

// As a router does that returns, and fetches from one neighbour what all the others have too.
TEST_F(ASession, CarriesNothingThatTheNeighbourHasListedThoughItComesLater) {
  Keeper theirs;
  theirs.keep(accusation(1, 2));
  theirs.keep(accusation(4, 3));
  pb::Inventory listed;
  LedgerSync(theirs.ledger, chain[1].links, chain.clock, counters, {}).open(RouterId{0}, listed);
  announce(accusation(1, 2));
  sync.on_inventory(kNeighbor, listed);
  announce(accusation(4, 3));
  const std::string unlisted = announce(accusation(5, 6));
  EXPECT_THAT(sent(), ElementsAre("abridged " + unlisted));
}

TEST_F(ASession, RefusesAPieceOfAFindingAsItWouldThatAccusation) {
  pb::Control message;
  *message.mutable_record()->mutable_piece() = accusation(1, 2).accusation();
  message.mutable_record()->mutable_piece()->mutable_certificates(0)->set_signature(std::string(64, 'x'));
  sync.on_record(kNeighbor, message);
  EXPECT_EQ(counters.rejects[static_cast<size_t>(Reject::kBadSignature)], 1);
  EXPECT_TRUE(keeper.ledger.read(message.record())) << "the router looks at what it has refused";
}

TEST_F(ASession, CarriesNoBlameThatTheNeighbourHasJustSentUnlessOursCountsSooner) {
  sync.on_inventory(kNeighbor, {});
  const auto hear = [&](const std::string& key, const pb::Record& record) {
    pb::Control message;
    *message.mutable_record() = record;
    message.set_abridged(key);
    sync.on_record(kNeighbor, message);
  };
  hear(announce(accusation(4, 3, kNow + 3)), accusation(4, 3, kNow + 3));
  EXPECT_THAT(sent(), IsEmpty());
  const std::string key = announce(accusation(2, 3, kNow + 3));
  hear(key, accusation(2, 3, kNow + 4));
  EXPECT_THAT(sent(), ElementsAre("abridged " + key));
}

// The neighbour cannot complete it, and refuses it for a finding that the pardon then voids.
TEST_F(ASession, LetsARecordBeFetchedAgainWhenItIsOfferedAgain) {
  sync.on_inventory(kNeighbor, {});
  const std::string key = announce(accusation(4, 3));
  ASSERT_THAT(sent(), ElementsAre("abridged " + key));
  sync.on_record_request(kNeighbor, key);
  ASSERT_THAT(sent(), ElementsAre(key));
  announce(pardon(2));
  chain.wait(3s);
  ASSERT_THAT(sent(), testing::Contains("abridged " + key));
  sync.on_record_request(kNeighbor, key);
  EXPECT_THAT(sent(), ElementsAre(key));
}

// The neighbour puts it off while it distrusts us, which may happen twice.
TEST_F(ASession, LetsARecordBeFetchedOnceForEachTimeOfDistrust) {
  sync.on_inventory(kNeighbor, {});
  const pb::Record record = declaration({0, 2});
  keeper.keep(record);
  const std::string key = Record::read(record).value().key;
  for (int time = 0; time < 2; ++time) {
    sync.on_record_request(kNeighbor, key);
    EXPECT_THAT(sent(), ElementsAre(key));
    sync.on_record_request(kNeighbor, key);
    EXPECT_THAT(sent(), IsEmpty());
    chain.wait(limits::kDistrustTime - 1s);
  }
}

// This router has convicted b by three witnesses, and its neighbour by others.
class ARivalFinding : public ASession {
 protected:
  ARivalFinding() {
    for (const uint8_t witness : {2, 3, 4}) keeper.keep(accusation(1, witness));
    sync.on_inventory(kNeighbor, {});
  }
  void convict_by(std::initializer_list<uint8_t> witnesses) {
    theirs_.ledger.set_f(witnesses.size() - 1);
    for (const uint8_t witness : witnesses) theirs_.keep(accusation(1, witness));
  }
  void hear(bool is_only_offered) {
    const Record& rival = theirs_.ledger.records().at(theirs_.ledger.excluded().all().at("convicted:b").key);
    pb::Control message;
    *message.mutable_record() = rival.message;
    if (is_only_offered) message.mutable_record()->clear_kind();
    message.set_abridged(rival.key);
    sync.on_record(kNeighbor, message);
    keeper.flush();
  }
  bool is_convicted_once_requests_are_answered() {
    for (const std::string& key : std::exchange(requests, {})) keeper.keep(theirs_.ledger.records().at(key).message);
    return keeper.ledger.excluded().is_convicted(RouterId{1});
  }
  // The neighbour has raised it so much earlier that it has offered its blame again, in vain.
  void raise_f_late(bool is_only_offered) {
    convict_by({5, 6, 7, 8});
    for (int time = 0; time < 2; ++time) hear(is_only_offered);
    ASSERT_THAT(requests, IsEmpty());
    keeper.ledger.set_f(3);
    ASSERT_FALSE(is_convicted_once_requests_are_answered());
    sync.on_new_f();
  }

 private:
  Keeper theirs_;
};

TEST_F(ARivalFinding, IsFetchedOnceAPardonOfOurWitnessIsEvenOnItsWayToTheDisk) {
  convict_by({5, 6, 7});
  hear(/*is_only_offered=*/true);
  EXPECT_THAT(requests, IsEmpty());
  keeper.ledger.submit(pardon(2), kNeighbor);
  hear(/*is_only_offered=*/true);
  ASSERT_FALSE(keeper.ledger.excluded().is_convicted(RouterId{1}));
  EXPECT_TRUE(is_convicted_once_requests_are_answered());
}

TEST_F(ARivalFinding, IsOfferedAgainAfterThatPardon) {
  const std::string ours = keeper.ledger.excluded().all().at("convicted:b").key;
  sent();
  announce(pardon(5));
  chain.wait(3s);
  EXPECT_THAT(sent(), testing::Contains("abridged " + ours));
}

TEST_F(ARivalFinding, ThatWasNotFetchedIsAskedForWhenOursFallsWithAHigherF) {
  raise_f_late(/*is_only_offered=*/true);
  EXPECT_TRUE(is_convicted_once_requests_are_answered());
}

TEST_F(ARivalFinding, ThatWasRefusedIsAskedForWhenOursFallsWithAHigherF) {
  raise_f_late(/*is_only_offered=*/false);
  EXPECT_TRUE(is_convicted_once_requests_are_answered());
}

TEST_F(ASession, OpensWithAnInventoryThatFitsAMessageHoweverMuchIsReplaced) {
  for (const uint8_t accuser : {2, 3, 4}) keeper.keep(accusation(1, accuser));
  Record replaced = Record::read(accusation(1, 5)).value();
  replaced.message = {};
  auto& records = const_cast<Records&>(keeper.ledger.records());  // to sign and check so many would take a minute
  for (size_t count = 0; count < limits::kLargestMessage / sizeof(uint64_t); ++count) {
    replaced.key = fmt::format("accusation/many/{}", count);
    records.emplace(replaced.key, replaced);
  }
  pb::Control message;
  sync.open(kNeighbor, *message.mutable_inventory());
  EXPECT_LE(message.ByteSizeLong(), wire::largest_size(pb::Control::kInventory));
  sync.on_inventory(kNeighbor, message.inventory());
  EXPECT_THAT(sent(), IsEmpty()) << "it lists all that counts";
}

// Each counts as late while it is held back, and one is released a second.
TEST_F(ASession, HoldsBackNoAccusationThatAFindingHasReplaced) {
  keeper.ledger.epochs().resume(kNow);
  std::vector<Record> burst;
  for (uint8_t one = 3; one < 23; ++one) {
    for (uint8_t other = 3; other < 23; ++other) {
      if (one != other) burst.push_back(Record::read(segment_accusation({1, one, other, 2})).value());
    }
  }
  for (const Record& record : burst) keeper.ledger.submit(record, kNeighbor);
  keeper.flush();
  for (const Record& record : burst) sync.announce(record, kNeighbor);
  keeper.run(10);  // level with the chain's clock
  for (int second = 0; second < 20 + kRestOfWait; ++second) {
    chain.wait(1s);
    sync.poll();
    keeper.run(1);
  }
  EXPECT_GE(std::ranges::count_if(keeper.sealed, [](const auto& one) { return one.first > kNow + 12; }), 10);
}

// b has used all its slots in each of four starts, and then changes each once more.
class AnAuthorWithALongPast : public ASession {
 protected:
  using Fault = LedgerSync::Fault;

  Fault hand_in(RouterId from, uint32_t slot, uint32_t branch, uint32_t version, Epoch epoch) {
    pb::Control message;
    *message.mutable_record() = declaration({1});
    pb::Signed& envelope = *message.mutable_record()->mutable_declared()->mutable_declaration();
    pb::Declaration says = wire::peek<pb::Declaration>(envelope).value();
    says.set_slot(slot);
    says.set_branch(branch);
    says.set_version(version);
    says.set_epoch(epoch);
    envelope = wire::sign(says, key_of(1));
    const Record record = Record::read(message.record()).value();
    sync.on_record(from, message);
    keeper.flush();
    sync.announce(record, from);
    return sync.fault_shown_by(record);
  }
  void hand_in_the_past(RouterId from) {
    for (uint32_t branch = 1; branch <= limits::kBranches; ++branch) {
      for (uint32_t slot = 0; slot < limits::kSlots; ++slot) hand_in(from, slot, branch, 1, kNow - 1000 + 100 * branch);
    }
  }
  std::set<Fault> faults_of_its_news() {
    sync.on_ledger_sent(kNeighbor, pb::Control::VOUCHES);
    chain.wait(5s);
    std::set<Fault> faults;
    for (uint32_t slot = 0; slot < limits::kSlots; ++slot) {
      if (slot % 4 == 0) chain.wait(1s);
      faults.insert(hand_in(kNeighbor, slot, limits::kBranches, 2, chain.clock.epoch() + 4));
    }
    return faults;
  }
};

TEST_F(AnAuthorWithALongPast, IsNeitherAtFaultNorComplainedOfWhenThatIsFetched) {
  hand_in_the_past(kNeighbor);
  sync.poll();
  keeper.flush();
  EXPECT_EQ(keeper.ledger.records().size(), limits::kBranches * limits::kSlots);
  EXPECT_THAT(faults_of_its_news(), ElementsAre(Fault::kNone));
}

TEST_F(AnAuthorWithALongPast, IsNotAtFaultWhenAnotherRouterPassesThatOnAsNews) {
  sync.on_ledger_sent(RouterId{2}, pb::Control::VOUCHES);
  hand_in_the_past(RouterId{2});
  EXPECT_THAT(faults_of_its_news(), ElementsAre(Fault::kNone));
}

TEST_F(AnAuthorWithALongPast, IsAtFaultWhenItHandsThatInAsNewsItself) {
  sync.on_ledger_sent(kNeighbor, pb::Control::VOUCHES);
  hand_in_the_past(kNeighbor);
  EXPECT_THAT(faults_of_its_news(), testing::Contains(Fault::kTooOften));
}

}  // namespace
}  // namespace tallymesh::verdict
