// A worker's log and counts, as the control plane may use them through a Remote.
//
// A segment's entries are filled in by the worker and settled by the account, and a crowded router has millions. So
// they are lent and not copied: a Segment, and a key, may be touched only while the worker is held.
#pragma once

#include <set>

#include "boundary/keys.h"
#include "boundary/lookup.h"
#include "boundary/segment.h"
#include "wire/pair_key.h"

namespace tallymesh::count {

// Of overflow: what was forgotten in a restart may have been any number.
inline constexpr uint32_t kAnyNumber = UINT32_MAX;

// Those that begin or end at this router.
class Segments {
 public:
  // No date of an earlier interval will ever leave here. Only grows, even if the clock is slewed back.
  Interval closed() const { return closed_; }
  // Entries from this one on are never forgotten. Older ones are no evidence.
  Interval oldest() const { return closed_ - std::min(closed_, Segment::kLongestSpan - 2); }
  // Earlier intervals had packets before this boot, or have waited for a link for longer than a verdict would last.
  Interval counted_from() const {
    return std::max(booted_, closed_ - std::min<Interval>(closed_, limits::kLongProbation / limits::kSummaryInterval));
  }
  bool is_exact(Span span) const { return span.first >= std::max(counted_from(), oldest()); }

  // Brings all segments and their entries up to date.
  virtual void post() = 0;
  // `route` begins with this router. Both may return null.
  virtual Segment* find(const Route& route) = 0;
  virtual Segment* find_or_admit(const Route& route) = 0;
  // In a fixed order.
  virtual std::vector<Segment*> segments() = 0;
  virtual size_t size() const = 0;
  Agenda& agenda() { return agenda_; }
  // Of closed intervals.
  virtual pb::Summary summarise(Segment& segment, Span span) = 0;
  // Whether the link by which the segment's packets arrive ran at its capacity, as far as that is still remembered.
  virtual bool saw_full(const Segment& segment, Span span) const = 0;

  void erase_entries(Segment& segment, auto is_spent) { entries_ -= std::erase_if(segment.entries, is_spent); }
  virtual void erase(const Segment& segment) = 0;

 protected:
  ~Segments() = default;

 private:
  friend class SegmentCounters;

  Interval closed_ = 0;
  Interval booted_ = 0;
  size_t entries_ = 0;  // of all segments
  Agenda agenda_;
};

}  // namespace tallymesh::count

namespace tallymesh::boundary {

class Counts {
 public:
  virtual LookupResult look_up(const Lookup& lookup) = 0;
  virtual count::Segments& segments() = 0;
  // As count::Overflows::of and total.
  virtual count::Packets overflow_of(const Route& segment, count::Span span) const = 0;
  virtual uint64_t total_overflow() const = 0;
  // As count::GuaranteedRates::held.
  virtual bool kept_guarantees(const Route& segment, Instant since) const = 0;
  // As count::Keyring's.
  virtual const wire::PairKey* key_for(RouterId router) = 0;
  // Those to which this ingress has a run.
  virtual std::set<RouterId> egresses() const = 0;

  virtual void execute(const SetKey& command) = 0;
  // For each link to that router; 0 ends it.
  virtual void set_input_limit(RouterId router, uint64_t bps) = 0;
  // With each poll of the audit, and once a second.
  virtual void poll() = 0;
  virtual void review() = 0;
  // With a new boot id: what was counted before says nothing about the times to come.
  virtual void forget() = 0;

 protected:
  ~Counts() = default;
};

}  // namespace tallymesh::boundary
