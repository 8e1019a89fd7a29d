#include "daemon/commit_count.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>

#include "operator/files.h"

namespace tallymesh {

// It stands twice, so that damage to this file does not pass for a count.
std::optional<uint32_t> CommitCount::read() const {
  uint32_t commits = 0;
  uint32_t again = 0;
  return (std::ifstream(file_) >> commits >> again) && commits == again ? std::optional(commits) : std::nullopt;
}

// In place, which needs no room on the disk and no sync of the folder.
void CommitCount::write(uint32_t commits) const {
  const std::string text = fmt::format("{0:10} {0:10}\n", commits);
  const Descriptor out(::open(file_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
  if (out) std::ignore = ::pwrite(out.get(), text.data(), text.size(), 0);
}

void CommitCount::sync() const {
  const Descriptor file(::open(file_.c_str(), O_RDONLY | O_CLOEXEC));
  if (file) ::fdatasync(file.get());
}

}  // namespace tallymesh
