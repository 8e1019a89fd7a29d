// The operator's signed orders, `avoid` and `clear`: see pb::Order. Any router takes one, and floods it.
//
// They are no verdicts, and no epoch holds them. An `avoid` only makes routes costly. A `clear` has each author lift
// its own verdicts without blame in the usual way, so it cannot touch blame, which has no author.
//
// Of the orders about one router or link only the latest counts. It stays on the disk after its end, so that no older
// one can be played again. But a later `avoid` takes back no `clear`, so the latest of each kind is kept.
//
// An order that is replaced, or that operator.pub no longer lists, is shelved on the disk while it could matter. It
// comes back if the later one is disowned, or the list is mended.
//
// A step of the mesh moves an order's date along, so that it keeps its age: see orders_dates.cc. Its rank is as signed.
#pragma once

#include "control/clock/timekeeper.h"
#include "control/ledger/ledger.h"
#include "control/neighbor/neighbors.h"

namespace tallymesh {

class Orders {
 public:
  struct Order {
    Route subject;  // a router, or the ends of a link with the lower id first
    pb::Order says;
    pb::Signed envelope;
    Instant taken;                  // by this start
    std::optional<MeshTime> began;  // here. It is on the disk too, until the order is seen to end
    bool is_from_disk = false;
    Shift moved{};           // its date. It is on the disk too
    bool has_moved = false;  // though the moves may add up to nothing
    bool is_timed = false;   // this start has seen it begin or end at its date, so that date is by the present clock
    std::map<RouterId, Shift> moved_at;  // what neighbours say, since the last step
    bool is_shortened = false;           // on their word, likewise

    MeshTime issued() const { return MeshTime(says.issued_ms() * 1ms) + moved; }
    MeshTime end() const { return issued() + says.lasts_s() * 1s; }
    // The signer's clock may be ahead, but it signed before the order came here.
    Instant forgives_until(const Clock& clock) const {
      return std::min(clock.instant_of(std::min(issued(), began.value_or(issued()))), taken);
    }
  };
  enum class Refusal { kMalformed, kBadSignature, kDatedAhead, kReplaced, kEnded };

  class Listener {
   public:
    // Once for each order that is new here, unless it is long over.
    virtual void on_order(const Order& order) = 0;
    // At every review, for each `clear` that is held. So no restart can come between the order and its effect.
    virtual void on_cleared(const Route& subject, Instant until, bool is_in_force) = 0;
    virtual void on_avoided(std::vector<Route> subjects) = 0;
    // Nothing bears the time out yet.
    virtual bool is_time_a_guess() const = 0;

   protected:
    ~Listener() = default;
  };

  Orders(const wire::Self& self, const Clock& clock, Counters& counters, link::Neighbors& links,
         verdict::Ledger& ledger, Listener& listener)
      : self_(self), clock_(clock), counters_(counters), links_(links), ledger_(ledger), listener_(listener) {}

  void load(const std::map<std::string, std::string>& stored);
  // From the operator. The same order may be handed over twice.
  std::optional<Refusal> submit(const pb::Signed& envelope);
  // After operator.pub has changed: what it does not admit ends, and what is shelved may come back.
  void check_again();
  // Those that would count, but that operator.pub neither lists nor disowns.
  std::vector<const Order*> left_out() const;
  void open(RouterId neighbor);
  bool owes(RouterId neighbor) const { return owed_.contains(neighbor); }
  Rejection on_message(RouterId from, const pb::Signed& envelope, std::optional<Shift> moved);
  void on_step(link::Step step);
  // Sends what is owed, and follows a step of the clock.
  void poll();
  // Once a second, before the penalty's review. Tells the listener what has begun and ended.
  void review();

  std::vector<const Order*> in_force() const;
  Duration time_left(const Order& order) const;
  // The rank that a new order about the same subject needs, if its date is not enough.
  std::optional<uint64_t> rank_needed_by(const pb::Signed& envelope) const;
  std::vector<pb::Signed> held() const;  // with those that have ended, and keep an earlier one from being played again

  static uint64_t rank_ms(const pb::Order& order) { return std::max(order.issued_ms(), order.rank_ms()); }

  static constexpr Duration kLongestLife = 30 * 24h;
  static constexpr Duration kLargestLead = 1min;  // of the operator's clock over the mesh's

 private:
  using Place = std::pair<Route, pb::Order::Kind>;

  static Place place_of(const Order& order) { return {order.subject, order.says.kind()}; }
  static auto rank_of(const Order& order) {
    return std::tuple(rank_ms(order.says), order.says.issued_ms(), std::string_view(order.envelope.body()));
  }
  static std::optional<Order> read(const pb::Signed& envelope);
  bool is_signed(const Order& order) const;
  // A router that is starting does not know the time.
  bool is_long_over(const Order& order) const {
    const MeshTime last = std::max(order.issued(), MeshTime(rank_ms(order.says) * 1ms));
    return links_.caught_up() && !listener_.is_time_a_guess() && clock_.mesh() >= last + kLongestLife;
  }
  bool is_ahead(const Order& order) const { return order.issued() > clock_.mesh() + kLargestLead; }
  bool is_undatable(const Order& order) const { return order.is_from_disk && listener_.is_time_a_guess(); }
  bool is_replaced(const Order& order) const;
  bool is_of_use(const Order& order) const;
  bool is_in_its_time(const Order& order) const;
  void drop(const Place& place);
  void pass_on(const Order& order, RouterId from);
  std::optional<Refusal> take(Order order, RouterId from);
  void tell_avoided();

  // In orders_dates.cc.
  static void load_dates(Order& order, const std::map<std::string, std::string>& stored);
  void note_beginning_or_end(Order& order);
  void store_beginning(const Order& order);
  void store_move(Order& order);
  void move(Order& order, Shift by);
  bool could_have_moved(const Order& order, Shift moved) const;
  bool are_credible(size_t neighbors) const;
  bool may_take_as_moved(const Order& order, RouterId from, Shift moved);
  void hear_of_move(Order& order, RouterId from, Shift moved);

  // In orders_shelf.cc.
  void load_shelf(const std::map<std::string, std::string>& stored);
  void shelve(const Order& order);
  void take_from_shelf();
  void prune_shelf();
  bool could_matter(const Order& order) const;
  bool is_undecided(const Order& order) const;

  const wire::Self& self_;
  const Clock& clock_;
  Counters& counters_;
  link::Neighbors& links_;
  verdict::Ledger& ledger_;
  Listener& listener_;
  std::map<Place, Order> latest_;
  std::map<Route, std::map<std::string, Order>> shelf_;  // by subject and key on the disk: the oldest first
  // Orders that are dated ahead and would end an `avoid`, with their moves, as each neighbour has sent them.
  std::map<Place, std::map<RouterId, std::pair<std::string, Shift>>> offered_;
  std::set<Place> untold_;
  MeshTime avoided_as_of_ = clock_.mesh();
  MeshTime reviewed_ = clock_.mesh();
  std::map<RouterId, std::set<Place>> owed_;  // by neighbour; none is empty
};

}  // namespace tallymesh
