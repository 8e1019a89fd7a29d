#include "verdict/ledger.h"

#include <gmock/gmock.h>

#include <numeric>

namespace tallymesh::verdict {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Epoch kNow = 1'800'000'000;
const crypto::SecretKey kOperator({99});

crypto::SecretKey key_of(uint8_t router) { return crypto::SecretKey({router, 1}); }

// Routers a to z, all linked to each other; f = 2 and k = 2.
constexpr uint8_t kRouters = 26;

pb::Signed certificate_of(uint8_t router) {
  pb::Certificate certificate;
  certificate.set_id(router);
  certificate.set_name(std::string(1, 'a' + router));
  certificate.set_key(std::string(as_text(key_of(router).public_key())));
  certificate.set_generation(1);
  certificate.set_max_compromised(2);
  certificate.set_max_adjacent(2);
  for (uint8_t other = 0; other < kRouters; ++other) {
    if (other == router) continue;
    pb::Certificate::Link& link = *certificate.add_links();
    link.set_neighbor(other);
    link.set_name(std::string(1, 'a' + other));
    link.set_cost(1);
  }
  return wire::certify(certificate, kOperator);
}

pb::Record accusation(uint8_t up, uint8_t down, Epoch epoch = kNow + 4) {
  pb::Statement passed;
  passed.set_signer(up);
  passed.set_generation(1);
  passed.mutable_downstream()->set_router(down);
  passed.set_took(1);
  passed.set_passed(1);
  pb::Record record;
  record.set_epoch(epoch);
  pb::Accusation& proof = *record.mutable_accusation();
  *proof.add_statements() = wire::sign(passed, key_of(up));
  pb::Statement denied;
  denied.set_signer(down);
  denied.set_generation(1);
  denied.mutable_upstream()->set_router(up);
  denied.set_after(wire::digest_of(proof.statements(0)));
  *proof.add_statements() = wire::sign(denied, key_of(down));
  for (const uint8_t signer : {up, down}) *proof.add_certificates() = certificate_of(signer);
  return record;
}

pb::Record declaration(const std::vector<uint8_t>& segment, Epoch epoch = kNow + 4, uint32_t slot = 0,
                       pb::Declaration::State state = pb::Declaration::LOSSY) {
  pb::Declaration says;
  pb::Record record;
  for (const uint8_t router : segment) {
    says.add_segment(router);
    *record.mutable_declared()->add_certificates() = certificate_of(router);
  }
  says.set_generation(1);
  says.set_slot(slot);
  says.set_epoch(epoch);
  if (segment.size() > 1) says.set_state(state);
  *record.mutable_declared()->mutable_declaration() = wire::sign(says, key_of(segment[0]));
  return record;
}

pb::Record pardon(uint8_t router) {
  pb::Pardon says;
  says.set_router(router);
  says.set_generation(2);
  says.set_epoch(kNow + 4);
  pb::Record record;
  *record.mutable_pardon() = wire::sign(says, kOperator);
  return record;
}

class Keeper final : Ledger::Listener {
 public:
  void keep(const pb::Record& record) {
    ledger.submit(record, RouterId{0});
    flush();
  }
  void flush() {
    while (!ledger.is_stored(ledger.last_ticket())) ledger.on_stored(ledger.last_ticket());
  }
  void run(int seconds) {
    for (; seconds > 0; --seconds) {
      clock_.advance(clock_.now() + 1s);
      ledger.poll();
    }
  }
  void step_clock(Duration by) {
    clock_.adjust(by);
    ledger.epochs().resume(clock_.epoch());
  }
  std::vector<std::string> ids() const {
    std::vector<std::string> ids;
    for (const auto& [id, exclusion] : ledger.excluded().all()) ids.push_back(id);
    return ids;
  }

 private:
  void store(uint64_t, const std::string& key, const std::string& value) override {
    value.empty() ? void(disk.erase(key)) : void(disk[key] = value);
  }
  void on_durable(const Record&, RouterId, const ExcludedSet&) override {}
  void on_sealed(Epoch epoch, const std::string& digest) override { sealed[epoch] = digest; }
  void on_too_many_faulty() override { ++alarms; }
  const wire::Certificate* certificate_of(RouterId router) const override {
    static std::map<RouterId, wire::Certificate> known;
    if (number(router) >= kRouters) return nullptr;
    if (!known.contains(router))
      known[router] = wire::Certificate::read(verdict::certificate_of(number(router))).value();
    return &known[router];
  }

  wire::Self self_{kOperator.public_key(), key_of(0), wire::Certificate::read(verdict::certificate_of(0)).value()};
  Clock clock_{Instant(1h), MeshTime(kNow * 1s + 500ms)};
  Counters counters_;

 public:
  Ledger ledger{self_, clock_, counters_, *this};
  std::map<std::string, std::string> disk;
  std::map<Epoch, std::string> sealed;
  int alarms = 0;
};

TEST(Ledger, ShowsNothingUntilTheDiskConfirmsIt) {
  Keeper keeper;
  ASSERT_FALSE(keeper.ledger.submit(accusation(1, 2), RouterId{0}));
  EXPECT_THAT(keeper.ids(), IsEmpty());
  EXPECT_THAT(keeper.ledger.records(), IsEmpty());
  keeper.ledger.on_stored(keeper.ledger.last_ticket());
  EXPECT_THAT(keeper.ids(), ElementsAre("accused:b:c"));
}

TEST(Ledger, RefusesAnAccusationWithOneSignatureWrong) {
  pb::Record record = accusation(1, 2);
  (*record.mutable_accusation()->mutable_statements(1)->mutable_signature())[0] ^= 1;
  EXPECT_EQ(Keeper().ledger.submit(record, RouterId{0}), Reject::kBadSignature);
}

TEST(Ledger, ConvictsOnMoreThanFAccusersAndAPardonVoidsThemForGood) {
  Keeper keeper;
  for (const uint8_t accuser : {2, 3}) keeper.keep(accusation(1, accuser));
  EXPECT_THAT(keeper.ids(), ElementsAre("accused:b:c", "accused:b:d"));
  keeper.keep(accusation(4, 1));
  EXPECT_THAT(keeper.ids(), ElementsAre("convicted:b"));
  EXPECT_EQ(keeper.ledger.evidence("convicted:b").value().accusations_size(), 3);
  keeper.keep(pardon(1));
  keeper.keep(accusation(1, 0));
  EXPECT_THAT(keeper.ids(), IsEmpty());
}

TEST(Ledger, SealsTheSameSetsWhateverTheOrderOfArrival) {
  const std::vector records{accusation(1, 2, kNow + 6), accusation(2, 1, kNow + 4), declaration({3, 4}),
                            declaration({3}, kNow + 7), pardon(0)};
  std::vector<size_t> order(records.size());
  std::iota(order.begin(), order.end(), 0);
  std::set<std::map<Epoch, std::string>> histories;
  do {
    Keeper keeper;
    keeper.ledger.epochs().resume(kNow);
    for (const size_t index : order) keeper.keep(records[index]);
    keeper.run(14);
    ASSERT_EQ(keeper.sealed.size(), 11);
    histories.insert(keeper.sealed);
  } while (std::ranges::next_permutation(order).found);
  EXPECT_EQ(histories.size(), 1);
}

TEST(Ledger, SkipsEpochsForALateVerdictUnlessItMakesNoDifference) {
  for (const bool others_have_spoken : {false, true}) {
    Keeper keeper;
    keeper.ledger.epochs().resume(kNow);
    for (uint8_t other = 0; other < 3 && others_have_spoken; ++other) keeper.keep(declaration({other, 3}));
    keeper.run(10);
    keeper.keep(declaration({3, 4}, kNow));
    keeper.run(10);
    EXPECT_EQ(keeper.sealed.size(), others_have_spoken ? 17 : 17 - limits::kDelta);
  }
}

TEST(Ledger, SealsNoEpochTwiceThoughItsClockGoesBackOrItRestarts) {
  Keeper keeper;
  keeper.step_clock(0s);
  for (int second = 0; second < 20; ++second) {
    keeper.ledger.on_stored(keeper.ledger.last_ticket());
    keeper.run(1);
  }
  const Epoch last = keeper.sealed.rbegin()->first;
  Keeper restarted;
  restarted.ledger.load(keeper.disk);
  restarted.step_clock(0s);
  keeper.sealed.clear();
  keeper.step_clock(-20s);
  for (Keeper* one : {&keeper, &restarted}) {
    one->run(30);
    ASSERT_FALSE(one->sealed.empty());
    EXPECT_GT(one->sealed.begin()->first, last);
  }
}

TEST(Ledger, SealsOnAfterAClockThatWasAnHourAheadIsPutRight) {
  Keeper keeper;
  keeper.step_clock(1h);
  keeper.keep(accusation(1, 2, kNow + 3604));
  keeper.run(20);
  const std::string ahead = keeper.sealed.rbegin()->second;
  keeper.sealed.clear();
  keeper.step_clock(-1h);
  keeper.run(10);
  ASSERT_FALSE(keeper.sealed.empty());
  EXPECT_NE(keeper.sealed.begin()->second, ahead);
}

TEST(Ledger, LoadsWhatIsSoundFromADamagedDiskAndKeepsOneVersionOfEachLink) {
  Keeper before;
  before.keep(accusation(1, 2));
  before.keep(accusation(3, 4));
  for (uint32_t version = 1; version <= 9; ++version)
    before.keep(declaration(version % 2 ? std::vector<uint8_t>{0, 4} : std::vector<uint8_t>{0}, kNow - 5 + version));
  before.run(12);
  before.disk.erase("pulse");
  ASSERT_EQ(before.disk.size(), 3);
  before.disk.begin()->second[40] ^= 1;
  Keeper after;
  EXPECT_EQ(after.ledger.load(before.disk), 1);
  EXPECT_THAT(after.ids(), ElementsAre("accused:d:e", "lossy:a:e"));
}

}  // namespace
}  // namespace tallymesh::verdict
