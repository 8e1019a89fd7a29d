#include "tally/census.h"

#include <bit>
#include <map>

namespace tallymesh::tally {
namespace {

static_assert(limits::kLongestSegment - 1 <= sizeof(uint64_t) / sizeof(RouterId));

uint64_t with_router(uint64_t key, size_t place, RouterId router) {
  return (key & ~(uint64_t{UINT16_MAX} << 16 * place)) | uint64_t{number(router)} << 16 * place;
}

// Multiply-shift hashing (Dietzfelbinger, 1996): strongly universal, and nothing shows of a key until it is spent.
size_t share_of(const Count::ShareKey& key, const wire::Stamp& stamp) {
  const uint64_t hash = key[0] + key[1] * static_cast<uint32_t>(stamp.run) + key[2] * stamp.sequence +
                        key[3] * static_cast<uint32_t>(stamp.time);
  return std::min<size_t>(std::countl_zero(hash) / 2, limits::kShares - 1);
}

void write(const Count& count, pb::Summary::Count& out) {
  size_t used = count.shares.size();
  while (used > 0 && count.shares[used - 1].packets == 0) --used;
  for (const Count::Share& share : std::span(count.shares).first(used)) {
    out.add_packets(share.packets);
    out.add_sums(share.packets <= limits::kSummedPackets ? share.sum : 0);
  }
  out.set_reserved(count.reserved);
}

Count total(const Segment::Counts& counts, Span span) {
  Count all;
  for (const Count& count : counts) {
    if (count.interval < span.first || count.interval >= span.end) continue;
    all.doomed += count.doomed;
    all.reserved += count.reserved;
    for (size_t share = 0; share < limits::kShares; ++share) {
      all.shares[share].packets += count.shares[share].packets;
      all.shares[share].sum += count.shares[share].sum;
    }
  }
  return all;
}

}  // namespace

uint64_t Segment::packets(Span span) const {
  uint64_t all = 0;
  for (const Counts* counts : {&sent, &arrived}) {
    for (const Count::Share& share : total(*counts, span).shares) all += share.packets;
  }
  return all;
}

Census::Census(Context& context)
    : context_(context),
      longest_(std::min<size_t>(context.self.certificate.max_adjacent + 2, limits::kLongestSegment)),
      blank_(number(context.self.id()) * 0x0001'0001'0001'0001ULL) {}

// Empty if the packet has expired. It is then dropped, so one that was held up that long counts as lost.
std::optional<Census::Dated> Census::date(const wire::Packet& packet) {
  const MeshTime now = context_.clock.mesh();
  if (now - limits::kLifetime >= start_of(closed_ + 1)) closed_ = interval_of(now - limits::kLifetime);
  const MeshTime stamped = wire::nearest(packet.stamp.time, now);
  const Dated dated{interval_of(stamped), std::chrono::abs(now - stamped)};
  return dated.age <= limits::kLifetime && dated.interval >= closed_ ? std::optional(dated) : std::nullopt;
}

// A packet that may have expired in our own socket was not lost by the segment.
void Census::on_arrival(const wire::Packet& packet, size_t position) {
  if (const auto dated = date(packet)) return count<-1>(packet, position, dated->interval, false);
  const MeshTime stamped = wire::nearest(packet.stamp.time, context_.clock.mesh());
  const Duration age = context_.clock.mesh() - stamped;
  const Duration oldest = std::min(limits::kLifetime + context_.links.strain().input_wait(), limits::kSummaryDelay);
  if (age > limits::kLifetime && age <= oldest) count<-1>(packet, position, interval_of(stamped), false);
}

bool Census::on_departure(const wire::Packet& packet, size_t position, bool is_barred) {
  const auto dated = date(packet);
  if (dated) count<1>(packet, position, dated->interval, is_barred || dated->age > limits::kLifetime / 2);
  return dated.has_value();
}

// Markers too: whatever takes room in an ingress's name must be counted, or it could be forged unseen.
template <int kStep>
void Census::count(const wire::Packet& packet, size_t position, Interval interval, bool is_doomed) {
  const wire::RouteView& route = packet.stamp.route;
  const size_t others = std::min(longest_ - 1, kStep > 0 ? route.size() - 1 - position : position);
  Key key = blank_;
  for (size_t place = 0; place < others; ++place) {
    const RouterId far_end = route[position += kStep];
    key = with_router(key, place, far_end);
    if (place == 0) continue;
    const auto found = segments_.find(key);
    Segment* segment = found != segments_.end() ? found->second.get() : admit(key, kStep < 0);
    if (!segment) continue;
    Count& count = (kStep > 0 ? segment->sent : segment->arrived)[interval % Segment::kKept];
    if (count.interval != interval) {
      count = {.interval = interval, .key = share_key(far_end, interval)};
      segment->last_used = closed_;
    }
    count.doomed += is_doomed;
    if (packet.is_reserved()) ++count.reserved;
    add(count, packet, far_end);
  }
}

void Census::add(Count& count, const wire::Packet& packet, RouterId far_end) {
  const size_t index = share_of(count.key, packet.stamp);
  Count::Share& share = count.shares[index];
  if (++share.packets > limits::kSummedPackets || index == 0) return;
  const wire::PairKey* key = context_.keys.key_for(far_end);
  if (key) share.sum += static_cast<uint32_t>(key->fingerprint(packet.bytes));
}

// Zeros if the far end's certificate is not known.
Count::ShareKey Census::share_key(RouterId far_end, Interval interval) const {
  Count::ShareKey words{};
  const wire::PairKey* key = context_.keys.key_for(far_end);
  for (uint32_t word = 0; key && word < words.size(); ++word) {
    words[word] = key->fingerprint(std::bit_cast<std::array<uint8_t, 8>>(std::array{interval, word}));
  }
  return words;
}

// Beyond the link's allowance, each packet has a chance that shrinks as the table grows. So a busy segment gets in
// however many others an ingress invents, and the table stays small.
Segment* Census::admit(Key key, bool may_be_made_up) {
  Route route{context_.self.id()};
  for (const RouterId router : std::bit_cast<std::array<RouterId, sizeof key / sizeof(RouterId)>>(key)) {
    if (router != route.front()) route.push_back(router);
  }
  if (may_be_made_up && context_.refusal_of(route) == Drop::kBadRoute) return nullptr;
  LinkTable& link = links_[route[1]];
  const size_t excess = link.segments - std::min(link.segments, limits::kSegmentsPerLink);
  if (excess > 0 && std::cmp_less(std::countl_zero(context_.random()), excess / 16)) {
    link.complete_from = closed_ + 2;
    return nullptr;
  }
  ++link.segments;
  auto& segment = segments_[key];
  segment.reset(new Segment{.route = std::move(route), .complete_from = link.complete_from, .last_used = closed_});
  return segment.get();
}

Census::Key Census::key_of(const Route& route) const {
  Key key = blank_;
  for (size_t place = 1; place < route.size(); ++place) key = with_router(key, place - 1, route[place]);
  return key;
}

Segment* Census::find(const Route& route) {
  const auto found = segments_.find(key_of(route));
  return found != segments_.end() ? found->second.get() : nullptr;
}

Segment* Census::find_or_admit(const Route& route) {
  Segment* segment = find(route);
  return segment || route.size() > longest_ ? segment : admit(key_of(route), true);
}

std::vector<Segment*> Census::segments() {
  std::vector<Segment*> all;
  all.reserve(segments_.size());
  for (const auto& [key, segment] : segments_.in_order()) all.push_back(segment.get());
  return all;
}

uint64_t Census::summarise(const Segment* segment, Span span, pb::Summary& summary) const {
  // The far end's key may have come, or been replaced, while its packets were being counted.
  const auto has_other_key = [&](const Count& count) {
    return count.interval >= span.first && count.interval < span.end &&
           count.key != share_key(segment->route.back(), count.interval);
  };
  if (!segment || span.first < std::max(segment->complete_from, oldest()) || span.end > closed_ ||
      std::ranges::any_of(segment->sent, has_other_key) || std::ranges::any_of(segment->arrived, has_other_key)) {
    summary.set_blind(true);
    return 0;
  }
  const Count sent = total(segment->sent, span);
  write(sent, *summary.mutable_sent());
  write(total(segment->arrived, span), *summary.mutable_arrived());
  return sent.doomed;
}

void Census::clear() {
  segments_.clear();
  links_.clear();
  closed_ = 0;
}

void Census::poll() {
  closed_ = std::max(closed_, interval_of(context_.clock.mesh() - limits::kLifetime));
  if (std::exchange(swept_, closed_) == closed_) return;
  std::map<RouterId, std::vector<Segment*>> by_link;
  for (Segment* segment : segments()) {
    segment->last_used + 1 < oldest() ? erase(*segment) : by_link[segment->route[1]].push_back(segment);
  }
  for (auto& [neighbor, of_one_link] : by_link) trim(std::move(of_one_link));
}

// The busiest stay.
void Census::trim(std::vector<Segment*> of_one_link) {
  if (of_one_link.size() <= limits::kSegmentsPerLink) return;
  links_[of_one_link.front()->route[1]].complete_from = closed_ + 2;
  const auto busyness = [&](const Segment* segment) { return segment->packets({closed_ - 1, closed_ + 2}); };
  std::ranges::stable_sort(of_one_link, std::greater(), busyness);
  for (const Segment* segment : std::span(of_one_link).subspan(limits::kSegmentsPerLink)) erase(*segment);
}

void Census::erase(const Segment& segment) {
  --links_[segment.route[1]].segments;
  segments_.erase(key_of(segment.route));
}

}  // namespace tallymesh::tally
