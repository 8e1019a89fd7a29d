// How many commits the store has confirmed, in a file beside it. SQLite takes a log that has lost its end for a commit
// that a crash cut short, and says nothing. A store that is behind this count has lost what it confirmed.
//
// The file also has a spare copy of the blame and pardons that are only in that log or in the journal, so that
// such a loss takes none.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

namespace tallymesh {

using Entries = std::map<std::string, std::string>;

// Nothing here throws. The count only serves an alarm, and one that is missing or behind raises none.
class CommitCount {
 public:
  explicit CommitCount(const std::filesystem::path& folder) : file_(folder / "commits") {}

  std::optional<uint32_t> read() const;
  // As many as can be read. What they hold is for the router to check.
  Entries read_spares() const;
  // Whether those are all, by their checksum.
  bool holds_just(const Entries& spares) const;
  // So that a sync of the folder covers it.
  void create() const;
  const std::filesystem::path& file() const { return file_; }
  // Once the commit is durable, so that the count is never ahead of a sound store. False if that failed.
  bool write(uint32_t commits, const Entries& spares);
  bool sync() const;
  // Has the disk give the file so many bytes, for good.
  void reserve(size_t bytes) const;
  // As write(), but it hands the bytes to the disk, so that a sync of any file there makes them durable. False too if
  // the file would have to grow, which takes a sync of its own.
  bool write_out(uint32_t commits, const Entries& spares);

 private:
  std::string text_of(uint32_t commits, const Entries& spares);

  std::filesystem::path file_;
  Entries spares_;  // as last written: every commit writes them twice, and their checksum is the costly part
  std::string spares_text_;
};

}  // namespace tallymesh
