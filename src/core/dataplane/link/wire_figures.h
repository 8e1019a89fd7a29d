// A wire's delay, jitter and loss, for the operator. They come from the counters and times that its datagrams carry
// anyway, so an idle link has them too, and nothing is sent for them. No route or verdict rests on them.
#pragma once

#include <optional>
#include <utility>

#include "base/pacing.h"

namespace tallymesh::link {

// From the neighbour's times, which come about once a second.
class WireDelay {
 public:
  // `lag` is how old the time seemed on arrival, and `lag_back` what the neighbour says of ours: see clock_reading.h.
  void on_time(Duration lag, Duration lag_back) {
    samples_ = std::min(samples_ + 1, kMemory);
    delay_ += (bounded((lag + lag_back) / 2) - delay_) / samples_;
    if (const auto last = std::exchange(last_lag_, lag))
      jitter_ += (bounded(std::chrono::abs(lag - *last)) - jitter_) / samples_;
  }

  bool is_measured() const { return samples_ > 1; }
  // Half of the round trip: the two directions cannot be told apart without trusting the clocks.
  Duration delay() const { return delay_; }
  // Of what arrives here, as in RFC 3550.
  Duration jitter() const { return jitter_; }

 private:
  static constexpr int kMemory = 16;

  static Duration bounded(Duration sample) { return std::clamp<Duration>(sample, 0s, limits::kLargestSkew); }

  int samples_ = 0;
  Duration delay_{};
  Duration jitter_{};
  std::optional<Duration> last_lag_;
};

// Of the neighbour's datagrams, before repair.
class LossCount {
 public:
  // As WireLoss::on_arrival.
  void on_arrival(uint64_t advance) {
    ++new_arrivals_;
    new_losses_ += static_cast<int64_t>(advance) - 1;
  }
  void excuse() { new_losses_ = std::min<int64_t>(new_losses_, 0); }
  // Once a second.
  void settle() {
    constexpr double kKept = 1 - 1.0 / 60;
    recently_arrived_ = kKept * recently_arrived_ + static_cast<double>(new_arrivals_);
    recently_lost_ = std::max(0.0, kKept * recently_lost_ + static_cast<double>(new_losses_));
    arrived_ += std::exchange(new_arrivals_, 0);
    // A total must not fall, so one that was only overtaken is taken off the next that are lost.
    overcounted_ -= std::exchange(new_losses_, 0);
    if (overcounted_ < 0) lost_ += static_cast<uint64_t>(-std::exchange(overcounted_, 0));
  }

  uint64_t arrived() const { return arrived_; }
  uint64_t lost() const { return lost_; }
  // Over about a minute. Empty until any have been counted.
  std::optional<double> ratio() const {
    return recently_arrived_ > 0 ? std::optional(recently_lost_ / (recently_lost_ + recently_arrived_)) : std::nullopt;
  }

 private:
  uint64_t new_arrivals_ = 0;
  int64_t new_losses_ = 0;
  int64_t overcounted_ = 0;
  uint64_t arrived_ = 0;
  uint64_t lost_ = 0;
  double recently_arrived_ = 0;
  double recently_lost_ = 0;
};

}  // namespace tallymesh::link
