#include "audit/backstop.h"

namespace tallymesh::audit {

HalfMinute::HalfMinute(tally::Segment& segment, tally::Interval end) {
  std::span<const tally::Entry> entries = segment.entries_in({0, end});
  entries = entries.last(std::min(entries.size(), limits::kBackstopIntervals));
  is_whole_ = entries.size() + 1 >= limits::kBackstopIntervals;
  if (is_whole_) first_ = entries.front().interval;
  double late = 0;
  for (const tally::Entry& entry : entries) {
    late += entry.late;
    has_outage_ |= entry.in_outages() > 0;
    sent_ += static_cast<double>(std::max<int64_t>(0, entry.sent.packets() - entry.overflowed.all));
    debit_ += entry.debit;
    excused_ += entry.excused;
  }
  debit_ = std::max(0.0, debit_ - late);
}

bool HalfMinute::has_room_for(int64_t overflow) const {
  return !is_whole_ || debit_ + excused_ + static_cast<double>(overflow) < limits::kBackstopLoss * sent_;
}

bool HalfMinute::is_overdrawn() const {
  return is_whole_ && !has_outage_ && debit_ >= limits::kLeastOverdraft &&
         debit_ + std::min(excused_, limits::kNormalLoss * sent_) >= limits::kBackstopLoss * sent_;
}

}  // namespace tallymesh::audit
