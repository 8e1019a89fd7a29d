// A router that stops first lets its threads write what they hold. Nothing interrupts a write to a disk or a pipe that
// hangs, so this ends the process if stopping takes too long. All that was confirmed is on the disk by then.
#pragma once

#include <thread>

namespace tallymesh {

class StopDeadline {
 public:
  // Only the first call counts. The deadline ends when this is destroyed.
  void begin(int exit_status);

 private:
  std::jthread thread_;
};

}  // namespace tallymesh
