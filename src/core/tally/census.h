// Counts the packets of every segment that begins or ends at this router, for its summaries.
//
// A packet's stamp decides its interval, so both ends agree on that whatever their clocks and the delay. It also
// decides its share, under a secret that only the two ends hold. Small shares are summed as well as counted: one of
// them is likely to be intact even amid loss, and the routers in between cannot tell which packets are in it.
#pragma once

#include <memory>

#include "tally/context.h"

namespace tallymesh::tally {

// Interval N begins at N times limits::kSummaryInterval of mesh time.
using Interval = uint32_t;
constexpr Interval interval_of(MeshTime time) { return time.time_since_epoch() / limits::kSummaryInterval; }
constexpr MeshTime start_of(Interval interval) { return MeshTime(interval * limits::kSummaryInterval); }

// From `first` until before `end`.
struct Span {
  Interval first;
  Interval end;
};

// What went one way through one segment in one interval. A packet nearly always touches only the first cache line.
struct alignas(64) Count {
  struct Share {
    uint32_t packets = 0;
    uint32_t sum = 0;
  };
  using ShareKey = std::array<uint64_t, 4>;

  Interval interval = 0;
  uint32_t doomed = 0;  // a correct router further on may have to refuse them: they are nearly too old, or barred
  ShareKey key{};
  std::array<Share, limits::kShares> shares{};
  uint32_t reserved = 0;
};

struct Segment {
  // Those that are being counted, those that a thin segment saves up, and those that a late opening may yet name.
  static constexpr Interval kKept = 2 + limits::kThinIntervals + limits::kSummaryWait / limits::kSummaryInterval;
  using Counts = std::array<Count, kKept>;

  Counts sent;
  Counts arrived;
  Route route;             // this router first
  Interval complete_from;  // before that, some of its packets found no room in the table
  Interval last_used;
  // The exchange's place: every interval before `compared` has been dealt with, and before `answered` opened by the far
  // end. It is not treated as thin for a while after a strike, nor while an answer is awaited.
  Interval compared = 0;
  Interval answered = 0;
  Interval hurry_until = 0;
  bool is_awaited = false;

  uint64_t packets(Span span) const;
};

class Census {
 public:
  explicit Census(Context& context);

  // A packet that came from its predecessor on the route. `position` is this router's.
  void on_arrival(const wire::Packet& packet, size_t position);
  // Before it is queued. False if it cannot be counted, and so must not be sent.
  bool on_departure(const wire::Packet& packet, size_t position, bool is_barred);

  // No packet of an earlier interval will ever depart. Only grows, even if the clock is slewed back.
  Interval closed() const { return closed_; }
  Interval oldest() const { return closed_ + 2 - Segment::kKept; }

  // `route` begins with this router. Both may return null.
  Segment* find(const Route& route);
  Segment* find_or_admit(const Route& route);
  std::vector<Segment*> segments();
  size_t size() const { return segments_.size(); }
  size_t size_of(RouterId neighbor) const { return links_.contains(neighbor) ? links_.at(neighbor).segments : 0; }
  // Enters the counts of closed intervals, or `blind`. Returns how many of the sent packets were doomed.
  uint64_t summarise(const Segment* segment, Span span, pb::Summary& summary) const;

  // When the clock is stepped, since intervals may then come again.
  void clear();
  void poll();

 private:
  // The segment's other routers, nearest first, 16 bits each. This router's id fills the rest.
  using Key = uint64_t;
  struct Dated {
    Interval interval;
    Duration age;  // or how far ahead
  };
  struct LinkTable {
    size_t segments = 0;
    Interval complete_from = 0;  // no packet since has gone uncounted
  };

  std::optional<Dated> date(const wire::Packet& packet);
  template <int kStep>
  void count(const wire::Packet& packet, size_t position, Interval interval, bool is_doomed);
  Segment* admit(Key key, bool may_be_made_up);
  Key key_of(const Route& route) const;
  void add(Count& count, const wire::Packet& packet, RouterId far_end);
  Count::ShareKey share_key(RouterId far_end, Interval interval) const;
  void trim(std::vector<Segment*> of_one_link);
  void erase(const Segment& segment);

  Context& context_;
  size_t longest_;  // k + 2, as it was at boot
  Key blank_;
  Interval closed_ = 0;
  Interval swept_ = 0;
  HashMap<Key, std::unique_ptr<Segment>> segments_;
  HashMap<RouterId, LinkTable> links_;
};

}  // namespace tallymesh::tally
