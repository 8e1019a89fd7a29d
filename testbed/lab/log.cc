#include "lab/log.h"

#include <fcntl.h>

namespace tallymesh::lab {

Log::Log(const std::filesystem::path& file)
    : file_(checked(open(file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644), "open " + file.string())) {}

void Log::write(std::string_view line) const {
  checked(::write(file_.get(), line.data(), line.size()), "write the run's records");
}

void mend_logs(const std::filesystem::path& folder) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(folder)) {
    if (entry.path().extension() != ".jsonl") continue;
    const std::string text = read_file(entry.path());
    const size_t last_newline = text.rfind('\n', text.find('\0'));
    std::filesystem::resize_file(entry.path(), last_newline == std::string::npos ? 0 : last_newline + 1);
  }
}

}  // namespace tallymesh::lab
