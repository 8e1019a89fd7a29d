// A small mesh to which a test hands the operator's orders.
#pragma once

#include "hostile/open_bugs.h"

namespace tallymesh::attack {

// The stream's way is a - b - x - c - z, and y leads round x.
class OrderedMesh {
 public:
  explicit OrderedMesh(const std::string& events = "")
      : run(map.line({"a", "b", "x", "c", "z"}).line({"b", "y", "c"}, "cost: 50, delay_ms: 5").scenario(1, R"(
duration_s: 150
protocol: {k: 1, max_compromised: 1}
network: {batch_ms: 10}
traffic: {pps_per_router: 0, streams: [{name: acme, from: a, to: z, pps: 100}]}
events: [)" + events + "]")) {
    wait(2s);
  }

  pb::Order order(pb::Order::Kind kind, const std::vector<std::string>& names, Duration lasts, Duration ahead = 0s) {
    pb::Order order;
    order.set_kind(kind);
    for (const std::string& name : names) order.add_names(name), order.add_routers(number(map[name]));
    order.set_issued_ms(static_cast<uint64_t>(1000 * (status("a").mesh_time() + seconds(ahead))));
    order.set_lasts_s(lasts / 1s);
    return order;
  }
  pb::Signed sign(const pb::Order& order) const { return wire::sign(order, run.plan().operator_key()); }
  pb::Signed avoid(const std::vector<std::string>& names, Duration lasts) {
    return sign(order(pb::Order::AVOID, names, lasts));
  }
  pb::Signed clear(const std::vector<std::string>& names) { return sign(order(pb::Order::CLEAR, names, 10min)); }

  // Returns the refusal, a second later.
  std::string hand(const std::string& router, const pb::Signed& order) {
    std::string refusal = run.router(router)->submit_order(order);
    wait(1s);
    return refusal;
  }
  void wait(Duration time) { run.run_until(run.now() + time); }
  pb::Status status(const std::string& router) { return run.router(router)->status(Router::Detail::kBrief); }
  bool is_unstable() { return std::ranges::count(status("a").exclusions(), "unstable:x:c", &pb::Exclusion::id) > 0; }
  bool uses_x() { return std::ranges::count(run.route_of_stream("acme"), map["x"]) > 0; }

  Sketch map;
  sim::Simulation run;
};

}  // namespace tallymesh::attack
