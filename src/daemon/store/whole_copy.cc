#include "daemon/store/whole_copy.h"

#include "daemon/store/state_files.h"

namespace tallymesh {

void WholeCopy::add(Progress progress, const Entries& changes, const Entries& all) {
  constexpr uintmax_t kLeastGrowth = 1 << 20;
  std::error_code error;
  try {
    if (has_free(file_.parent_path(), kRoomForTheLedger)) {
      const bool goes_on = bytes_ < most_bytes_ && std::filesystem::file_size(file_, error) == bytes_;
      const std::string blocks = Journal::blocks_of(progress, goes_on ? changes : all);
      bytes_ = (goes_on ? bytes_ : 0) + blocks.size();
      if (goes_on && append_to_file(file_, blocks)) return;
      if (!goes_on) {
        most_bytes_ = 2 * bytes_ + kLeastGrowth;
        stage_file(file_, blocks, {});
        return std::filesystem::rename(staged_name(file_), file_);
      }
    }
  } catch (const std::system_error&) {
    std::filesystem::remove(staged_name(file_), error);
  }
  std::filesystem::remove(file_, error);
}

std::vector<Journal::Commit> WholeCopy::commits_after(Progress base) const {
  return Journal::commits_after(base, std::array{read_file_or_nothing(file_)});
}

}  // namespace tallymesh
