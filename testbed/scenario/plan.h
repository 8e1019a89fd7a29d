// All that follows from a scenario and its seed before anything runs: keys, certificates, clocks, rates and capacities.
// The simulator and every process of a lab hold the same plan, and read it from any thread.
#pragma once

#include "router/config.h"
#include "scenario/addresses.h"
#include "scenario/dice.h"
#include "scenario/scenario.h"
#include "wire/status.pb.h"

namespace tallymesh::scenario {

class Plan {
 public:
  explicit Plan(Scenario scenario);

  // Sizing a large network takes a second, so a lab does it once and its processes load the result.
  std::string save() const;
  static Plan load(std::string_view saved);

  const Scenario& scenario() const { return scenario_; }
  const Topology& topology() const { return scenario_.topology; }

  // Every secret and every die of a run comes from the scenario's seed, through these.
  crypto::Secret secret(std::string_view purpose, uint64_t index = 0) const;
  Dice dice(std::string_view purpose, uint64_t index = 0) const;

  // A router's key is of generation 1 until it is pardoned.
  const crypto::SecretKey& operator_key() const { return operator_key_; }
  crypto::Secret key_seed(RouterId router, uint32_t generation = 1) const;
  pb::Signed certificate(RouterId router, uint32_t generation = 1) const;
  // Of the first certificates, if `tally keygen` would write one for so many.
  std::optional<pb::Signed> roster() const;
  RouterConfig config(RouterId router, uint32_t generation = 1) const;
  // Ends the router's keys before `generation`. `now` is true time. Like `tally pardon`, it upholds the convictions
  // that `asked` holds.
  pb::Signed pardon(RouterId router, uint32_t generation, MeshTime now, const pb::Status& asked) const;

  // What the router's wall clock shows beyond true time.
  Duration clock_skew(RouterId router) const;

  // Of a position in topology().links(), each way. 0 if it never congests.
  uint64_t capacity_bps(size_t link) const { return capacities_[link]; }

  const std::vector<std::string>& customers() const { return customers_; }
  std::optional<CustomerId> customer(std::string_view name) const;
  attack::Owner owner_of(Bytes ip_packet) const;

  // By router: its share of the background traffic that leaves the mesh, and the mean rate that enters there.
  const std::vector<double>& popularity() const { return popularity_; }
  double offered_pps(RouterId router) const;

 private:
  struct Unsized {};
  Plan(Scenario scenario, Unsized);

  Scenario scenario_;
  crypto::Secret root_;
  crypto::SecretKey operator_key_;
  std::vector<std::string> customers_;
  std::vector<double> popularity_;
  double traffic_scale_ = 0;
  std::vector<uint64_t> capacities_;
};

}  // namespace tallymesh::scenario
