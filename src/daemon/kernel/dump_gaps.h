// Between two reads of a dump of routes the kernel finds its place by counting: in IPv6 through the whole table, and in
// IPv4 among the routes with one first address. So after a deletion it skips others, which are then not known to be
// gone.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "wire/ip.h"

namespace tallymesh {

wire::Address last_address_in(const wire::Prefix& prefix);

class DumpGaps {
 public:
  // A read ended with the first route, and the next began with the second, or had no more of that table.
  void add_between(uint32_t table, const wire::Prefix& last, const std::optional<wire::Prefix>& next);
  void add(const DumpGaps& more);

  // Whether the dump may have skipped routes because this one was deleted.
  bool may_open_by(const wire::Prefix& deleted) const;
  bool may_hide(uint32_t table, const wire::Prefix& route) const;
  bool may_hide_route_to(const wire::Address& destination) const { return in_any_table_.find(destination).has_value(); }
  // What both dumps may have skipped.
  DumpGaps common_with(const DumpGaps& other) const;

 private:
  void add(uint32_t table, const wire::Prefix& gap);

  // Each gap is a prefix that holds every route that may have been skipped there.
  absl::flat_hash_set<std::pair<uint32_t, wire::Prefix>> gaps_;
  std::map<uint32_t, wire::PrefixTable<uint8_t>> lengths_;
  wire::PrefixTable<wire::Address> in_any_table_;  // with their first addresses
};

}  // namespace tallymesh
