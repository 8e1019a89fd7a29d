// The host's clock: the time by which logs and counts are dated, and whether anything keeps it right.
#pragma once

#include <sys/timex.h>

#include <chrono>

namespace tallymesh {

// In seconds.
inline double unix_time() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

// Whether a time service, such as chrony, ntpd, timesyncd or phc2sys, has left the kernel's clock in this state.
bool is_synchronised(const timex& state);
bool is_kernel_clock_synchronised();

}  // namespace tallymesh
