// An ingress's counts of the last weeks, on disk. They are apart from the ledger: a fault here must cost only these
// figures. Files are numbered in the order of writing, and go only for want of room, so no clock can delete one.
//
// Each record says what time it covers, idle time included. A gap is whatever no record covers, so it needs no write
// of its own, and is the same for a full disk, a crash, damage and a wrong clock.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "daemon/customers/customer_names.h"
#include "daemon/customers/customer_records.h"

namespace tallymesh {

using FileOffsets = std::map<std::string, uintmax_t>;  // by the files' names

class CustomerFiles {
 public:
  static constexpr uintmax_t kMostBytes = 64 << 20;

  // Records that name another owner do not count.
  explicit CustomerFiles(std::filesystem::path folder, uintmax_t most_bytes = kMostBytes,
                         const std::vector<Customer>& customers = {}, uint32_t owner = 0);

  // False if the disk has little room left for the ledger.
  bool has_room() const;
  // True once they are written.
  bool append(pb::CustomerCounts counts);
  // The next counts go by these names. They begin a new file, and wait until the names have been written.
  void configure(const std::vector<Customer>& customers) { names_.configure(customers); }
  // Of all that has been appended. Only this may run beside another call.
  void sync();

  using Gap = std::pair<double, double>;
  struct Answer {
    pb::CustomerCounts sum;  // of the spans that overlap the time asked for
    double kept_from = 0;    // 0 if nothing is kept
    std::vector<Gap> gaps;   // after that, and in order. Also what is covered twice, as one of two clocks was wrong
    double named_from = 0;   // the end of the counts from before it was given its latest prefix
  };
  // Times are in Unix seconds. `unsaved` counts as if it had been appended.
  Answer read(std::string_view customer, double since, double until,
              const std::vector<pb::CustomerCounts>& unsaved = {});

  // The rest is for copies. They go by a listing of all files, own and recovered, as they were at the last survey.
  using Listing = std::map<std::string, pb::FileExtent>;
  const Listing& listing() const { return listing_; }
  // False if something that was listed has gone or changed, and not for want of room. What is new needs a sync.
  bool survey(bool reads_all = false);
  // The first survey, against the listing of an earlier process.
  bool has_all(Listing earlier);

  struct Slice {
    std::string file;
    uintmax_t end = 0;
    std::string records;
    uint64_t naming = 0;
    NameDigests names;
  };
  // The next whole records that are listed and not yet sent: the newest file's, or else the oldest.
  std::optional<Slice> next_slice(const FileOffsets& sent) const;
  // Keeps those of a copy's records that it lacks. False if they could not be written.
  bool recover(const pb::CopyPage& page);
  // Frees the memory by which that knows them.
  void end_recovery() { known_ids_.reset(); }

 private:
  static constexpr std::string_view kCountsPrefix = "customers-";

  using RecordIds = absl::flat_hash_set<uint64_t>;
  using FileReader = std::function<const std::vector<CountedTime>&(const std::filesystem::path&)>;

  static uint64_t number_of(const std::filesystem::path& file);
  std::vector<std::filesystem::path> oldest_first() const;
  std::filesystem::path names_file() const { return folder_ / "customers.names"; }
  bool were_names_kept() const;
  void begin_file();
  void write_names();
  void forget(const std::vector<std::filesystem::path>& removed);
  RecordIds& known_ids();
  double read_recovered(std::string_view customer, const FileReader& read_file_of_counts,
                        std::vector<CountedTime>& all);

  std::filesystem::path folder_;
  uintmax_t most_bytes_;
  uint32_t owner_;
  Listing listing_;
  std::filesystem::path file_;  // empty if the next counts begin a new one
  uintmax_t file_bytes_ = 0;
  CustomerNames names_;
  std::optional<std::string> unwritten_names_;
  uint64_t next_id_;
  RecoveredCounts recovered_{folder_, most_bytes_};
  std::optional<RecordIds> known_ids_;  // of all records, and of the next
  std::mutex mutex_;
  std::set<std::filesystem::path, std::greater<>> unsynced_;  // under the mutex. The files come before their folder
  // Of the files that have been read, with their sizes then. It spares a question those that it does not touch.
  std::map<std::filesystem::path, std::pair<uintmax_t, std::vector<CountedTime>>> times_;
};

}  // namespace tallymesh
