#include "daemon/store/journal.h"

#include <gmock/gmock.h>
#include <linux/magic.h>
#include <sys/statfs.h>

#include "daemon/store/store.h"
#include "daemon/store/sync_count.h"
#include "temp_folder.h"

namespace tallymesh {
namespace {

class AStoresJournal : public testing::Test {
 protected:
  using Spoil = std::function<void(const std::filesystem::path& folder)>;
  struct Found {
    Entries entries;
    std::string damage;
    uint32_t commits;
  };

  AStoresJournal() {
    database_->write({{"old", "1"}, {"kept", "1"}});
    database_->prepare_journal();
  }

  void write_some_ahead() {
    ASSERT_TRUE(database_->write_ahead({{"accusation/1.1/2.1", "first"}, {"old", ""}}));
    ASSERT_TRUE(database_->write_ahead({{"finding/1.1/x", std::string(9000, 'B')}}));
    ASSERT_TRUE(database_->write_ahead({{"accusation/1.1/2.1", "earlier"}}));
  }

  Found after_crash(const Spoil& spoil = [](const auto&) {}) const {
    const TempFolder copy;
    std::filesystem::copy(folder_.path(), copy.path());
    std::filesystem::remove(copy / "store.db-whole");  // it is never synced
    spoil(copy.path());
    const Database started(copy.path());
    return {started.entries(), started.damage(), started.progress().commits};
  }

  static std::filesystem::path journal(const std::filesystem::path& folder, size_t which) {
    return folder / (std::string("store.db") + Journal::kSuffixes.at(which));
  }

  TempFolder folder_;
  std::unique_ptr<Database> database_ = std::make_unique<Database>(folder_.path());
};

TEST_F(AStoresJournal, TakesAVerdictWithOneSync) {
  Store store(std::move(database_), {[](uint64_t) {}, [](const std::string&) {}});
  const uint64_t syncs = syncs_counted();
  store.write_together([&] {
    store.write(1, "finding/1.1/x", "1");
    store.write(2, "aside/note", "1");
  });
  store.await_records(1h);
  struct statfs disk = {};
  ASSERT_EQ(::statfs(folder_.path().c_str(), &disk), 0);
  EXPECT_EQ(syncs_counted() - syncs, disk.f_type == EXT4_SUPER_MAGIC ? 1 : 2);
  EXPECT_THAT(after_crash().entries, testing::IsSupersetOf(Entries{{"finding/1.1/x", "1"}, {"aside/note", "1"}}));
}

TEST_F(AStoresJournal, SyncsBothFilesWhereBlocksMayMove) {
  const TempFolder not_ext4("/dev/shm");
  Journal journal(not_ext4 / "store.db");
  const uint64_t syncs = syncs_counted();
  journal.append(Journal::blocks_of({1, 1}, {{"finding/1.1/x", "1"}}));
  EXPECT_EQ(syncs_counted() - syncs, 2);
}

TEST_F(AStoresJournal, GivesAStartAllItsChangesAndItsLastCommit) {
  write_some_ahead();
  const Found found = after_crash();
  EXPECT_TRUE(found.entries == database_->entries());
  EXPECT_EQ(found.damage, "");
  EXPECT_EQ(found.commits, database_->progress().commits);
}

TEST_F(AStoresJournal, LosesNothingWithThePowerWhateverBecomesOfOneOfItsFiles) {
  const std::string synced_count = read_file(folder_ / "commits");
  write_some_ahead();
  for (const size_t which : {0, 1}) {
    for (size_t offset = 0; offset < 24'000; offset += 2039) {
      for (const bool is_cut : {true, false}) {
        const Found found = after_crash([&](const auto& copy) {
          write_file(copy / "commits", synced_count);
          std::string bytes = read_file(journal(copy, which));
          write_file(journal(copy, which), is_cut ? bytes.erase(offset) : bytes.replace(offset, 64, 64, 'x'));
        });
        EXPECT_TRUE(found.entries == database_->entries()) << which << " " << offset;
      }
    }
  }
}

TEST_F(AStoresJournal, KeepsBlameWhateverBecomesOfSqlitesLogBeforeAndAfterThatHasIt) {
  const std::string synced_count = read_file(folder_ / "commits");
  write_some_ahead();
  for (const bool has_sqlite_got_it : {false, true}) {
    if (has_sqlite_got_it) {
      database_->write({{"other", "1"}}, /*tidies=*/false);
      ASSERT_TRUE(database_->write_ahead({{"slot/1", std::string(20'000, 'x')}}));  // over all that it held
    }
    for (size_t size = 0; size < std::filesystem::file_size(folder_ / "store.db-wal"); size += 8191) {
      Found found = after_crash([&](const auto& copy) {
        if (!has_sqlite_got_it) write_file(copy / "commits", synced_count);
        std::filesystem::resize_file(copy / "store.db-wal", size);
      });
      EXPECT_EQ(found.entries["accusation/1.1/2.1"], "earlier") << size;
      EXPECT_TRUE(found.entries.contains("finding/1.1/x")) << size;
      EXPECT_NE(found.damage, "") << size;
    }
  }
}

TEST_F(AStoresJournal, IsMissedIfBothFilesHaveLostAConfirmedCommit) {
  write_some_ahead();
  for (const size_t offset : {20, 5000, 16'400}) {
    const Found found = after_crash([&](const auto& copy) {
      for (const size_t which : {0, 1})
        write_file(journal(copy, which), read_file(journal(copy, which)).replace(offset, 8, 8, 'x'));
    });
    EXPECT_EQ(found.damage, "it has lost commits") << offset;
  }
  const auto remove_both = [](const auto& copy) {
    for (const size_t which : {0, 1}) std::filesystem::remove(journal(copy, which));
  };
  EXPECT_EQ(after_crash(remove_both).damage, "it has lost commits");
}

// Release 0.3.0 does not read it. After a loss of power the count may be that of before the last commit.
TEST_F(AStoresJournal, HoldsNoBlameThatAStartWithoutItLacks) {
  const std::string first_count = read_file(folder_ / "commits").substr(0, 21);
  write_some_ahead();
  for (const bool is_count_behind : {false, true}) {
    Found found = after_crash([&](const auto& copy) {
      for (const size_t which : {0, 1}) std::filesystem::remove(journal(copy, which));
      if (is_count_behind) write_file(copy / "commits", read_file(copy / "commits").replace(0, 21, first_count));
    });
    EXPECT_EQ(found.entries["accusation/1.1/2.1"], "earlier");
    EXPECT_EQ(found.entries["finding/1.1/x"], std::string(9000, 'B'));
  }
}

TEST_F(AStoresJournal, TakesNoBlameWhoseSpareCopyWouldNeedASyncOfItsOwn) {
  std::filesystem::resize_file(folder_ / "commits", 100);
  EXPECT_FALSE(database_->write_ahead({{"finding/1.1/x", std::string(9000, 'x')}}));
  EXPECT_TRUE(database_->write_ahead({{"slot/1", "1"}}));
}

TEST_F(AStoresJournal, TakesNoUnfinishedCommitForDamage) {
  const Entries before = database_->entries();
  const std::string count = read_file(folder_ / "commits");
  ASSERT_TRUE(database_->write_ahead({{"finding/1.1/x", std::string(9000, 'x')}}));
  const Found found = after_crash([&](const auto& copy) {
    write_file(copy / "commits", count);
    for (const size_t which : {0, 1})
      write_file(journal(copy, which), read_file(journal(copy, which)).replace(4096, 4096, 4096, '\0'));
  });
  EXPECT_EQ(found.entries, before);
  EXPECT_EQ(found.damage, "");
}

TEST_F(AStoresJournal, UndoesNoLaterWriteNotEvenAfterARestartWhoseCountIsBehind) {
  const std::string synced_count = read_file(folder_ / "commits");
  write_some_ahead();
  const TempFolder copy;
  std::filesystem::copy(folder_.path(), copy.path());
  write_file(copy / "commits", synced_count);
  Database(copy.path()).write({{"finding/1.1/x", "later"}});
  const Database third(copy.path());
  EXPECT_EQ(third.entries(), (Entries{{"accusation/1.1/2.1", "earlier"}, {"finding/1.1/x", "later"}, {"kept", "1"}}));
  EXPECT_EQ(third.damage(), "");
}

TEST_F(AStoresJournal, IsNotNeededAfterAStop) {
  write_some_ahead();
  const Entries all = database_->entries();
  database_.reset();
  const TempFolder backup;
  std::filesystem::copy(folder_ / "store.db", backup.path());
  EXPECT_TRUE(Database(backup.path()).entries() == all);
}

TEST_F(AStoresJournal, AndTheSpareCopiesEachKeepBlameFromAStoreThatIsMissingAndThatIsDamage) {
  write_some_ahead();
  using Names = std::vector<std::string>;
  for (const Names& also : {Names{}, Names{"commits"}, Names{"store.db-ahead-1", "store.db-ahead-2"}}) {
    const TempFolder copy;
    std::filesystem::copy(folder_.path(), copy.path());
    for (const auto* name : {"store.db", "store.db-wal", "store.db-whole"}) std::filesystem::remove(copy / name);
    for (const std::string& name : also) std::filesystem::remove(copy / name);
    const Entries blame{{"accusation/1.1/2.1", "earlier"}, {"finding/1.1/x", std::string(9000, 'B')}};
    {
      Database started(copy.path());
      EXPECT_NE(started.damage(), "");
      EXPECT_EQ(started.progress().run, 0) << "so no mark proves it whole";
      started.write({});
    }
    const Database again(copy.path());
    EXPECT_TRUE(again.entries() == blame);
    EXPECT_EQ(again.damage(), "");
  }
}

TEST_F(AStoresJournal, RefusesWhatDoesNotFitUntilSqliteHasTheRest) {
  const Entries large = {{"finding/1.1/x", std::string(100'000, 'x')}};
  EXPECT_TRUE(database_->write_ahead(large));
  EXPECT_FALSE(database_->write_ahead(large));
  database_->write({});
  EXPECT_TRUE(database_->write_ahead({{"finding/2.1/x", large.begin()->second}}));
  EXPECT_TRUE(after_crash().entries == database_->entries());
  EXPECT_EQ(after_crash().damage, "");
}

TEST_F(AStoresJournal, IsNotUsedOnceAnyFileOfTheStoreIsDeletedAndThenLosesNothing) {
  for (const auto* name : {"store.db", "store.db-wal", "store.db-ahead-1", "store.db-ahead-2"}) {
    ASSERT_TRUE(database_->write_ahead({{std::string("slot/") + name, "1"}})) << name;
    std::filesystem::remove(folder_ / name);
    EXPECT_FALSE(database_->write_ahead({{"slot/next", name}})) << name;
    database_->write({{"slot/next", name}});
    EXPECT_EQ(after_crash().entries, database_->entries()) << name;
    database_->write({});
    database_->prepare_journal();
  }
}

}  // namespace
}  // namespace tallymesh
