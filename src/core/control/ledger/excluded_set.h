// What a ledger means: a pure function of its records, whatever the order in which they came. Verdicts hold for both
// directions of a link or segment.
#pragma once

#include <map>
#include <set>

#include "base/segments.h"
#include "control/ledger/record.h"

namespace tallymesh::verdict {

struct Exclusion {
  Verdict verdict{};
  std::vector<Record::Party> routers;  // one router, or those of a link or segment in path order
  Epoch epoch = 0;
  std::string detail;
  std::string key;  // of the record that says so; empty if it follows from several
};

using Records = std::map<std::string, Record>;  // by key

using Sources = std::set<Source>;

class ExcludedSet : public Verdicts {
 public:
  ExcludedSet() = default;
  // From the records that count for `epoch`. With `deferred` sources it is good for nothing but its digest.
  ExcludedSet(const Records& records, size_t f, Epoch epoch = UINT32_MAX, const Sources& deferred = {});

  // By id.
  const std::map<std::string, Exclusion>& all() const { return exclusions_; }
  // Routers with so many `unstable` links that no f others explain them. That is no verdict, as any number of routers
  // may fail. But a dropper can fail its links in turn, so routes prefer another way.
  const std::set<RouterId>& amid_failures() const { return amid_failures_; }
  // This verdict on these routers, by their ids.
  bool holds(const Exclusion& exclusion) const;
  // Whether anything at all is held against this link or one of its ends.
  bool touches(RouterId a, RouterId b) const {
    return worst_in(std::array{a, b}) || amid_failures_.contains(a) || amid_failures_.contains(b);
  }
  // That, or one end has declared a segment that begins with this link. Its word counts for no other link.
  bool is_doubted(RouterId a, RouterId b) const { return touches(a, b) || doubted_.contains(link_between(a, b)); }
  // Whether it is in an accused link or segment.
  bool is_in_accusation(RouterId router) const { return accused_.contains(router); }
  // Whether this set bars all that the other does, and has the same verdicts without blame.
  bool only_adds_blame_to(const ExcludedSet& before) const;
  // Whether blame on a part of it explains this exclusion, which is then left out.
  bool replaces(const Exclusion& exclusion) const;
  // Whether some of these routers, and not all, are blamed.
  bool blames_fewer_of(const Route& routers) const;
  // Those on just this router, link or segment, and on any part of it. Unlike worst_in(), it takes no longer if one
  // router ends thousands of them.
  std::vector<const Exclusion*> on_parts_of(const Route& routers) const;

  bool is_dead_key(RouterId router, uint32_t generation) const;
  // How many pardons let a conviction of this key fall. That takes nothing out of the set: see lapses.h.
  size_t liftings_of(const Record::Party& convict, std::optional<Epoch> dated_before = {}) const;
  // The keys that those pardons give, without names.
  std::vector<Record::Party> lifted_keys() const;
  // Whether a pardon has voided it.
  bool voids(const Record& record) const;
  // Of the sorted ids, less those that add nothing to a verdict as grave on a part of them. With deferred sources
  // it is of those too, and begins with "partial-".
  std::string digest() const;
  // Whether the same records could give another digest if their dates were in another order. That takes two routers of
  // one name, or one router of two.
  bool rests_on_dates() const { return rests_on_dates_; }

 private:
  void add_pardon(const Record& pardon);
  std::vector<Exclusion> named_by(Verdict verdict, size_t f) const;
  bool crosses_deferred_ends(const Route& routers) const;
  const Exclusion* find(const Exclusion& exclusion) const;
  void add(Exclusion exclusion);

  Sources deferred_;
  bool rests_on_dates_ = false;
  std::map<std::string, Exclusion> exclusions_;
  std::multimap<Route, std::string> ids_;  // by their routers from the lower end
  std::set<RouterId> accused_;
  std::set<RouterId> amid_failures_;
  std::set<LinkId> doubted_;
  std::set<std::pair<RouterId, std::string>> said_to_fail_;  // by another router, in the `unstable` verdict of that id
  std::map<RouterId, uint32_t> generations_;
  std::set<std::pair<uint32_t, uint32_t>> upheld_;              // routers, and their generations
  std::multimap<uint32_t, std::pair<uint32_t, Epoch>> lifted_;  // likewise, for each pardon, with its signed date
};

}  // namespace tallymesh::verdict
