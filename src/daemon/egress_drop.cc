#include "daemon/egress_drop.h"

namespace tallymesh {
namespace {

constexpr Duration kLateInSocket = 20ms;     // a TCP flow's whole window is read in less
constexpr Duration kLastingLateness = 40ms;  // what came during a pause is read in less
constexpr Duration kFlowMemory = 1s;

}  // namespace

void EgressDrop::on_read(Instant now, Duration wait) {
  came_ = now - wait;
  on_time(now);
}

void EgressDrop::on_time(Instant now) {
  const bool is_late = now - came_ > kLateInSocket;
  late_since_ = is_late ? std::min(late_since_, now) : Instant::max();
  if (is_late) last_late_ = now;
  // A flood can be made of thin flows.
  dropping_ = late_since_ < now - 3 * kLastingLateness ? Dropped::kAll
              : late_since_ < now - kLastingLateness   ? Dropped::kHeavyFlows
                                                       : Dropped::kNone;
  is_counting_ = last_late_ > now - kFlowMemory;
  if (all_packets_ > 0 && halvings_.due(now)) halve_counts();
}

bool EgressDrop::count_and_judge(uint32_t flow) {
  uint32_t& packets = packets_[flow % packets_.size()];
  flows_ += packets++ == 0;
  const bool is_heavy = 2 * packets * flows_ > ++all_packets_;  // over half of the mean
  const bool drops = dropping_ == Dropped::kAll || (dropping_ == Dropped::kHeavyFlows && is_heavy);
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
