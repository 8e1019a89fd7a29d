// Host::store, on a thread of its own so that forwarding never waits for the disk. All writes that are waiting
// share one commit.
#pragma once

#include <absl/functional/function_ref.h>

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "base/types.h"
#include "daemon/store/database.h"

namespace tallymesh {

class Store {
 public:
  // Both are called on the store's thread.
  struct Callbacks {
    std::function<void(uint64_t ticket)> on_stored;
    std::function<void(const std::string& why)> on_failed;  // for each try
  };

  // The mark, if any, follows each commit, and must outlive the store.
  Store(std::unique_ptr<Database> database, Callbacks callbacks, Mark* mark = nullptr);

  void write(uint64_t ticket, const std::string& key, const std::string& value);
  // The writes of `work` begin no commit until it has ended, so that they share one.
  void write_together(absl::FunctionRef<void()> work);

  // Whether one sync is taking too long, or the whole wait of a record, which others need. Ask in every turn.
  bool is_overdue(Instant now);
  // Durable, though the callback may not have run yet.
  uint64_t stored_ticket() const { return stored_ticket_; }
  // Blocks for so long at most. True if a record was waiting for the disk, and none is now.
  bool await_records(Duration most);

  // As if the disk were full.
  void fail_writes(bool failing);

 private:
  void ask_for_commit();
  void work(const std::stop_token& stop);
  std::string try_write(const Entries& changes);
  void confirm(uint64_t ticket);
  void sync_count_with_pulse(const Entries& changes);

  std::unique_ptr<Database> database_;
  Callbacks callbacks_;
  Mark* mark_;
  bool is_count_owed_ = false;  // a sync, since more than the pulse was written
  bool is_slow_ = false;        // the last commit
  std::atomic<bool> failing_ = false;

  std::mutex mutex_;
  std::condition_variable_any wake_;
  std::condition_variable committed_;
  Entries waiting_;  // by key, so a disk that stays full costs no more memory than the store holds
  uint64_t last_ticket_ = 0;
  bool is_commit_wanted_ = false;

  std::atomic<uint64_t> stored_ticket_ = 0;
  uint64_t last_record_ticket_ = 0;
  bool is_gathering_ = false;
  uint64_t stored_when_asked_ = 0;
  uint64_t syncs_when_asked_ = 0;
  Instant asked_;
  Duration silence_{};
  Duration ran_{};
  std::map<uint64_t, Duration> records_since_;  // by ticket: what `ran_` was when each began to wait

  std::jthread thread_;
};

}  // namespace tallymesh
