#include "daemon/customers/recovered_counts.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <set>

#include "daemon/customers/customer_records.h"
#include "daemon/store/state_files.h"
#include "operator/files.h"
#include "wire/signed.h"

namespace tallymesh {
namespace {

constexpr std::string_view kRecoveredPrefix = "recovered-";
constexpr uintmax_t kMostRecoveredFiles = 16384;
constexpr double kLatestHour = 999'999'999;

}  // namespace

uint64_t naming_of(const NameDigests& names) {
  pb::CopyPage page;
  page.mutable_names()->Add(names.begin(), names.end());
  return short_digest_of(page.SerializeAsString());
}

std::vector<std::filesystem::path> RecoveredCounts::earliest_first() const {
  return files_named(folder_, kRecoveredPrefix, ".records");
}

FileOffsets RecoveredCounts::ends() const {
  FileOffsets ends;
  for (const auto& file : earliest_first()) {
    std::error_code error;
    if (const uintmax_t size = std::filesystem::file_size(file, error); !error) ends[file] = size;
  }
  return ends;
}

std::filesystem::path RecoveredCounts::names_file(uint64_t naming) const {
  return folder_ / fmt::format("{}{}.names", kRecoveredPrefix, naming);
}

uint64_t RecoveredCounts::naming_in(const std::filesystem::path& file) {
  const std::string stem = file.stem();
  uint64_t naming = 0;
  return absl::SimpleAtoi(stem.substr(stem.rfind('-') + 1), &naming) ? naming : 0;
}

NameDigests RecoveredCounts::names_of(uint64_t naming) const {
  pb::CopyPage page;
  if (!wire::parse(page, as_bytes(read_file_or_nothing(names_file(naming), 2 << 20)))) return {};
  NameDigests names(page.names().begin(), page.names().end());
  return naming_of(names) == naming ? names : NameDigests();
}

std::vector<std::filesystem::path> RecoveredCounts::add(const pb::CopyPage& page,
                                                        const std::vector<pb::CustomerCounts>& records) {
  std::vector<std::filesystem::path> written;
  if (!page.names().empty() && names_of(page.naming()).empty()) {
    pb::CopyPage names;
    *names.mutable_names() = page.names();
    write_file(written.emplace_back(names_file(page.naming())), names.SerializeAsString());
  }
  std::map<uint64_t, std::string> by_hour;
  for (const pb::CustomerCounts& counts : records)
    by_hour[static_cast<uint64_t>(std::clamp(counts.until() / 3600, 0.0, kLatestHour))] += record_of(counts);
  for (const auto& [hour, bytes] : by_hour) {
    written.push_back(folder_ / fmt::format("{}{:09}-{}.records", kRecoveredPrefix, hour, page.naming()));
    if (!append_to_file(written.back(), bytes)) throw std::system_error(errno, std::generic_category());
  }
  if (!records.empty()) make_room();
  return written;
}

void RecoveredCounts::make_room() {
  const auto removed = remove_oldest(earliest_first(), most_bytes_, most_bytes_ / kMostRecoveredFiles);
  if (removed.empty()) return;
  std::set<uint64_t> unused;
  for (const auto& file : removed) unused.insert(naming_in(file));
  for (const auto& file : earliest_first()) unused.erase(naming_in(file));
  std::error_code error;
  for (const uint64_t naming : unused) std::filesystem::remove(names_file(naming), error);
}

}  // namespace tallymesh
