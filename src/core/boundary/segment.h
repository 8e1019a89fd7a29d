// What one end of a segment remembers of it: an entry for each interval that had packets. count/segment_counters.h
// fills the entries in, and audit/account.h settles them.
#pragma once

#include <memory>

#include "base/pacing.h"
#include "boundary/agenda.h"
#include "boundary/late_news.h"
#include "wire/messages.pb.h"

namespace tallymesh::count {

constexpr Interval interval_of(MeshTime time) { return time.time_since_epoch() / limits::kSummaryInterval; }
constexpr MeshTime start_of(Interval interval) { return MeshTime(interval * limits::kSummaryInterval); }

// From `first` until before `end`.
struct Span {
  Interval first;
  Interval end;

  bool empty() const { return first >= end; }
  // The least that holds both.
  Span with(Span other) const {
    if (empty() || other.empty()) return empty() ? other : *this;
    return {std::min(first, other.first), std::max(end, other.end)};
  }
  // The intervals in which the undated packets of these were counted out, unless a router stood still or a link failed.
  Span origin_of_undated() const { return {first - std::min(first, limits::kUndatedIntervals), end}; }
};

// What went one way through a segment.
struct Count {
  struct Share {
    uint32_t packets = 0;
    uint32_t sum = 0;
  };
  absl::InlinedVector<Share, 2> shares;  // up to the last that has a packet: a crowd of thin segments must stay small
  uint32_t protected_packets = 0;

  int64_t packets() const {
    int64_t all = 0;
    for (const Share& share : shares) all += share.packets;
    return all;
  }
};

// One interval of one segment. It outlasts the sessions that carried its packets.
struct Entry {
  using ShareKey = std::array<uint64_t, 4>;

  ShareKey key;
  absl::InlinedVector<uint32_t, 4> prints;  // both ways: see boundary/sample.h
  // A crowded router has millions of entries, so what follows a count goes into its padding.
  [[no_unique_address]] Count sent;
  uint32_t barred = 0;  // the second kind of credit
  [[no_unique_address]] Count arrived;
  uint32_t undated = 0;  // arrivals that could not be counted by their dates: see count/dates.h

  // Of what was sent:
  Packets credit;         // into a public failure, or on a route that a router further on may be refusing
  Packets overflowed;     // by our own queue
  uint32_t promised = 0;  // protected, not dropped by our queue, and within their guaranteed rates
  uint32_t excused = 0;   // dropped further on, by routers that have not declared themselves congested

  // Each tick of the account reads these, and no others.
  Interval interval;
  std::array<Packets, limits::kCreditTicks> recent{};  // sent in each of the last ticks, and not yet credited
  uint32_t debit = 0;
  uint16_t ticks = 0;       // its age, which stands still while a link of the segment is down
  uint8_t questions = 0;    // openings since the last answer
  uint8_t held = 0;         // those of them that stayed here, as the one before still waited for the link
  bool saw_full = false;    // the link by which packets arrived
  bool is_closed = false;   // no more can be sent
  bool is_doubted = false;  // more overflow was pleaded than is normal, and nobody has declared it
  bool is_settled = false;

  uint32_t in_outages() const { return credit.all - barred; }
};

using Way = Count Entry::*;  // sent, or arrived

struct Segment {
  static constexpr Interval kLongestSpan = 2 * limits::kThinIntervals;

  Route route;                           // this router first
  std::vector<Entry> entries;            // by interval
  TokenBucket outages;                   // that may still be credited
  Instant last_change;                   // of any of its links, that the account has seen
  Instant ignored = Instant::max();      // since when an answer has been overdue
  Instant next_question{};               // at the earliest
  std::unique_ptr<pb::Signed> opening;   // ours, for as long as its answer could make it evidence
  std::unique_ptr<LateNews> late_news;   // only if its links are long
  Interval stalled_until = 0;            // the end of the last stall of an end that its budget has paid for
  Interval burst = 0;                    // the last whose overflow was excused whole
  mutable Interval thin_until = 0;       // what is unsettled before this is known to be too thin for a summary
  bool is_answered = false;              // in this tick
  bool has_arrivals = false;             // likewise: packets, or reports on ours
  bool is_due = false;                   // it waits for its turn to be opened
  bool is_held_up = false;               // its summaries were waiting for a link, when it was last opened
  uint8_t ticks_into_outage = 0;         // with arrivals, since its links were last all up
  uint8_t losing_spans = 0;              // in a row, whatever the shortage of CPU
  uint8_t outages_while_behind = 0;      // this router was, each within a minute of another
  uint8_t busy_ticks = 0;                // to come, of which it must miss none
  uint64_t whole_in = 0;                 // the map's revision, if all its links were up when its account was last kept
  Instant fell_asleep = Instant::max();  // unless its account has been kept since
  BootId far_boot{};                     // of its far end, when the map last changed
  Agenda::Place place;

  void keep_busy(uint8_t ticks) {
    busy_ticks = std::max(busy_ticks, ticks);
    place.wake();
  }
  // After an interval's end. The end with the lower id has the first turn, and the other opens only what is still left.
  Duration opening_delay() const { return limits::kSummaryDelay + (route.front() < route.back() ? 0s : 1s); }
  std::span<Entry> entries_in(Span span) {
    const auto first = std::ranges::lower_bound(entries, span.first, {}, &Entry::interval);
    return {first, std::ranges::lower_bound(first, entries.end(), span.end, {}, &Entry::interval)};
  }
  // Both ways.
  uint64_t packets(Span span) const {
    uint64_t all = 0;
    for (const Entry& entry : entries) {
      if (span.first <= entry.interval && entry.interval < span.end) {
        all += entry.sent.packets() + entry.arrived.packets() + entry.undated;
      }
    }
    return all;
  }
  bool is_doubted() const { return std::ranges::any_of(entries, &Entry::is_doubted); }
};

}  // namespace tallymesh::count
