// Keys and values in one SQLite file, each with a checksum. A damaged file never stops a router: what is still sound
// goes into a new file, the old one is set aside for a human, and the neighbours supply the rest.
#pragma once

#include <asio/thread_pool.hpp>
#include <filesystem>
#include <future>
#include <map>
#include <memory>
#include <string>

#include "daemon/store/commit_count.h"
#include "daemon/store/journal.h"
#include "daemon/store/mark.h"
#include "daemon/store/whole_copy.h"
#include "operator/files.h"

namespace tallymesh {

// For one thread at a time.
class Database {
 public:
  // Takes the folder for itself and reads all it can. Throws only if the folder is unusable or already taken, or if
  // the file cannot be opened or read just now.
  explicit Database(const std::filesystem::path& folder);
  ~Database();

  const Entries& entries() const { return entries_; }

  // Its last commit. None if it is damaged, or of release 0.1.0.
  Progress progress() const { return progress_; }

  // What is wrong with the file, until a write has set it aside. Else empty.
  const std::string& damage() const { return damage_; }

  // Only while there is damage. It goes into the new file, so no crash can part it from what was salvaged.
  void add_to_salvage(std::string_view key, std::string_view value) { entries_.emplace(key, value); }

  // All or none, and durable on return. An empty value erases. After an exception, call again with at least the
  // same changes. Without `tidies`, earlier blame stays in the log, beside its spare copies.
  void write(const Entries& changes, bool tidies = true);
  // The same at the cost of one sync, in the journal, from which the next write() takes it. False if that cannot be
  // used just now, and nothing was done.
  bool write_ahead(const Entries& changes);
  // After a write(), when nothing waits for the disk. It takes up to four syncs, if the journal is not yet usable.
  void prepare_journal();
  // write() leaves this out, since a record waits for it at every hop. See CommitCount.
  void sync_count() const { count_.sync(); }

 private:
  class Connection;

  void read_or_salvage();
  void read();
  bool drop_if_damaged(const std::string& key, const std::string& sum);
  std::optional<Entries> salvage(const std::filesystem::path& file);
  Progress next_commit();
  void replay_journal();
  void take_whole_copy(Progress known, const Entries& sums);
  void take_spares();
  void remember(const Entries& changes);
  std::future<bool> keep_spares(const Entries& changes, bool may_wait);
  void commit(const Entries& changes, bool tidies);
  void rebuild();
  void adopt_replacement();

  std::filesystem::path folder_;
  std::filesystem::path file_;
  std::filesystem::path replacement_;  // if it exists it is complete, and newer than file_
  Descriptor lock_;
  CommitCount count_;
  WholeCopy whole_{file_};
  uint32_t run_;
  Progress progress_;
  std::unique_ptr<Connection> connection_;
  Entries entries_;  // kept so that a file that is damaged or deleted under a running router loses nothing
  std::optional<Journal> journal_;
  Entries ahead_;   // the changes that only the journal has
  Entries spares_;  // the blame that may be only in the log or the journal
  std::string damage_;
  bool has_failed_ = false;      // the last write
  asio::thread_pool syncer_{1};  // of the spare copies
};

}  // namespace tallymesh
