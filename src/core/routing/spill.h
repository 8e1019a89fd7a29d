// The ongoing flows that the table sends by one route, and the ways over which they are spread while that route
// cannot carry them. Each way gets packets in proportion to its room: at first what its links are certified for, and
// then what the reports show it to deliver.
#pragma once

#include "routing/chances.h"
#include "routing/link_losses.h"
#include "routing/outcome.h"
#include "routing/route_table.h"

namespace tallymesh::routing {

class Spill {
 public:
  Spill(Instant now, const Topology& topology, RouteTable& table, Chances& chances, const Route& route);

  // Valid until the next call of anything here.
  const Route& steer(size_t bytes);
  void observe(Instant now, const Route& route, std::span<const Outcome> outcomes);
  // The route watch has found that this way picks on one customer.
  void distrust(const Route& way);

  // Takes stock of what was sent since the last call.
  void measure(Instant now);
  bool wants_a_way(Instant now) const;
  // Returns how many searches it took.
  size_t add_ways(Instant now);
  // Ends the spill if its time is up or one way will do. Returns the way that should have all of it, or nothing.
  Route settle(Instant now);

  const Route& route() const { return route_; }
  double bps() const { return bps_; }
  bool is_idle(Instant now) const { return now - last_used_ > limits::kLongestInterval; }

 private:
  // What reports have said since a way's room was last judged.
  struct Sample {
    wire::StampTime first{};
    double span_s = 0;
    uint32_t sent = 0;
    uint32_t lost = 0;
    std::map<size_t, uint32_t> overflows;  // by position on the route
  };
  struct Way {
    Route route;
    double room_bps = 0;
    Penalty suspicion = 0;    // when it was taken
    Route dared{};            // the suspects on it that the route avoids
    bool has_harmed = false;  // it lost a packet, to neither congestion nor a failed link
    double loss = 0;          // lately
    double busy = 0;          // seconds' worth that it has been given
    int clean_samples = 0;    // in a row
    uint64_t arrived = 0;
    Sample sample{};
  };

  // What a link delivered when it overflowed.
  struct Room {
    double bps;
    Instant seen;
  };

  void reset();
  void hold_against_routers(const Way& way);
  void judge(Instant now, Way& way);
  void drop_ways(const std::function<bool(const Way&)>& is_spoilt);
  Route dared_by(const Route& way) const;
  Avoid heeded(bool is_starving) const;
  bool add_way(const Avoid& heeded);
  double room_left(RouterId from, RouterId to) const;
  double shortfall() const;

  const Topology* topology_;
  RouteTable* table_;
  Chances* chances_;
  Route route_;
  std::vector<Way> ways_;  // the route itself is the first
  std::map<LinkId, Room> rooms_;
  bool is_spread_ = false;
  uint64_t bytes_ = 0;  // these two since `measured_`
  uint64_t packets_ = 0;
  double bps_ = 0;
  double packet_bits_ = 0;
  LossRate recent_;
  Instant measured_;
  Instant last_used_;
  Instant last_heavy_{};
  Instant last_search_{};
  std::optional<Instant> starving_since_;
};

}  // namespace tallymesh::routing
