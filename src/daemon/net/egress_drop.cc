#include "daemon/net/egress_drop.h"

namespace tallymesh {
namespace {

constexpr Duration kLateInSocket = 20ms;  // a TCP flow's whole window is read in less
constexpr Duration kLastingLateness = 40ms;
constexpr Duration kLeastGain = 5ms;     // in that time, for a router that is catching up by itself, as after a pause
constexpr Duration kLongestWrite = 1ms;  // for any more, the process was off its core
constexpr Duration kFlowMemory = 1s;

}  // namespace

void EgressDrop::on_read(Instant now, Duration wait) {
  came_ = now - wait;
  on_time(now);
}

void EgressDrop::on_time(Instant now) {
  const Duration wait = now - came_;
  const bool is_late = wait > kLateInSocket;
  const bool has_gained = dropping_ == Dropped::kNone && wait <= wait_then_ - kLeastGain;
  if (!is_late || has_gained) late_since_ = Instant::max();
  if (is_late && late_since_ == Instant::max()) std::tie(late_since_, wait_then_) = std::pair(now, wait);
  if (is_late) last_late_ = now;
  // A flood can be made of thin flows. But a pause does not show that it was no help to drop the heavy ones.
  const Duration step = std::min<Duration>(now - std::exchange(timed_, now), kLateInSocket);
  dropped_for_ = is_dropping() ? dropped_for_ + step : 0s;
  dropping_ = late_since_ >= now - kLastingLateness ? Dropped::kNone
              : dropped_for_ < 2 * kLastingLateness ? Dropped::kHeavyFlows
                                                    : Dropped::kAll;
  // On a busy machine, a tenth of the clock's time may be all that the router gets.
  if (is_dropping()) ran_ = processor_time_ ? Instant(processor_time_()) : now;
  is_counting_ = last_late_ > now - kFlowMemory;
  if (all_packets_ > 0 && halvings_.due(now)) halve_counts();
}

void EgressDrop::on_written(Duration took) { host_microseconds_.spend(1e6 * seconds(std::min(took, kLongestWrite))); }

bool EgressDrop::count_and_judge(uint32_t flow) {
  uint32_t& packets = packets_[flow % packets_.size()];
  flows_ += packets++ == 0;
  const bool is_heavy = 2 * packets * flows_ > ++all_packets_;  // over half of the mean
  const bool is_spared = dropping_ == Dropped::kNone || (dropping_ == Dropped::kHeavyFlows && !is_heavy);
  const bool drops = !is_spared && !host_microseconds_.has_room(ran_);
  dropped_ += drops;
  return drops;
}

void EgressDrop::halve_counts() {
  all_packets_ = flows_ = 0;
  for (uint32_t& packets : packets_) {
    all_packets_ += packets /= 2;
    flows_ += packets > 0;
  }
}

}  // namespace tallymesh
