// What a ledger means: a pure function of its records, whatever the order in which they came.
#pragma once

#include <map>

#include "verdict/record.h"

namespace tallymesh::verdict {

enum class Verdict : uint8_t { kLossy, kAccused, kConvicted };
std::string_view name_of(Verdict verdict);

struct Exclusion {
  Verdict verdict{};
  std::vector<Record::Party> routers;  // one router, or a link's ends
  Epoch epoch = 0;
  std::string detail;
  std::vector<std::string> grounds;  // the keys of the records that it rests on
};

using Records = std::map<std::string, Record>;  // by key

class ExcludedSet {
 public:
  ExcludedSet() = default;
  // From the records that count for `epoch`. Link verdicts in `supposed` stand in for all others of their registers.
  ExcludedSet(const Records& records, size_t f, Epoch epoch = UINT32_MAX, std::span<const Record> supposed = {});

  // By id.
  const std::map<std::string, Exclusion>& all() const { return exclusions_; }
  // The gravest one. A router is given as a link to itself.
  std::optional<Verdict> verdict_on(LinkId link) const;
  bool is_convicted(RouterId router) const { return verdict_on({router, router}) == Verdict::kConvicted; }
  bool is_accused(RouterId a, RouterId b) const { return verdict_on(link_between(a, b)) == Verdict::kAccused; }
  // Whether anything at all is held against this link or one of its ends.
  bool touches(RouterId a, RouterId b) const;
  // Whether it is an end of an accused link.
  bool is_in_accusation(RouterId router) const;
  // Whether the route crosses an accused link, or a convicted router in transit.
  bool bars(const Route& route) const;
  bool is_dead_key(RouterId router, uint32_t generation) const;
  // Of the sorted ids, less the lossy links of routers that are lossy as a whole.
  std::string digest() const;

 private:
  void add_convictions(const std::vector<const Record*>& accusations, size_t f);
  void add_lossy(const std::map<std::string, const Record*>& registers, size_t f);
  void add(Exclusion exclusion);
  void add(Verdict verdict, const Record& record);

  std::map<std::string, Exclusion> exclusions_;
  std::map<LinkId, Verdict> worst_;
  std::map<RouterId, uint32_t> generations_;
};

}  // namespace tallymesh::verdict
