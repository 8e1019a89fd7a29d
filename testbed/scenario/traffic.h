// The background traffic that enters at one router. Times count from the scenario's second 0.
#pragma once

#include "scenario/plan.h"

namespace tallymesh::scenario {

// A bursty source sends at its peak for whole spells of this length, and nothing in the others.
inline constexpr Duration kBurstLength = 500ms;

// Whether the source with this key is sending. A pure function, so that idle customers cost nothing.
bool is_bursting(uint64_t key, double burstiness, Duration now);

// Equally likely sizes of IP packets.
std::vector<size_t> packet_sizes(const Scenario& scenario);

class Background {
 public:
  Background(const Plan& plan, RouterId ingress);

  // The next IP packet that is due by `now`, valid until the next call. Empty if there is none.
  Bytes next(Duration now);
  // In each turn. Of what fell due while the router was dead, paused or starved, about as much is still offered as a
  // device's queue would have held.
  void limit_backlog(Duration now);
  // What that has passed over, at the mean rate. No router counts these packets, so no figure of loss has them.
  uint64_t unoffered() const { return static_cast<uint64_t>(unoffered_); }
  // Makes the calls of next(now) quicker, and changes nothing.
  void expect(Duration now) const;

  // Forgets what fell due while the router was dead or paused.
  void skip_to(Duration now);
  // Multiplies a customer's rate. The inverse undoes it.
  void surge(CustomerId customer, double factor);

 private:
  void weigh_customers();
  Flow flow_for(CustomerId customer);

  Dice dice_;
  uint64_t burst_key_;
  double burstiness_;
  double new_flows_;
  double offered_pps_;
  std::vector<double> shares_;
  WeightedChoice customers_;
  WeightedChoice egresses_;
  std::vector<size_t> sizes_;
  double mean_gap_us_ = 0;  // between candidates, of which those of bursting customers are sent
  double due_us_ = 0;
  double unoffered_ = 0;
  Buffer packet_;
  Duration last_turn_{};
};

}  // namespace tallymesh::scenario
