// A router that shares its core begins each turn with cold caches, and then waits for memory for longer than it works.
// A load that misses takes some 200 ns, and a dozen at once hardly longer. So packets are taken in batches, and
// functions named prefetch() ask for what the next few will need. Those change nothing: see forward/lookahead.cc.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

namespace tallymesh {

inline constexpr size_t kCacheLine = 64;

// Any address will do, even that of an empty vector. So this counts in numbers, where a pointer could not go.
inline void prefetch_line(const void* base, size_t offset = 0) {
  __builtin_prefetch(std::bit_cast<const void*>(reinterpret_cast<uintptr_t>(base) + offset));
  asm volatile("");  // or GCC finds that a function which only prefetches does nothing, and drops the call
}

// How often it loops must not depend on the address, or that branch would be mispredicted at every other call.
inline void prefetch_memory(const void* first, size_t bytes) {
#pragma GCC unroll 8
  for (size_t offset = 0; offset < bytes; offset += kCacheLine) prefetch_line(first, offset);
  if (bytes > 1) prefetch_line(first, bytes - 1);
}

// For a buffer that is filled a packet at a time. After each, this keeps a whole packet's room fetched beyond its end.
inline constexpr size_t kRoomAhead = 24 * kCacheLine;
inline void prefetch_room(const void* end, size_t just_written = kRoomAhead) {
  for (size_t at = kRoomAhead - std::min(just_written, kRoomAhead); at < kRoomAhead; at += kCacheLine)
    prefetch_line(end, at);
}

inline size_t bytes_between(const void* first, const void* last) {
  return static_cast<const char*>(last) - static_cast<const char*>(first);
}

template <typename T>
void prefetch_memory(const T& object) {
  prefetch_memory(&object, sizeof object);
}

// Takes each item through the steps. Each step runs a few items ahead of the next, so what it has asked for comes while
// the later steps work on earlier items.
template <typename T, typename... Steps>
void pipeline(std::span<T> items, const Steps&... steps) {
  constexpr size_t kLead = 3;
  for (size_t first = 0; first < items.size() + kLead * (sizeof...(steps) - 1); ++first) {
    size_t at = first + kLead;
    const auto advance = [&](const auto& step) {
      if ((at -= kLead) < items.size()) step(items[at]);  // before the first item it wraps round
    };
    (advance(steps), ...);
  }
}

}  // namespace tallymesh
