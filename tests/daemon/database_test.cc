#include "daemon/store/database.h"

#include <gmock/gmock.h>
#include <sqlite3.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "daemon/store/sync_count.h"
#include "temp_folder.h"

namespace tallymesh {
namespace {

namespace fs = std::filesystem;
using testing::IsEmpty;
using testing::IsSubsetOf;

Entries many_entries() {
  Entries entries;
  for (int i = 1000; i < 1400; ++i) entries["key" + std::to_string(i)] = std::string(500, static_cast<char>(i));
  return entries;
}

void overwrite(const fs::path& file, size_t offset, size_t size) {
  write_file(file, read_file(file).replace(offset, size, size, 'x'));
}

// It is never synced, so a loss of power may take it. All else must do without.
const fs::path& without_whole_copy(const fs::path& state) {
  fs::remove(state / "store.db-whole");
  return state;
}

class DatabaseTest : public testing::Test {
 protected:
  void fill() {
    Database(folder.path()).write(many_entries());
    without_whole_copy(folder.path());
  }
  Entries entries_after_restart() { return Database(without_whole_copy(folder.path())).entries(); }

  TempFolder folder;
  fs::path file = folder / "store.db";
};

TEST_F(DatabaseTest, KeepsBinaryEntriesAndErasesEmptyOnes) {
  const std::string key("a\0b", 3);
  {
    Database database(folder.path());
    database.write({{key, key}, {"gone", "soon"}});
    database.write({{"gone", ""}});
  }
  EXPECT_EQ(entries_after_restart(), (Entries{{key, key}}));
}

TEST_F(DatabaseTest, AWriteIsInTheFilesBeforeTheDatabaseIsClosed) {
  Database database(folder.path());
  database.write({{"verdict", "x"}});
  const TempFolder copy;
  fs::copy(folder.path(), copy.path());
  EXPECT_EQ(Database(copy.path()).entries(), (Entries{{"verdict", "x"}}));
}

// Between any two files, more is written and SQLite moves its log into its main file.
TEST_F(DatabaseTest, ABackupHasAllThatWasConfirmedBeforeItHoweverItsFilesAreCopied) {
  Database database(folder.path());
  database.write(many_entries());
  std::vector<std::string> order{"commits", "store.db", "store.db-wal", "store.db-whole"};
  int writes = 0;
  const auto write = [&](const std::string& key, bool tidies) {
    database.write({{key, std::to_string(++writes) + std::string(1500, 'x')}}, tidies);
  };
  do {
    for (const char* key : {"aside/order/1", "pardon/1.2"}) write(key, /*tidies=*/false);
    const Entries confirmed(database.entries().begin(), database.entries().end());
    const TempFolder backup;
    for (const std::string& name : order) {
      if (fs::exists(folder / name)) fs::copy(folder / name, backup.path());
      write("finding/" + std::to_string(writes), /*tidies=*/false);
      write("pulse", /*tidies=*/true);
      write("key1000", /*tidies=*/false);
    }
    Entries restored = Database(backup.path()).entries();
    for (const auto& [key, value] : confirmed) {
      if (key == "pulse" || key == "key1000") continue;
      ASSERT_TRUE(restored[key] == value) << key << " after " << testing::PrintToString(order);
    }
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(DatabaseTest, IsNotSetBackByAWholeCopyThatALossOfPowerHasLeftBehind) {
  Database database(folder.path());
  database.write({{"a", "1"}});
  const std::string behind = read_file(folder / "store.db-whole");
  database.write({{"a", "2"}});
  const size_t size = fs::file_size(folder / "store.db-wal");
  database.write({{"b", "1"}});
  const TempFolder after_crash;
  fs::copy(folder.path(), after_crash.path());
  write_file(after_crash / "store.db-whole", behind);
  fs::resize_file(after_crash / "store.db-wal", size);
  const Database started(after_crash.path());
  EXPECT_EQ(started.damage(), "it has lost commits");
  EXPECT_EQ(started.entries(), (Entries{{"a", "2"}}));
}

// A loss of power leaves the copy behind, and so does a time on release 0.4.0, which also takes off the total.
TEST_F(DatabaseTest, TakesFromAnOldWholeCopyOnlyWhatIsDamagedAndHasNotChangedSince) {
  for (const char* since : {"", "DELETE FROM total", "DROP TABLE total"}) {
    const TempFolder state;
    const fs::path store = state / "store.db";
    Database(state.path()).write({{"aside/changed", "1"}, {"aside/ended", "1"}, {"aside/hit", "its value"}});
    const std::string behind = read_file(state / "store.db-whole");
    Database(state.path()).write({{"aside/changed", "2"}, {"aside/ended", ""}});
    write_file(state / "store.db-whole", behind);
    sqlite3* handle = nullptr;
    ASSERT_EQ(sqlite3_open(store.c_str(), &handle), SQLITE_OK);
    EXPECT_EQ(sqlite3_exec(handle, since, nullptr, nullptr, nullptr), SQLITE_OK);
    sqlite3_close(handle);
    for (size_t at = 0; (at = read_file(store).find("its value")) != std::string::npos;) overwrite(store, at, 1);
    const Database started(state.path());
    EXPECT_THAT(started.damage(), testing::HasSubstr("checksum"));
    EXPECT_EQ(started.entries(), (Entries{{"aside/changed", "2"}, {"aside/hit", "its value"}})) << since;
  }
}

TEST_F(DatabaseTest, KeepsItsWholeCopySmall) {
  Database database(folder.path());
  for (int n = 0; n < 30; ++n) database.write({{"large", std::string(100'000, static_cast<char>(n))}});
  EXPECT_LT(fs::file_size(folder / "store.db-whole"), 1'400'000);
}

TEST_F(DatabaseTest, NeedsNoTemporaryFileToWriteALargeEntryAgain) {
  Database(folder.path()).write({{"large", std::string(300'000, 'a')}});
  const TempFolder temporary;
  fs::last_write_time(temporary.path(), fs::file_time_type());
  sqlite3_temp_directory = sqlite3_mprintf("%s", temporary.path().c_str());
  Database(folder.path()).write({{"small", "b"}});
  sqlite3_free(std::exchange(sqlite3_temp_directory, nullptr));
  EXPECT_TRUE(fs::last_write_time(temporary.path()) == fs::file_time_type());
}

TEST_F(DatabaseTest, RefusesAFolderThatAnotherHasTaken) {
  const Database first(folder.path());
  EXPECT_THROW(Database{folder.path()}, std::runtime_error);
}

TEST_F(DatabaseTest, SetsATornFileAsideAndKeepsWhatCanBeRead) {
  fill();
  fs::resize_file(file, fs::file_size(file) / 2 + 100);
  const std::string torn = read_file(file);
  Entries kept;
  {
    Database database(folder.path());
    EXPECT_NE(database.damage(), "");
    kept = database.entries();
    database.write({});
    EXPECT_EQ(database.damage(), "");
  }
  EXPECT_GT(kept.size(), many_entries().size() / 3);
  EXPECT_THAT(kept, IsSubsetOf(many_entries()));
  EXPECT_EQ(entries_after_restart(), kept);
  EXPECT_EQ(read_file(folder / "store.db.damaged-1"), torn);
}

TEST_F(DatabaseTest, KeepsBothSidesOfABadPage) {
  fill();
  overwrite(file, fs::file_size(file) / 8192 * 4096, 4096);
  EXPECT_GT(entries_after_restart().size(), many_entries().size() - 10);
}

TEST_F(DatabaseTest, DoesNotTakeASalvageThatFailsJustNowForAllThereIs) {
  fill();
  overwrite(file, fs::file_size(file) / 8192 * 4096, 4096);
  static sqlite3_vfs* const system = sqlite3_vfs_find(nullptr);
  static int opened = 0;
  sqlite3_vfs failing = *system;
  failing.xOpen = [](sqlite3_vfs*, const char* name, sqlite3_file* handle, int flags, int* granted) {
    const bool is_salvage = (flags & SQLITE_OPEN_MAIN_DB) != 0 && ++opened > 1;
    return is_salvage ? SQLITE_CANTOPEN : system->xOpen(system, name, handle, flags, granted);
  };
  opened = 0;
  sqlite3_vfs_register(&failing, 1);
  EXPECT_THROW(Database{folder.path()}, std::runtime_error);
  sqlite3_vfs_unregister(&failing);
  sqlite3_vfs_register(system, 1);
  EXPECT_GT(entries_after_restart().size(), many_entries().size() - 10);
}

TEST_F(DatabaseTest, CarriesOnWhereverTheFileIsCutOrSpoiled) {
  Database(folder.path()).write({{"a", std::string(6000, 'a')}, {"b", "b"}});
  const std::string whole = read_file(file);
  for (size_t offset = 0; offset + 64 < whole.size(); offset += 1021) {
    for (const bool cut : {true, false}) {
      const TempFolder other;
      write_file(other / "store.db", cut ? whole.substr(0, offset) : std::string(whole).replace(offset, 64, 64, 'x'));
      Database(other.path()).write({{"new", "entry"}});
      const Database reopened(other.path());
      EXPECT_EQ(reopened.damage(), "") << offset;
      EXPECT_TRUE(reopened.entries().contains("new")) << offset;
    }
  }
}

TEST_F(DatabaseTest, CarriesOnWhateverByteOfTheHeaderIsWrong) {
  Database(folder.path()).write({{"a", "a"}});
  const std::string whole = read_file(file);
  for (size_t offset = 16; offset < 60; ++offset) {
    const TempFolder other;
    write_file(other / "store.db", std::string(whole).replace(offset, 1, 1, 'x'));
    EXPECT_NO_THROW(Database(other.path()).write({{"new", "entry"}})) << offset;
    EXPECT_TRUE(Database(other.path()).entries().contains("new")) << offset;
  }
}

TEST_F(DatabaseTest, StartsEmptyFromAFileThatIsNoDatabase) {
  fill();
  overwrite(file, 0, 100);
  EXPECT_THAT(entries_after_restart(), IsEmpty());
}

TEST_F(DatabaseTest, FinishesAReplacementThatACrashInterrupted) {
  const TempFolder other;
  Database(other.path()).write({{"new", "entry"}});
  fill();
  fs::copy(other / "store.db", folder / "store.db.new");
  EXPECT_EQ(entries_after_restart(), (Entries{{"new", "entry"}}));
}

TEST_F(DatabaseTest, WritesEverythingAgainIfTheFileIsDeletedWhileInUse) {
  {
    Database database(folder.path());
    database.write({{"first", "1"}});
    fs::remove(file);
    database.write({{"second", "2"}});
  }
  EXPECT_EQ(entries_after_restart(), (Entries{{"first", "1"}, {"second", "2"}}));
}

TEST_F(DatabaseTest, WritesEverythingAgainWhateverIsDoneToItsFilesWhileInUse) {
  using Harm = std::function<void(const fs::path& file, const std::string& earlier)>;
  const std::map<std::string, Harm> harms = {
      {"deleted", [](const auto& file, const auto&) { fs::remove(file); }},
      {"replaced", [](const auto& file, const auto& earlier) { write_file(file, earlier); }},
      {"emptied", [](const auto& file, const auto&) { fs::resize_file(file, 0); }},
      {"written over", [](const auto& file, const auto& earlier) { std::ofstream(file) << earlier.substr(0, 1000); }}};
  for (const auto& [how, harm] : harms) {
    for (const auto* name : {"store.db", "store.db-wal"}) {
      const TempFolder state;
      Database database(state.path());
      database.write({{"first", "1"}});
      const std::string earlier = read_file(state / name);
      database.write({{"second", "2"}});
      harm(state / name, earlier);
      database.write({{"third", "3"}});
      const TempFolder after_crash;
      fs::copy(state.path(), after_crash.path());
      EXPECT_EQ(Database(without_whole_copy(after_crash.path())).entries(), database.entries())
          << name << " was " << how;
    }
  }
}

// What a start finds after a crash, if the log was then spoiled. Returns the damage, and how many entries are left.
std::pair<std::string, size_t> start_after_crash(const TempFolder& state,
                                                 const std::function<void(const fs::path&)>& spoil) {
  const TempFolder copy;
  fs::copy(state.path(), copy.path());
  spoil(copy / "store.db-wal");
  const Database database(without_whole_copy(copy.path()));
  return {database.damage(), database.entries().size()};
}

TEST_F(DatabaseTest, NoticesDamageToItsLogBeforeTheLastCommit) {
  Database database(folder.path());
  for (const auto* key : {"a", "b"}) database.write({{key, "1"}});
  const size_t before_the_last = fs::file_size(folder / "store.db-wal");
  database.write({{"c", "1"}});
  for (size_t offset = 0; offset < before_the_last; offset += offset < 64 ? 8 : 1021) {
    const auto [damage, left] = start_after_crash(folder, [&](const auto& log) { overwrite(log, offset, 4); });
    EXPECT_TRUE(!damage.empty() || left == 3) << offset;
  }
}

TEST_F(DatabaseTest, TakesNeitherAnUnfinishedCommitNorOldFramesForDamage) {
  Database database(folder.path());
  for (int i = 0; i < 25; ++i) {  // the log starts again twice
    database.write({{"key", std::string(40'000, static_cast<char>('a' + i))}});
    EXPECT_EQ(start_after_crash(folder, [](const auto&) {}).first, "") << i;
  }
  const TempFolder other;
  Database young(other.path());
  young.write({{"a", "1"}});
  const size_t confirmed = fs::file_size(other / "store.db-wal");
  const std::string count = read_file(other / "commits");
  young.write({{"b", std::string(10'000, 'b')}});
  write_file(other / "commits", count);  // it is written only once the commit is finished
  for (size_t offset = confirmed; offset < fs::file_size(other / "store.db-wal"); offset += 2039) {
    const std::pair<std::string, size_t> sound{"", 1};
    EXPECT_EQ(start_after_crash(other, [&](const auto& log) { overwrite(log, offset, 4); }), sound) << offset;
    EXPECT_EQ(start_after_crash(other, [&](const auto& log) { fs::resize_file(log, offset); }), sound) << offset;
  }
}

// As after crashes in commits, each of which has overwritten a part of the last.
TEST_F(DatabaseTest, TakesNoRemainsOfSeveralUnfinishedCommitsForDamage) {
  Database database(folder.path());
  database.write({{"a", "1"}});
  const size_t before = fs::file_size(folder / "store.db-wal");
  database.write({{"b", "1"}});
  const auto add_remains = [&](const fs::path& log) {
    const std::string sound = read_file(log);
    write_file(log, sound + sound.substr(before) + sound.substr(before));
  };
  EXPECT_EQ(start_after_crash(folder, add_remains), (std::pair<std::string, size_t>{"", 2}));
}

TEST_F(DatabaseTest, KeepsBlameAndPardonsWhateverBecomesOfItsLog) {
  for (const auto* key : {"accusation/1.1/2.1", "finding/1.1/x", "pardon/1.1"}) {
    const TempFolder state;
    Database database(state.path());
    database.write({{"a", "1"}});
    database.write({{key, "1"}});
    for (const auto* value : {"2", "3"}) database.write({{"a", value}});
    for (size_t size = 0; size < fs::file_size(state / "store.db-wal"); size += 2039) {
      const auto [damage, left] = start_after_crash(state, [&](const auto& log) { fs::resize_file(log, size); });
      EXPECT_EQ(left, 2) << key << size;
      EXPECT_EQ(damage, "it has lost commits") << key << size;
    }
  }
}

TEST_F(DatabaseTest, KeepsBlameThatIsStillInItsLogWhateverBecomesOfThat) {
  Database database(folder.path());
  database.write({{"pardon/1.1", "1"}});
  database.write({{"accusation/1.1/2.1", std::string("1 2\n\0 3", 7)}});
  database.write({{"finding/1.1/x", std::string(9000, '7')}});
  ASSERT_GT(fs::file_size(folder / "store.db-wal"), 0);
  for (size_t size = 0; size < fs::file_size(folder / "store.db-wal"); size += 2039) {
    const TempFolder after_crash;
    fs::copy(folder.path(), after_crash.path());
    fs::resize_file(after_crash / "store.db-wal", size);
    EXPECT_TRUE(Database(without_whole_copy(after_crash.path())).entries() == database.entries()) << size;
  }
}

TEST_F(DatabaseTest, SyncsBlameOrAPardonInItsLogAndInASpareCopyAndNothingElse) {
  Database database(folder.path());
  database.write({{"a", "1"}});
  for (const auto* key : {"accusation/1.1/2.1", "finding/1.1/x", "pardon/1.1"}) {
    const std::string count = read_file(folder / "commits").substr(0, 22);
    const size_t size = fs::file_size(folder / "store.db-wal");
    const uint64_t syncs = syncs_counted();
    database.write({{key, "1"}});
    EXPECT_EQ(syncs_counted() - syncs, 2) << key;
    const auto lose_power = [&](const fs::path& log) {  // the new count was not synced
      fs::resize_file(log, size);
      write_file(log.parent_path() / "commits", read_file(folder / "commits").replace(0, count.size(), count));
    };
    EXPECT_EQ(start_after_crash(folder, lose_power).second, database.entries().size()) << key;
  }
}

TEST_F(DatabaseTest, NoticesAFlippedBitAnywhereInAnEntryAndDoesNotUseIt) {
  const Entries entries = {{"aside/drains", "kept"}, {"aside/other", "sound"}};
  Database(folder.path()).write(entries);
  const std::string whole = read_file(file);
  const std::string row = "aside/drainskept";
  for (size_t offset = 0; offset < row.size(); ++offset) {
    const TempFolder other;
    std::string flipped = whole;
    flipped.at(whole.find(row) + offset) ^= 1;
    write_file(other / "store.db", flipped);
    Database database(other.path());
    EXPECT_NE(database.damage(), "") << offset;
    EXPECT_FALSE(database.entries().contains("aside/drains")) << offset;
    EXPECT_EQ(database.entries().at("aside/other"), "sound") << offset;
  }
}

TEST_F(DatabaseTest, TakesNoChangeByAVersionWithoutChecksumsForDamage) {
  Database(folder.path()).write({{"a", "1"}, {"b", "1"}});
  sqlite3* older = nullptr;
  ASSERT_EQ(sqlite3_open(file.c_str(), &older), SQLITE_OK);
  const char* changes = "REPLACE INTO entries VALUES (x'61', x'32'); DELETE FROM entries WHERE key = x'62'";
  EXPECT_EQ(sqlite3_exec(older, changes, nullptr, nullptr, nullptr), SQLITE_OK);
  sqlite3_close(older);
  const Database database(folder.path());
  EXPECT_EQ(database.damage(), "");
  EXPECT_EQ(database.entries(), (Entries{{"a", "2"}}));
}

TEST_F(DatabaseTest, MovesBlameOutOfItsLogWithTheNextOtherWrite) {
  Database database(folder.path());
  for (const auto* key : {"a", "accusation/1.1/2.1", "b"}) database.write({{key, "1"}});
  EXPECT_EQ(fs::file_size(folder / "store.db-wal"), 0);
}

TEST_F(DatabaseTest, KeepsBlameWhateverBecomesOfALogThatLaterWritesHaveNotTidied) {
  Database database(folder.path());
  for (const auto* key : {"a", "accusation/1.1/2.1", "b", "c"}) database.write({{key, "1"}}, /*tidies=*/false);
  ASSERT_GT(fs::file_size(folder / "store.db-wal"), 0);
  for (size_t size = 0; size < fs::file_size(folder / "store.db-wal"); size += 2039) {
    const TempFolder after_crash;
    fs::copy(folder.path(), after_crash.path());
    fs::resize_file(after_crash / "store.db-wal", size);
    EXPECT_TRUE(Database(without_whole_copy(after_crash.path())).entries().contains("accusation/1.1/2.1")) << size;
  }
  database.write({{"d", "1"}});
  EXPECT_EQ(fs::file_size(folder / "store.db-wal"), 0);
}

TEST_F(DatabaseTest, NoticesThatTheEndOfItsLogIsLost) {
  Database database(folder.path());
  database.write({{"a", "1"}});
  const size_t size = fs::file_size(folder / "store.db-wal");
  database.write({{"b", "1"}});
  const auto found = start_after_crash(folder, [&](const auto& log) { fs::resize_file(log, size); });
  EXPECT_TRUE(!found.first.empty() || found.second == 2);
}

TEST_F(DatabaseTest, NoticesDamageAcrossTheBorderOfItsLastTwoCommits) {
  Database database(folder.path());
  database.write({{"a", "1"}});
  const size_t border = fs::file_size(folder / "store.db-wal");
  database.write({{"b", "1"}});
  const auto found = start_after_crash(folder, [&](const auto& log) { overwrite(log, border - 32, 64); });
  EXPECT_TRUE(!found.first.empty() || found.second == 2);
}

TEST_F(DatabaseTest, RaisesTheAlarmForLostCommitsOnce) {
  Database(folder.path()).write({{"a", "1"}});
  const std::string earlier = read_file(file);
  Database(folder.path()).write({{"b", "1"}});
  write_file(file, earlier);
  {
    Database database(without_whole_copy(folder.path()));
    EXPECT_EQ(database.damage(), "it has lost commits");
    database.write({});
  }
  EXPECT_EQ(Database(folder.path()).damage(), "");
  EXPECT_EQ(entries_after_restart(), (Entries{{"a", "1"}}));
}

TEST_F(DatabaseTest, TakesNoDamageToItsCountForDamageToItself) {
  fill();
  const std::string count = read_file(folder / "commits");
  for (size_t offset = 0; offset < count.size(); ++offset) {
    write_file(folder / "commits", std::string(count).replace(offset, 1, "9"));
    EXPECT_EQ(Database(folder.path()).damage(), "") << offset;
  }
}

TEST_F(DatabaseTest, ItsLogStaysShortAndItsOwnCheckpointsAreNoDamage) {
  Database database(folder.path());
  for (int i = 0; i < 40; ++i) database.write({{"key", std::string(40'000, static_cast<char>('a' + i))}});
  EXPECT_LT(fs::file_size(folder / "store.db-wal"), 600'000);
  EXPECT_FALSE(fs::exists(folder / "store.db.damaged-1"));
}

TEST_F(DatabaseTest, AWriteFailsIfOnlyItsCheckpointDoesAndTheNextLosesNothing) {
  Database database(folder.path());
  database.write({{"first", std::string(600'000, 'a')}});
  const auto on_signal = std::signal(SIGXFSZ, SIG_IGN);
  rlimit before{};
  ::getrlimit(RLIMIT_FSIZE, &before);
  const rlimit no_growth{fs::file_size(file), before.rlim_max};  // the log starts again, and stays below it
  ::setrlimit(RLIMIT_FSIZE, &no_growth);
  const Entries second = {{"second", std::string(450'000, 'b')}};
  EXPECT_THROW(database.write(second), std::runtime_error);
  ::setrlimit(RLIMIT_FSIZE, &before);
  std::signal(SIGXFSZ, on_signal);
  database.write(second);
  const TempFolder after_crash;
  fs::copy(folder.path(), after_crash.path());
  EXPECT_TRUE(Database(without_whole_copy(after_crash.path())).entries() == database.entries());
}

}  // namespace
}  // namespace tallymesh
