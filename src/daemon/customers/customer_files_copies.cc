// What goes from the files of counts into copies, and what comes back.
#include "daemon/customers/customer_files.h"
#include "daemon/store/state_files.h"
#include "operator/files.h"

namespace tallymesh {
namespace {

constexpr size_t kUsualSliceBytes = 48 << 10;
constexpr size_t kLargestSliceBytes = 1400 << 10;  // leaves a page room for the names of 65,535 prefixes
constexpr size_t kFileHeadBytes = 16;              // they hold the checksum of the first record

uint64_t head_of_counts(const std::filesystem::path& file) {
  return short_digest_of(read_part(file, 0, kFileHeadBytes));
}

// Whole records. Those of 0.2.0 can be found only from the start of their file, so it goes as one.
std::string slice_of_counts(const std::filesystem::path& file, uintmax_t offset) {
  std::string bytes = read_part(file, offset, kLargestSliceBytes);
  if (offset > 0 && bytes.find(kRecordMagic) == std::string::npos) return {};
  const bool is_whole = bytes.size() < kLargestSliceBytes;
  if (bytes.size() <= kUsualSliceBytes) return bytes;
  size_t end = bytes.find(kRecordMagic, kUsualSliceBytes);
  if (end == std::string::npos && !is_whole) end = bytes.rfind(kRecordMagic);
  return end == 0 ? bytes : bytes.substr(0, end);
}

}  // namespace

bool CustomerFiles::has(const pb::CopyProgress::Position& position) const {
  const std::filesystem::path file = folder_ / position.file();
  return position.file().empty() ||
         (head_of_counts(file) == position.head() && !read_part(file, position.offset() - 1, 1).empty());
}

// A position that the files do not bear out is the beginning: to send too much does no harm.
CustomerFiles::Slice CustomerFiles::slice_after(const pb::CopyProgress::Position& position) const {
  std::vector<std::filesystem::path> files = recovered_.earliest_first();
  const auto recovered_files = std::ssize(files);
  std::ranges::copy(oldest_first(), std::back_inserter(files));
  auto file = std::ranges::find(files, folder_ / position.file());
  uintmax_t offset = position.offset();
  if (file == files.end() || !has(position)) file = files.begin(), offset = 0;

  for (; file != files.end(); ++file, offset = 0) {
    Slice slice{.records = slice_of_counts(*file, offset)};
    if (slice.records.empty()) continue;
    slice.end.set_file(file->filename());
    slice.end.set_offset(offset + slice.records.size());
    slice.end.set_head(head_of_counts(*file));
    slice.is_last = file + 1 == files.end() && read_part(*file, slice.end.offset(), 1).empty();
    if (file - files.begin() < recovered_files) {
      name_recovered(*file, slice);
    } else {
      slice.names = names_.digests_by(number_of(*file), [&] {
        const auto times = read_records(slice.records, [](const auto&) {});
        return times.empty() ? 0 : times.front().from;
      });
      slice.naming = naming_of(slice.names);
    }
    return slice;
  }
  return {.end = position};
}

CustomerFiles::Slice CustomerFiles::take_recovered_slice(FileOffsets& unsent) const {
  Slice slice;
  while (slice.records.empty() && !unsent.empty()) {
    auto& [file, offset] = *unsent.begin();
    slice.records = slice_of_counts(file, offset);
    name_recovered(file, slice);
    offset += slice.records.size();
    if (slice.records.empty() || read_part(file, offset, 1).empty()) unsent.erase(unsent.begin());
  }
  return slice;
}

void CustomerFiles::name_recovered(const std::filesystem::path& file, Slice& slice) const {
  slice.naming = RecoveredCounts::naming_in(file);
  slice.names = recovered_.names_of(slice.naming);
}

CustomerFiles::RecordIds& CustomerFiles::known_ids() {
  if (known_ids_) return *known_ids_;
  RecordIds& ids = known_ids_.emplace();
  ids.insert(next_id_);
  for (const auto& files : {recovered_.earliest_first(), oldest_first()}) {
    for (const auto& file : files)
      read_records(read_file_or_nothing(file, kMostBytes), [&](const auto& counts) { ids.insert(id_of(counts)); });
  }
  return ids;
}

bool CustomerFiles::recover(const pb::CopyPage& page) try {
  if (page.records().empty()) return true;
  if (!has_room()) return false;
  std::vector<pb::CustomerCounts> missing;
  read_records(page.records(), [&](const pb::CustomerCounts& counts) {
    const uint64_t id = id_of(counts);
    if (known_ids().insert(id).second) missing.emplace_back(counts).set_id(id);
  });
  const auto written = recovered_.add(page, missing);
  const std::scoped_lock lock(mutex_);
  unsynced_.insert(written.begin(), written.end());
  if (!written.empty()) unsynced_.insert(folder_);
  return true;
} catch (const std::system_error&) {
  known_ids_.reset();
  return false;
}

// Returns the end of those that were counted before the customer had all its present prefixes.
double CustomerFiles::read_recovered(std::string_view customer, const FileReader& read_file_of_counts,
                                     std::vector<CountedTime>& all) {
  const std::vector<std::filesystem::path> files = recovered_.earliest_first();
  if (files.empty()) return 0;
  const double present = all.empty() ? HUGE_VAL : all.back().until;
  const NameDigests prefixes = names_.digests_of(std::string(customer));
  std::map<uint64_t, bool> has_them;  // by naming
  double named_from = 0;
  for (const auto& file : files) {
    const auto [naming, is_new] = has_them.try_emplace(RecoveredCounts::naming_in(file));
    if (is_new) naming->second = std::ranges::includes(recovered_.names_of(naming->first), prefixes);
    for (const CountedTime& time : read_file_of_counts(file)) {
      all.push_back(time);
      if (!naming->second && time.until <= present) named_from = std::max(named_from, time.until);
    }
  }
  return named_from;
}

}  // namespace tallymesh
