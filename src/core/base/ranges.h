// A set of numbers that come in runs, such as the ones missing from a sequence.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace tallymesh {

class Ranges {
 public:
  struct Range {
    uint64_t from;
    uint64_t to;  // exclusive
    bool operator==(const Range&) const = default;
  };

  void add(uint64_t from, uint64_t to);
  void add(uint64_t number) { add(number, number + 1); }
  // True if it was there.
  bool remove(uint64_t number);
  void remove_below(uint64_t limit);
  // Adds as few numbers as it can.
  void close_narrowest_gaps(size_t most_ranges);

  bool contains(uint64_t number) const;
  // The first `most` ranges of those.
  Ranges within(uint64_t from, uint64_t to, size_t most = SIZE_MAX) const;

  auto begin() const { return ranges_.begin(); }
  auto end() const { return ranges_.end(); }
  const Range& operator[](size_t index) const { return ranges_[index]; }
  size_t size() const { return ranges_.size(); }
  bool empty() const { return ranges_.empty(); }
  bool operator==(const Ranges&) const = default;

 private:
  std::vector<Range> ranges_;  // sorted, with a number left out between any two
};

}  // namespace tallymesh
