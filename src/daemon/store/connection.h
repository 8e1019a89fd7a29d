// One SQLite file, open: the statements that a Database needs, and what their errors mean.
#pragma once

#include <fcntl.h>
#include <fmt/format.h>
#include <sqlite3.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <functional>

#include "crypto/keys.h"
#include "daemon/store/database.h"
#include "daemon/store/sync_count.h"

namespace tallymesh {

// As opposed to a disk that is full or failing, or a file that another program has open, where trying again may help.
class Damaged : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

inline std::filesystem::path with_suffix(const std::filesystem::path& file, std::string_view suffix) {
  return file.string().append(suffix);
}

inline std::string sum_of_entry(const std::string& key, const std::string& value) {
  const auto hash = crypto::sha256(as_bytes(key + value));
  return {hash.begin(), hash.begin() + 8};
}

class Database::Connection {
 public:
  using OnRow = std::function<void(std::string, std::string)>;

  explicit Connection(const std::filesystem::path& file) : file_(file) {
    sqlite3* handle = nullptr;
    const int result =
        sqlite3_open_v2(file.c_str(), &handle, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE, sync_counting_vfs());
    handle_.reset(handle);
    check(result);
    fold_log_on_close(false);
    run("PRAGMA locking_mode = EXCLUSIVE");  // so the write-ahead log needs no shared memory
    run("PRAGMA temp_store = MEMORY");       // or a large statement needs room on a second disk
  }

  // With a write-ahead log a commit costs one fsync, where a rollback journal needs three.
  void prepare_to_write() {
    run("PRAGMA synchronous = FULL");
    run("PRAGMA journal_mode = WAL");
    // SQLite's own checkpoints keep their errors to themselves.
    const auto checkpoint = [](void*, sqlite3* handle, const char* name, int pages) {
      return pages < kLongestLog ? SQLITE_OK : sqlite3_wal_checkpoint(handle, name);
    };
    sqlite3_wal_hook(handle_.get(), checkpoint, nullptr);
    create_tables();
    left_ = stamps();
  }

  void create_tables() {
    run("BEGIN");
    for (const char* statement : kSchema) run(statement);
    run("COMMIT");
  }

  // It is kept in the two words of SQLite's header that are the application's, and changes with each commit.
  Progress progress() { return {header_word("application_id"), header_word("user_version")}; }

  bool has_same_files() const { return stamps() == left_; }

  // SQLite would go on writing to files that no start can read.
  void apply_to_same_files(const Entries& changes, Progress progress, std::future<bool> may_leave_in_log) {
    if (!has_same_files()) throw Damaged("the file was deleted or changed");
    apply(changes, progress);
    if (!may_leave_in_log.get()) empty_log();
    const auto before = std::exchange(left_, stamps());
    if (!std::ranges::equal(before, left_, {}, &Stamp::inode, &Stamp::inode)) throw Damaged("the file was deleted");
  }

  void apply(const Entries& changes, Progress progress) {
    run("BEGIN");
    std::string& total = total_ ? *total_ : total_.emplace(total_of_sums());
    if (std::exchange(run_, progress.run) != progress.run) set_header_word("application_id", progress.run);
    set_header_word("user_version", progress.commits);
    for (const auto& [key, value] : changes) {
      run("SELECT key, sum FROM sums WHERE key = ?", {key}, [&](const auto&, const auto& sum) { mix(total, sum); });
      value.empty() ? run("DELETE FROM entries WHERE key = ?", {key})
                    : run("REPLACE INTO entries VALUES (?, ?)", {key, value});
      if (value.empty()) continue;
      const std::string sum = sum_of_entry(key, value);
      run("REPLACE INTO sums VALUES (?, ?)", {key, sum});
      mix(total, sum);
    }
    run("REPLACE INTO total VALUES (0, ?)", {total});
    run("COMMIT");
  }

  // A later log over an earlier file can look sound, and lack the commits between them.
  bool has_its_total() {
    bool has = true;
    run("SELECT name, type FROM sqlite_master WHERE name = 'total'", {}, [&](const auto&, const auto&) {
      run("SELECT id, sum FROM total", {}, [&](const auto&, const auto& sum) { has = sum == total_of_sums(); });
    });
    return has;
  }

  // `on_row` gets the first two columns. A statement is compiled once, as that costs more than to run it.
  void run(const std::string& sql, std::initializer_list<std::string_view> values = {}, const OnRow& on_row = {}) {
    auto kept = compiled_.find(sql);
    if (kept == compiled_.end()) kept = compiled_.emplace(sql, compile(sql)).first;
    sqlite3_stmt* statement = kept->second.get();
    const Statement rewinder(statement, sqlite3_reset);
    for (int i = 0; const auto value : values) {
      check(sqlite3_bind_blob64(statement, ++i, value.data(), value.size(), SQLITE_STATIC));
    }
    while (check(sqlite3_step(statement)) == SQLITE_ROW) {
      if (on_row) on_row(column(statement, 0), column(statement, 1));
    }
  }

  // Not by default: it would change what a human may want to look at, and make a full disk seem to have room.
  void fold_log_on_close(bool fold) {
    sqlite3_db_config(handle_.get(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, static_cast<int>(!fold), nullptr);
  }

 private:
  // A program that knows of no checksums, such as an older tallyd, takes them off the entries that it changes, and
  // their total too.
  static constexpr std::array kSchema = {
      "CREATE TABLE IF NOT EXISTS entries (key BLOB PRIMARY KEY, value BLOB NOT NULL)",
      "CREATE TABLE IF NOT EXISTS sums (key BLOB PRIMARY KEY, sum BLOB NOT NULL) WITHOUT ROWID",
      "CREATE TABLE IF NOT EXISTS total (id INTEGER PRIMARY KEY, sum BLOB NOT NULL)",
      "CREATE TRIGGER IF NOT EXISTS put_sum AFTER INSERT ON sums BEGIN DELETE FROM total; END",
      "CREATE TRIGGER IF NOT EXISTS cut_sum AFTER DELETE ON sums BEGIN DELETE FROM total; END",
      "CREATE TRIGGER IF NOT EXISTS put AFTER INSERT ON entries BEGIN DELETE FROM sums WHERE key = new.key; END",
      "CREATE TRIGGER IF NOT EXISTS cut AFTER DELETE ON entries BEGIN DELETE FROM sums WHERE key = old.key; END"};
  static constexpr int kLongestLog = 100;  // pages

  // It changes when anyone deletes, replaces, cuts or writes to the file.
  struct Stamp {
    ino_t inode = 0;
    off_t size = 0;
    time_t seconds = 0;
    long nanoseconds = 0;
    bool operator==(const Stamp&) const = default;
  };

  static void mix(std::string& total, std::string_view sum) {
    for (size_t at = 0; at < std::min(total.size(), sum.size()); ++at)
      total[at] = static_cast<char>(total[at] ^ sum[at]);
  }

  std::string total_of_sums() {
    std::string total = sum_of_entry("", "");
    run("SELECT key, sum FROM sums", {}, [&](const auto&, const auto& sum) { mix(total, sum); });
    return total;
  }

  static Stamp stamp_of(const std::filesystem::path& file) {
    struct stat status = {};
    ::stat(file.c_str(), &status);
    return {status.st_ino, status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
  }

  using Statement = std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>;

  Statement compile(const std::string& sql) const {
    sqlite3_stmt* statement = nullptr;
    check(sqlite3_prepare_v2(handle_.get(), sql.c_str(), -1, &statement, nullptr));
    return {statement, sqlite3_finalize};
  }

  void set_header_word(std::string_view name, uint32_t word) {
    check(sqlite3_step(compile(fmt::format("PRAGMA {} = {}", name, static_cast<int32_t>(word))).get()));
  }

  // Or a part of the log could be played over the newer file. It may be the only copy of what a start has announced,
  // so it goes only after a sync of our own.
  void empty_log() {
    run("PRAGMA wal_checkpoint(FULL)");
    const std::string what = "sync " + file_.string();
    if (!to_sync_) to_sync_ = Descriptor(checked(::open(file_.c_str(), O_RDONLY | O_CLOEXEC), what));
    checked(::fsync(to_sync_.get()), what);
    run("PRAGMA wal_checkpoint(TRUNCATE)");
  }

  uint32_t header_word(const std::string& name) {
    uint32_t word = 0;
    run("PRAGMA " + name, {}, [&](const std::string& text, const auto&) { word = std::stoi(text); });
    return word;
  }

  std::array<Stamp, 2> stamps() const { return {stamp_of(file_), stamp_of(with_suffix(file_, "-wal"))}; }

  static std::string column(sqlite3_stmt* statement, int index) {
    const auto* bytes = static_cast<const char*>(sqlite3_column_blob(statement, index));
    return {bytes, bytes + sqlite3_column_bytes(statement, index)};
  }

  int check(int result) const {
    if (result == SQLITE_OK || result == SQLITE_ROW || result == SQLITE_DONE) return result;
    const char* why = sqlite3_errmsg(handle_.get());
    for (const int passing : {SQLITE_FULL, SQLITE_IOERR, SQLITE_CANTOPEN, SQLITE_NOMEM, SQLITE_BUSY}) {
      if (result == passing) throw std::runtime_error(why);
    }
    throw Damaged(why);  // not only SQLITE_CORRUPT: one wrong byte in the header makes a file read-only
  }

  std::filesystem::path file_;
  std::array<Stamp, 2> left_;  // the file and its log, after the last commit
  Descriptor to_sync_;         // outlives the handle: to close it would end SQLite's lock
  std::unique_ptr<sqlite3, decltype(&sqlite3_close)> handle_{nullptr, sqlite3_close};
  std::map<std::string, Statement> compiled_;  // they must go before the handle
  std::optional<std::string> total_;
  uint32_t run_ = 0;  // as this connection has written it
};

}  // namespace tallymesh
