// What every libFuzzer target here shares. A target defines fuzz(); a crash, a sanitizer's report or a failed
// require() is a finding.
#pragma once

#include <cstdio>
#include <cstdlib>

#include "base/types.h"

namespace tallymesh {

void fuzz(Bytes input);

inline void require(bool holds, const char* promise) {
  if (holds) return;
  std::fprintf(stderr, "broken: %s\n", promise);
  std::abort();
}

// Reads every byte, so that AddressSanitizer sees a view that strays outside its buffer.
inline void touch(Bytes bytes) {
  [[maybe_unused]] volatile uint8_t last = 0;
  for (const uint8_t byte : bytes) last = byte;
}

}  // namespace tallymesh

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tallymesh::fuzz({data, size});
  return 0;
}
