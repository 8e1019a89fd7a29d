// An ingress's counts of the last weeks, on disk. Each file is a series of pb::CustomerCounts, each after its length as
// a varint, and is named by the Unix millisecond at which its first one ends.
//
// They are apart from the ledger and never synced: a fault here must cost only these figures. Each start begins a new
// file, so a torn end hides nothing behind it.
#pragma once

#include <filesystem>

#include "wire/status.pb.h"

namespace tallymesh {

class CustomerFiles {
 public:
  static constexpr uintmax_t kMostBytes = 64 << 20;

  explicit CustomerFiles(std::filesystem::path folder, uintmax_t most_bytes = kMostBytes)
      : folder_(std::move(folder)), most_bytes_(most_bytes) {}

  // False if the disk refuses, or has little room left for the ledger.
  bool append(const pb::CustomerCounts& counts);

  struct Answer {
    pb::CustomerCounts sum;  // of the spans that overlap the time asked for
    double kept_from = 0;    // 0 if nothing is kept
    size_t damaged_files = 0;
  };
  // Times are in Unix seconds.
  Answer read(std::string_view customer, double since, double until) const;

 private:
  std::vector<std::filesystem::path> oldest_first() const;
  void prune() const;

  std::filesystem::path folder_;
  uintmax_t most_bytes_;
  std::filesystem::path file_;  // empty if the next counts begin a new one
  double file_began_ = 0;
  uintmax_t file_bytes_ = 0;
};

}  // namespace tallymesh
