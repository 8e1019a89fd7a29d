// What a ledger means: a pure function of its records, whatever the order in which they came.
#pragma once

#include <map>
#include <set>

#include "verdict/record.h"

namespace tallymesh::verdict {

enum class Verdict : uint8_t { kLossy, kAccused, kConvicted };
std::string_view name_of(Verdict verdict);

struct Exclusion {
  Verdict verdict{};
  std::vector<Record::Party> routers;  // a segment, in path order
  Epoch epoch = 0;
  std::string detail;
  std::vector<std::string> grounds;  // the keys of the records that it rests on
};

using Records = std::map<std::string, Record>;  // by key

class ExcludedSet {
 public:
  ExcludedSet() = default;
  // From the records that count for `epoch`.
  ExcludedSet(const Records& records, size_t f, Epoch epoch = UINT32_MAX);

  // By id.
  const std::map<std::string, Exclusion>& all() const { return exclusions_; }
  // Whether the route holds an accused segment.
  bool bars(const Route& route) const;
  bool is_dead_key(RouterId router, uint32_t generation) const;
  // Of the sorted ids.
  std::string digest() const;

 private:
  std::map<std::string, Exclusion> exclusions_;
  std::set<Route> segments_;
  std::map<RouterId, uint32_t> generations_;
};

}  // namespace tallymesh::verdict
