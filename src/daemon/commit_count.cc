#include "daemon/commit_count.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>

#include "base/limits.h"
#include "daemon/sync_count.h"
#include "operator/files.h"

namespace tallymesh {
namespace {

constexpr std::streamsize kLongestSpare = limits::kLargestMessage;

}  // namespace

// It stands twice, so that damage to this file does not pass for a count.
std::optional<uint32_t> CommitCount::read() const {
  uint32_t commits = 0;
  uint32_t again = 0;
  return (std::ifstream(file_) >> commits >> again) && commits == again ? std::optional(commits) : std::nullopt;
}

// Each is the sizes of its key and its value, a space, and then those two. An empty key ends them.
Entries CommitCount::read_spares() const {
  std::ifstream in(file_);
  in.ignore(kLongestSpare, '\n');
  Entries spares;
  for (std::streamsize key = 0, value = 0; in >> key >> value && in.get() == ' ';) {
    if (std::min(key, value) <= 0 || std::max(key, value) > kLongestSpare) break;
    std::string both(key + value, '\0');
    if (in.read(both.data(), key + value)) spares.emplace(both.substr(0, key), both.substr(key));
  }
  return spares;
}

// In place, so that the count needs no room on the disk and no sync of the folder.
bool CommitCount::write(uint32_t commits, const Entries& spares) const {
  std::string text = fmt::format("{0:10} {0:10}\n", commits);
  for (const auto& [key, value] : spares) text += fmt::format("{} {} {}{}", key.size(), value.size(), key, value);
  text += "0\n";
  const Descriptor out(::open(file_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
  return out && ::pwrite(out.get(), text.data(), text.size(), 0) == std::ssize(text);
}

void CommitCount::sync() const {
  const Descriptor file(::open(file_.c_str(), O_RDONLY | O_CLOEXEC));
  if (file) ::fdatasync(file.get());
  count_sync();
}

}  // namespace tallymesh
