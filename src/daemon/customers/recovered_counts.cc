#include "daemon/customers/recovered_counts.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <map>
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

std::string text_of_names(const NameDigests& names) {
  pb::CopyPage page;
  page.mutable_names()->Add(names.begin(), names.end());
  return page.SerializeAsString();
}

}  // namespace

uint64_t naming_of(const NameDigests& names) { return short_digest_of(text_of_names(names)); }

std::vector<std::filesystem::path> RecoveredCounts::earliest_first() const {
  return files_named(folder_, kRecoveredPrefix, ".records");
}

std::vector<std::filesystem::path> RecoveredCounts::files() const { return files_named(folder_, kRecoveredPrefix, ""); }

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

std::vector<std::filesystem::path> RecoveredCounts::add(uint64_t naming, const NameDigests& names,
                                                        const std::vector<pb::CustomerCounts>& records) {
  std::vector<std::filesystem::path> written;
  if (!names.empty() && names_of(naming).empty())
    write_file(written.emplace_back(names_file(naming)), text_of_names(names));
  std::map<std::string, std::string> by_time;
  for (const pb::CustomerCounts& counts : records) {
    const auto minute = static_cast<uint64_t>(std::clamp(counts.until() / 60, 0.0, 60 * kLatestHour));
    const bool is_large = counts.has_parts() || counts.ByteSizeLong() > most_bytes_ / 1024;
    by_time[fmt::format("{:09}{}", minute / 60, is_large ? fmt::format("m{:02}", minute % 60) : "")] +=
        record_of(counts);
  }
  for (const auto& [time, bytes] : by_time) {
    written.push_back(folder_ / fmt::format("{}{}-{}.records", kRecoveredPrefix, time, naming));
    if (!append_to_file(written.back(), bytes)) throw std::system_error(errno, std::generic_category());
  }
  return written;
}

std::vector<std::filesystem::path> RecoveredCounts::make_room() {
  auto removed = remove_oldest(earliest_first(), most_bytes_, most_bytes_ / kMostRecoveredFiles);
  if (removed.empty()) return removed;
  std::set<uint64_t> unused;
  for (const auto& file : removed) unused.insert(naming_in(file));
  for (const auto& file : earliest_first()) unused.erase(naming_in(file));
  std::error_code error;
  for (const uint64_t naming : unused) std::filesystem::remove(removed.emplace_back(names_file(naming)), error);
  return removed;
}

}  // namespace tallymesh
