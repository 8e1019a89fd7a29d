// TCP segmentation and its reverse, done here so that up to 64 KiB of one flow cross the TUN device, and the kernel's
// stack, as one packet. The mesh itself carries and audits ordinary packets only.
#pragma once

#include <functional>

#include "base/types.h"

namespace tallymesh {

// What precedes each packet on the device: the kernel's virtio_net_hdr, whose header is not valid C++.
struct OffloadHeader {
  enum class Flags : uint8_t { kNone = 0, kNeedsChecksum = 1, kChecked = 2 };
  enum class Kind : uint8_t { kPlain = 0, kTcp4 = 1, kTcp6 = 4 };

  Flags flags = Flags::kNone;
  Kind kind = Kind::kPlain;
  uint16_t headers_size = 0;
  uint16_t segment_size = 0;    // of the payload
  uint16_t checksum_start = 0;  // the field at checksum_offset from here holds only the pseudo-header's sum
  uint16_t checksum_offset = 0;
};

// The most that one read or write holds: the header, and IPv6's own before the largest payload.
inline constexpr size_t kLargestOffloaded = sizeof(OffloadHeader) + 40 + UINT16_MAX;

class Segmenter {
 public:
  // Takes what one read gave, and will write over it. What makes no sense gives no packets.
  void take(std::span<uint8_t> read);
  // Empty after the last. Valid until the next call.
  Bytes next();

 private:
  Bytes next_segment();

  OffloadHeader offload_;
  std::span<uint8_t> packet_;
  Buffer headers_;    // IP's and TCP's, as they came
  size_t given_ = 0;  // of the payload
};

// Joins only consecutive segments that the kernel would cut into the same bytes again, and whose checksums are right:
// no one will look at those afterwards.
class Coalescer {
 public:
  // Is given what to write to the device.
  explicit Coalescer(std::function<void(Bytes)> write);

  // The packet is written by the next flush, and in order.
  void add(Bytes packet);
  void flush();

 private:
  bool continues(Bytes packet) const;
  std::span<uint8_t> held() { return std::span(held_).subspan(sizeof(OffloadHeader)); }

  std::function<void(Bytes)> write_;
  Buffer held_;
  size_t segments_ = 0;
  size_t headers_size_ = 0;
  size_t segment_size_ = 0;
};

}  // namespace tallymesh
