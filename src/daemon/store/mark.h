// The proof that a store is whole. No reading of a disk tells a restart from the return of a backup, but a file in
// memory does: it outlives the process, but no reboot, and is in no backup. It names the store's last commit.
#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>
#include <optional>

#include "base/types.h"

namespace tallymesh {

// Which commit a store is at.
struct Progress {
  uint32_t run = 0;      // random: the run of tallyd that made it. So a copy that has gone its own way differs
  uint32_t commits = 0;  // it may wrap

  bool is_behind(uint32_t count) const { return static_cast<int32_t>(commits - count) < 0; }
};

// For any thread. A `clock_offset` is the wall clock less the monotonic clock.
class Mark {
 public:
  // No mark is read or written unless `file` is on tmpfs.
  explicit Mark(const std::filesystem::path& file);

  // Whether a file there would be in memory, even if its folder has yet to be made.
  static bool is_in_memory(const std::filesystem::path& file);

  // At a start. Whether the mark proves this store whole; if not, it is erased.
  bool proves(Progress store, Duration clock_offset);
  // The store has a history, as of its last commit. Each later one renews the mark.
  void vouch(Duration clock_offset);
  // Before each commit is confirmed. Throws if a mark of an earlier commit may be left.
  void on_commit(Progress store);
  // Whether the mark has been found to name a later commit than this process remembers: its memory was rolled back, and
  // the mark was not. Each commit looks, and so does this call if asked to. True once for each time.
  bool take_rollback(bool looks_now);
  // Until the next vouch().
  void erase();

 private:
  void look_for_rollback();
  bool try_write(Progress store, Duration clock_offset) const;
  bool try_remove() const;

  std::filesystem::path file_;  // empty if it would be on a disk
  std::mutex mutex_;
  std::optional<Duration> clock_offset_;  // empty while there is nothing to vouch for
  Progress remembered_;
  bool has_committed_ = false;  // in this run
  std::atomic<bool> was_rolled_back_ = false;
};

}  // namespace tallymesh
