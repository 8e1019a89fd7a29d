// How many commits the store has confirmed, in a file beside it. SQLite takes a log that has lost its end for a commit
// that a crash cut short, and says nothing. A store that is behind this count has lost what it confirmed.
#pragma once

#include <filesystem>
#include <optional>

namespace tallymesh {

// Nothing here throws. The count only serves an alarm, and one that is missing or behind raises none.
class CommitCount {
 public:
  explicit CommitCount(const std::filesystem::path& folder) : file_(folder / "commits") {}

  std::optional<uint32_t> read() const;
  // Once the commit is durable, so that the count is never ahead of a sound store.
  void write(uint32_t commits) const;
  void sync() const;

 private:
  std::filesystem::path file_;
};

}  // namespace tallymesh
