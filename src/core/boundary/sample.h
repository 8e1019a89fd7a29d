// Finds altered packets amid any loss. A share's sum says nothing once one of its packets is lost, so each end also
// keeps the fingerprints of its small shares. For those that lost packets an answer carries a Bloom filter with one
// hash. Loss only clears bits in it, and an altered packet is likely to set one that no packet which was sent has set.
//
// An opening cannot know what was lost, and has no filter. So only the end that opened can tell, and it has no
// evidence.
//
// A sample also tells of undated packets (count/dates.h), which are no evidence either.
#pragma once

#include "boundary/segment.h"

namespace tallymesh::count {

constexpr uint32_t most_summed(size_t share) {
  return share < limits::kShares ? limits::kSummedPackets : limits::kSummedVictims;
}

// Promise 1: this must follow from the share's packets alone, so that equal sets have equal sums.
constexpr bool is_summed(size_t share, uint32_t packets) { return packets <= most_summed(share); }

// Of a packet that has just been counted in that share.
void keep_print(Entry& entry, Way way, size_t share, uint64_t fingerprint);
// When the share has grown too large.
void drop_prints(Entry& entry, Way way, size_t share);

// One end's entries for the intervals of one summary.
class Sample {
 public:
  Sample(std::span<const Entry> entries, Interval first) : entries_(entries), origins_(entries), first_(first) {}
  Sample(Segment& segment, Span span)
      : entries_(segment.entries_in(span)),
        origins_(segment.entries_in(span.origin_of_undated())),
        first_(span.first) {}

  pb::Sample for_opening() const;
  pb::Sample for_answer(const pb::Summary& ours, const pb::Summary& opening, const pb::Sample& theirs) const;
  // Whether a packet came out of the segment, either way, that had not gone in.
  bool shows_alteration(const pb::Sample& answer) const;

 private:
  // `upstream` is from the end that sent these packets. What it has kept whole, the other end has too.
  std::vector<uint32_t> prints(Way way, uint32_t shares, const pb::Sample& upstream) const;

  std::span<const Entry> entries_;
  std::span<const Entry> origins_;  // of their undated packets
  Interval first_;
};

}  // namespace tallymesh::count
