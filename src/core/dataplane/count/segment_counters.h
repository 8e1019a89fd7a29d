// Counts the packets of every segment that begins or ends at this router, for its summaries.
//
// The upstream end's date (count/dates.h) decides a packet's interval, so both ends agree on that whatever their clocks
// and the delay. With the route header it also decides its share, under a secret that only the two ends hold. Small
// shares are summed as well as counted, and the routers in between cannot tell which packets are in them. So a thin
// segment sums all, and a busy one a sample.
//
// A packet of an open interval is counted on a cached counter (count/counter_cache.h), and reaches its entry with the
// next post(). The entries of closed intervals are always complete.
//
// An ingress can name every segment that the map has, so the room for them is bounded. Nothing is forgotten to make
// room. A packet for which there is none is not counted, and so reads as lost: it must be neither sent nor delivered.
// Entries do not age while a link is down, so such segments give way first: their packets are lost in any case.
#pragma once

#include <map>

#include "boundary/counts.h"
#include "dataplane/count/context.h"
#include "dataplane/count/counter_cache.h"
#include "dataplane/count/dates.h"
#include "dataplane/count/held_probes.h"

namespace tallymesh::count {

class SegmentCounters final : public Segments {
 public:
  struct Room {
    size_t segments = limits::kMostSegments;
    size_t entries = limits::kMostEntries;
  };

  struct Arrival {
    bool is_on_time = true;
    bool has_room = true;  // or else it must go no further
  };

  explicit SegmentCounters(Context& context);

  void set_room(Room room) { room_ = room; }
  // Only segments that it has already can then be counted, or even only their present intervals.
  bool is_full() const { return segments_.size() >= room_.segments || entries_ >= room_.entries; }

  // A packet that came from its predecessor on the route. `position` is this router's. `places` may be new, or else
  // must have been used for this route alone.
  Arrival on_arrival(const wire::Packet& packet, size_t position, const wire::FrameMetadata& metadata,
                     CachedCounterPlaces& places);
  // Before it is queued: turns the marks with which it came into those to send. False if there is no room to count it,
  // and it must not be sent.
  bool on_departure(const wire::Packet& packet, size_t position, bool is_barred, wire::FrameMetadata& metadata,
                    CachedCounterPlaces& places);
  // The same, for a packet whose route has no places.
  Arrival on_arrival(const wire::Packet& packet, size_t position, const wire::FrameMetadata& metadata) {
    CachedCounterPlaces none;
    return on_arrival(packet, position, metadata, none);
  }
  bool on_departure(const wire::Packet& packet, size_t position, bool is_barred, wire::FrameMetadata& metadata) {
    CachedCounterPlaces none;
    return on_departure(packet, position, is_barred, metadata, none);
  }
  // One that came from its successor on the route. It is not counted, but shows that the links ahead work.
  void on_report(const wire::RouteView& route, size_t position);
  // To fetch ahead for a packet: see base/prefetch.h.
  void prefetch(const wire::RouteView& route, size_t position, const CachedCounterPlaces& places) const {
    if (places.wipes != wipes_) return expect_anew(route, position);
    for (size_t at = 0; at + 2 < longest_; ++at) {
      arrived_.cached_counters.expect_at(places.arrived[at]);
      sent_.cached_counters.expect_at(places.sent[at]);
    }
  }

  void post() override;
  Segment* find(const Route& route) override;
  Segment* find_or_admit(const Route& route) override;
  std::vector<Segment*> segments() override;
  // For a question, which changes nothing: they lack the last moment's packets.
  std::vector<const Segment*> posted_segments() const;
  size_t size() const override { return segments_.size(); }
  size_t size_of(RouterId neighbor) const { return sizes_.contains(neighbor) ? sizes_.at(neighbor) : 0; }
  pb::Summary summarise(Segment& segment, Span span) override;
  bool saw_full(const Segment& segment, Span span) const override;
  void erase(const Segment& segment) override;

  // When the clock is stepped, since intervals may then come again.
  void clear();
  void poll();

 private:
  using Key = SegmentKey;
  struct Print {
    const CachedCounter* cached_counter;
    size_t share;
    uint64_t fingerprint;
  };
  // What has gone one way, and is not yet posted.
  struct Unposted {
    Way way;
    CounterCache cached_counters;
    std::vector<CachedCounter*> written{};
    std::vector<Print> prints{};
  };

  // The cached counters that one packet was counted on, one way. Null for a segment that counted it otherwise, or not
  // at all.
  struct Taken {
    uint32_t wipes;  // before the first
    absl::InlinedVector<const CachedCounter*, limits::kLongestSegment - 2> cached_counters{};
  };
  // Packet time, in the forms that dates are read by.
  struct Now {
    MeshTime time = MeshTime::min();
    int64_t ms = 0;
    wire::HeaderTime header{};
  };

  void expect_anew(const wire::RouteView& route, size_t position) const;
  void read_clock();
  Dated read(const wire::Packet& packet, wire::Date date);
  Arrival count_by_dates(const wire::Packet& packet, size_t position, const wire::FrameMetadata& metadata,
                         CachedCounterPlaces& places);
  bool is_settled(Key key, Interval interval) const;
  bool count_undated(const wire::RouteView& route, size_t position, Key key);  // false if there is no room
  void void_dates(const wire::Packet& packet, size_t position, wire::FrameMetadata& metadata);
  // Those that begin here, or with a step of -1 those that end here.
  template <int kStep>
  void for_each_segment(const wire::RouteView& route, size_t position, auto visit) const;
  template <int kStep>
  bool has_room(const wire::RouteView& route, size_t position, Interval interval) const;
  template <int kStep>
  void count(const wire::Packet& packet, size_t position, Dated dated, bool is_barred, CachedCounterPlaces& places);
  template <int kStep>
  void count_and_place(const wire::Packet& packet, size_t position, Dated dated, bool is_barred,
                       CachedCounterPlaces& places);
  void remember(const Unposted& unposted, const Taken& taken, Heading heading, CachedCounterPlaces& places) const;
  // Returns the cached counter, if it took one.
  CachedCounter* count(Unposted& unposted, const wire::Packet& packet, Key key, Dated dated, bool is_barred);
  // Beyond this, the rest of the room may be needed for the usual entries of all segments.
  bool is_crowded() const { return is_full() || entries_ >= room_.entries / limits::kUsualEntries; }
  bool has_room(Segment& segment, Interval interval) const;
  void count_on_cached_counter(Unposted& unposted, CachedCounter& cached_counter, wire::HeaderTime date,
                               const wire::Packet& packet);
  void count_in_entry(Way way, Key key, Dated dated, const wire::Packet& packet, bool is_barred);
  bool hold(Way way, Key key, Dated dated, const wire::Packet& probe, bool is_barred);
  void count_held(Key key, Segment& segment);
  CachedCounter* open_cached_counter(Unposted& unposted, Key key, Heading heading);
  void post(Unposted& unposted);
  void wipe(Unposted& unposted);
  void note_traffic(Segment& segment, Way way) const;
  Segment* find_or_admit(Key key, Way way);
  Segment* admit(Key key, bool may_be_made_up);
  Route route_of(Key key) const;
  Key key_of(const Route& route) const;
  Entry& entry_of(Segment& segment, Interval interval);
  Entry::ShareKey share_key(RouterId far_end, Interval interval) const;

  Context& context_;
  size_t longest_;  // k + 2, as it was at boot
  Key blank_;
  Now now_;
  uint32_t wipes_ = 1;  // of either way's cached counters
  Room room_;
  std::map<Key, std::unique_ptr<Segment>> segments_;
  HashMap<Key, Segment*> index_;  // of the same, for a quicker search
  HashMap<RouterId, size_t> sizes_;
  HeldProbes held_;
  Unposted sent_;
  Unposted arrived_;
};

}  // namespace tallymesh::count
