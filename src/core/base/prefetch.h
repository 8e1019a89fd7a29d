// A router that shares its core begins each turn with cold caches, and then waits for memory for longer than it works.
// So packets are taken in batches, and functions named expect() first ask for what all of a batch will need. Those
// change nothing: see forward/lookahead.cc.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tallymesh {

inline constexpr size_t kCacheLine = 64;

inline void prefetch(const void* first, size_t bytes) {
  const auto* at = static_cast<const char*>(first);
  for (size_t done = 0; done < bytes; done += kCacheLine - reinterpret_cast<uintptr_t>(at + done) % kCacheLine) {
    __builtin_prefetch(at + done);
    asm volatile("");  // or GCC finds that a function which only prefetches does nothing, and drops the call
  }
}

inline size_t bytes_between(const void* first, const void* last) {
  return static_cast<const char*>(last) - static_cast<const char*>(first);
}

template <typename T>
void prefetch(const T& object) {
  prefetch(&object, sizeof object);
}

}  // namespace tallymesh
