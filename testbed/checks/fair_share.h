// No router can make capacity, so what promise 5 owes a stream on full links is its fair share of them. This works
// that out from the scenario alone, as if traffic were a fluid and the routers knew which of them are sound.
#pragma once

#include <memory>

#include "checks/run.h"

namespace tallymesh::scenario::checks {

// All other traffic is taken to follow its shortest sound path. Loading a large mesh so takes long, and is done once
// for each state that the mesh is in.
class FairShares {
 public:
  FairShares(const Plan& plan, const Run& run);
  ~FairShares();

  // The part of the stream that its roomiest sound path would carry in the second from `t`, with each link shared
  // max-min fairly among the ingresses. One that fills long routes with junk has a share like any other.
  double share(const Stream& stream, double t);
  // Whether that part is so few packets that chance may leave no more than arrived in these seconds.
  bool is_bad_luck(const Stream& stream, std::span<const StreamRow* const> seconds);
  // Whether some sound path had room for all of the stream, even with everyone else at their peak.
  bool has_room(const Stream& stream, double t);
  // The same, of a path that passes none of these routers in transit.
  bool has_room_without(const Stream& stream, double t, const Names& routers);

 private:
  // All that the loads depend on. Each list is by router, but for the streams' rates.
  struct State {
    std::vector<bool> unsound;
    std::vector<bool> excluded;
    std::set<std::array<RouterId, 2>> excluded_links;
    double background_surge = 1;
    std::vector<double> stream_bps;
    std::set<RouterId> hogs;

    auto operator<=>(const State&) const = default;
  };
  class Fluid;

  State state_at(const std::string& ingress, double t) const;
  Fluid& fluid_for(const Stream& stream, double t, const Names& avoided = {});

  const Plan& plan_;
  const Run& run_;
  std::map<State, std::unique_ptr<Fluid>> fluids_;
};

// The part of delivery() that looks close to the faults.
void check_recovery(FairShares& shares, const Run& run, Check& check);

}  // namespace tallymesh::scenario::checks
