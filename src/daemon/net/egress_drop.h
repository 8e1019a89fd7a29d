// Keeps an egress on its links when its host cannot take all that they bring.
//
// To hand the kernel a packet costs several times what the mesh spent on it. Left alone, the socket becomes a queue
// with no loss notes: ACKs and probes wait in it, and sound links look lossy or dead. So the excess is dropped
// here, after the audit has ticked it off, where it needs no excuse. Thin flows are spared, as they are not the cause.
// Nor may the host be, as when transit fills the processor: so it can always have a tenth of the router's time.
#pragma once

#include <array>

#include "base/pacing.h"

namespace tallymesh {

class EgressDrop {
 public:
  // `processor_time` is how long the router has run. Without it, it is taken to run all the time.
  explicit EgressDrop(Duration (*processor_time)() = nullptr) : processor_time_(processor_time) {}

  // After each read of the socket: for how long the last datagram had waited there, or 0 if it was emptied.
  void on_read(Instant now, Duration wait);
  // After each write, since the host may take long over the packets of one read.
  void on_time(Instant now);
  // For each packet that is about to be given to the host.
  bool drops(uint32_t flow) { return is_counting_ && count_and_judge(flow); }
  // While this holds, each packet that passes must be timed.
  bool is_dropping() const { return dropping_ != Dropped::kNone; }
  void on_written(Duration took);
  uint64_t dropped() const { return dropped_; }

 private:
  enum class Dropped : uint8_t { kNone, kHeavyFlows, kAll };

  bool count_and_judge(uint32_t flow);
  void halve_counts();

  Duration (*processor_time_)();
  Dropped dropping_ = Dropped::kNone;
  TokenBucket host_microseconds_{100'000, 2'000};
  Instant ran_{};                        // a clock that stands while the router is off its cores
  Instant came_{};                       // to the socket: what was read last
  Instant late_since_ = Instant::max();  // without gaining
  Duration wait_then_{};
  Instant timed_{};
  Duration dropped_for_{};
  Instant last_late_ = Instant::never();
  bool is_counting_ = false;
  std::array<uint32_t, 4096> packets_{};  // of late, by the hash of their flow
  uint64_t all_packets_ = 0;
  uint64_t flows_ = 0;  // the counts that are not 0
  Ticker halvings_{100ms};
  uint64_t dropped_ = 0;
};

}  // namespace tallymesh
