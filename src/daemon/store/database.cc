#include "daemon/store/database.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sqlite3.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <asio/packaged_task.hpp>
#include <asio/post.hpp>
#include <functional>

#include "base/codec.h"
#include "control/ledger/ledger.h"
#include "crypto/keys.h"
#include "daemon/store/sync_count.h"
#include "operator/key_files.h"

namespace tallymesh {
namespace {

namespace fs = std::filesystem;

// A program that knows of no checksums, such as an older tallyd, takes them off the entries that it changes.
constexpr std::array kSchema = {
    "CREATE TABLE IF NOT EXISTS entries (key BLOB PRIMARY KEY, value BLOB NOT NULL)",
    "CREATE TABLE IF NOT EXISTS sums (key BLOB PRIMARY KEY, sum BLOB NOT NULL) WITHOUT ROWID",
    "CREATE TRIGGER IF NOT EXISTS put AFTER INSERT ON entries BEGIN DELETE FROM sums WHERE key = new.key; END",
    "CREATE TRIGGER IF NOT EXISTS cut AFTER DELETE ON entries BEGIN DELETE FROM sums WHERE key = old.key; END"};
constexpr int kLongestLog = 100;               // pages
constexpr size_t kMostSpareBytes = 256 << 10;  // each commit writes them all

// As opposed to a disk that is full or failing, or a file that another program has open, where trying again may help.
class Damaged : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

fs::path with_suffix(const fs::path& file, std::string_view suffix) { return file.string().append(suffix); }

// A file or a folder.
void sync_counted(const fs::path& path) {
  sync_file(path);
  count_sync();
}

Descriptor take_folder(const fs::path& folder) {
  if (fs::create_directories(folder)) sync_counted(folder / "..");
  const std::string what = "use the state folder " + folder.string();
  checked(::faccessat(AT_FDCWD, folder.c_str(), R_OK | W_OK | X_OK, AT_EACCESS), what);
  Descriptor lock(checked(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), what));
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0)
    throw std::runtime_error("cannot " + what + ": another tallyd has it");
  return lock;
}

fs::path unused_name_beside(const fs::path& file) {
  for (int i = 1;; ++i) {
    fs::path name = with_suffix(file, fmt::format(".damaged-{}", i));
    if (!fs::exists(name)) return name;
  }
}

struct Contents {
  std::string bytes;  // with zeros for each block that the disk does not give
  bool is_whole = true;
};

// What is read at a start counts as stored, so it must come from the disk. The kernel's cache can hold more: a commit
// whose fsync a crash forestalled, or one whose fsync failed, and which no later fsync writes.
Contents read_anew(const fs::path& file) {
  constexpr size_t kBlock = 4096;
  if (!fs::exists(file)) return {};
  const std::string what = "read " + file.string();
  const Descriptor in(checked(::open(file.c_str(), O_RDONLY | O_CLOEXEC), what));
  checked(::fsync(in.get()), what);
  ::posix_fadvise(in.get(), 0, 0, POSIX_FADV_DONTNEED);
  Contents contents{std::string(fs::file_size(file), '\0')};
  for (size_t at = 0; at < contents.bytes.size(); at += kBlock) {
    const size_t size = std::min(kBlock, contents.bytes.size() - at);
    const ssize_t result = ::pread(in.get(), &contents.bytes[at], size, static_cast<off_t>(at));
    if (at == 0 && file.extension() == ".db") checked(result, what);  // without its header nothing can be salvaged
    contents.is_whole &= result >= 0;
  }
  return contents;
}

// SQLite gives up a whole log for one bad block, so it gets a copy. To write that also tells bad blocks from a disk
// that is away for the moment, and throws then. False if no copy is needed.
bool copy_if_unreadable(const fs::path& file, const fs::path& copy) {
  for (int attempt = 0; attempt < 2; ++attempt) {
    const Contents main = read_anew(file);
    const Contents log = read_anew(with_suffix(file, "-wal"));
    if (main.is_whole && log.is_whole) return false;
    write_file(copy, main.bytes, {.durable = true});
    write_file(with_suffix(copy, "-wal"), log.bytes, {.durable = true});
  }
  return true;
}

bool never_ends(const std::string& key) {
  return key.starts_with("accusation/") || key.starts_with("finding/") || key.starts_with("pardon/");
}

std::string sum_of_entry(const std::string& key, const std::string& value) {
  const auto hash = crypto::sha256(as_bytes(key + value));
  return {hash.begin(), hash.begin() + 8};
}

// It changes when anyone deletes, replaces, cuts or writes to the file.
struct RouteHeader {
  ino_t inode = 0;
  off_t size = 0;
  time_t seconds = 0;
  long nanoseconds = 0;
  bool operator==(const RouteHeader&) const = default;
};

RouteHeader header_of(const fs::path& file) {
  struct stat status = {};
  ::stat(file.c_str(), &status);
  return {status.st_ino, status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
}

}  // namespace

class Database::Connection {
 public:
  using OnRow = std::function<void(std::string, std::string)>;

  explicit Connection(const fs::path& file) : file_(file) {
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
    left_ = headers();
  }

  void create_tables() {
    run("BEGIN");
    for (const char* statement : kSchema) run(statement);
    run("COMMIT");
  }

  // It is kept in the two words of SQLite's header that are the application's, and changes with each commit.
  Progress progress() { return {header_word("application_id"), header_word("user_version")}; }

  bool has_same_files() const { return headers() == left_; }

  // SQLite would go on writing to files that no start can read.
  void apply_to_same_files(const Entries& changes, Progress progress, std::future<bool> may_leave_in_log) {
    if (!has_same_files()) throw Damaged("the file was deleted or changed");
    apply(changes, progress);
    if (!may_leave_in_log.get()) empty_log();
    const auto before = std::exchange(left_, headers());
    if (!std::ranges::equal(before, left_, {}, &RouteHeader::inode, &RouteHeader::inode))
      throw Damaged("the file was deleted");
  }

  void apply(const Entries& changes, Progress progress) {
    run("BEGIN");
    if (std::exchange(run_, progress.run) != progress.run) set_header_word("application_id", progress.run);
    set_header_word("user_version", progress.commits);
    for (const auto& [key, value] : changes) {
      value.empty() ? run("DELETE FROM entries WHERE key = ?", {key})
                    : run("REPLACE INTO entries VALUES (?, ?)", {key, value});
      if (!value.empty()) run("REPLACE INTO sums VALUES (?, ?)", {key, sum_of_entry(key, value)});
    }
    run("COMMIT");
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

  std::array<RouteHeader, 2> headers() const { return {header_of(file_), header_of(with_suffix(file_, "-wal"))}; }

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

  fs::path file_;
  std::array<RouteHeader, 2> left_;  // the file and its log, after the last commit
  Descriptor to_sync_;               // outlives the handle: to close it would end SQLite's lock
  std::unique_ptr<sqlite3, decltype(&sqlite3_close)> handle_{nullptr, sqlite3_close};
  std::map<std::string, Statement> compiled_;  // they must go before the handle
  uint32_t run_ = 0;                           // as this connection has written it
};

Database::Database(const fs::path& folder)
    : folder_(folder),
      file_(folder / "store.db"),
      replacement_(with_suffix(file_, ".new")),
      lock_(take_folder(folder)),
      count_(folder),
      run_(load<uint32_t>(fresh_secret().data()) | 1) {
  for (const auto* suffix : {"", "-wal"}) require_access(with_suffix(file_, suffix));
  if (fs::exists(replacement_)) adopt_replacement();
  try {
    read_or_salvage();
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format(
        "cannot open the ledger in {} ({}); if that lasts, move the folder aside, and the neighbours will supply it",
        folder_.string(), error.what()));
  }
}

Database::~Database() {
  if (connection_) connection_->fold_log_on_close(connection_->has_same_files());
}

void Database::read_or_salvage() {
  const fs::path copy = with_suffix(file_, ".readable");
  sync_counted(folder_);
  const bool has_bad_blocks = copy_if_unreadable(file_, copy);
  try {
    if (has_bad_blocks) throw Damaged("a part of it cannot be read");
    if (fs::exists(file_)) read();
  } catch (const Damaged& error) {
    damage_ = error.what();
    salvage(has_bad_blocks ? copy : file_);
  }
  for (const auto* suffix : {"", "-wal"}) fs::remove(with_suffix(copy, suffix));
  if (fs::exists(file_)) take_spares();
  if (!damage_.empty()) progress_ = {};
}

// A log that has lost its last commit looks sound, so the copies count without damage too.
void Database::take_spares() {
  if (count_.read_spares().empty()) return;
  read_anew(count_.file());
  spares_ = count_.read_spares();
  if (!damage_.empty() || count_.holds_just(spares_)) entries_.insert(spares_.begin(), spares_.end());
}

// A record stays, as the ledger checks its signatures, and keeps what it can of the evidence.
bool Database::drop_if_damaged(const std::string& key, const std::string& sum) {
  const auto entry = entries_.find(key);
  if (entry != entries_.end() && sum_of_entry(key, entry->second) == sum) return false;
  if (verdict::Ledger::holds_no_record(key)) entries_.erase(key);
  return true;
}

void Database::read() {
  Connection connection(file_);
  connection.run("PRAGMA integrity_check(1)", {}, [](const std::string& finding, const std::string&) {
    if (finding != "ok") throw Damaged(finding);
  });
  progress_ = connection.progress();
  if (progress_.is_behind(count_.read().value_or(progress_.commits))) throw Damaged("it has lost commits");
  Entries schema;  // none yet, if the power failed during the first write
  connection.run("SELECT name, type FROM sqlite_master", {}, [&](auto name, auto type) { schema[name] = type; });
  if (schema.empty()) return;
  connection.run("SELECT key, value FROM entries", {}, [&](auto key, auto value) { entries_[key] = value; });
  if (!schema.contains("sums")) return;
  connection.run("SELECT key, sum FROM sums", {}, [&](const auto& key, const auto& sum) {
    if (drop_if_damaged(key, sum)) throw Damaged(fmt::format("the entry {:?} fails its checksum", key));
  });
}

// Reads from each end up to the damage. What the rows hold is for the router to check.
void Database::salvage(const fs::path& file) {
  for (const std::string order : {"ASC", "DESC"}) {
    try {
      Connection connection(file);
      connection.run("PRAGMA writable_schema = ON");  // accepts a file that is shorter than its header says
      connection.run("SELECT key, value FROM entries ORDER BY rowid " + order, {}, [&](auto key, auto value) {
        if (!key.empty() && !value.empty()) entries_[key] = value;
      });
    } catch (const Damaged&) {
      continue;
    }
  }
  try {
    Connection connection(file);
    connection.run("PRAGMA writable_schema = ON");
    connection.run("SELECT key, sum FROM sums", {}, std::bind_front(&Database::drop_if_damaged, this));
  } catch (const Damaged&) {
    return;  // the alarm is raised already
  }
}

void Database::write(const Entries& changes, bool tidies) {
  for (const auto& [key, value] : changes) {
    value.empty() ? void(entries_.erase(key)) : void(entries_[key] = value);
  }
  // After a failure nobody knows what the disk has of the files, and to write the same pages again may not mend that.
  const bool may_commit = !std::exchange(has_failed_, true) && damage_.empty();
  try {
    if (may_commit) commit(changes, tidies);
  } catch (const Damaged& error) {
    damage_ = error.what();
  }
  if (!may_commit || !damage_.empty()) rebuild();
  has_failed_ = false;
  count_.write(progress_.commits, spares_);
}

// The count goes on after damage too, as its file cannot be set back in one step with the store.
Progress Database::next_commit() {
  if (std::exchange(progress_.run, run_) != run_) progress_.commits = count_.read().value_or(progress_.commits);
  ++progress_.commits;
  return progress_;
}

// Blame and pardons never end by themselves, so they are not left to a log whose end can go unnoticed. But to empty it
// takes four more fsyncs, and they wait for the disk at every hop. So they get spare copies, which are synced at the
// same time as the log, until a write that tidies and brings no more. The result says whether the log may stay as it
// is.
std::future<bool> Database::keep_spares(const Entries& changes, bool tidies, bool is_new_log) {
  bool has_more = false;
  for (const auto& [key, value] : changes) {
    if (!never_ends(key)) continue;
    has_more |= !value.empty();
    value.empty() ? void(spares_.erase(key)) : void(spares_[key] = value);
  }
  size_t bytes = 0;
  for (const auto& [key, value] : spares_) bytes += value.size();
  const bool may_wait = (has_more || !tidies) && !is_new_log && bytes <= kMostSpareBytes;
  const bool may_stay = spares_.empty() || (may_wait && count_.write(progress_.commits, spares_));
  if (may_stay && has_more) return asio::post(syncer_, std::packaged_task<bool()>([this] { return count_.sync(); }));
  if (!may_stay) spares_.clear();
  return std::async(std::launch::deferred, [may_stay] { return may_stay; });
}

// After a failure the connection is closed.
void Database::commit(const Entries& changes, bool tidies) {
  auto connection = std::move(connection_);
  const bool fresh = !connection;
  if (fresh) {
    // SQLite syncs only its log, which is worthless without the file, and that may have been restored a moment ago.
    if (fs::exists(file_)) sync_counted(file_);
    if (::access((folder_ / "..").c_str(), R_OK) == 0) sync_counted(folder_ / "..");
    connection = std::make_unique<Connection>(file_);
    connection->prepare_to_write();
    count_.create();
  }
  const auto apply = [&](const Entries& entries) {
    auto may_leave_in_log = keep_spares(entries, tidies, fresh);  // with the count of the commit before
    connection->apply_to_same_files(entries, next_commit(), std::move(may_leave_in_log));
  };
  if (fresh) apply(entries_);  // nothing says that the file is still as it was
  apply(changes);
  if (fresh) sync_counted(folder_);
  connection_ = std::move(connection);
}

void Database::rebuild() {
  const fs::path draft = with_suffix(file_, ".draft");
  if (fs::create_directories(folder_)) sync_counted(folder_ / "..");
  fs::remove(draft);
  {
    Connection connection(draft);
    connection.run("PRAGMA synchronous = FULL");
    connection.run("PRAGMA journal_mode = MEMORY");
    connection.create_tables();
    connection.apply(entries_, next_commit());
  }
  fs::rename(draft, replacement_);
  sync_counted(folder_);
  if (damage_.empty()) {  // so there is nothing for a human to look at
    for (const auto* suffix : {"-wal", "-journal", ""}) fs::remove(with_suffix(file_, suffix));
  }
  adopt_replacement();
}

// Two files must go before one can come, or the old log would be played into the new file. Safe to repeat.
void Database::adopt_replacement() {
  const fs::path aside = unused_name_beside(file_);
  for (const auto* suffix : {"-wal", "-journal", ""}) {
    if (fs::exists(with_suffix(file_, suffix))) fs::rename(with_suffix(file_, suffix), with_suffix(aside, suffix));
  }
  damage_.clear();  // now, or each further try would set a sound file aside
  sync_counted(folder_);
  fs::rename(replacement_, file_);
  sync_counted(folder_);
}

}  // namespace tallymesh
