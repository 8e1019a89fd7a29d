// Counts the packets of every segment that begins or ends at this router, for its summaries.
//
// A packet's stamp decides its interval, so both ends agree on that whatever their clocks and the delay. It also
// decides its share, under a secret that only the two ends hold. Small shares are summed as well as counted: one of
// them is likely to be intact even amid loss, and the routers in between cannot tell which packets are in it.
#pragma once

#include <memory>

#include "base/pacing.h"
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

// How far a packet's stamp may be from the time, at this place on its route. It grows, so a packet that one router
// passes on does not expire at the next: to hold it back costs the router that does so, and no other.
constexpr Duration deadline(size_t position) {
  const Duration grown = limits::kLifetime + limits::kHopLifetime * (static_cast<int64_t>(position) - 1);
  return std::min(grown, limits::kLongestLifetime);
}

// What went one way through a segment.
struct Count {
  struct Share {
    uint32_t packets = 0;
    uint32_t sum = 0;
  };
  std::array<Share, limits::kShares> shares{};
  uint32_t distant = 0;  // so far along their routes that their deadline has stopped growing
  uint32_t protected_packets = 0;

  uint64_t packets() const;
};

// One interval of one segment. It outlasts the sessions that carried its packets.
struct Line {
  using ShareKey = std::array<uint64_t, 4>;

  Interval interval;
  ShareKey key;
  std::array<uint32_t, limits::kCreditTicks> recent{};  // sent in each of the last ticks, and not yet credited
  Count sent;
  Count arrived;
  uint32_t credit = 0;      // sent into a public failure, or on a route that was about to be barred
  uint32_t overflowed = 0;  // in our own queue
  uint32_t promised = 0;    // the protected packets that our queue did not drop, if they kept within their floors
  uint32_t late = 0;        // correct routers may find them expired
  uint32_t excused = 0;     // overflow further on, at routers that have not declared themselves congested
  uint32_t debit = 0;
  Duration age{};                   // it stands still while a link of the segment is down
  std::optional<Duration> doubted;  // its age when more overflow was pleaded than is normal, until that is declared
  bool saw_full = false;
  bool is_closed = false;
  bool is_settled = false;
};

struct Segment {
  static constexpr Interval kLongestSpan = 2 * limits::kThinIntervals;

  Route route;              // this router first
  std::vector<Line> lines;  // by interval, for those that had packets
  Budget outages;
  std::optional<Instant> asked;         // about its first unsettled line
  std::unique_ptr<pb::Signed> opening;  // the first such question, which may become evidence
  bool is_answered = false;             // in this tick

  std::span<Line> lines_in(Span span);
  uint64_t packets(Span span) const;
  bool is_doubted() const {
    return std::ranges::any_of(lines, [](const Line& line) { return line.doubted.has_value(); });
  }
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
  // Lines from this one on are never forgotten. Older ones are no evidence.
  Interval oldest() const { return closed_ + 2 - Segment::kLongestSpan; }
  // Earlier intervals had packets before this boot, or have waited for a link for longer than a verdict would last.
  Interval counted_from() const;

  // `route` begins with this router. Both may return null.
  Segment* find(const Route& route);
  Segment* find_or_admit(const Route& route);
  std::vector<Segment*> segments();
  size_t size() const { return segments_.size(); }
  size_t size_of(RouterId neighbor) const { return sizes_.contains(neighbor) ? sizes_.at(neighbor) : 0; }
  // Of closed intervals.
  pb::Summary summarise(Segment& segment, Span span) const;
  void erase(const Segment& segment);

  // When the clock is stepped, since intervals may then come again.
  void clear();
  void poll();

 private:
  // The segment's other routers, nearest first, 16 bits each. This router's id fills the rest.
  using Key = uint64_t;
  struct Dated {
    Interval interval;
    bool is_late;  // or early
  };

  std::optional<Dated> date(const wire::Packet& packet, size_t position);
  template <int kStep>
  void count(const wire::Packet& packet, size_t position, Dated dated, bool is_barred);
  Segment* admit(Key key, bool may_be_made_up);
  Key key_of(const Route& route) const;
  Line& line_of(Segment& segment, Interval interval) const;
  void add(Count& count, const Line::ShareKey& share_key, const wire::Packet& packet, RouterId far_end);
  Line::ShareKey share_key(RouterId far_end, Interval interval) const;

  Context& context_;
  size_t longest_;  // k + 2, as it was at boot
  Key blank_;
  Interval closed_ = 0;
  Interval booted_ = 0;
  HashMap<Key, std::unique_ptr<Segment>> segments_;
  HashMap<RouterId, size_t> sizes_;
};

}  // namespace tallymesh::tally
