// Signs this router's advertisement, and spreads everyone's. Advertisements are small and pushed; certificates are
// large and seldom change, so they are fetched from one neighbour when an advertisement needs them.
// In bulk, advertisements are pushed only on feeds, and offered on the other links: see neighbor/feeds.h.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/hash_map.h"
#include "control/flood/offers.h"
#include "control/ledger/excluded_set.h"
#include "control/neighbor/neighbors.h"
#include "control/routing/topology.h"
#include "wire/roster.h"

namespace tallymesh::routing {

class Flooding final : link::Offers::Owner {
 public:
  Flooding(const wire::Self& self, const Clock& clock, Counters& counters, link::Neighbors& links, Topology& topology,
           const verdict::ExcludedSet& excluded);

  void set_roster(std::shared_ptr<const wire::Roster> roster) { roster_ = std::move(roster); }
  // Only a Stage does.
  void set_edit(std::function<void(pb::Advertisement&)> edit) { edit_ = std::move(edit); }
  // Such a neighbour is sent no advertisement yet, or the certificates that it asks for would go ahead of verdicts.
  void set_is_held_back(std::function<bool(RouterId)> test) { is_held_back_ = std::move(test); }
  // And such a one holds back from this router.
  void set_is_kept_waiting(std::function<bool(RouterId)> test) { is_kept_waiting_ = std::move(test); }
  // Starts afresh with this neighbour, and adds our advertisements to the inventory for it.
  void open(RouterId neighbor, pb::Inventory& inventory);
  Rejection on_inventory(RouterId from, const pb::Inventory& inventory);
  Rejection on_advertisement(RouterId from, const pb::Signed& envelope);
  Rejection on_offers(RouterId from, const pb::Offers& offers) { return offers_.on_message(from, offers); }
  Rejection on_certificate_request(RouterId from, uint32_t router);
  Rejection on_certificate(RouterId from, const pb::Signed& envelope);

  // Some advertisement of this neighbour's is not yet in the map: it has only listed it, or we lack its certificate.
  bool has_offers_from(RouterId neighbor) const;

  // A later certificate of this router's key, under which it has advertised before. Nothing that it signs under its
  // present one can outbid that.
  std::shared_ptr<const wire::Certificate> take_forgotten_certificate() { return std::exchange(forgotten_, nullptr); }

  // Bad news goes out at once; good news waits a little for more. Amid long stalls a lost link waits too.
  enum class News { kBad, kLostLink, kGood };
  void readvertise(News news);
  void set_drained(bool drained);
  void set_drained_links(std::set<RouterId> neighbors);
  // As in pb::Advertisement.
  void set_kept_drains(uint64_t version, bool drain_lasts);
  // For each advertisement of a neighbour's living key that has a drains_version.
  using OnDrains = std::function<void(const wire::Certificate&, uint64_t version, const pb::Signed& advertisement)>;
  void set_on_neighbors_drains(OnDrains call) { on_neighbors_drains_ = std::move(call); }
  // Not without a device. Nor if the certificate in its own files has no prefixes, though a later one may.
  void set_can_deliver(bool can_deliver);
  void set_observes_only(bool does) {
    if (std::exchange(observes_only_, does) != does) readvertise(does ? News::kGood : News::kBad);
  }
  void set_dissent(std::optional<Dissent> dissent);
  // As in pb::Advertisement. The first waits for the next one that is due anyway.
  void set_was_absent(bool was_absent) { was_absent_ = was_absent; }
  void set_refused(std::set<RouterId> neighbors, bool may_have_old_key);
  // When operator.pub has been read again.
  void on_operator_key();
  void set_backlogs(const std::vector<Backlog>& backlogs) {
    if (std::exchange(backlogs_, backlogs) != backlogs) readvertise(News::kGood);
  }
  // A neighbour has said so while this router was starting.
  void on_mesh_running() { is_mesh_running_ = true; }
  // Advertises every link as down while it still works, so that traffic is gone before it is.
  void set_leaving(bool is_leaving);
  bool drained() const { return drained_; }
  // As in pb::Advertisement.
  struct Call {
    uint64_t number = 0;
    std::string missing;
  };
  // Advertises this call, or none if its number is 0.
  void call_conviction_poll(Call call);
  // The calls that routers advertise, this one included.
  const std::map<RouterId, Call>& conviction_polls() const { return conviction_polls_; }

  void poll();

 private:
  // Only the latest advertisement of each router is ever owed, so no origin can crowd out another.
  struct Peer {
    std::deque<RouterId> order;
    std::vector<bool> owed;
    std::set<RouterId> asked_for;  // certificates for which the stream had no room
    std::vector<bool> may_ask;     // for a certificate, once for each advertisement that it was sent
    size_t waiting = 0;            // its advertisements that lack a certificate
    bool only_lists = false;       // it was no feeder when the session opened, so it sends nothing for our inventory
  };
  struct Offer {
    RouterId from;
    uint32_t serial;
    pb::Signed advertisement;
    std::optional<Instant> asked;
  };

  link::Offers::Item item_of(RouterId author) const override;
  void on_requested(RouterId neighbor, RouterId author) override { owe(peers_[neighbor], author); }
  bool keeps_waiting(RouterId neighbor) const override { return is_kept_waiting_(neighbor); }
  pb::Offers& offers_in(pb::Control& message) const override { return *message.mutable_advertisement_offers(); }

  std::optional<Reject> accept(RouterId from, std::shared_ptr<const wire::Certificate> certificate,
                               const pb::Signed& envelope);
  bool take_storm_shares(RouterId author, std::span<const Edge> before);
  void redeem(const Offer& offer, std::shared_ptr<const wire::Certificate> certificate);
  Rejection want_certificate(RouterId from, RouterId router, uint32_t serial, const pb::Signed& advertisement);
  void ask(RouterId router, Offer& offer);
  bool send_certificate(RouterId to, RouterId router);
  void chase_certificates();
  void forget_unknown();
  void forget_full_budgets();
  void note_conviction_poll(RouterId router, Call call);
  bool may_advertise(const link::Neighbor& link) const;
  void advertise();
  void release();
  void owe(Peer& peer, RouterId router);
  Duration slowest_link() const;
  void watch_delays();
  Duration spacing_amid_stalls() const;
  void add_backlogs(pb::Advertisement& says) const;
  void serve_all();
  void serve(RouterId neighbor, Peer& peer);

  const wire::Self& self_;
  const Clock& clock_;
  Counters& counters_;
  link::Neighbors& links_;
  Topology& topology_;
  const verdict::ExcludedSet& excluded_;

  std::shared_ptr<const wire::Roster> roster_;
  std::function<void(pb::Advertisement&)> edit_;
  std::function<bool(RouterId)> is_held_back_ = [](RouterId) { return false; };
  std::function<bool(RouterId)> is_kept_waiting_ = [](RouterId) { return false; };
  std::map<RouterId, Peer> peers_;
  link::Offers offers_{clock_, counters_, links_, *this, 200ms};
  bool any_owed_ = false;
  std::map<RouterId, std::vector<Offer>> wanted_;
  Ticker chases_{100ms};
  std::map<RouterId, RouterId> fresh_;  // router, and the neighbour that has its advertisement already
  std::set<RouterId> pressing_;         // those of them that say more than that links have come up
  TokenBucket good_news_{limits::kAdvertisementsPerSecond, limits::kManyLinks};  // that goes to everyone all the same
  TokenBucket bad_news_{limits::kStormWork, 4 * limits::kStormWork};  // likewise: the loss of a hub, but not of a site
  std::map<RouterId, Call> conviction_polls_;
  HashMap<RouterId, TokenBucket> relays_;
  HashMap<RouterId, TokenBucket> storm_shares_;
  Ticker sweeps_{2s};

  std::shared_ptr<const wire::Certificate> forgotten_;

  // Routers that neighbours listed while this one was starting, and whose certificates it lacks. It would refuse routes
  // that hold them, so it advertises itself as drained. But not for long, as a faulty neighbour can list anyone.
  std::set<RouterId> unknown_;
  Instant unknown_until_{};
  bool is_mesh_running_ =
      false;  // in a new one all lack certificates, and to shun the slowest would only distort routes

  std::set<RouterId> drained_links_;
  int links_in_doubt_ = 0;  // that were last advertised as drained for that
  std::set<RouterId> refused_;
  std::vector<Backlog> backlogs_;
  bool was_absent_ = false;
  bool may_have_old_key_ = false;
  std::optional<Dissent> dissent_;
  Ticker dissents_{limits::kPartitionPatience};
  bool drained_ = false;
  bool observes_only_ = false;
  uint64_t drains_version_ = 0;
  bool drain_lasts_ = false;
  OnDrains on_neighbors_drains_;
  bool can_deliver_ = false;
  bool is_leaving_ = false;
  bool is_unheard_ = false;    // nothing has been advertised to others since the boot
  bool is_returning_ = false;  // and they still hold what an earlier boot said
  bool is_urgent_ = false;     // it has bad news to tell
  uint64_t sequence_ = 0;
  Instant advertise_at_ = Instant::max();
  Instant advertised_{};
  Instant as_advertised_at_{};  // when its links were last about that quick
  Instant good_news_at_{};
  Duration spacing_{};
};

}  // namespace tallymesh::routing
