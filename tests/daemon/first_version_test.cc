#include <gmock/gmock.h>

#include "daemon/database.h"
#include "operator/key_files.h"
#include "temp_folder.h"
#include "verdict/ledger.h"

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

TEST(ALedgerOfTheFirstVersion, KeepsItsConvictionsAndPardonsAndDropsItsVerdictsWithoutBlame) {
  const std::filesystem::path data = TALLYMESH_SOURCE_DIR "/tests/data/first-version";
  const TempFolder folder;
  std::filesystem::copy(data / "store.db", folder.path());
  Entries entries = Database(folder.path()).entries();
  entries["link/2.1/0/01"] = "\x12\x02\x0a\x00";

  const wire::Self self{read_public_key(data / "operator.pub"), crypto::SecretKey({}),
                        wire::Certificate::read(read_signed(data / "router.cert")).value()};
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
  EXPECT_THAT(disk.erased, testing::ElementsAre("link/2.1/0/01"));
}

}  // namespace
}  // namespace tallymesh::verdict
