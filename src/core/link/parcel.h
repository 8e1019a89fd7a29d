// A datagram's content, from when its first frame is queued until its receipt comes.
#pragma once

#include <bit>

#include "base/codec.h"
#include "wire/datagram.h"

namespace tallymesh::link {

struct Parcel {
  Buffer bytes;  // room for the header, then the content
  wire::Content content = wire::Content::kFrames;
  uint32_t packets = 0;
  uint32_t data_bytes = 0;  // customers'
  uint32_t control_bytes = 0;

  Bytes body() const { return Bytes(bytes).subspan(wire::kHeaderSize); }
};

// Tells a parcel from another that a router sends under the same number, after it is resumed from a snapshot. The two
// ends of each frame will do, as a packet begins with its stamp and ends with its tag. It is no defence against a liar,
// who can end the session anyway.
inline uint32_t checksum_of(wire::Content content, Bytes body) {
  uint64_t sum = 0;
  const auto mix = [&](uint64_t word) { sum = (std::rotl(sum, 29) ^ word) * 0x9e37'79b9'7f4a'7c15; };
  const auto add = [&](Bytes part) {
    if (part.size() < 16) {
      for (const uint8_t byte : part) mix(byte);
    } else {
      for (const size_t at : {size_t{0}, size_t{8}, part.size() - 8}) mix(load<uint64_t>(&part[at]));
    }
  };
  content == wire::Content::kFrames ? void(wire::for_each_frame(body, add)) : add(body);
  return sum >> 32;
}

// Reuses parcels' memory, most recent first: that is the memory still in the cache.
class BufferPool {
 public:
  Buffer take() {
    if (free_.empty()) return Buffer(wire::kHeaderSize);
    Buffer buffer = std::move(free_.back());
    free_.pop_back();
    held_ -= buffer.capacity();
    buffer.resize(wire::kHeaderSize);
    return buffer;
  }

  void give(Buffer buffer) {
    if (held_ > kMostHeld) return;
    held_ += buffer.capacity();
    free_.push_back(std::move(buffer));
  }

 private:
  static constexpr size_t kMostHeld = 4 << 20;
  std::vector<Buffer> free_;
  size_t held_ = 0;
};

}  // namespace tallymesh::link
