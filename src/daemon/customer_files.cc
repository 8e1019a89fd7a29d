#include "daemon/customer_files.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <fstream>

#include "base/limits.h"
#include "daemon/customer_sums.h"
#include "operator/files.h"

namespace tallymesh {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kCountsPrefix = "customers-";
constexpr uintmax_t kLeastFiles = 64;  // when the folder is full, so that little goes at a time
constexpr uintmax_t kMostFiles = 16384;
constexpr uintmax_t kRoomForTheLedger = 64 << 20;
constexpr double kRoundingS = 0.001;

// 0 if it has none.
uint64_t number_of_counts(const fs::path& file) {
  uint64_t number = 0;
  return absl::SimpleAtoi(file.stem().string().substr(kCountsPrefix.size()), &number) ? number : 0;
}

// What cannot be read covers no time.
std::string counts_in(const fs::path& file) { return read_file_or_nothing(file, CustomerFiles::kMostBytes); }

void sync_counts(const fs::path& path) try { sync_file(path); } catch (const std::system_error&) {
  // What the disk then loses is a gap.
}

// `times` are in the order of their beginnings.
std::vector<CustomerFiles::Gap> gaps_in(const std::vector<CountedTime>& times, double since, double until) {
  std::vector<CustomerFiles::Gap> gaps;
  const auto add = [&](double from, double to) {
    from = std::max(from, since), to = std::min(to, until);
    if (to - from > kRoundingS) gaps.emplace_back(from, to);
  };
  CountedTime latest = times.front();
  for (const CountedTime& time : std::span(times).subspan(1)) {
    if (!latest.is_open_ended) add(latest.until, time.from);
    const bool is_within = time.until <= latest.until;
    if (is_within || time.from + limits::kDelta < latest.until) add(time.from, std::min(time.until, latest.until));
    if (!is_within) latest = time;
  }
  if (!latest.is_open_ended) add(latest.until, until);
  return gaps;
}

// `times` are in the order of writing, and end with the present. What was written before cannot have ended after that,
// so it was dated by a clock that was ahead. The first later counts that were not then stand in for it.
double end_of_first(size_t count, const std::vector<CountedTime>& times) {
  const auto is_past = [&](const CountedTime& time) { return time.until <= times.back().until; };
  double end = 0;
  for (auto time = times.begin(); time != times.begin() + static_cast<ptrdiff_t>(count); ++time) {
    const auto past = std::find_if(time, times.end(), is_past);
    end = std::max(end, past == time ? time->until : past->from);
  }
  return end;
}

}  // namespace

std::vector<fs::path> CustomerFiles::oldest_first() const {
  std::vector<fs::path> files;
  std::error_code error;
  for (fs::directory_iterator at(folder_, error), end; at != end; at.increment(error)) {
    if (at->path().stem().string().starts_with(kCountsPrefix) && at->path().extension() == ".counts")
      files.push_back(at->path());
  }
  std::ranges::sort(files, {}, number_of_counts);
  return files;
}

void CustomerFiles::begin_file() {
  const std::vector<fs::path> files = oldest_first();
  uintmax_t bytes = most_bytes_ / kLeastFiles;  // of the one that begins now
  for (auto file = files.rbegin(); file != files.rend(); ++file) {
    std::error_code error;
    const uintmax_t size = fs::file_size(*file, error);
    if (!error) bytes += std::max(size, most_bytes_ / kMostFiles);
    if (bytes > most_bytes_ && fs::remove(*file, error)) times_.erase(*file);
  }
  const uint64_t last = files.empty() ? 0 : number_of_counts(files.back());
  const uint64_t number = std::max(last + 1, names_.latest_file());
  file_ = folder_ / fmt::format("{}{:013}.counts", kCountsPrefix, number);
  if (names_.has_changed()) unwritten_names_ = names_.begin(number);
  file_bytes_ = 0;
}

void CustomerFiles::write_names() {
  write_file(names_file(), unwritten_names_.value_or(""));
  unwritten_names_.reset();
  const std::scoped_lock lock(mutex_);
  unsynced_.insert({names_file(), folder_});
}

bool CustomerFiles::has_room() const {
  std::error_code error;
  return fs::space(folder_, error).available >= kRoomForTheLedger && !error;
}

bool CustomerFiles::append(const pb::CustomerCounts& counts) try {
  fs::create_directories(folder_);
  if (!has_room()) return false;
  if (file_.empty() || file_bytes_ >= most_bytes_ / kLeastFiles || names_.has_changed()) begin_file();
  if (unwritten_names_) write_names();
  const std::string record = record_of(counts);
  std::ofstream out(file_, std::ios::binary | std::ios::app);
  if (!(out << record << std::flush)) return false;
  const std::scoped_lock lock(mutex_);
  unsynced_.insert(file_);
  if (file_bytes_ == 0) unsynced_.insert(folder_);
  file_bytes_ += record.size();
  return true;
} catch (const std::system_error&) {
  return false;
}

void CustomerFiles::sync() {
  std::unique_lock lock(mutex_);
  const auto paths = std::exchange(unsynced_, {});
  lock.unlock();
  std::ranges::for_each(paths, sync_counts);
}

CustomerFiles::Answer CustomerFiles::read(std::string_view customer, double since, double until,
                                          const std::vector<pb::CustomerCounts>& unsaved) {
  CustomerSums sums;
  const auto is_asked_for = [&](const CountedTime& time) { return time.until > since && time.from < until; };
  const auto add = [&](const pb::CustomerCounts& counts) {
    if (is_asked_for({counts.from(), counts.until()})) sums.add(counts, customer);
  };
  std::vector<CountedTime> all;
  const CustomerNames::Since named = names_.since(std::string(customer));
  size_t before_its_name = 0;
  for (const fs::path& file : oldest_first()) {
    std::error_code error;
    const uintmax_t size = fs::file_size(file, error);
    auto& [known_size, times] = times_[file];
    if (std::exchange(known_size, size) != size || times.empty() || std::ranges::any_of(times, is_asked_for))
      times = read_records(counts_in(file), add);
    if (!all.empty() && (times.empty() || !times.back().is_open_ended)) all.back().is_open_ended = false;
    all.insert(all.end(), times.begin(), times.end());
    if (number_of_counts(file) < named.file) before_its_name = all.size();
  }
  if (!all.empty() && !unsaved.empty()) all.back().is_open_ended = false;
  for (const pb::CustomerCounts& counts : unsaved) add(counts), all.push_back(time_of(counts));
  if (all.empty()) return {};
  const double named_from = std::max(named.date, end_of_first(before_its_name, all));
  std::ranges::sort(all, {}, [](const CountedTime& time) { return std::pair(time.from, time.until); });
  return {sums.result(), all.front().from, gaps_in(all, since, until), named_from};
}

}  // namespace tallymesh
