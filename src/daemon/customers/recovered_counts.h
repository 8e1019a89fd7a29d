// The counts that have come back from neighbours' copies. They lie apart from the router's own, within a bound of their
// own, and the earliest go first. So whatever a holder plays again can push out nothing that is newer.
//
// A file has one hour's records, or one minute's if they are large, under one naming: the set of customers and prefixes
// by which they were counted.
#pragma once

#include <filesystem>
#include <vector>

#include "wire/copies.pb.h"

namespace tallymesh {

// A digest for each customer and prefix, in ascending order.
using NameDigests = std::vector<uint64_t>;

uint64_t naming_of(const NameDigests& names);

class RecoveredCounts {
 public:
  RecoveredCounts(std::filesystem::path folder, uintmax_t most_bytes)
      : folder_(std::move(folder)), most_bytes_(most_bytes) {}

  std::vector<std::filesystem::path> earliest_first() const;
  std::vector<std::filesystem::path> files() const;  // those of names too
  // Returns the files that it has written. Throws std::system_error.
  std::vector<std::filesystem::path> add(uint64_t naming, const NameDigests& names,
                                         const std::vector<pb::CustomerCounts>& records);
  // Returns those that it has removed.
  std::vector<std::filesystem::path> make_room();

  static uint64_t naming_in(const std::filesystem::path& file);
  // Empty if they have not come back.
  NameDigests names_of(uint64_t naming) const;

 private:
  std::filesystem::path names_file(uint64_t naming) const;

  std::filesystem::path folder_;
  uintmax_t most_bytes_;
};

}  // namespace tallymesh
