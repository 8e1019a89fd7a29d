// What travels beside a packet, and may change at each router. The packet itself must not.
//
//   short:  congested (the top bit) and length (2) | frame
//   long:   0x8000 (2) | 1 if untraced + 2 if congested (1) | four dates (zigzag varints) | length (2) | frame
//
// The short form serves for as long as a packet's route header is fresh.
// count/dates.h says what the dates are for.
#pragma once

#include <array>

#include "base/codec.h"
#include "base/limits.h"

namespace tallymesh::wire {

// When a router counted a packet out, by its own clock: so many milliseconds after the time in the route header.
using Date = int32_t;
inline constexpr Date kVoidDate = INT32_MIN;  // no segment counts the packet by it

struct FrameMetadata {
  std::array<Date, limits::kLongestSegment - 1> dates{};  // of the last routers, the nearest first
  bool is_congested = false;                              // said by a queue on the way, in place of a drop (ECN)
  bool is_untraced = false;                               // a router has logged it as expired, and no later one logs it

  bool has_dates() const { return (dates[0] | dates[1] | dates[2] | dates[3]) != 0; }
  bool are_plain() const { return !has_dates() && !is_untraced; }
  void add_date(Date own) { dates = {own, dates[0], dates[1], dates[2]}; }
};
static_assert(FrameMetadata{}.dates.size() == 4);

inline constexpr size_t kFrameOverhead = 2;  // of the short form
inline constexpr size_t kLargestShortFrame = 0x7fff;
inline constexpr uint16_t kLongForm = 0x8000;
// What the longest route and a repeat's header (forward/resends.h) add to a full packet on an ordinary route.
inline constexpr size_t kFrameExcess = 260;
inline constexpr size_t kLargestFrame = kLargestShortFrame + kFrameExcess;

inline bool has_short_form(Bytes frame, const FrameMetadata& metadata) {
  return metadata.are_plain() && frame.size() <= kLargestShortFrame;
}
size_t long_overhead(const FrameMetadata& metadata);
void put_long_frame(Buffer& content, Bytes frame, const FrameMetadata& metadata);
// What follows kLongForm. Returns the frame.
Bytes read_long_frame(Reader& content, FrameMetadata& metadata);

inline size_t framed_size(Bytes frame, const FrameMetadata& metadata) {
  return (has_short_form(frame, metadata) ? kFrameOverhead : long_overhead(metadata)) + frame.size();
}

inline void put_frame(Buffer& content, Bytes frame, const FrameMetadata& metadata = {}) {
  if (!has_short_form(frame, metadata)) return put_long_frame(content, frame, metadata);
  content.push_back(static_cast<uint8_t>(frame.size()));
  content.push_back(static_cast<uint8_t>(frame.size() >> 8 | metadata.is_congested << 7));
  append(content, frame);
}

// `visit` takes a frame and, if it cares, its marks.
template <typename Visit>
void visit_frame(Visit& visit, Bytes frame, const FrameMetadata& metadata) {
  if constexpr (std::is_invocable_v<Visit, Bytes, FrameMetadata>) {
    visit(frame, metadata);
  } else {
    visit(frame);
  }
}

// False if the content ends inside a frame.
template <typename Visit>
bool for_each_frame(Bytes content, Visit visit) {
  Reader reader(content);
  while (!reader.rest().empty()) {
    const auto word = reader.get<uint16_t>();
    FrameMetadata metadata{.is_congested = word > kLargestShortFrame};
    const Bytes frame = word == kLongForm ? read_long_frame(reader, metadata) : reader.take(word & kLargestShortFrame);
    if (!reader.ok()) break;
    visit_frame(visit, frame, metadata);
  }
  return reader.ok();
}

}  // namespace tallymesh::wire
