#include "dataplane/count/segment_counters.h"

#include <bit>

#include "base/invariant.h"
#include "boundary/map.h"
#include "boundary/sample.h"

namespace tallymesh::count {
namespace {

static_assert(limits::kLongestSegment - 1 <= sizeof(uint64_t) / sizeof(RouterId));

uint64_t with_router(uint64_t key, size_t place, RouterId router) {
  return (key & ~(uint64_t{UINT16_MAX} << 16 * place)) | uint64_t{number(router)} << 16 * place;
}

size_t first_share(wire::Class of) { return of == wire::Class::kOrdinary ? 0 : limits::kShares; }

// Among those of its class.
// Multiply-shift hashing (Dietzfelbinger, 1996): strongly universal, and nothing shows of a key until it is spent.
// The date goes into it, or a router could hide a delay by moving the date within its interval.
inline size_t share_of(const Entry::ShareKey& key, const wire::RouteHeader& header, wire::HeaderTime date) {
  const uint64_t hash = key[0] + key[1] * static_cast<uint32_t>(header.run) + key[2] * header.sequence +
                        key[3] * static_cast<uint32_t>(date);
  const size_t level = std::countl_zero(hash) / 2;
  return std::min(level,
                  (header.traffic_class() == wire::Class::kOrdinary ? limits::kShares : limits::kVictimShares) - 1);
}
static_assert(limits::kVictimShares <= limits::kShares);

// Until it is next posted, which is before it has counted more than UINT16_MAX.
void set_packets_to_sum(CachedCounter& cached_counter, const Count& counted) {
  for (size_t share = first_share(cached_counter.heading.traffic_class());
       CachedCounter::Share & own : cached_counter.shares) {
    const int64_t packets = share < counted.shares.size() ? counted.shares[share].packets : 0;
    own.to_sum = std::clamp<int64_t>(most_summed(share++) - packets, 0, UINT16_MAX);
  }
}

constexpr size_t kMostUnpostedPrints = 8192;  // posting them takes under a millisecond

// Returns how many the share then has.
uint32_t add_packets(Entry& entry, Way way, size_t share, uint32_t packets) {
  auto& shares = (entry.*way).shares;
  if (share >= shares.size()) shares.resize(share + 1);
  const uint32_t after = shares[share].packets += packets;
  if (after > limits::kSummedPackets && after - packets <= limits::kSummedPackets) drop_prints(entry, way, share);
  return after;
}

// Its fingerprint is asked for only if it is needed.
void add_packet(Entry& entry, Way way, size_t share, auto fingerprint_of_it) {
  const uint32_t packets = add_packets(entry, way, share, 1);
  if (!is_summed(share, packets)) return;
  const uint64_t fingerprint = fingerprint_of_it();
  (entry.*way).shares[share].sum += static_cast<uint32_t>(fingerprint);
  if (packets <= limits::kSummedPackets) keep_print(entry, way, share, fingerprint);
}

uint64_t seed_of_cached_counters(const Context& context) {
  return load<uint64_t>(crypto::derive(context.secret, "slates").data());
}

}  // namespace

SegmentCounters::SegmentCounters(Context& context)
    : context_(context),
      longest_(std::min<size_t>(context.self.certificate.max_adjacent + 2, limits::kLongestSegment)),
      blank_(number(context.self.id()) * 0x0001'0001'0001'0001ULL),
      sent_{&Entry::sent, CounterCache(seed_of_cached_counters(context))},
      arrived_{&Entry::arrived, CounterCache(seed_of_cached_counters(context))} {}

void SegmentCounters::read_clock() {
  const MeshTime now = context_.clock.packet_time();
  now_ = {now, std::chrono::floor<std::chrono::milliseconds>(now).time_since_epoch().count(), wire::header_time(now)};
  poll();
}

// As wire::nearest, whose divisions are made once for all the packets of a moment.
[[gnu::always_inline]] inline Dated SegmentCounters::read(const wire::Packet& packet, wire::Date date) {
  if (context_.clock.packet_time() != now_.time) read_clock();
  const wire::HeaderTime time = time_of(packet.header, date);
  const std::chrono::milliseconds dated(now_.ms + wire::ms_between(now_.header, time));
  return {static_cast<Interval>(dated.count() / (limits::kSummaryInterval / 1ms)), time, now_.time - MeshTime(dated)};
}

SegmentCounters::Arrival SegmentCounters::on_arrival(const wire::Packet& packet, size_t position,
                                                     const wire::FrameMetadata& metadata, CachedCounterPlaces& places) {
  const Dated dated = read(packet, 0);
  if (metadata.has_dates() || std::chrono::abs(dated.age) > limits::kLifetime || is_crowded()) [[unlikely]]
    return count_by_dates(packet, position, metadata, places);
  count<-1>(packet, position, dated, false, places);
  return {};
}

// The time that a packet may have spent in our own socket is not held against a segment that ends here. The next router
// does not know of it, but allows one step more.
SegmentCounters::Arrival SegmentCounters::count_by_dates(const wire::Packet& packet, size_t position,
                                                         const wire::FrameMetadata& metadata,
                                                         CachedCounterPlaces& places) {
  const wire::RouteView& route = packet.header.route;
  const link::Overload& overload = context_.links.overload();
  const auto is_late = [&](size_t links, Duration age) {
    return age > limits::kLifetime && age > time_to_cross(context_.table.map, route, position, links);
  };
  const Duration step = overload.is_input_stale() ? limits::kHopLifetime : 0s;
  bool is_on_time = !is_late(1, read(packet, metadata.dates[0]).age - step);
  bool fits = true;
  size_t links = 1;
  Taken taken{wipes_};
  for_each_segment<-1>(route, position, [&](Key key) {
    taken.cached_counters.push_back(nullptr);
    const wire::Date date = metadata.dates[links++];
    if (date == wire::kVoidDate) return void(fits &= count_undated(route, position, key));
    const Dated dated = read(packet, date);
    is_on_time &= dated.age <= limits::kLongestLifetime && !is_late(links, dated.age - step);
    if (dated.age < -limits::kLongestLifetime || dated.age > limits::kSummaryDelay ||
        is_late(links, dated.age - overload.input_wait()) || is_settled(key, dated.interval))
      return void(fits &= count_undated(route, position, key));
    if (is_crowded() && !has_room<-1>(route, position, dated.interval)) return void(fits = false);
    taken.cached_counters.back() = count(arrived_, packet, key, dated, false);
  });
  // So that the cached counters are fetched ahead for late packets too: a router that lags must not pay more for each.
  remember(arrived_, taken, {read(packet, metadata.dates[1]).interval, packet.header.traffic_class()}, places);
  return {is_on_time, fits};
}

// What is added to such an interval is never compared.
bool SegmentCounters::is_settled(Key key, Interval interval) const {
  const auto found = interval < closed_ ? index_.find(key) : index_.end();
  return found != index_.end() &&
         std::ranges::any_of(found->second->entries_in({interval, interval + 1}), &Entry::is_settled);
}

// In the last interval in which the upstream end can have counted it, by a clock that is ahead of ours.
bool SegmentCounters::count_undated(const wire::RouteView& route, size_t position, Key key) {
  const Interval interval = interval_of(context_.clock.packet_time() + limits::kLongestLifetime);
  if (is_crowded() && !has_room<-1>(route, position, interval)) return false;
  if (Segment* segment = find_or_admit(key, &Entry::arrived)) {
    note_traffic(*segment, &Entry::arrived);
    ++entry_of(*segment, interval).undated;
  }
  return true;
}

bool SegmentCounters::on_departure(const wire::Packet& packet, size_t position, bool is_barred,
                                   wire::FrameMetadata& metadata, CachedCounterPlaces& places) {
  Dated dated = read(packet, 0);
  if (const wire::Date own = date_at(dated.age); own != 0 || metadata.has_dates() || dated.interval < closed_)
      [[unlikely]] {
    metadata.add_date(own);
    void_dates(packet, position, metadata);
    if (metadata.dates[0] == wire::kVoidDate) return false;  // only after its clock was put back by seconds
    dated = read(packet, own);
  }
  if (is_crowded() && !has_room<1>(packet.header.route, position, dated.interval)) return false;
  count<1>(packet, position, dated, is_barred, places);
  return true;
}

// Promise 1: no date leaves here that is of a closed interval, or further ahead than a summary's sessions are old.
void SegmentCounters::void_dates(const wire::Packet& packet, size_t position, wire::FrameMetadata& metadata) {
  for (wire::Date& date : std::span(metadata.dates).first(std::min(position + 1, metadata.dates.size()))) {
    const Dated dated = read(packet, date);
    if (dated.interval < closed_ || dated.age < -limits::kLongestLifetime) date = wire::kVoidDate;
  }
}

void SegmentCounters::on_report(const wire::RouteView& route, size_t position) {
  Key key = blank_;
  for (size_t place = 0; place + 1 < std::min(longest_, route.size() - position); ++place) {
    key = with_router(key, place, route[position + place + 1]);
    const auto found = index_.find(key);
    if (found != index_.end()) note_traffic(*found->second, &Entry::arrived);
  }
}

template <int kStep>
void SegmentCounters::for_each_segment(const wire::RouteView& route, size_t position, auto visit) const {
  const size_t others = std::min(longest_ - 1, kStep > 0 ? route.size() - 1 - position : position);
  Key key = blank_;
  for (size_t place = 0; place < others; ++place) {
    key ^= (number(route[position += kStep]) ^ blank_ >> 48) << 16 * place;  // as with_router
    if (place > 0) visit(key);
  }
}

// For all its segments, as a packet that one of them has counted out would be owed.
template <int kStep>
[[gnu::cold]] bool SegmentCounters::has_room(const wire::RouteView& route, size_t position, Interval interval) const {
  bool fits = true;
  for_each_segment<kStep>(route, position, [&](Key key) {
    const auto found = index_.find(key);
    fits &= found == index_.end() ? !is_full() : has_room(*found->second, interval);
  });
  return fits;
}

bool SegmentCounters::has_room(Segment& segment, Interval interval) const {
  const bool hoards =
      segment.entries.size() >= limits::kUsualEntries && !routing::is_up(context_.table.map, segment.route);
  return (entries_ < room_.entries && !hoards) || !segment.entries_in({interval, interval + 1}).empty();
}

void SegmentCounters::expect_anew(const wire::RouteView& route, size_t position) const {
  const Heading heading(interval_of(context_.clock.packet_time()));
  for_each_segment<-1>(route, position, [&](Key key) { arrived_.cached_counters.prefetch(key, heading); });
  for_each_segment<1>(route, position, [&](Key key) { sent_.cached_counters.prefetch(key, heading); });
}

// No cached counter is of a closed interval, as poll() wipes them all.
template <int kStep>
[[gnu::always_inline]] inline void SegmentCounters::count(const wire::Packet& packet, size_t position, Dated dated,
                                                          bool is_barred, CachedCounterPlaces& places) {
  Unposted& unposted = kStep > 0 ? sent_ : arrived_;
  const CachedCounterPlaces::OneWay& own = kStep > 0 ? places.sent : places.arrived;
  if (places.heading != Heading(dated.interval, packet.header.traffic_class()) || places.wipes != wipes_ ||
      own[0] == CachedCounterPlaces::kUnknown || is_barred || packet.payload.empty()) [[unlikely]]
    return count_and_place<kStep>(packet, position, dated, is_barred, places);
  for (size_t at = 0; at < own.size() && own[at] != CachedCounterPlaces::kNone; ++at)
    count_on_cached_counter(unposted, unposted.cached_counters.at(own[at]), dated.time, packet);
}

template <int kStep>
[[gnu::noinline]] void SegmentCounters::count_and_place(const wire::Packet& packet, size_t position, Dated dated,
                                                        bool is_barred, CachedCounterPlaces& places) {
  Unposted& unposted = kStep > 0 ? sent_ : arrived_;
  Taken taken{wipes_};
  for_each_segment<kStep>(packet.header.route, position, [&](Key key) {
    taken.cached_counters.push_back(count(unposted, packet, key, dated, is_barred));
  });
  remember(unposted, taken, {dated.interval, packet.header.traffic_class()}, places);
}

void SegmentCounters::remember(const Unposted& unposted, const Taken& taken, Heading heading,
                               CachedCounterPlaces& places) const {
  const auto has_heading = [&](const CachedCounter* cached_counter) {
    return cached_counter && cached_counter->heading == heading;
  };
  if (taken.wipes != wipes_ || !std::ranges::all_of(taken.cached_counters, has_heading)) return;
  if (places.heading != heading || places.wipes != wipes_) places = {heading, wipes_};
  CachedCounterPlaces::OneWay& own = unposted.way == &Entry::sent ? places.sent : places.arrived;
  own.fill(CachedCounterPlaces::kNone);
  std::ranges::transform(taken.cached_counters, own.begin(),
                         [&](const CachedCounter* one) { return unposted.cached_counters.place_of(*one); });
}

// Probes too: whatever takes room in an ingress's name must be counted, or it could be forged unseen.
CachedCounter* SegmentCounters::count(Unposted& unposted, const wire::Packet& packet, Key key, Dated dated,
                                      bool is_barred) {
  if (packet.payload.empty() && hold(unposted.way, key, dated, packet, is_barred)) return nullptr;
  const Heading heading(dated.interval, packet.header.traffic_class());
  const bool takes_cached_counter = !is_barred && dated.interval >= closed_;
  CachedCounter* cached_counter = takes_cached_counter ? unposted.cached_counters.find(key, heading) : nullptr;
  if (takes_cached_counter && !cached_counter) cached_counter = open_cached_counter(unposted, key, heading);
  cached_counter ? count_on_cached_counter(unposted, *cached_counter, dated.time, packet)
                 : count_in_entry(unposted.way, key, dated, packet, is_barred);
  return cached_counter;
}

[[gnu::always_inline]] inline void SegmentCounters::count_on_cached_counter(Unposted& unposted,
                                                                            CachedCounter& cached_counter,
                                                                            wire::HeaderTime date,
                                                                            const wire::Packet& packet) {
  if (cached_counter.packets++ == 0) unposted.written.push_back(&cached_counter);
  const size_t index = share_of(cached_counter.share_key, packet.header, date);
  if (CachedCounter::Share& share = cached_counter.shares[index]; share.to_sum > 0) {
    --share.to_sum;
    unposted.prints.push_back({&cached_counter, index, cached_counter.fingerprint(packet.bytes)});
    if (unposted.prints.size() == kMostUnpostedPrints) post(unposted);
  } else {
    ++share.unsummed;
  }
  if (cached_counter.packets == UINT16_MAX) post(unposted);
}

void SegmentCounters::count_in_entry(Way way, Key key, Dated dated, const wire::Packet& packet, bool is_barred) {
  Segment* segment = find_or_admit(key, way);
  if (!segment) return;
  note_traffic(*segment, way);
  Entry& entry = entry_of(*segment, dated.interval);
  const size_t share = first_share(packet.header.traffic_class()) + share_of(entry.key, packet.header, dated.time);
  if (const wire::PairKey* shared = context_.keys.key_for(segment->route.back())) {
    add_packet(entry, way, share, [&] { return shared->for_summaries().fingerprint(packet.bytes); });
  } else {
    add_packets(entry, way, share, 1);
  }
  const Packets one{1, packet.header.traffic_class() == wire::Class::kProtected};
  (entry.*way).protected_packets += one.protected_ones;
  if (way == &Entry::arrived) return;
  (is_barred ? entry.credit : entry.recent[0]) += one;
  entry.barred += is_barred;
}

bool SegmentCounters::hold(Way way, Key key, Dated dated, const wire::Packet& probe, bool is_barred) {
  if (context_.self.certificate.mesh_size < HeldProbes::kLeastMesh) return false;
  if (index_.contains(key) || !held_.has_room(key)) return false;
  if (way == &Entry::arrived && context_.refusal_of(route_of(key)) == Drop::kBadRoute) return false;
  held_.add(key, {Buffer(probe.bytes.begin(), probe.bytes.end()), way, dated, is_barred});
  return true;
}

// Those of closed intervals are only evidence: nothing is owed for them, as nobody has watched their links meanwhile.
void SegmentCounters::count_held(Key key, Segment& segment) {
  for (const auto& [frame, way, dated, is_barred] : held_.take(key))
    count_in_entry(way, key, dated, wire::Packet::parse(frame).value(), is_barred);
  for (Entry& entry : segment.entries_in({0, closed_})) entry.is_settled = true, entry.recent = {};
}

// Null if the segment is not certified, or its far end's key is not known.
CachedCounter* SegmentCounters::open_cached_counter(Unposted& unposted, Key key, Heading heading) {
  Segment* segment = find_or_admit(key, unposted.way);
  if (!segment) return nullptr;
  if (!segment->entries.empty()) prefetch_memory(&segment->entries.back(), 2 * sizeof(Entry));
  const wire::PairKey* shared = context_.keys.key_for(segment->route.back());
  if (!shared) return nullptr;
  if (unposted.cached_counters.is_full()) wipe(unposted);
  const Entry& entry = entry_of(*segment, heading.interval());
  CachedCounter& cached_counter = unposted.cached_counters.add({.key = key,
                                                                .heading = heading,
                                                                .segment = segment,
                                                                .share_key = entry.key,
                                                                .fingerprint = shared->for_summaries().fingerprint});
  set_packets_to_sum(cached_counter, entry.*unposted.way);
  return &cached_counter;
}

void SegmentCounters::post() {
  post(sent_);
  post(arrived_);
}

// The packets with fingerprints came before the others of their shares.
void SegmentCounters::post(Unposted& unposted) {
  const Way way = unposted.way;
  pipeline(
      std::span(unposted.written), [](const CachedCounter* cached_counter) { prefetch_memory(*cached_counter); },
      [](const CachedCounter* cached_counter) { prefetch_memory(*cached_counter->segment); },
      [](const CachedCounter* cached_counter) { prefetch_memory(cached_counter->segment->entries.back()); },
      [&](const CachedCounter* cached_counter) {
        note_traffic(*cached_counter->segment, way);
        const Entry& entry = cached_counter->segment->entries.back();
        prefetch_memory((entry.*way).shares.data(), 1);
        prefetch_memory(entry.prints.end(), 1);
      });
  for (const Print& print : unposted.prints) {
    add_packet(entry_of(*print.cached_counter->segment, print.cached_counter->heading.interval()), way,
               first_share(print.cached_counter->heading.traffic_class()) + print.share,
               [&] { return print.fingerprint; });
  }
  unposted.prints.clear();
  for (CachedCounter* cached_counter : unposted.written) {
    Entry& entry = entry_of(*cached_counter->segment, cached_counter->heading.interval());
    const wire::Class of = cached_counter->heading.traffic_class();
    for (size_t share = 0; share < cached_counter->shares.size(); ++share) {
      if (const uint32_t more = std::exchange(cached_counter->shares[share].unsummed, 0))
        add_packets(entry, way, first_share(of) + share, more);
    }
    set_packets_to_sum(*cached_counter, entry.*way);
    const Packets packets{cached_counter->packets, of == wire::Class::kProtected ? cached_counter->packets : 0U};
    (entry.*way).protected_packets += packets.protected_ones;
    if (way == &Entry::sent) entry.recent[0] += packets;
    cached_counter->packets = 0;
  }
  unposted.written.clear();
}

void SegmentCounters::wipe(Unposted& unposted) {
  post(unposted);
  unposted.cached_counters.clear();
  ++wipes_;
}

void SegmentCounters::note_traffic(Segment& segment, Way way) const {
  segment.keep_busy(way == &Entry::sent ? limits::kCreditTicks * context_.patience() : 1);
  segment.has_arrivals |= way == &Entry::arrived;
}

// It is nearly always the last.
Entry& SegmentCounters::entry_of(Segment& segment, Interval interval) {
  auto after = segment.entries.end();
  while (after != segment.entries.begin() && after[-1].interval > interval) --after;
  if (after != segment.entries.begin() && after[-1].interval == interval) return after[-1];
  const auto place = after - segment.entries.begin();
  ++entries_;
  segment.entries.reserve(segment.entries.size() + 1);  // to double it would waste a third of a crowded router's memory
  return *segment.entries.insert(segment.entries.begin() + place,
                                 {.key = share_key(segment.route.back(), interval), .interval = interval});
}

// Zeros if the far end's certificate is not known.
Entry::ShareKey SegmentCounters::share_key(RouterId far_end, Interval interval) const {
  Entry::ShareKey words{};
  const wire::PairKey* key = context_.keys.key_for(far_end);
  for (uint32_t word = 0; key && word < words.size(); ++word) {
    words[word] = key->for_summaries().shares(std::bit_cast<std::array<uint8_t, 8>>(std::array{interval, word}));
  }
  return words;
}

Segment* SegmentCounters::find_or_admit(Key key, Way way) {
  const auto found = index_.find(key);
  return found != index_.end() ? found->second : admit(key, way == &Entry::arrived);
}

// Whatever the room: an opening must be answered, and a segment without entries is gone at its next turn.
Segment* SegmentCounters::admit(Key key, bool may_be_made_up) {
  Route route = route_of(key);
  if (may_be_made_up && context_.refusal_of(route) == Drop::kBadRoute) return nullptr;
  ++sizes_[route[1]];
  // Enough for each of its other routers to restart, and for one of them to fail twice in doing so.
  const TokenBucket outages(1 / seconds(limits::kPenaltyHalfLife), static_cast<double>(route.size()));
  auto& segment = segments_[key];
  segment.reset(new Segment{
      .route = std::move(route), .outages = outages, .last_change = context_.clock.now() - limits::kAccountTick});
  agenda_.add(*segment);
  index_[key] = segment.get();
  count_held(key, *segment);
  return segment.get();
}

Route SegmentCounters::route_of(Key key) const {
  Route route{context_.self.id()};
  for (const RouterId router : std::bit_cast<std::array<RouterId, sizeof key / sizeof(RouterId)>>(key)) {
    if (router != route.front()) route.push_back(router);
  }
  return route;
}

SegmentCounters::Key SegmentCounters::key_of(const Route& route) const {
  Key key = blank_;
  for (size_t place = 1; place < route.size(); ++place) key = with_router(key, place - 1, route[place]);
  return key;
}

Segment* SegmentCounters::find(const Route& route) {
  const auto found = index_.find(key_of(route));
  return found != index_.end() ? found->second : nullptr;
}

Segment* SegmentCounters::find_or_admit(const Route& route) {
  Segment* segment = find(route);
  return segment || route.size() > limits::kLongestSegment ? segment : admit(key_of(route), true);
}

std::vector<Segment*> SegmentCounters::segments() {
  post();
  std::vector<Segment*> all;
  for (const auto& [key, segment] : segments_) all.push_back(segment.get());
  return all;
}

std::vector<const Segment*> SegmentCounters::posted_segments() const {
  std::vector<const Segment*> all;
  for (const auto& [key, segment] : segments_) all.push_back(segment.get());
  return all;
}

void SegmentCounters::clear() {
  wipe(sent_);
  wipe(arrived_);
  index_.clear();
  segments_.clear();
  sizes_.clear();
  entries_ = 0;
  held_ = {};
  closed_ = 0;
  now_ = {};
  booted_ = interval_of(context_.clock.packet_time() + limits::kLongestLifetime) + 1;
}

// So no cached counter is of a closed interval, and none outlives its entry.
void SegmentCounters::poll() {
  const Interval closed = interval_of(context_.clock.packet_time() - limits::kLongestLifetime);
  if (closed <= closed_) return;
  closed_ = closed;
  held_.forget_before(counted_from());
  wipe(sent_);
  wipe(arrived_);
}

void SegmentCounters::erase(const Segment& segment) {
  INVARIANT(segment.entries.empty());  // promise 2: no account is closed unsettled
  --sizes_[segment.route[1]];
  index_.erase(key_of(segment.route));
  segments_.erase(key_of(segment.route));
}

}  // namespace tallymesh::count
