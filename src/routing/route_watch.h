// The backstop for every excuse. It sums each customer's loss on each route, whatever the cause and whoever signed
// for it, and moves the customer once that nears 2%. It is also how load leaves a congested link, so it is damped.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "crypto/keys.h"
#include "routing/route_table.h"

namespace tallymesh::routing {

// What became of one packet.
struct Outcome {
  enum class Fate : uint8_t { kArrived, kCongestion, kLost };
  CustomerId customer;
  Quarter quarter;
  Fate fate;
  uint8_t dropped_at;  // for kCongestion: the position on the route
};

class RouteWatch {
 public:
  RouteWatch(const Clock& clock, crypto::Random& random, RouteTable& table)
      : clock_(clock), random_(random), table_(table) {}

  void observe(const Route& route, std::span<const Outcome> outcomes);
  void poll();

  bool is_hot(LinkId link) const { return hot_.contains(link); }

 private:
  // Opened by a customer's first loss on a route. Counts fade with limits::kWatchHalfLife.
  struct Account {
    float sent = 0;
    float lost = 0;
    float lost_to_congestion = 0;
    uint64_t droppers = 0;  // a bit for each position on the route
    Instant faded{};
    Instant last_loss{};
    Instant next_try{};
    uint8_t occasions = 0;
    uint8_t failed_tries = 0;
    uint8_t quarters = 0;  // a bit for each one seen
  };
  using Accounts = absl::flat_hash_map<CustomerId, Account>;
  struct Candidate {
    float lost;
    Route route;
    CustomerId customer;
  };

  void fade(Account& account) const;
  void charge(const Route& route, const Outcome& outcome, Account& account);
  void try_move(const Candidate& candidate, Account& account);
  void forget();

  const Clock& clock_;
  crypto::Random& random_;
  RouteTable& table_;
  absl::flat_hash_map<Route, Accounts> routes_;
  size_t accounts_ = 0;
  std::map<LinkId, Instant> hot_;  // and when it last overflowed
  std::vector<Candidate> candidates_;
  Ticker moves_{200ms};
  Ticker sweeps_{2s};
};

}  // namespace tallymesh::routing
