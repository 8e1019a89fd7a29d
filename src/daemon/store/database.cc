#include "daemon/store/database.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <array>
#include <asio/packaged_task.hpp>
#include <asio/post.hpp>

#include "base/codec.h"
#include "control/ledger/ledger.h"
#include "crypto/keys.h"
#include "daemon/store/connection.h"
#include "daemon/store/state_files.h"
#include "daemon/store/sync_count.h"
#include "operator/key_files.h"

namespace tallymesh {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLostCommits = "it has lost commits";
constexpr size_t kMostSpareBytes = 256 << 10;  // each commit writes them all
// With less, SQLite may have no room for what the journal takes, and a router must know that before it relays more.
constexpr uintmax_t kLeastRoom = 1 << 20;

// All the files of one database, by what follows its name.
constexpr std::array kSuffixes = {Journal::kSuffixes[0], Journal::kSuffixes[1], "-wal", "-journal", ""};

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

bool holds_blame(const Entries& changes) {
  return std::ranges::any_of(changes, [](const auto& one) { return never_ends(one.first) && !one.second.empty(); });
}

void copy_blame(Entries& spares, const Entries& changes) {
  for (const auto& [key, value] : changes) {
    if (never_ends(key)) value.empty() ? void(spares.erase(key)) : void(spares[key] = value);
  }
}

// An empty value stays, as the change that erases.
void overlay(Entries& earlier, const Entries& later) {
  for (const auto& [key, value] : later) earlier[key] = value;
}

}  // namespace

Database::Database(const fs::path& folder)
    : folder_(folder),
      file_(folder / "store.db"),
      replacement_(with_suffix(file_, ".new")),
      lock_(take_folder(folder)),
      count_(folder),
      run_(load<uint32_t>(fresh_secret().data()) | 1) {
  for (const auto* suffix : kSuffixes) require_access(with_suffix(file_, suffix));
  if (fs::exists(replacement_)) adopt_replacement();
  try {
    read_or_salvage();
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format(
        "cannot open the ledger in {} ({}); if that lasts, move the folder aside, and the neighbours will supply it",
        folder_.string(), error.what()));
  }
}

// A router that has stopped leaves all in SQLite's main file, for other programs.
Database::~Database() {
  try {
    if (connection_ && !ahead_.empty()) commit({}, /*tidies=*/true);
  } catch (const std::runtime_error&) {
    return;  // the journal has it
  }
  if (connection_) connection_->fold_log_on_close(connection_->has_same_files());
}

void Database::read_or_salvage() {
  const fs::path copy = with_suffix(file_, ".readable");
  sync_counted(folder_);
  const bool has_bad_blocks = copy_if_unreadable(file_, copy);
  std::optional<Entries> sums;
  try {
    if (has_bad_blocks) throw Damaged("a part of it cannot be read");
    if (fs::exists(file_)) read();
  } catch (const Damaged& error) {
    damage_ = error.what();
    sums = salvage(has_bad_blocks ? copy : file_);
  }
  for (const auto* suffix : {"", "-wal"}) fs::remove(with_suffix(copy, suffix));
  if (!fs::exists(file_) && count_.read().value_or(0) != 0) damage_ = "store.db is missing";
  const Progress known = damage_.empty() || sums ? progress_ : Progress();
  replay_journal();
  if (damage_.empty() && progress_.is_behind(count_.read().value_or(progress_.commits))) damage_ = kLostCommits;
  if (!damage_.empty()) take_whole_copy(known, sums.value_or(Entries()));
  take_spares();
  if (!damage_.empty()) progress_ = {};
}

void Database::replay_journal() {
  std::vector<std::string> files;
  files.reserve(Journal::kSuffixes.size());
  for (const auto* suffix : Journal::kSuffixes) files.push_back(read_anew(with_suffix(file_, suffix)).bytes);
  for (const auto& [progress, changes] : Journal::commits_after(progress_, files)) {
    const bool follows = progress.run == progress_.run && progress.commits == progress_.commits + 1;
    if (!follows && damage_.empty()) damage_ = kLostCommits;
    progress_ = progress;
    remember(changes);
    overlay(ahead_, changes);
  }
}

// After a loss of power, or a time on release 0.4.0, the copy may be behind the store and the journal. So of its
// commits up to `known`, only such values count as the store has the checksum of.
void Database::take_whole_copy(Progress known, const Entries& sums) {
  const auto is_outdated = [&](const Entries::value_type& one) {
    return !sums.contains(one.first) || sums.at(one.first) != sum_of_entry(one.first, one.second);
  };
  auto commits = whole_.commits_after({});
  for (Journal::Commit& commit : commits) {
    if (!known.is_behind(commit.progress.commits)) std::erase_if(commit.changes, is_outdated);
    remember(commit.changes);
  }
  if (!commits.empty() && commits.back().progress.is_behind(progress_.commits)) remember(ahead_);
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
  Entries schema;  // none yet, if the power failed during the first write
  connection.run("SELECT name, type FROM sqlite_master", {}, [&](auto name, auto type) { schema[name] = type; });
  if (schema.empty()) return;
  connection.run("SELECT key, value FROM entries", {}, [&](auto key, auto value) { entries_[key] = value; });
  if (!schema.contains("sums")) return;
  connection.run("SELECT key, sum FROM sums", {}, [&](const auto& key, const auto& sum) {
    if (drop_if_damaged(key, sum)) throw Damaged(fmt::format("the entry {:?} fails its checksum", key));
  });
  if (!connection.has_its_total()) throw Damaged("its pages are from different times");
}

// Reads from each end up to the damage. What the rows hold is for the router to check. Returns the checksums, if they
// are all there and fit together.
std::optional<Entries> Database::salvage(const fs::path& file) {
  for (const std::string order : {"ASC", "DESC"}) {
    try {
      Connection connection(file);
      connection.run("PRAGMA writable_schema = ON");  // accepts a file that is shorter than its header says
      progress_ = connection.progress();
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
    Entries sums;
    connection.run("SELECT key, sum FROM sums", {}, [&](auto key, auto sum) { drop_if_damaged(key, sums[key] = sum); });
    return connection.has_its_total() ? std::optional(std::move(sums)) : std::nullopt;
  } catch (const Damaged&) {
    return std::nullopt;  // the alarm is raised already
  }
}

void Database::remember(const Entries& changes) {
  for (const auto& [key, value] : changes) {
    value.empty() ? void(entries_.erase(key)) : void(entries_[key] = value);
  }
}

// The journal is worthless without the files that it is ahead of.
bool Database::write_ahead(const Entries& changes) {
  if (!journal_ || !connection_ || has_failed_ || !connection_->has_same_files()) return false;
  if (!journal_->has_same_files()) journal_.reset();
  if (!journal_ || !has_free(folder_, kLeastRoom)) return false;
  const std::string blocks = Journal::blocks_of({run_, progress_.commits + 1}, changes);
  if (!journal_->has_room_for(blocks)) return false;
  // Whoever opens the store without its journal, as an earlier release does, must still find all blame.
  copy_blame(spares_, changes);
  if (holds_blame(changes) && !count_.write_out(progress_.commits, spares_)) return false;
  next_commit();
  has_failed_ = true;
  journal_->append(blocks);
  has_failed_ = false;
  remember(changes);
  overlay(ahead_, changes);
  whole_.add(progress_, changes, entries_);
  count_.write(progress_.commits, spares_);
  return true;
}

void Database::prepare_journal() try {
  if (journal_ || !connection_ || !ahead_.empty() || !has_free(folder_, kLeastRoom)) return;
  count_.reserve(Journal::kBytes);
  journal_.emplace(file_);
} catch (const std::runtime_error&) {
  return;  // write() will do, or show the fault
}

void Database::write(const Entries& changes, bool tidies) {
  remember(changes);
  // After a failure nobody knows what the disk has of the files, and to write the same pages again may not mend that.
  const bool may_commit = !std::exchange(has_failed_, true) && damage_.empty();
  try {
    if (may_commit) commit(changes, tidies);
  } catch (const Damaged& error) {
    damage_ = error.what();
  }
  if (!may_commit || !damage_.empty()) rebuild();
  has_failed_ = false;
  whole_.add(progress_, changes, entries_);
  count_.write(progress_.commits, spares_);
}

// The count goes on after damage too, as its file cannot be set back in one step with the store.
Progress Database::next_commit() {
  if (std::exchange(progress_.run, run_) == 0) progress_.commits = count_.read().value_or(progress_.commits);
  ++progress_.commits;
  return progress_;
}

// Blame and pardons never end by themselves, so they are not left to a log whose end can go unnoticed. But to empty it
// takes four more fsyncs, and they wait for the disk at every hop. So they get spare copies, which are synced at the
// same time as the log, until a write that tidies and brings no more. The result says whether the log may stay as it
// is.
std::future<bool> Database::keep_spares(const Entries& changes, bool may_wait) {
  copy_blame(spares_, changes);
  size_t bytes = 0;
  for (const auto& [key, value] : spares_) bytes += value.size();
  const bool may_stay =
      spares_.empty() || (may_wait && bytes <= kMostSpareBytes && count_.write(progress_.commits, spares_));
  if (may_stay && holds_blame(changes))
    return asio::post(syncer_, std::packaged_task<bool()>([this] { return count_.sync(); }));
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
  const bool may_wait = !fresh && (!tidies || holds_blame(changes));
  const auto apply = [&](const Entries& entries) {
    Entries all = ahead_;
    overlay(all, entries);
    auto may_leave_in_log = keep_spares(all, may_wait);  // with the count of the commit before
    connection->apply_to_same_files(all, next_commit(), std::move(may_leave_in_log));
    ahead_.clear();
  };
  if (fresh) apply(entries_);  // nothing says that the file is still as it was
  apply(changes);
  if (fresh) sync_counted(folder_);
  connection_ = std::move(connection);
  if (journal_) journal_->rewind();
}

void Database::rebuild() {
  const fs::path draft = with_suffix(file_, ".draft");
  if (fs::create_directories(folder_)) sync_counted(folder_ / "..");
  fs::remove(draft);
  connection_.reset();
  journal_.reset();
  {
    Connection connection(draft);
    connection.run("PRAGMA synchronous = FULL");
    connection.run("PRAGMA journal_mode = MEMORY");
    connection.create_tables();
    connection.apply(entries_, next_commit());
  }
  fs::rename(draft, replacement_);
  sync_counted(folder_);
  ahead_.clear();
  if (damage_.empty()) {  // so there is nothing for a human to look at
    for (const auto* suffix : kSuffixes) fs::remove(with_suffix(file_, suffix));
  }
  adopt_replacement();
}

// The old files must go before the new one can come, or the old log would be played into the new file. Safe to repeat.
void Database::adopt_replacement() {
  const fs::path aside = unused_name_beside(file_);
  for (const auto* suffix : kSuffixes) {
    if (fs::exists(with_suffix(file_, suffix))) fs::rename(with_suffix(file_, suffix), with_suffix(aside, suffix));
  }
  damage_.clear();  // now, or each further try would set a sound file aside
  sync_counted(folder_);
  fs::rename(replacement_, file_);
  sync_counted(folder_);
}

}  // namespace tallymesh
