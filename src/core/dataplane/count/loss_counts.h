// What this ingress's customers have lost, why and where, and how long each egress takes to answer: all since the host
// last took these counts. They are only for the operator. A packet that arrives costs nothing here.
#pragma once

#include "base/hash_map.h"
#include "base/types.h"
#include "wire/status.pb.h"

namespace tallymesh::count {

struct LossCounts {
  using Key = std::tuple<CustomerId, pb::Loss::Cause, Route>;  // the route is its place, as in pb::Loss
  struct Packets {
    uint64_t lost = 0;
    uint64_t unreported = 0;
  };
  struct RoundTrips {
    Duration sum{};
    uint64_t count = 0;
  };

  // Beyond these a loss is counted without its place.
  static constexpr size_t kMostPlaces = 1024;

  void add(CustomerId customer, pb::Loss::Cause cause, std::span<const RouterId> place = {}, bool is_reported = true) {
    if (cause == pb::Loss::OVERLOAD && place.empty() && is_reported) return add_shed(static_cast<size_t>(customer));
    Key key{customer, cause, Route(place.begin(), place.end())};
    if (losses.size() >= kMostPlaces && !losses.contains(key)) std::get<Route>(key).clear();
    Packets& packets = losses[key];
    ++(is_reported ? packets.lost : packets.unreported);
  }

  void add_round_trip(RouterId egress, Duration time) {
    RoundTrips& all = round_trips[egress];
    all.sum += std::max(time, Duration());  // the clock may have been slewed
    ++all.count;
  }

  // Call it before reading `losses`.
  void gather() {
    for (size_t customer = 0; customer < shed_.size(); ++customer) {
      if (shed_[customer] > 0)
        losses[{static_cast<CustomerId>(customer), pb::Loss::OVERLOAD, {}}].lost += shed_[customer];
    }
    shed_.clear();
  }

  HashMap<Key, Packets> losses;
  HashMap<RouterId, RoundTrips> round_trips;
  HashMap<RouterId, uint64_t> undelivered;  // by the egress that says so

 private:
  void add_shed(size_t customer) {
    if (customer >= shed_.size()) shed_.resize(customer + 1);
    ++shed_[customer];
  }

  std::vector<uint64_t> shed_;  // by customer. Packets are shed for want of CPU, so to count one must cost nothing
};

}  // namespace tallymesh::count
