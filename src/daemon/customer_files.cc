#include "daemon/customer_files.h"

#include <fmt/format.h>
#include <google/protobuf/util/delimited_message_util.h>

#include <fstream>

#include "daemon/customer_sums.h"

namespace tallymesh {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::days kCountsKeptFor{30};
constexpr double kSecondsInAFile = 3600;
constexpr uintmax_t kLeastFiles = 64;  // when the folder is full, so that little goes at a time
constexpr uintmax_t kRoomForTheLedger = 64 << 20;

// Until `visit` returns false. False if the file is damaged before that.
bool read_counts(const fs::path& file, const std::function<bool(const pb::CustomerCounts&)>& visit) {
  std::ifstream in(file, std::ios::binary);
  google::protobuf::io::IstreamInputStream stream(&in);
  bool is_whole = false;
  for (pb::CustomerCounts counts; google::protobuf::util::ParseDelimitedFromZeroCopyStream(&counts, &stream, &is_whole);
       counts.Clear()) {
    if (counts.until() == 0) return false;  // a loss of power can leave zeros
    if (!visit(counts)) return true;
  }
  return is_whole && in.eof();
}

double last_written(const fs::path& file) {
  std::error_code error;
  const auto time = fs::last_write_time(file, error);
  return error ? 0 : std::chrono::duration<double>(fs::file_time_type::clock::to_sys(time).time_since_epoch()).count();
}

}  // namespace

std::vector<fs::path> CustomerFiles::oldest_first() const {
  std::vector<fs::path> files;
  std::error_code error;
  for (fs::directory_iterator at(folder_, error), end; at != end; at.increment(error)) {
    if (at->path().stem().string().starts_with("customers-") && at->path().extension() == ".counts")
      files.push_back(at->path());
  }
  std::ranges::sort(files);
  return files;
}

void CustomerFiles::prune() const {
  const std::vector<fs::path> files = oldest_first();
  uintmax_t bytes = most_bytes_ / kLeastFiles;  // of the one that begins now
  for (auto file = files.rbegin(); file != files.rend(); ++file) {
    bytes += fs::file_size(*file);
    if (bytes > most_bytes_ || fs::last_write_time(*file) < fs::file_time_type::clock::now() - kCountsKeptFor)
      fs::remove(*file);
  }
}

bool CustomerFiles::append(const pb::CustomerCounts& counts) try {
  if (file_.empty() || file_bytes_ >= most_bytes_ / kLeastFiles || counts.until() > file_began_ + kSecondsInAFile) {
    fs::create_directories(folder_);
    prune();
    file_ = folder_ / fmt::format("customers-{:013.0f}.counts", 1000 * counts.until());
    file_began_ = counts.until();
    file_bytes_ = 0;
  }
  if (fs::space(folder_).available < kRoomForTheLedger) return false;
  std::ofstream out(file_, std::ios::binary | std::ios::app);
  file_bytes_ += counts.ByteSizeLong();
  if (google::protobuf::util::SerializeDelimitedToOstream(counts, &out) && out.flush()) return true;
  file_.clear();
  return false;
} catch (const fs::filesystem_error&) {
  file_.clear();
  return false;
}

CustomerFiles::Answer CustomerFiles::read(std::string_view customer, double since, double until) const {
  Answer answer;
  CustomerSums sums;
  for (const fs::path& file : oldest_first()) {
    const bool is_too_old = last_written(file) + 1 < since;
    if (is_too_old && answer.kept_from > 0) continue;
    answer.damaged_files += !read_counts(file, [&](const pb::CustomerCounts& counts) {
      if (answer.kept_from == 0) answer.kept_from = counts.from();
      if (counts.until() > since && counts.from() < until) sums.add(counts, customer);
      return !is_too_old && counts.from() < until;
    });
  }
  answer.sum = sums.result();
  return answer;
}

}  // namespace tallymesh
