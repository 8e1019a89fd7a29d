#include "daemon/store/store.h"

#include <gmock/gmock.h>
#include <sqlite3.h>

#include <future>

#include "temp_folder.h"

namespace tallymesh {
namespace {

class AStoresThread : public testing::Test {
 protected:
  TempFolder folder;
};

TEST_F(AStoresThread, ConfirmsNothingWhileWritesFailAndEverythingOnceTheyWork) {
  std::promise<void> failed;
  std::promise<void> stored;
  std::once_flag first_failure;
  std::atomic<int> confirmations = 0;
  {
    Store store(std::make_unique<Database>(folder.path()),
                {[&](uint64_t ticket) { ++confirmations, ticket == 3 ? stored.set_value() : void(); },
                 [&](const std::string&) { std::call_once(first_failure, [&] { failed.set_value(); }); }});
    store.fail_writes(true);
    store.write(1, "a", "old");
    store.write(2, "b", "kept");
    failed.get_future().wait();
    store.write(3, "a", "new");
    EXPECT_EQ(confirmations, 0);
    store.fail_writes(false);
    stored.get_future().wait();
  }
  EXPECT_EQ(Database(folder.path()).entries(), (Entries{{"a", "new"}, {"b", "kept"}}));
}

TEST_F(AStoresThread, IsAwaitedOnlyForARecordAndOnlyUntilThatIsDurable) {
  Store store(std::make_unique<Database>(folder.path()), {[](uint64_t) {}, [](const std::string&) {}});
  store.fail_writes(true);
  store.write(1, std::string(verdict::Ledger::kPulseKey), "no record");
  EXPECT_FALSE(store.await_records(1h));
  store.write(2, "a", "a");
  EXPECT_FALSE(store.await_records(1ms));
  store.fail_writes(false);
  store.await_records(1h);
  EXPECT_EQ(store.stored_ticket(), 2);
}

TEST_F(AStoresThread, MakesOneCommitOfWritesThatBelongTogether) {
  std::atomic<int> commits = 0;
  {
    Store store(std::make_unique<Database>(folder.path()), {[&](uint64_t) { ++commits; }, [](const std::string&) {}});
    store.write_together([&] {
      store.write(1, "a", "a");
      store.await_records(200ms);
      store.write(2, "b", "b");
    });
    store.await_records(1h);
  }
  EXPECT_EQ(commits, 1);
}

int slow_down_commits(sqlite3* connection, char** /*error*/, const sqlite3_api_routines* /*api*/) {
  sqlite3_commit_hook(
      connection, [](void*) { return std::this_thread::sleep_for(300ms), 0; }, nullptr);
  return SQLITE_OK;
}

TEST_F(AStoresThread, OnASlowDiskDoesNotEmptyItsLogWithThePulse) {
  sqlite3_auto_extension(reinterpret_cast<void (*)()>(slow_down_commits));
  Store store(std::make_unique<Database>(folder.path()), {[](uint64_t) {}, [](const std::string&) {}});
  uint64_t ticket = 0;
  for (const std::string& key : std::vector<std::string>{"a", "pardon/1.1", std::string(verdict::Ledger::kPulseKey)}) {
    store.write(++ticket, key, "1");
    while (store.stored_ticket() < ticket) std::this_thread::sleep_for(1ms);
  }
  EXPECT_GT(std::filesystem::file_size(folder / "store.db-wal"), 0);
  sqlite3_reset_auto_extension();
}

TEST_F(AStoresThread, CallsAWriteOverdueAfterTwoSecondsInWhichTheProcessRan) {
  Store store(std::make_unique<Database>(folder.path()), {[](uint64_t) {}, [](const std::string&) {}});
  store.fail_writes(true);
  Instant now(0s);
  for (; now < Instant(5s); now += 10ms) ASSERT_FALSE(store.is_overdue(now));
  store.write(1, "a", "a");
  EXPECT_FALSE(store.is_overdue(now += 60s));
  for (; now < Instant(66s); now += 10ms) ASSERT_FALSE(store.is_overdue(now));
  for (; now < Instant(67s); now += 10ms) store.is_overdue(now);
  EXPECT_TRUE(store.is_overdue(now));
}

std::atomic<int> commits_begun = 0;
std::atomic<int> commits_allowed = 0;

int hold_commits_back(sqlite3* connection, char** /*error*/, const sqlite3_api_routines* /*api*/) {
  const auto wait = [](void*) {
    for (const int number = ++commits_begun; number > commits_allowed;) std::this_thread::sleep_for(1ms);
    return 0;
  };
  sqlite3_commit_hook(connection, wait, nullptr);
  return SQLITE_OK;
}

TEST_F(AStoresThread, CallsARecordOverdueAlsoIfItHasWaitedThroughAnEarlierCommit) {
  commits_allowed = INT_MAX;
  sqlite3_auto_extension(reinterpret_cast<void (*)()>(hold_commits_back));
  Store store(std::make_unique<Database>(folder.path()), {[](uint64_t) {}, [](const std::string&) {}});
  const auto await_held_commit = [] {
    while (commits_begun <= commits_allowed) std::this_thread::sleep_for(1ms);
  };
  store.write(1, "a", "a");
  while (store.stored_ticket() < 1) std::this_thread::sleep_for(1ms);
  commits_allowed = commits_begun.load();
  store.write(2, "b", "b");
  await_held_commit();
  store.write(3, "pardon/1.1", "1");
  Instant now(0s);
  for (; now < Instant(1500ms); now += 10ms) EXPECT_FALSE(store.is_overdue(now));
  ++commits_allowed;
  await_held_commit();
  EXPECT_EQ(store.stored_ticket(), 2);
  for (; now < Instant(3s); now += 10ms) store.is_overdue(now);
  EXPECT_TRUE(store.is_overdue(now));
  commits_allowed = INT_MAX;
  sqlite3_reset_auto_extension();
}

}  // namespace
}  // namespace tallymesh
