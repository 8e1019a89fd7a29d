// Commits that are ahead of SQLite's file. Every router stores a verdict at the same moment, and each hop of its flood
// waits for that. A commit here changes blocks that the disk has already given out, so it costs one sync and no
// metadata: a fifth of SQLite's commit and the spare copy. See journal/decisions/one-sync.md.
//
// It has two files with the same contents, so that damage to either loses nothing.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "daemon/store/commit_count.h"
#include "daemon/store/mark.h"
#include "operator/files.h"

namespace tallymesh {

class Journal {
 public:
  // After the name of SQLite's file.
  static constexpr std::array kSuffixes = {"-ahead-1", "-ahead-2"};
  static constexpr size_t kBytes = 128 << 10;  // of each: some ten convictions

  struct Commit {
    Progress progress;
    Entries changes;
  };
  static std::string blocks_of(Progress progress, const Entries& changes);
  // Those that are whole in any of these files' contents and later than `base`, in order.
  static std::vector<Commit> commits_after(Progress base, std::span<const std::string> files);

  // Whether that file system is known to. On any other, a commit takes two syncs.
  static bool writes_in_place(const std::filesystem::path& path);

  // Empties the files, so SQLite must have all that they held. Throws std::system_error.
  explicit Journal(const std::filesystem::path& database);

  // False if anyone has deleted, replaced or cut a file.
  bool has_same_files() const;
  bool has_room_for(std::string_view blocks) const;
  // Durable on return. Throws std::system_error.
  void append(std::string_view blocks);
  // Once SQLite has it all.
  void rewind() { end_ = 0; }

 private:
  struct File {
    std::filesystem::path path;
    Descriptor descriptor;
    ino_t inode = 0;
  };

  std::array<File, kSuffixes.size()> files_;
  size_t end_ = 0;
  bool is_in_place_ = false;
};

}  // namespace tallymesh
