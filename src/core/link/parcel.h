// A datagram's content, from when its first frame is queued until its receipt comes.
#pragma once

#include "base/codec.h"
#include "crypto/fast.h"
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

// Tells a parcel from another that a router sends under the same number, after it is resumed from a snapshot. Any
// ingress chooses the bytes, so it reads them all, under a key that only the session's two ends have.
class Checksum {
 public:
  explicit Checksum(const crypto::Secret& key = {})
      : hash_(crypto::derive(key, "checksum")), veil_(crypto::derive(key, "checksum veil")) {}

  uint32_t operator()(wire::Content content, Bytes body) const {
    if (body.empty()) return 0;
    const auto [low, high] = hash_(body);
    const std::array<uint64_t, 3> all{low, high, body.size() << 8 | static_cast<uint8_t>(content)};
    return static_cast<uint32_t>(veil_(Bytes(reinterpret_cast<const uint8_t*>(all.data()), sizeof all)));
  }

 private:
  crypto::UniversalHash hash_;
  crypto::ShortMac veil_;  // receipts are not encrypted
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
