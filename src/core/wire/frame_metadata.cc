#include "wire/frame_metadata.h"

namespace tallymesh::wire {
namespace {

constexpr uint8_t kUntracedFlag = 1;
constexpr uint8_t kCongestedFlag = 2;

uint32_t zigzag(Date date) { return static_cast<uint32_t>(date) << 1 ^ static_cast<uint32_t>(date >> 31); }

}  // namespace

size_t long_overhead(const FrameMetadata& metadata) {
  size_t size = sizeof kLongForm + 1 + kFrameOverhead;
  for (const Date date : metadata.dates) size += (std::bit_width(zigzag(date) | 1) + 6) / 7;
  return size;
}

void put_long_frame(Buffer& content, Bytes frame, const FrameMetadata& metadata) {
  put(content, kLongForm);
  content.push_back((metadata.is_untraced ? kUntracedFlag : 0) | (metadata.is_congested ? kCongestedFlag : 0));
  for (const Date date : metadata.dates) put_varint(content, zigzag(date));
  put(content, static_cast<uint16_t>(frame.size()));
  append(content, frame);
}

Bytes read_long_frame(Reader& content, FrameMetadata& metadata) {
  const auto flags = content.get<uint8_t>();
  metadata.is_untraced = (flags & kUntracedFlag) != 0;
  metadata.is_congested = (flags & kCongestedFlag) != 0;
  for (Date& date : metadata.dates) {
    const uint32_t coded = content.varint();
    date = static_cast<Date>(coded >> 1 ^ -(coded & 1));
  }
  // A larger one must fail here: a correct router that took it could not send it on.
  const size_t size = content.get<uint16_t>();
  return content.take(size <= kLargestFrame ? size : SIZE_MAX);
}

}  // namespace tallymesh::wire
