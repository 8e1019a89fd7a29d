// How a segment's entries become a summary.
#include "boundary/sample.h"
#include "dataplane/count/segment_counters.h"

namespace tallymesh::count {
namespace {

void write(std::span<const Entry> entries, Way way, Interval first, pb::Summary::Count& out) {
  Count all;
  all.shares.resize(limits::kShares + limits::kVictimShares);
  for (const Entry& entry : entries) {
    const Count& count = entry.*way;
    out.mutable_by_interval()->Resize(static_cast<int>(entry.interval - first), 0);
    out.add_by_interval(count.packets());
    if (way == &Entry::arrived && count.protected_packets > 0) {
      out.mutable_protected_by_interval()->Resize(static_cast<int>(entry.interval - first), 0);
      out.add_protected_by_interval(count.protected_packets);
    }
    for (size_t share = 0; share < count.shares.size(); ++share) {
      all.shares[share].packets += count.shares[share].packets;
      if (is_summed(share, count.shares[share].packets)) all.shares[share].sum += count.shares[share].sum;
    }
  }
  size_t used = all.shares.size();
  while (used > 0 && all.shares[used - 1].packets == 0) --used;
  for (const Count::Share& share : std::span(all.shares).first(used)) {
    out.add_packets(share.packets);
    out.add_sums(share.sum);
  }
}

}  // namespace

pb::Summary SegmentCounters::summarise(Segment& segment, Span span) {
  if (span.end > closed_) post();
  const std::span<const Entry> entries = segment.entries_in(span);
  // The far end's key may have come, or been replaced, while its packets were being counted.
  const auto has_other_key = [&](const Entry& entry) {
    return entry.key != share_key(segment.route.back(), entry.interval);
  };
  // While k is being changed, a segment may be longer than any that we count. Its other end must hear that from us: the
  // routers in between can show it an old certificate.
  const bool is_uncounted = segment.route.size() > longest_ || std::ranges::any_of(entries, has_other_key);
  const Interval from = is_uncounted ? span.end : counted_from();
  pb::Summary summary;
  if (span.first < from) summary.set_counted_from(from);
  summary.set_blind(span.first < std::max(from, oldest()) || span.end > closed_);
  // A full link may have let none of a thin segment's packets through, and then there is no entry.
  summary.set_saw_full(std::ranges::any_of(entries, &Entry::saw_full) || saw_full(segment, span));
  summary.set_stood_still(context_.links.overload().stood_still(
      context_.clock.instant_of_packet_time(start_of(span.first)),
      context_.clock.instant_of_packet_time(start_of(span.end)) + limits::kLifetime));
  for (const Entry& entry : segment.entries) {
    if (entry.is_doubted) summary.set_objections(std::max<uint32_t>(summary.objections(), entry.questions + 1));
  }
  write(entries, &Entry::sent, span.first, *summary.mutable_sent());
  write(entries, &Entry::arrived, span.first, *summary.mutable_arrived());
  return summary;
}

// A packet is queued within the longest lifetime of its date, by a clock that may differ from ours.
bool SegmentCounters::saw_full(const Segment& segment, Span span) const {
  const link::Link* link = context_.links.find(segment.route[1]);
  const auto at = [&](Interval interval) { return context_.clock.instant_of_packet_time(start_of(interval)); };
  return link && link->time_full(at(span.first) - limits::kLongestLifetime, at(span.end) + limits::kSummaryDelay) > 0s;
}

}  // namespace tallymesh::count
