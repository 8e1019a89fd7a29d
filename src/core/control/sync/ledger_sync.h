// Spreads durable records to neighbours, and tells a link when its two ends hold the same ledger.
#pragma once

#include <set>

#include "control/ledger/ledger.h"
#include "control/ledger/record_pieces.h"
#include "control/neighbor/neighbors.h"

namespace tallymesh::verdict {

class LedgerSync {
 public:
  // Called as a new record first goes onto a link.
  using OnAnnounced = std::function<void(const std::string& id)>;

  LedgerSync(Ledger& ledger, link::Neighbors& links, const Clock& clock, Counters& counters, OnAnnounced on_announced)
      : ledger_(ledger), links_(links), clock_(clock), counters_(counters), on_announced_(std::move(on_announced)) {}

  // For a record that is sent whole: another form of it, if a neighbour might not believe the stored one.
  using Renew = std::function<std::optional<pb::Record>(const Record&)>;
  void set_renew(Renew renew) { renew_ = std::move(renew); }
  // Whether something else must reach that neighbour before the end mark, after which it may run.
  void set_owes_more(std::function<bool(RouterId)> owes_more) { owes_more_ = std::move(owes_more); }
  // Starts afresh with this neighbour, and adds our records to the inventory for it.
  void open(RouterId neighbor, pb::Inventory& inventory);
  // False if the session has had one: each costs us all that we know.
  bool on_inventory(RouterId from, const pb::Inventory& inventory);
  void on_ledger_sent(RouterId from, pb::Control::Standing standing);
  // As in pb::Control.
  Rejection on_backlog(RouterId from);
  Rejection on_record_list(RouterId from, const pb::Inventory& list);
  // With its backlog, while another sends its own. Then it is not slow by its own fault.
  bool keeps_a_neighbor_waiting() const;
  bool keeps_waiting(RouterId neighbor) const { return peers_.contains(neighbor) && peers_.at(neighbor).owes_list; }
  // Its own backlog, until that neighbour asks for it.
  bool holds_back_from(RouterId neighbor) const;
  // Neighbours hear of it behind all the records that are here by now.
  void set_standing(pb::Control::Standing standing);
  // By its latest word in its latest session, once all that came before that word is durable here.
  pb::Control::Standing standing_of(RouterId neighbor) const;
  // No neighbour vouches until it has said so again.
  void ask_for_fresh_words();
  // Of mesh time.
  void on_step();
  Rejection on_spent(const pb::Spent& spent);
  // An abridged record is completed in place, so that the sender pays for what it made us read.
  Rejection on_record(RouterId from, pb::Control& message);
  Rejection on_record_request(RouterId from, const std::string& key);

  // Blame may have been refused, at either end of a link, for a finding that no longer follows.
  void on_new_f();
  // New blame never waits, since this router will soon refuse packets for it. The ledger bounds how much there is.
  void announce(const Record& record, RouterId from, bool is_new_blame = false);
  // A slow disk makes a correct author late. No delay makes it sign too often.
  enum class Fault : uint8_t { kNone, kLate, kTooOften };
  // After announce(). Whether the author is a neighbour whose declarations keep coming so, although its link is up.
  Fault fault_shown_by(const Record& record);
  // Before any word that this neighbour has been sent all that is here.
  void owe_what_was_offered(RouterId neighbor);
  bool owes(RouterId neighbor) const { return peers_.contains(neighbor) && !peers_.at(neighbor).owed.empty(); }
  // Whether it has lately given a slot no rest, so that it may hand in no declaration of its own. Never for lateness.
  bool distrusts(RouterId neighbor) const;
  // Since the last poll, which it should not have to wait for.
  bool has_new_blame() const { return has_new_blame_; }
  void poll();

 private:
  static constexpr Duration kChorePeriod = 50ms;
  static constexpr size_t kLongestKey = 2 * limits::kLongestReason;
  static constexpr double kRelaysPerSecond = static_cast<double>(limits::kSlots) / limits::kSlotRest +
                                             static_cast<double>(limits::kComplaintSlots) / limits::kComplaintLife;
  static constexpr double kRelaysAtOnce = limits::kSlots + limits::kComplaintSlots;

  enum class Form : uint8_t { kOffer, kAbridged, kWhole };
  // Of this router with a large backlog, at a neighbour that is starting.
  enum class Turn : uint8_t { kMayAsk, kWaiting, kGoesAhead };
  struct FirstFetch {
    RouterId from;
    Instant until;
  };
  struct Offer {
    Instant came;
    Epoch epoch;
  };
  // For one session. All that is known of a neighbour's ledger belongs here, as it may return with another disk.
  struct Peer {
    std::map<std::string, Form> owed;       // by key: a record that changes while it waits is sent once
    std::map<uint64_t, Instant> requested;  // each is not sent again until then, unless it is offered again
    std::set<std::string> offered;          // keys: to it, and not sent since
    std::set<std::string> declined;         // keys of its blame, which other blame made needless here
    std::map<std::string, Offer> offers;    // its own, while another neighbour is being asked
    std::map<std::string, Epoch> has;       // of the records on their way to our disk, with its own epoch for each
    std::set<uint64_t> awaited;             // in its inventory, under that salt, and not here yet
    uint64_t salt = 0;
    bool has_sent_inventory = false;
    Turn turn = Turn::kGoesAhead;
    bool has_told_backlog = false;
    bool owes_list = false;
    bool owes_spent = true;
    bool owes_end_mark = false;
    std::optional<pb::Control::Standing> word;
    pb::Control::Standing standing = pb::Control::NO_HISTORY;
    std::optional<uint64_t> level_at;  // the ticket that makes all of its ledger durable here
    RecordPieces pieces;

    bool is_owed_records() const { return !owed.empty() || pieces.has_next(); }
  };
  // Of one source. No correct router runs out of `relays`, unless its past comes all at once.
  struct Backlog {
    TokenBucket relays{kRelaysPerSecond, kRelaysAtOnce};
    TokenBucket fetched{kRelaysPerSecond, limits::kBranches* kRelaysAtOnce};  // all that a neighbour can hold of it
    std::map<uint32_t, TokenBucket> link_slots;  // each has relays of its own, as an author may have any number
    std::set<std::string> held;                  // keys
    size_t overflow_reports = 0;  // chores in which it has lately had no relay left, and could not be held back
    Instant spent_at{};           // when it last had none
    Instant since{};              // when the oldest of them came
  };
  struct Conduct {
    TokenBucket lapses{1 / seconds(limits::kLapseSpacing), 2};  // a stall can cause one
    TokenBucket own_records{kRelaysPerSecond, kRelaysAtOnce};   // that it has handed in itself, as news
    Epoch last_lapse = 0;
    std::optional<Instant> distrusted_until;
    std::set<std::string> put_off;  // keys, to ask for again
  };
  struct Abridged {
    pb::Control message;
    uint64_t hash = 0;
  };

  static uint64_t hash_of(const Record& record, uint64_t salt = 0);
  void list_records(pb::Inventory& list) const;
  void hold_back_if_large(RouterId neighbor, Peer& peer);
  bool is_first_fetch_on() const;
  void tell_list(RouterId neighbor, Peer& peer);
  const Abridged& abridge(const Record& record);
  Rejection on_piece(RouterId from, pb::Record& message);
  void offer_blame_again();
  Rejection decline(RouterId from, const std::string& key);
  void note_holder(RouterId neighbor, const std::string& key, std::optional<Epoch> epoch);
  bool take_relay(const Record& record, RouterId from, Backlog& backlog);
  void owe_to_all(const Record& record, const std::set<RouterId>& except = {});
  void release(const Source& source, Backlog& backlog);
  void request(RouterId neighbor, const std::string& key);
  Form form_for(RouterId neighbor, const Record& record) const;
  void send_offer(RouterId neighbor, const Record& record);
  Rejection on_offer(RouterId from, const std::string& key, Offer offer);
  void take_up_offers();
  bool can_judge(RouterId author) const;
  bool put_off(RouterId from, const Record& record);
  void offer_again_if_early(const Record& record);
  void tell_standing(RouterId neighbor, Peer& peer);
  void tell_spent(RouterId neighbor, Peer& peer);
  void serve(link::Neighbor& link, Peer& peer);

  Ledger& ledger_;
  link::Neighbors& links_;
  const Clock& clock_;
  Counters& counters_;
  OnAnnounced on_announced_;
  Renew renew_;
  std::function<bool(RouterId)> owes_more_ = [](RouterId) { return false; };
  std::set<std::string> unannounced_;  // keys
  std::map<RouterId, Peer> peers_;
  std::optional<FirstFetch> first_fetch_;     // once in a boot
  std::set<std::string> late_;                // the records on their way to the disk that were late when they came
  std::set<std::string> fetched_;             // and those that answered our inventory
  std::map<std::string, Abridged> abridged_;  // by key, within one poll
  std::map<std::string, Instant> asked_;      // keys that were offered
  std::map<Source, Backlog> backlogs_;
  std::map<RouterId, Conduct> conduct_;  // of neighbours
  std::set<std::pair<Epoch, std::string>> resends_;
  Instant judges_from_ = clock_.now();  // records that cross a step are late by no fault of their authors
  Ticker chores_{kChorePeriod};
  bool any_owed_ = false;
  bool has_new_blame_ = false;
  pb::Control::Standing standing_ = pb::Control::NO_HISTORY;
};

}  // namespace tallymesh::verdict
