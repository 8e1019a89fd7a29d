// Tells when this machine may have been resumed from a snapshot, by what a snapshot does not roll back: the
// hypervisor's generation id, and the time that the kernel has slept. Not by the wall clock, whose jumps must cost
// nothing.
#pragma once

#include <functional>
#include <string_view>

#include "base/types.h"
#include "operator/files.h"

namespace tallymesh {

class RestoreWatch {
 public:
  // Bounds on how long the machine has slept, since two clocks cannot be read at once.
  struct Slept {
    Duration least;
    Duration most;
  };

  RestoreWatch();
  // `events` gives the kernel's uevents, one to a datagram.
  RestoreWatch(Descriptor events, std::function<Slept()> read_slept)
      : events_(std::move(events)), read_slept_(std::move(read_slept)), slept_(read_slept_().most) {}

  // Why it may have been restored since the last call; or nothing.
  std::string_view poll();

 private:
  Descriptor events_;
  std::function<Slept()> read_slept_;
  Duration slept_;  // at most
};

}  // namespace tallymesh
