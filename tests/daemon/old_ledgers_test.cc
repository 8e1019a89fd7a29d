#include <gmock/gmock.h>

#include "control/ledger/ledger.h"
#include "daemon/store/database.h"
#include "operator/key_files.h"
#include "temp_folder.h"

namespace tallymesh::verdict {
namespace {

struct Disk final : Ledger::Listener {
  void store(uint64_t, const std::string& key, const std::string& value) override {
    if (value.empty()) erased.push_back(key);
  }
  void on_durable(const Record&, RouterId, const ExcludedSet&) override {}
  void on_sealed(Epoch, const std::string&) override {}
  void on_too_many_faulty() override { ADD_FAILURE(); }
  const wire::Certificate* certificate_of(RouterId) const override { return nullptr; }

  std::vector<std::string> erased;
};

Entries entries_in(const std::filesystem::path& data) {
  const TempFolder folder;
  std::filesystem::copy(data / "store.db", folder.path());
  return Database(folder.path()).entries();
}

wire::Self self_in(const std::filesystem::path& data) {
  return {read_public_key(data / "operator.pub"), crypto::SecretKey({}),
          wire::Certificate::read(read_signed(data / "router.cert")).value()};
}

TEST(ALedgerOfTheFirstVersion, KeepsItsConvictionsAndPardonsAndOnlyItsOwnVerdictsWithoutBlame) {
  const std::filesystem::path data = TALLYMESH_SOURCE_DIR "/tests/data/first-version";
  Entries entries = entries_in(data);
  entries["link/2.1/0/01"] = entries["link/3.1/0/01"] = "\x12\x02\x0a\x00";

  const wire::Self self = self_in(data);
  const Clock clock(Instant(1h), MeshTime(1'900'000'000s));
  Counters counters;
  Disk disk;
  Ledger ledger(self, clock, counters, disk);
  EXPECT_EQ(ledger.load(entries), 0);
  EXPECT_TRUE(ledger.excluded().bars(Route{RouterId{2}, RouterId{0}, RouterId{3}})) << "before the first write";
  ledger.on_stored(ledger.last_ticket());
  EXPECT_THAT(ledger.excluded().all(), testing::ElementsAre(testing::Key("convicted:hub")));
  EXPECT_TRUE(ledger.excluded().is_dead_key(RouterId{6}, 1));
  EXPECT_TRUE(ledger.evidence("convicted:x"));
  EXPECT_THAT(disk.erased, testing::ElementsAre("link/3.1/0/01")) << "its author declares that one again";
}

TEST(ALedgerOfALaterVersion, KeepsTheEntriesThatThisOneDoesNotKnow) {
  const std::filesystem::path data = TALLYMESH_SOURCE_DIR "/tests/data/second-version";
  Entries entries = entries_in(data);
  entries["later"] = entries["later/1.1"] = entries["aside/later"] = "something new";
  const wire::Self self = self_in(data);
  const Clock clock(Instant(1h), MeshTime(1'900'000'000s));
  Counters counters;
  Disk disk;
  Ledger ledger(self, clock, counters, disk);
  EXPECT_EQ(ledger.load(entries), 2);
  EXPECT_THAT(disk.erased, testing::IsEmpty());
}

TEST(ALedgerOfTheSecondVersion, KeepsEveryVerdictWithItsEvidence) {
  const std::filesystem::path data = TALLYMESH_SOURCE_DIR "/tests/data/second-version";
  const wire::Self self = self_in(data);
  const Clock clock(Instant(1h), MeshTime(1'900'000'000s));
  Counters counters;
  Disk disk;
  Ledger ledger(self, clock, counters, disk);
  EXPECT_EQ(ledger.load(entries_in(data)), 0);
  using testing::Key;
  EXPECT_THAT(ledger.excluded().all(),
              testing::ElementsAre(Key("accused:a:m:b"), Key("convicted:x"), Key("unstable:b:c")));
  EXPECT_EQ(ledger.evidence("accused:a:m:b").value().accusations(0).summaries_size(), 2);
  EXPECT_THAT(disk.erased, testing::IsEmpty());
}

}  // namespace
}  // namespace tallymesh::verdict
