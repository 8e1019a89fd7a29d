// Repair must not reorder, since that costs TCP more than the loss that it mends. So the packets that follow a gap
// wait here until the gap is filled or given up.
//
// They have no ACK yet, and the rest of the router does not know of them. To a trace they are still in flight, and
// if the session ends it is their sender that logs them as lost.
#pragma once

#include <map>

#include "base/limits.h"
#include "wire/datagram.h"
#include "wire/packet.h"

namespace tallymesh::link {

class ReorderBuffer {
 public:
  // A correct sender keeps all that waits here, and keeps no more than this.
  bool has_room(size_t window_bytes = limits::kWindowBytes) const { return bytes_ < window_bytes; }

  // Reports say nothing that depends on order, so they go to `pass_on` at once. False if the content is malformed.
  template <typename PassOn>
  bool hold(uint64_t number, Bytes content, PassOn pass_on) {
    Buffer& packets = held_[number];
    packets.reserve(content.size());
    bytes_ += packets.capacity();
    return wire::for_each_frame(content, [&](Bytes frame, const wire::FrameMetadata& metadata) {
      wire::is_packet(frame) ? wire::put_frame(packets, frame, metadata) : pass_on(frame, metadata);
    });
  }

  template <typename PassOn>
  void release_below(uint64_t number, PassOn pass_on) {
    while (!held_.empty() && held_.begin()->first < number) {
      const Buffer packets = std::move(held_.extract(held_.begin()).mapped());
      bytes_ -= packets.capacity();
      wire::for_each_frame(packets, pass_on);
    }
  }

 private:
  std::map<uint64_t, Buffer> held_;
  size_t bytes_ = 0;
};

}  // namespace tallymesh::link
