#include "daemon/store/mark.h"

#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <fstream>

#include "operator/files.h"
#include "router/config.h"

namespace tallymesh {
namespace {

// In a folder such as /dev/shm, anyone could have put one there.
bool is_own_file(const std::filesystem::path& file) {
  struct stat status = {};
  return ::lstat(file.c_str(), &status) == 0 && S_ISREG(status.st_mode) && status.st_uid == ::geteuid();
}

}  // namespace

Mark::Mark(const std::filesystem::path& file) : file_(is_in_memory(file) ? file : std::filesystem::path()) {}

bool Mark::is_in_memory(const std::filesystem::path& file) {
  struct statfs system = {};
  for (auto folder = file.parent_path(); folder.has_relative_path(); folder = folder.parent_path()) {
    if (::statfs(folder.c_str(), &system) == 0) return system.f_type == TMPFS_MAGIC;
  }
  return false;
}

// The store is ahead of the mark if the process died between the two.
bool Mark::proves(Progress store, Duration clock_offset) {
  Progress marked;
  int64_t offset_ms = 0;
  const bool is_read = is_own_file(file_) && (std::ifstream(file_) >> marked.run >> marked.commits >> offset_ms);
  constexpr int64_t kWildestOffsetMs = Duration::max() / 1ms / 2;
  const bool is_sane = is_read && -kWildestOffsetMs < offset_ms && offset_ms < kWildestOffsetMs;
  const bool is_whole = is_sane && store.run != 0 && store.run == marked.run && !store.is_behind(marked.commits) &&
                        Boot::is_mark_valid(offset_ms * 1ms, clock_offset);
  remembered_ = marked;
  is_whole ? vouch(offset_ms * 1ms) : erase();
  return is_whole;
}

void Mark::vouch(Duration clock_offset) {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(clock_offset_, clock_offset) && has_committed_) try_write(remembered_, clock_offset);
}

// With no mark the next start only has to catch up, so a full /run fails no commit.
void Mark::on_commit(Progress store) {
  const std::lock_guard lock(mutex_);
  look_for_rollback();
  remembered_ = store;
  has_committed_ = true;
  if (clock_offset_ && try_write(store, *clock_offset_)) return;
  if (!try_remove()) throw std::system_error(errno, std::generic_category(), "cannot remove " + file_.string());
}

bool Mark::take_rollback(bool looks_now) {
  if (looks_now) {
    const std::lock_guard lock(mutex_);
    look_for_rollback();
  }
  return was_rolled_back_ && was_rolled_back_.exchange(false);
}

void Mark::look_for_rollback() {
  Progress marked;
  const bool is_read = is_own_file(file_) && (std::ifstream(file_) >> marked.run >> marked.commits);
  if (!is_read || marked.run != remembered_.run || marked.commits <= remembered_.commits) return;
  remembered_ = marked;
  was_rolled_back_ = true;
}

void Mark::erase() {
  const std::lock_guard lock(mutex_);
  clock_offset_.reset();
  try_remove();  // if not, the next commit fails
}

bool Mark::try_write(Progress store, Duration clock_offset) const try {
  if (file_.empty()) return false;
  write_file(file_, fmt::format("{} {} {}\n", store.run, store.commits, clock_offset / 1ms));
  return true;
} catch (const std::system_error&) {
  return false;
}

bool Mark::try_remove() const { return !is_own_file(file_) || ::unlink(file_.c_str()) == 0; }

}  // namespace tallymesh
