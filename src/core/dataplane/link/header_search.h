// Looks for the packet of a trace among all that a link holds. A router that falls behind holds more and is asked more,
// so each buffer is read once however many traces come. After that, four bytes of each packet say whether to look.
#pragma once

#include "dataplane/link/datagram_buffer.h"
#include "wire/frame_metadata.h"
#include "wire/packet.h"

namespace tallymesh::link {

class HeaderSearch {
 public:
  // For a frame that begins so.
  explicit HeaderSearch(Bytes prefix) : prefix_(prefix), header_(wire::RouteHeader::parse(prefix)) {}

  void look_at(Bytes frame) {
    is_found_ |= as_text(frame).starts_with(as_text(prefix_));
    ++looks_;
  }

  void look_in(const DatagramBuffer& buffer) {
    if (buffer.content != wire::Content::kFrames) return;
    ++looks_;
    if (header_ && std::ranges::count(prints_in(buffer), print_of(*header_)) == 0) return;
    wire::for_each_frame(buffer.body(), [this](Bytes frame) { look_at(frame); });
  }

  // Nothing if the prefix holds no route header.
  std::optional<RouterId> ingress() const { return header_ ? std::optional(header_->route.ingress()) : std::nullopt; }
  bool is_found() const { return is_found_; }
  size_t looks() const { return looks_; }

 private:
  static uint32_t print_of(const wire::RouteHeader& header) {
    return static_cast<uint32_t>(header.run) * 0x9e37'79b9U + header.sequence;
  }

  // The last buffer of a queue still grows.
  static std::span<const uint32_t> prints_in(const DatagramBuffer& buffer) {
    wire::for_each_frame(buffer.body().subspan(buffer.printed_bytes), [&](Bytes frame) {
      if (const auto header = wire::RouteHeader::parse(frame)) buffer.prints.push_back(print_of(*header));
    });
    buffer.printed_bytes = static_cast<uint32_t>(buffer.body().size());
    return buffer.prints;
  }

  Bytes prefix_;
  std::optional<wire::RouteHeader> header_;
  bool is_found_ = false;
  size_t looks_ = 0;
};

}  // namespace tallymesh::link
