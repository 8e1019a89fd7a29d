// A datagram's content, from when its first frame is queued until its receipt comes.
#pragma once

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
