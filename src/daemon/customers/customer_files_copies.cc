// What goes from the files of counts into copies, and what comes back.
#include "daemon/customers/customer_files.h"
#include "daemon/store/state_files.h"
#include "operator/files.h"

namespace tallymesh {
namespace {

constexpr size_t kUsualSliceBytes = 48 << 10;
constexpr size_t kLargestSliceBytes = 1400 << 10;  // leaves a page room for the names of 65,535 prefixes

}  // namespace

bool CustomerFiles::survey(bool reads_all) {
  Listing before = std::exchange(listing_, {});
  bool has_all = true;
  for (const auto& files : {recovered_.files(), oldest_first()}) {
    for (const std::filesystem::path& file : files) {
      const auto known = before.extract(file.filename());
      pb::FileExtent& extent = listing_[file.filename()] = known ? known.mapped() : pb::FileExtent();
      if (std::error_code error; !reads_all && std::filesystem::file_size(file, error) == extent.size()) continue;
      const std::string bytes = read_file_or_nothing(file, kMostBytes);
      has_all &=
          extent.size() == 0 || short_digest_of(std::string_view(bytes).substr(0, extent.size())) == extent.digest();
      if (extent.size() != bytes.size() || !has_all) extent.set_digest(short_digest_of(bytes));
      extent.set_size(bytes.size());
      const std::scoped_lock lock(mutex_);
      if (!known || reads_all) unsynced_.insert({file, names_file(), folder_});  // it may be from a backup
    }
  }
  has_all &= before.empty();
  if (!has_all) known_ids_.reset();
  return has_all;
}

// The oldest may have gone since it was listed, if there was no more room.
bool CustomerFiles::has_all(Listing earlier) {
  listing_ = std::move(earlier);
  const std::vector<std::filesystem::path> files = oldest_first();
  uintmax_t bytes = 0;
  for (const auto& file : files) {
    std::error_code error;
    if (const uintmax_t size = std::filesystem::file_size(file, error); !error) bytes += size;
  }
  if (bytes > most_bytes_ / 10 * 9) listing_.erase(listing_.begin(), listing_.lower_bound(files[0].filename()));
  return survey(/*reads_all=*/true);
}

// New counts must not wait for a whole copy that is being made again.
std::optional<CustomerFiles::Slice> CustomerFiles::next_slice(const FileOffsets& sent) const {
  const auto offset_of = [&](const std::string& name) { return sent.contains(name) ? sent.at(name) : 0; };
  const auto is_unsent = [&](const Listing::value_type& one) {
    return offset_of(one.first) < one.second.size() &&
           (one.first.ends_with(".counts") || one.first.ends_with(".records"));
  };
  const auto own_end =
      std::ranges::find_if(listing_, [](const auto& one) { return !one.first.starts_with(kCountsPrefix); });
  auto next = std::find_if(own_end, listing_.end(), is_unsent);
  if (next == listing_.end()) next = std::ranges::find_if(listing_, is_unsent);
  if (own_end != listing_.begin() && is_unsent(*std::prev(own_end))) next = std::prev(own_end);
  if (next == listing_.end()) return std::nullopt;

  const std::filesystem::path file = folder_ / next->first;
  const uintmax_t offset = offset_of(next->first);
  Slice slice{next->first, next->second.size(), read_part(file, offset, next->second.size() - offset)};
  const size_t cut = slice.records.find(kRecordMagic, kUsualSliceBytes);  // a file of 0.2.0 has none, and goes as one
  if (cut != std::string::npos) slice.end = offset + cut;
  slice.records.resize(std::min({slice.records.size(), cut, kLargestSliceBytes}));
  if (next->first.starts_with(kCountsPrefix)) {
    slice.names = names_.digests_by(number_of(file), [&] {
      const auto times = read_records(slice.records, owner_, [](const auto&) {});
      return times.empty() ? 0 : times.front().from;
    });
    slice.naming = naming_of(slice.names);
  } else {
    slice.naming = RecoveredCounts::naming_in(file);
    slice.names = recovered_.names_of(slice.naming);
  }
  return slice;
}

CustomerFiles::RecordIds& CustomerFiles::known_ids() {
  if (known_ids_) return *known_ids_;
  RecordIds& ids = known_ids_.emplace();
  ids.insert(next_id_);
  for (const auto& files : {recovered_.earliest_first(), oldest_first()}) {
    for (const auto& file : files)
      read_records(read_file_or_nothing(file, kMostBytes), owner_,
                   [&](const auto& counts) { ids.insert(id_of(counts)); });
  }
  return ids;
}

// A page has no names if one before it has them. An older disk does not fetch that again, but has them as its own.
bool CustomerFiles::recover(const pb::CopyPage& page) try {
  if (page.records().empty()) return true;
  if (!has_room()) return false;
  std::vector<pb::CustomerCounts> missing;
  read_records(page.records(), owner_, [&](const pb::CustomerCounts& counts) {
    const uint64_t id = id_of(counts);
    if (known_ids().insert(id).second) missing.emplace_back(counts).set_id(id);
  });
  NameDigests names(page.names().begin(), page.names().end());
  if (names.empty() && !missing.empty()) names = names_.digests_in(page.naming());
  const auto written = recovered_.add(page.naming(), names, missing);
  if (!missing.empty()) forget(recovered_.make_room());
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
