// Which of an ingress's traffic is protected in queues: a customer that a trace found harmed, and a customer or a flow
// that keeps losing packets, unless the rest of its route shows that this is common. Common loss is claimed too if all
// that traffic has no other way, and would fit within its guaranteed rate. A congestion mark counts as a loss.
//
// That is also a test. A burst makes a correct queue single out its sender, but seldom once that is protected.
#pragma once

#include <functional>

#include "base/clock.h"
#include "base/hash_map.h"
#include "base/prefetch.h"
#include "boundary/routes.h"

namespace tallymesh::steer {

class Claims {
 public:
  // Whether what goes to the route's egress has no way round the router at that position, and fits within its
  // guaranteed rate.
  using Fits = std::function<bool(const Route&, size_t position)>;
  using Whose = boundary::Whose;
  // Of the router at that position, whose queue goes on dropping a victim's packets.
  struct Doubt {
    size_t position;
    Whose victim;
    double loss = 0;          // the share of the route's packets that it dropped meanwhile
    bool is_glaring = false;  // it spared the packets beside the victim's
    bool is_shared = false;   // it dropped those too
  };

  Claims(const Clock& clock, Fits fits) : clock_(clock), fits_(std::move(fits)) {}

  // Returns a doubt if a queue goes on dropping a victim's protected packets.
  std::optional<Doubt> on_outcomes(const Route& route, std::span<const count::Outcome> outcomes);
  void prefetch_outcomes(const Route& route) const { losses_.prefetch(route); }
  void on_suspicion(const Route& route);
  void forget_old();

  // The listener hears of each egress whose claims change.
  void set_on_change(std::function<void(RouterId egress)> listener) { on_change_ = std::move(listener); }
  std::vector<boundary::SetRoutes::Claim> all_for(RouterId egress) const;
  // For packets that have been sent. When there is no room for another claim, the one that has been idle longest gives
  // way.
  bool covers(RouterId egress, CustomerId customer, uint32_t flow);
  // Whether a trace has found that customer, or any, harmed. Full links make claims too, and in a long overload
  // thousands.
  bool has_rescued(RouterId egress, std::optional<CustomerId> customer = {}) const;
  // The line of the rescued has lately overflowed, as it does when one of them surges. All egresses share it.
  Instant rescued_crowded_until() const { return crowded_until_; }
  // For the operator: visit(egress, customer, flow or nothing, until).
  template <typename Visit>
  void for_each(Visit visit) const {
    for (const auto& [egress, claims] : claims_.in_order()) {
      for (const Claim& claim : claims) visit(egress, claim.whose.customer, claim.whose.flow, claim.until);
    }
  }

 private:
  struct Claim {
    Whose whose;
    Instant until;
    Instant used;
    Instant rescued_until;
  };
  struct Count {
    double sent = 0;
    double lost = 0;
  };
  // From one loss, for as long as the losses stay above kClaimedLoss of the packets (Page's CUSUM).
  struct Watch {
    Whose whose;
    bool is_protected;
    uint8_t dropped_at;  // as in count::Outcome
    Instant began;
    wire::HeaderTime last_loss;
    size_t occasions = 1;
    Count own{};
    Count others{};
    double ordinary = 0;  // of the others' packets
    bool is_unexplained = false;

    // Protected packets are watched at each queue by itself, since one is then to be left.
    bool is_for(const count::Outcome& loss) const { return !is_protected || loss.dropped_at == dropped_at; }
  };
  struct Losses {
    std::vector<Watch> watches;  // the heavy hitters among the route's lost packets
    Instant last_loss{};
    bool is_suspected = false;
  };

  static void watch(Losses& losses, Whose whose, const count::Outcome& loss);
  std::optional<Doubt> judge(const Route& route, Losses& losses);
  bool is_shared_without_need(const Route& route, const Losses& losses, const Watch& watch) const;
  static bool waits_behind_a_surge(const Watch& watch);
  void end(RouterId egress, CustomerId customer);
  void add(RouterId egress, Whose whose, bool is_harmed);

  const Clock& clock_;
  Fits fits_;
  std::function<void(RouterId)> on_change_ = [](RouterId) {};
  HashMap<Route, Losses> losses_;
  HashMap<RouterId, std::vector<Claim>> claims_;  // by egress, the oldest first
  Instant crowded_until_ = Instant::never();
};

}  // namespace tallymesh::steer
