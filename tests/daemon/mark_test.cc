#include "daemon/store/mark.h"

#include <gmock/gmock.h>

#include <fstream>
#include <future>

#include "daemon/store/store.h"
#include "known_bug.h"
#include "temp_folder.h"

namespace tallymesh {
namespace {

// One start of tallyd, as far as its store and mark go.
class Start {
 public:
  Start(const std::filesystem::path& state, const std::filesystem::path& mark_file, Duration clock_offset)
      : mark(mark_file) {
    auto database = std::make_unique<Database>(state);
    is_whole = mark.proves(database->progress(), clock_offset);
    store_.emplace(std::move(database),
                   Store::Callbacks{[this](uint64_t) { stored_.set_value(); }, [](const auto&) { ADD_FAILURE(); }},
                   &mark);
  }

  void commit() {
    stored_ = {};
    auto confirmed = stored_.get_future();
    ++ticket_;
    store_->write(ticket_, "key", std::to_string(ticket_));
    confirmed.wait();
  }

  Mark mark;
  bool is_whole = false;

 private:
  uint64_t ticket_ = 0;
  std::promise<void> stored_;
  std::optional<Store> store_;
};

class AStore : public testing::Test {
 protected:
  Start start(Duration clock_offset = 0s) { return {disk / "state", mark_file, clock_offset}; }
  bool is_whole(Duration clock_offset = 0s) { return start(clock_offset).is_whole; }
  void run_with_a_history(int commits = 1) {
    Start run = start();
    run.mark.vouch(0s);
    for (; commits > 0; --commits) run.commit();
  }
  void copy(const std::string& from, const std::string& to) {
    std::filesystem::remove_all(disk / to);
    std::filesystem::copy(disk / from, disk / to);
  }

  TempFolder disk;
  TempFolder memory{"/dev/shm"};
  std::filesystem::path mark_file = memory / "mark";
};

TEST_F(AStore, IsWholeAfterAnyNumberOfRestartsButNoReboot) {
  run_with_a_history();
  EXPECT_TRUE(is_whole());
  start().commit();
  EXPECT_TRUE(is_whole());
  std::filesystem::remove(mark_file);
  EXPECT_FALSE(is_whole());
}

// The file stands for what the process wrote in the time that it has forgotten.
TEST_F(AStore, ShowsARollbackOnceIfItsMarkIsAheadOfTheProcess) {
  for (const bool is_found_by_a_commit : {false, true}) {
    Start run = start();
    run.mark.vouch(0s);
    for (int commit = 0; commit < 3; ++commit) run.commit();
    EXPECT_FALSE(run.mark.take_rollback(true));
    Progress later;
    std::ifstream(mark_file) >> later.run >> later.commits;
    std::ofstream(mark_file) << later.run << " " << later.commits + 1 << " 0\n";
    if (is_found_by_a_commit) run.commit();
    EXPECT_TRUE(run.mark.take_rollback(!is_found_by_a_commit));
    EXPECT_FALSE(run.mark.take_rollback(true));
  }
}

TEST_F(AStore, IsNotWholeBeforeItHasAHistory) {
  start().commit();
  EXPECT_FALSE(is_whole());
}

TEST_F(AStore, IsNotWholeAsABackupFromOneCommitAgoHoweverOftenItRestarts) {
  run_with_a_history();
  copy("state", "backup");
  start().commit();
  copy("backup", "state");
  for (int restart = 0; restart < 3; ++restart) {
    Start run = start();
    EXPECT_FALSE(run.is_whole) << restart;
    run.commit();
  }
}

TEST_F(AStore, IsNotWholeAsACopyThatHasGoneItsOwnWayAndIsFurtherOn) {
  run_with_a_history();
  copy("state", "backup");
  run_with_a_history(5);
  copy("state", "longer");
  copy("backup", "state");
  run_with_a_history();
  copy("longer", "state");
  EXPECT_FALSE(is_whole());
}

TEST_F(AStore, IsWholeIfTheProcessDiedBetweenACommitAndTheMark) {
  {
    Start run = start();
    run.mark.vouch(0s);
    run.commit();
    const std::string mark = read_file(mark_file);
    run.commit();
    write_file(mark_file, mark);
  }
  EXPECT_TRUE(is_whole());
}

TEST_F(AStore, IsNotWholeIfItIsEmptyOrDamaged) {
  run_with_a_history();
  std::filesystem::resize_file(disk / "state/store.db", 5000);
  EXPECT_FALSE(is_whole());
  run_with_a_history();
  std::filesystem::remove_all(disk / "state");
  EXPECT_FALSE(is_whole());
}

// As when a machine is resumed from a snapshot of its memory, and its clock is put right.
TEST_F(AStore, IsNotWholeOnceTheWallClockHasMovedSinceTheLastSeal) {
  for (const Duration moved : {-11s, 11s}) {
    run_with_a_history();
    start(moved / 2).commit();
    EXPECT_TRUE(is_whole(moved / 2));
    EXPECT_FALSE(is_whole(moved));
    EXPECT_FALSE(is_whole()) << "nor if it moves back";
  }
}

TEST_F(AStore, IsNotWholeInASnapshotOfMemoryThatNothingGivesAway) {
  run_with_a_history();
  copy("state", "snapshot");
  const std::string mark = read_file(mark_file);
  start().commit();
  copy("snapshot", "state");
  write_file(mark_file, mark);
  const bool is_taken_for_whole = is_whole();
  known_bug("old-pair-votes", [&] { EXPECT_FALSE(is_taken_for_whole); });
}

TEST_F(AStore, IsNotWholeAfterARestoreThatTheHostReports) {
  run_with_a_history();
  {
    Start run = start();
    run.mark.erase();
    run.commit();
  }
  EXPECT_FALSE(is_whole());
}

TEST_F(AStore, IsNotWholeByAMarkThatIsJunk) {
  for (const char* junk : {"", "0 0 0", "x y z", "1 2", "99999999999999999999999 1 0"}) {
    write_file(mark_file, junk);
    EXPECT_FALSE(is_whole()) << junk;
  }
}

TEST_F(AStore, HasNoMarkWhereABackupCouldHoldIt) {
  run_with_a_history();
  const TempFolder on_disk("/var/tmp");
  if (Mark::is_in_memory(on_disk / "mark")) GTEST_SKIP() << "/var/tmp is tmpfs here";
  std::filesystem::copy(std::exchange(mark_file, on_disk / "mark"), on_disk / "mark");
  EXPECT_FALSE(is_whole());
  std::filesystem::remove(mark_file);
  run_with_a_history();
  EXPECT_FALSE(std::filesystem::exists(mark_file));
}

TEST_F(AStore, OfAnEarlierReleaseIsSoundButWholeOnlyOnceItHasCaughtUp) {
  std::filesystem::create_directory(disk / "state");
  std::filesystem::copy(TALLYMESH_SOURCE_DIR "/tests/data/second-version/store.db", disk / "state");
  Entries entries = Database(disk / "state").entries();
  ASSERT_THAT(entries, testing::Not(testing::IsEmpty()));
  EXPECT_FALSE(is_whole());
  run_with_a_history();
  EXPECT_TRUE(is_whole());
  entries["key"] = "1";
  EXPECT_EQ(Database(disk / "state").entries(), entries);
  EXPECT_FALSE(std::filesystem::exists(disk / "state/store.db.damaged-1"));
}

}  // namespace
}  // namespace tallymesh
