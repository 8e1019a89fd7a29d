// Keeps neighbours from sending more than this router's processor can take.
//
// Left alone, the socket overflows: a queue with no loss notes, whose repairs add to the load, until sound links fail.
// So the router asks every neighbour to keep to one rate. The excess then waits in their queues, where it is dropped
// fairly and noted, as on any full link. Links that carry less than that rate feel nothing.
//
// A sudden flood can have left seconds of work in the socket by then. That is discarded, and its senders are told.
// They bear that only a few times, so the router is then wary: it keeps a limit near the rate that it has measured.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/limits.h"

namespace tallymesh {

class Backpressure {
 public:
  // Of a backlog. Two in a row are needed, as a pause of the process spoils one.
  static constexpr Duration kSample = 5ms;
  // In the socket. Well beyond the wait at which an egress drops for its host.
  static constexpr Duration kLongestWait = 150ms;

  // Of work in the socket: the time after which a sender gives up.
  static constexpr Duration kMostWork = limits::kRepairTime;

  using Source = std::optional<RouterId>;  // empty for a stranger

  // The bytes are as on the wire.
  void on_read(Source from, size_t bytes) {
    read_bytes_ += bytes;
    if (sample_began_) bytes_[from] += bytes;
  }
  // One of these two follows each read. `is_too_long` is asked about the backlog once in a sample.
  // `wait` is how long the last datagram had been in the socket.
  void on_emptied(Instant now);
  void on_backlog(Instant now, Duration wait, auto is_too_long) {
    if (is_left_by_a_pause(now, wait)) return;
    if (!discarded_.empty() && now - wait < discards_until_) return;
    discarded_.clear();
    if (!sample_began_) sample_began_ = now;
    if (now - *sample_began_ >= kSample) end_sample(now, now - *sample_began_, wait, is_too_long());
  }

  // After those, with a way to ask how many bytes wait. Returns the sources whose backlog is discarded from now on.
  std::vector<Source> begin_discarding(auto waiting_bytes) {
    const double bps = std::exchange(pressed_bps_, 0);
    const double work = bps == 0 ? 0 : 8 * static_cast<double>(waiting_bytes()) / bps;
    return work < seconds(kMostWork) ? std::vector<Source>() : discard(work);
  }
  bool is_discarding() const { return !discarded_.empty(); }
  // ACKs, probes and most control messages are smaller.
  bool discards(Source from, size_t bytes) {
    const bool is_discarded = !discarded_.empty() && bytes > kLargestSpared && std::ranges::count(discarded_, from) > 0;
    discards_ += is_discarded;
    return is_discarded;
  }
  uint64_t discarded_datagrams() const { return discards_; }

  // For each link, or 0.
  uint64_t limit_bps() const { return static_cast<uint64_t>(limit_bps_); }

 private:
  static constexpr size_t kLargestSpared = 256;

  struct Sample {
    Duration length{};
    double all_bps = 0;
    double heavy_bps = 0;  // the mean of those sources
  };

  bool is_left_by_a_pause(Instant now, Duration wait);
  void end_sample(Instant now, Duration length, Duration wait, bool is_too_long);
  std::vector<Source> discard(double seconds_of_work);

  Instant read_ = Instant::never();
  Instant unmeasured_until_ = Instant::never();  // by when a datagram came
  std::optional<Instant> sample_began_;
  std::map<Source, size_t> bytes_;
  std::vector<Source> heavy_;  // in the last sample
  Sample last_sample_;
  double pressed_bps_ = 0;  // all that is read, if the backlog has just been found too long
  std::vector<Source> discarded_;
  Instant discards_until_{};  // by when a datagram came
  uint64_t discards_ = 0;
  Instant emptied_{};
  double taken_bps_ = 0;  // from each heavy source, at the last cut
  double mean_bps_ = 0;   // the same, over both samples
  double limit_bps_ = 0;
  Instant changed_{};
  size_t read_bytes_ = 0;  // since then
  Instant cut_{};
  Duration wary_for_{};  // after each cut
  int rises_ = 0;        // since the last cut
};

}  // namespace tallymesh
