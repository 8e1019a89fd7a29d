#include "operator/roster_file.h"

#include "operator/bad_input.h"
#include "operator/key_files.h"

namespace tallymesh {

void write_roster(const std::vector<std::filesystem::path>& folders, const pb::Signed& roster) {
  if (folders.empty()) return;
  const std::filesystem::path first = folders.front() / kRosterFile;
  write_signed(first, roster, true);
  for (const std::filesystem::path& folder : std::span(folders).subspan(1)) {
    std::filesystem::create_directories(folder);
    std::filesystem::remove(folder / kRosterFile);
    std::error_code cannot_link;
    std::filesystem::create_hard_link(first, folder / kRosterFile, cannot_link);
    if (cannot_link) write_signed(folder / kRosterFile, roster);
  }
}

std::shared_ptr<const wire::Roster> read_roster(const std::filesystem::path& file,
                                                const wire::OperatorKey& operator_key) {
  if (std::error_code ignored; !std::filesystem::exists(file, ignored)) return nullptr;
  pb::Signed envelope;
  auto roster = envelope.ParseFromString(read_file(file)) ? wire::Roster::open(envelope, operator_key) : nullptr;
  if (!roster) throw BadInput(file, "the operator's key did not sign this roster; copy it again, or remove it");
  return roster;
}

}  // namespace tallymesh
