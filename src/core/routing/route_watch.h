// The backstop for every excuse. It sums each customer's loss on each route, whatever the cause and whoever signed
// for it, and moves the customer once that nears 2%.
//
// It is also how load leaves a congested link. A detour is longer, so it adds load, and ingresses that all flee at
// once bring the mesh down. So a move is a trial: small, only toward links that look much better, and taken back
// unless it proves so.
#pragma once

#include "base/hash_map.h"
#include "crypto/keys.h"
#include "routing/balancer.h"
#include "routing/spillways.h"

namespace tallymesh::routing {

class RouteWatch {
 public:
  RouteWatch(const Clock& clock, crypto::Random& random, RouteTable& table)
      : clock_(clock), random_(random), table_(table), spillways_(clock, table.topology(), table) {}

  // The outcomes are of one run, so all of new flows or all of ongoing ones.
  void observe(const Route& route, std::span<const Outcome> outcomes);
  // That many packets of new flows were sent by a swamped link, from route[hop].
  void on_swamped(const Route& route, size_t hop, size_t packets) {
    if (hop + 1 < route.size()) links_[0].on_swamped(clock_.now(), link_between(route[hop], route[hop + 1]), packets);
  }
  void poll();
  Balancer& balancer() { return balancer_; }
  Spillways& spillways() { return spillways_; }

  bool is_congested(LinkId link) const;
  bool is_congested(const Route& route) const;

 private:
  // Opened by the first loss on a route: one for each customer, and one for all.
  struct Account {
    LossRate loss;
    float lost_to_congestion = 0;
    float ongoing_lost = 0;
    uint64_t droppers = 0;  // a bit for each position on the route
    uint32_t lost_in_a_row = 0;
    Instant last_occasion{};
    Instant next_try{};
    uint8_t occasions = 0;
    Instant last_other_loss{};
    uint8_t other_occasions = 0;  // of loss that is not congestion
    uint8_t failed_tries = 0;
    uint8_t quarters = 0;  // a bit for each one that has lost a packet

    void fade(Instant now) {
      const float factor = loss.fade(now);
      lost_to_congestion *= factor;
      ongoing_lost *= factor;
    }
    bool is_ongoing() const { return 2 * ongoing_lost > loss.lost; }
    // One crash on the way loses a great deal, once, and is no reason to leave the route afterwards.
    bool has_other_loss() const { return other_occasions >= limits::kOccasionsToAct; }
    bool is_congestion() const { return !has_other_loss() || 2 * lost_to_congestion > loss.lost; }
    // A fair queue, however full, lets some through.
    bool is_hopeless() const { return lost_in_a_row >= 100 && rate() > 0.5; }
    double rate() const { return has_other_loss() ? loss.rate() : lost_to_congestion / loss.sent; }
  };
  // Why one customer's flows to one egress are not on the usual route.
  struct Detour {
    std::map<RouterId, double> droppers;  // and the rate that the customer lost there
    double tolerated = 0;                 // a detour that loses more is no better
    Instant until{};
  };
  struct Candidate {
    float lost;
    Route route;
    CustomerId customer;
  };

  void enter(const Route& route, CustomerId customer, const Outcome& outcome, Account& account);
  bool is_mostly_one_customers(const Candidate& everyone);
  bool is_picked_on(const Route& route, const Account& account);
  bool consider(const Candidate& candidate, Account& account);
  std::vector<Quarter> quarters_on(const Candidate& candidate, const Account& account);
  Route find_better(const Route& route, const Account& account, Detour& detour);
  void relieve(const Spillways::Relief& relief);
  void pause(Account& account, bool failed);
  void forget();

  const Clock& clock_;
  crypto::Random& random_;
  RouteTable& table_;
  Spillways spillways_;
  HashMap<Route, HashMap<CustomerId, Account>> routes_;
  size_t accounts_ = 0;
  std::map<std::pair<RouterId, CustomerId>, Detour> detours_;  // by egress and customer
  // Of new flows, and of ongoing ones: a link that turns many of the first away may still have room for the second.
  std::array<LinkLosses, 2> links_;
  Balancer balancer_{clock_, random_, table_, links_[0]};
  LossRate all_;
  double movable_ = 0;  // packets, in the measure of LossRate::sent, that congestion may displace now
  std::vector<Candidate> candidates_;
  Ticker moves_{250ms};
  Ticker sweeps_{2s};
};

}  // namespace tallymesh::routing
