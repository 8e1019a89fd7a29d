// The whole store in one file, for a backup of a running router. SQLite moves commits from one of its files to the
// other, so copies that are taken one after the other need not fit together. This file only grows, or is replaced in
// one step. So whenever and however slowly it is copied, it has all that was confirmed before.
//
// It is never synced, and is read only if the store is damaged. Its format is the journal's.
#pragma once

#include "daemon/store/journal.h"

namespace tallymesh {

class WholeCopy {
 public:
  explicit WholeCopy(const std::filesystem::path& database) : file_(database.string() + "-whole") {}

  // `all` includes the changes. A copy that cannot be kept up is removed.
  void add(Progress progress, const Entries& changes, const Entries& all);
  std::vector<Journal::Commit> commits_after(Progress base) const;

 private:
  std::filesystem::path file_;
  uintmax_t bytes_ = 0;
  uintmax_t most_bytes_ = 0;  // then it is written anew
};

}  // namespace tallymesh
