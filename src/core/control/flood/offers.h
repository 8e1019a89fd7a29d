// The lazy half of thin flooding (feeds.h), for news of which each router signs one item in ever newer versions. On a
// link that is no feed an item is only offered, in a tenth of its bytes, and sent if the neighbour asks for it.
//
// An offer waits for one or two turns, in which the feeds nearly always make it needless. What is still lacking then is
// asked of one neighbour, and a turn later of all that have offered it. So a false offer costs one turn.
// A turn is left out while news still pours in: what is lacking then mostly waits in this router's own inbox.
#pragma once

#include <compare>
#include <map>

#include "base/router_set.h"
#include "control/neighbor/neighbors.h"

namespace tallymesh::link {

class Offers {
 public:
  using Version = std::pair<uint32_t, uint64_t>;
  struct Item {
    Version version{};
    Bytes body;               // to tell apart two items of one version. Empty if either will do
    bool is_pending = false;  // another has come, and cannot be checked yet
  };

  class Owner {
   public:
    // The newest of that author's that this router holds.
    virtual Item item_of(RouterId author) const = 0;
    virtual void on_requested(RouterId neighbor, RouterId author) = 0;
    // The neighbour sends nothing for now, at this router's wish. Asked meanwhile, all such would send all afterwards.
    virtual bool keeps_waiting(RouterId /*neighbor*/) const { return false; }
    // Its own kind of message.
    virtual pb::Offers& offers_in(pb::Control& message) const = 0;

   protected:
    ~Owner() = default;
  };

  Offers(const Clock& clock, Counters& counters, Neighbors& links, Owner& owner, Duration turn)
      : clock_(clock), counters_(counters), links_(links), owner_(owner), control_queue_(turn) {}

  void open(RouterId neighbor) { peers_.erase(neighbor); }
  void offer(RouterId neighbor, RouterId author);
  // The neighbour has that item, or is being sent it.
  void cancel(RouterId neighbor, RouterId author);

  // An inventory serves as an offer of all that it lists: ours, and the neighbour's.
  void on_listed(RouterId neighbor, RouterId author);
  Rejection on_listed_by(RouterId neighbor, RouterId author, Version version);
  // Something in its inventory is still to come. But not for long, as a liar can list anything.
  bool awaits_listed(RouterId neighbor) const;

  Rejection on_message(RouterId from, const pb::Offers& offers);
  // An item has come. It `was_news` if it was checked and taken.
  void on_item(RouterId from, RouterId author, bool was_news);
  void poll();

 private:
  using Digest = std::array<uint8_t, 16>;
  struct Lack {
    Version version;
    bool is_rival = false;
    bool is_listed = false;
    bool is_asked = false;
    uint8_t turns = 0;  // since it was first offered, and then since it was asked for
  };
  struct Peer {
    RouterSet to_offer;
    RouterSet queued;                   // in one of the next two, though it may have been cancelled
    std::deque<RouterId> ripe;          // to be offered at the next turn,
    std::vector<RouterId> unripe;       // and at the one after
    RouterSet may_request;              // once for each offer
    std::map<RouterId, Lack> lacks;     // what it has offered, and this router did not have
    RouterSet grouped;                  // a digest has stood for their offers
    RouterSet to_spell;                 // those of them that are queued again, as it differed
    std::map<uint16_t, Digest> groups;  // that it has offered since the last turn
  };

  static bool has_work(const Peer& peer);
  Rejection on_offer(Peer& peer, RouterId author, Lack offered);
  bool is_lacking(RouterId author, const Lack& lack) const;
  void take_turn(RouterId neighbor, Peer& peer, std::set<RouterId>& asked);
  void put_offers(Peer& peer, pb::Offers& out);
  std::vector<RouterId> choose_requests(RouterId neighbor, Peer& peer, std::set<RouterId>& asked) const;

  const Digest& digest_of(uint16_t group);
  void offer_groups(RouterId neighbor, Peer& peer);
  void compare_groups(RouterId neighbor, Peer& peer);
  // False if they are malformed.
  static bool on_groups(Peer& peer, const pb::Offers& offers);

  const Clock& clock_;
  Counters& counters_;
  Neighbors& links_;
  Owner& owner_;
  Ticker control_queue_;
  bool may_have_work_ = false;  // at a turn. In a mesh at rest there is none
  std::map<RouterId, Peer> peers_;
  std::map<uint16_t, Digest> digests_;  // within one turn
  RouterSet lacked_;                    // at least the authors in any neighbour's `lacks`
  RouterSet renewed_;                   // authors, since the last turn, until they are many
};

}  // namespace tallymesh::link
