// Whose each prefix is, and so where a customer's packet leaves the mesh. The host's own routes, which may be a whole
// BGP table, only say which certified address to head for. So transit routers need no such table. It can only be read.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "wire/ip.h"

namespace tallymesh::forward {

// Of an owner. It is asked for only where prefixes overlap, or a source is another's.
struct Standing {
  uint64_t distance = 0;  // what it costs to leave the mesh there
  bool is_in_reach = true;
  bool has_lost_its_claim = false;  // it is gone for good

  bool operator==(const Standing&) const = default;
};

class Prefixes {
 public:
  using Owners = absl::InlinedVector<RouterId, 1>;
  using StandingOf = absl::FunctionRef<Standing(RouterId)>;

  // It may be out of reach, if every candidate is.
  std::optional<RouterId> egress_of(const wire::Address& destination, const wire::NextHops& next_hops,
                                    StandingOf standing) const;
  // A router to which that source is certified, unless its ingress is one.
  std::optional<RouterId> other_owner(const wire::Address& source, RouterId ingress, StandingOf standing) const;
  // Without the claims that a later certificate has withdrawn.
  const wire::PrefixTable<Owners>& table() const { return table_; }
  // For the owner of the address's longest prefix: whether a longer one is another's, which the map lacks.
  bool is_in_a_hole(const wire::Address& address, RouterId owner) const;
  // Whether the address is among that router's `source_prefixes`.
  bool has_way_in(const wire::Address& address, RouterId ingress) const;
  // As the map's, when this last had all of them.
  uint64_t certificates_seen() const { return complete_for_; }

 private:
  friend class PrefixOwners;
  using Sets = std::map<RouterId, wire::PrefixTable<bool>>;  // few routers have one

  std::optional<RouterId> owner_of(const wire::Address& address, bool is_gateway, StandingOf standing) const;
  std::optional<RouterId> owner_or_heir_of(const wire::Address& destination, StandingOf standing) const;

  uint64_t complete_for_ = 0;
  wire::PrefixTable<Owners> table_;
  Sets more_specifics_;
  Sets source_prefixes_;
};

}  // namespace tallymesh::forward
