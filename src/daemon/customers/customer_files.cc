#include "daemon/customers/customer_files.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "base/limits.h"
#include "daemon/customers/customer_sums.h"
#include "daemon/store/state_files.h"
#include "operator/files.h"
#include "operator/key_files.h"

namespace tallymesh {
namespace {

namespace fs = std::filesystem;

constexpr uintmax_t kLeastFiles = 64;  // when the folder is full, so that little goes at a time
constexpr uintmax_t kMostFiles = 16384;
constexpr double kRoundingS = 0.001;

// What cannot be read covers no time.
std::string counts_in(const fs::path& file) { return read_file_or_nothing(file, CustomerFiles::kMostBytes); }

// Leaves one time for each span that has all its parts.
void join_parts(std::vector<CountedTime>& times) {
  std::map<std::pair<double, double>, std::set<uint32_t>> found;
  std::erase_if(times, [&](const CountedTime& time) {
    if (time.parts == 0) return false;
    auto& parts = found[{time.from, time.until}];
    return !parts.insert(time.part).second || parts.size() != time.parts;
  });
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

CustomerFiles::CustomerFiles(fs::path folder, uintmax_t most_bytes, const std::vector<Customer>& customers,
                             uint32_t owner)
    : folder_(std::move(folder)),
      most_bytes_(most_bytes),
      owner_(owner),
      names_(names_file(), customers, were_names_kept()),
      next_id_(short_digest_of(as_text(fresh_secret()))) {}

// Each release that gives records an id writes the names first.
bool CustomerFiles::were_names_kept() const {
  std::error_code error;
  bool were_kept = fs::exists(names_file(), error) || error;
  for (const fs::path& file : oldest_first()) {
    if (!were_kept) read_records(counts_in(file), owner_, [&](const auto& counts) { were_kept |= counts.has_id(); });
  }
  return were_kept;
}

// 0 if it has none.
uint64_t CustomerFiles::number_of(const fs::path& file) {
  uint64_t number = 0;
  return absl::SimpleAtoi(file.stem().string().substr(kCountsPrefix.size()), &number) ? number : 0;
}

std::vector<fs::path> CustomerFiles::oldest_first() const {
  std::vector<fs::path> files = files_named(folder_, kCountsPrefix, ".counts");
  std::ranges::sort(files, {}, number_of);
  return files;
}

void CustomerFiles::begin_file() {
  const std::vector<fs::path> files = oldest_first();
  const uintmax_t room = most_bytes_ - most_bytes_ / kLeastFiles;  // beside the one that begins now
  forget(remove_oldest(files, room, most_bytes_ / kMostFiles));
  const uint64_t last = files.empty() ? 0 : number_of(files.back());
  const uint64_t number = std::max(last + 1, names_.latest_file());
  file_ = folder_ / fmt::format("{}{:013}.counts", kCountsPrefix, number);
  if (names_.has_changed()) unwritten_names_ = names_.begin(number);
  file_bytes_ = 0;
}

void CustomerFiles::forget(const std::vector<fs::path>& removed) {
  for (const fs::path& file : removed) times_.erase(file), listing_.erase(file.filename());
}

void CustomerFiles::write_names() {
  write_file(names_file(), unwritten_names_.value_or(""));
  unwritten_names_.reset();
  const std::scoped_lock lock(mutex_);
  unsynced_.insert({names_file(), folder_});
}

bool CustomerFiles::has_room() const { return has_free(folder_, kRoomForTheLedger); }

bool CustomerFiles::append(pb::CustomerCounts counts) try {
  std::string record;
  for (pb::CustomerCounts& part : parts_of(std::move(counts))) {
    part.set_id(next_id_ + part.part());
    part.set_owner(owner_);
    if (known_ids_) known_ids_->insert(part.id());
    record += record_of(part);
  }
  next_id_ = short_digest_of(record);
  if (known_ids_) known_ids_->insert(next_id_);
  fs::create_directories(folder_);
  if (!has_room()) return false;
  if (file_.empty() || file_bytes_ >= most_bytes_ / kLeastFiles || names_.has_changed()) begin_file();
  if (unwritten_names_) write_names();
  if (!append_to_file(file_, record)) return false;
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
  std::ranges::for_each(paths, try_to_sync);  // what the disk then loses is a gap
}

CustomerFiles::Answer CustomerFiles::read(std::string_view customer, double since, double until,
                                          const std::vector<pb::CustomerCounts>& unsaved) {
  CustomerSums sums;
  const auto is_asked_for = [&](const CountedTime& time) { return time.until > since && time.from < until; };
  // Any record may be there twice. But a set of a month's ids is slow, and none is needed while each follows the last.
  RecordIds counted;
  std::vector<uint64_t> in_order;
  double latest = recovered_.earliest_first().empty() ? 0 : HUGE_VAL;
  const auto add_once = [&](const pb::CustomerCounts& counts) {
    if (!is_asked_for({counts.from(), counts.until()})) return;
    const bool follows = counts.until() > latest;
    latest = follows ? counts.until() : HUGE_VAL;
    if (follows) {
      in_order.push_back(id_of(counts));
    } else {
      for (const uint64_t id : std::exchange(in_order, {})) counted.insert(id);
      if (!counted.insert(id_of(counts)).second) return;
    }
    sums.add(counts, customer);
  };
  const FileReader read_file_of_counts = [&](const fs::path& file) -> const std::vector<CountedTime>& {
    std::error_code error;
    const uintmax_t size = fs::file_size(file, error);
    auto& [known_size, times] = times_[file];
    if (std::exchange(known_size, size) != size || times.empty() || std::ranges::any_of(times, is_asked_for))
      times = read_records(counts_in(file), owner_, add_once);
    return times;
  };
  std::vector<CountedTime> all;
  const CustomerNames::Since named = names_.since(std::string(customer));
  size_t before_its_name = 0;
  for (const fs::path& file : oldest_first()) {
    const std::vector<CountedTime>& times = read_file_of_counts(file);
    if (!all.empty() && (times.empty() || !times.back().is_open_ended)) all.back().is_open_ended = false;
    all.insert(all.end(), times.begin(), times.end());
    if (number_of(file) < named.file) before_its_name = all.size();
  }
  if (!all.empty() && !unsaved.empty()) all.back().is_open_ended = false;
  for (const pb::CustomerCounts& counts : unsaved) {
    if (is_asked_for({counts.from(), counts.until()})) sums.add(counts, customer);
    all.push_back(time_of(counts));
  }
  double named_from = std::max(named.date, end_of_first(before_its_name, all));
  named_from = std::max(named_from, read_recovered(customer, read_file_of_counts, all));
  join_parts(all);
  if (all.empty()) return {};
  std::ranges::sort(all, {}, [](const CountedTime& time) { return std::pair(time.from, time.until); });
  return {sums.result(), all.front().from, gaps_in(all, since, until), named_from};
}

}  // namespace tallymesh
