// Keeps neighbours from sending more than this router's processor can take.
//
// Left alone, the socket overflows: a queue with no loss notes, whose repairs add to the load, until sound links fail.
// So the router asks every neighbour to keep to one rate. The excess then waits in their queues, where it is dropped
// fairly and noted, as on any full link. Links that carry less than that rate feel nothing.
#pragma once

#include <map>
#include <optional>

#include "base/types.h"

namespace tallymesh {

class Backpressure {
 public:
  // Of a backlog. Two in a row are needed, as a pause of the process spoils one.
  static constexpr Duration kSample = 5ms;
  // In the socket. Well beyond the wait at which an egress drops for its host.
  static constexpr Duration kLongestWait = 150ms;

  // `from` is empty for a stranger. The bytes are as on the wire.
  void on_read(std::optional<RouterId> from, size_t bytes) {
    if (sample_began_) bytes_[from] += bytes;
  }
  // One of these two follows each read. `is_too_long` is asked about the backlog once in a sample.
  // `wait` is how long the last datagram had been in the socket.
  void on_emptied(Instant now);
  void on_backlog(Instant now, Duration wait, auto is_too_long) {
    if (!sample_began_) sample_began_ = now;
    if (now - *sample_began_ >= kSample) end_sample(now, now - *sample_began_, wait, is_too_long());
  }

  // For each link, or 0.
  uint64_t limit_bps() const { return static_cast<uint64_t>(limit_bps_); }

 private:
  void end_sample(Instant now, Duration length, Duration wait, bool is_too_long);

  std::optional<Instant> sample_began_;
  std::map<std::optional<RouterId>, size_t> bytes_;
  double last_sample_bps_ = 0;
  double limit_bps_ = 0;
  Instant changed_{};
  int rises_ = 0;  // since the last cut
};

}  // namespace tallymesh
