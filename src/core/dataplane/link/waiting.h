// Where the frames of a busy link wait: one after another, as they came, whichever lines they are in. So a turn writes
// to a few pages of memory, and the next reads them.
#pragma once

#include <list>
#include <memory>

#include "base/limits.h"
#include "base/prefetch.h"
#include "wire/frame_metadata.h"
#include "wire/packet.h"

namespace tallymesh::link {

// What a queue is told of a frame.
struct Origin {
  RouterId router;   // a packet's ingress, or a report's egress
  uint8_t hops = 0;  // that a packet has come from there. One more for a report, as egresses share their line
  wire::Class traffic_class = wire::Class::kOrdinary;
  bool ecn_capable = false;
  wire::FrameMetadata metadata{};
  bool is_kept = false;  // within its guaranteed rate: it waits only for its own line, and is never dropped
  bool is_report = false;
  bool is_rescued = false;  // counts only if it is protected
  bool is_drop_eligible = false;
  uint8_t rank = 0;

  static Origin of(const wire::RouteHeader& header, size_t position, const wire::FrameMetadata& metadata = {}) {
    return {.router = header.route.ingress(),
            .hops = static_cast<uint8_t>(position),
            .traffic_class = header.traffic_class(),
            .ecn_capable = header.ecn_capable,
            .metadata = metadata,
            .is_rescued = wire::is_rescued(header.run),
            .is_drop_eligible = wire::is_drop_eligible(header.sequence),
            .rank = header.rank};
  }
};

struct WaitingBlock {
  std::unique_ptr<uint8_t[]> bytes;
  size_t size = 0;
  size_t used = 0;
  size_t frames = 0;  // that still wait
};

// The frame's bytes follow it.
struct Waiting {
  Waiting* before = nullptr;  // in its list
  Waiting* after = nullptr;
  std::list<WaitingBlock>::iterator block{};
  Bytes frame;
  Origin origin;
  uint32_t data_bytes = 0;
  uint32_t load = 0;         // the room that it takes; without any it is never dropped
  uint64_t lot = 0;          // once it has been drawn
  uint64_t sent_before = 0;  // all that the link had sent by then, in bytes
  uint64_t stale_after = 0;  // and will have sent when it has waited too long
};

struct WaitingList {
  Waiting* first = nullptr;
  Waiting* last = nullptr;

  bool empty() const { return !first; }
  void push_back(Waiting& one) {
    one.after = nullptr;
    one.before = std::exchange(last, &one);
    (one.before ? one.before->after : first) = &one;
  }
  void remove(const Waiting& one) {
    (one.before ? one.before->after : first) = one.after;
    (one.after ? one.after->before : last) = one.before;
  }
  // A list gives up its addresses one at a time, so this stays two frames ahead.
  void prefetch() const {
    if (first) prefetch_memory(first->frame.data(), first->frame.size());
    if (first && first->after) prefetch_memory(*first->after);
  }
};

// A block is used again once its last frame has left, which is within limits::kLongestWait.
class WaitingRoom {
 public:
  Waiting& add(const Origin& origin, Bytes frame) {
    const size_t bytes = sizeof(Waiting) + (frame.size() | (alignof(Waiting) - 1)) + 1;
    if (blocks_.empty() || blocks_.front().used + bytes > blocks_.front().size) open_block(bytes);
    WaitingBlock& block = blocks_.front();
    uint8_t* place = &block.bytes[std::exchange(block.used, block.used + bytes)];
    ++block.frames;
    prefetch_memory(place + bytes, 4 * kCacheLine);
    std::copy_n(frame.data(), frame.size(), place + sizeof(Waiting));  // GCC 12's ranges::copy goes byte by byte
    return *new (place)
        Waiting{.block = blocks_.begin(), .frame = {place + sizeof(Waiting), frame.size()}, .origin = origin};
  }
  // It can still be read until the next add().
  void remove(const Waiting& waiting) {
    if (--waiting.block->frames == 0) spare_.splice(spare_.begin(), blocks_, waiting.block);
  }

 private:
  static constexpr size_t kBlockBytes = 16 << 10;

  void open_block(size_t least_bytes) {
    if (spare_.empty()) spare_.emplace_front();
    blocks_.splice(blocks_.begin(), spare_, spare_.begin());
    WaitingBlock& block = blocks_.front();
    block.used = 0;
    if (block.size >= least_bytes) return;
    block.size = std::max(least_bytes, kBlockBytes);
    block.bytes = std::make_unique_for_overwrite<uint8_t[]>(block.size);
  }

  std::list<WaitingBlock> blocks_;  // the newest first
  std::list<WaitingBlock> spare_;
};

}  // namespace tallymesh::link
