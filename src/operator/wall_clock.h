// The time by which logs and counts are dated.
#pragma once

#include <chrono>

namespace tallymesh {

// In seconds.
inline double unix_time() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace tallymesh
