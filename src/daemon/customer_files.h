// An ingress's counts of the last weeks, on disk. They are apart from the ledger: a fault here must cost only these
// figures. Files are numbered in the order of writing, and go only for want of room, so no clock can delete one.
//
// Each record says what time it covers, idle time included. A gap is whatever no record covers, so it needs no write
// of its own, and is the same for a full disk, a crash, damage and a wrong clock.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "daemon/customer_records.h"

namespace tallymesh {

class CustomerFiles {
 public:
  static constexpr uintmax_t kMostBytes = 64 << 20;

  explicit CustomerFiles(std::filesystem::path folder, uintmax_t most_bytes = kMostBytes)
      : folder_(std::move(folder)), most_bytes_(most_bytes) {}

  // False if the disk has little room left for the ledger.
  bool has_room() const;
  // True once they are written.
  bool append(const pb::CustomerCounts& counts);
  // The file of customer_names.h. It is written with the next counts, and none are until it has been.
  std::filesystem::path names_file() const { return folder_ / "customers.names"; }
  void set_names(std::string text) { names_ = std::move(text); }
  // Of all that has been appended. Only this may run beside another call.
  void sync();

  using Gap = std::pair<double, double>;
  struct Answer {
    pb::CustomerCounts sum;  // of the spans that overlap the time asked for
    double kept_from = 0;    // 0 if nothing is kept
    std::vector<Gap> gaps;   // after that, and in order. Also what is covered twice, as one of two clocks was wrong
  };
  // Times are in Unix seconds. `unsaved` counts as if it had been appended.
  Answer read(std::string_view customer, double since, double until,
              const std::vector<pb::CustomerCounts>& unsaved = {});

 private:
  std::vector<std::filesystem::path> oldest_first() const;
  void begin_file();
  void write_names();

  std::filesystem::path folder_;
  uintmax_t most_bytes_;
  std::filesystem::path file_;  // empty if the next counts begin a new one
  uintmax_t file_bytes_ = 0;
  std::optional<std::string> names_;  // yet to be written
  std::mutex mutex_;
  std::set<std::filesystem::path, std::greater<>> unsynced_;  // under the mutex. The files come before their folder
  // Of the files that have been read, with their sizes then. It spares a question those that it does not touch.
  std::map<std::filesystem::path, std::pair<uintmax_t, std::vector<CountedTime>>> times_;
};

}  // namespace tallymesh
