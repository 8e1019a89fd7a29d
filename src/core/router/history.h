// Whether a router may speak for the mesh's verdicts, by sealing and by answering. Its ledger has the mesh's history
// if the store is proven whole, or once it has levelled with a neighbour that has one. When no router has, as after a
// power cut, any of those that are away may hold what the rest have lost. So the history begins anew only when nobody
// is left to ask, or on the operator's word. model/history.pml checks this rule.
#pragma once

#include <set>

#include "base/pacing.h"
#include "router/journal.h"
#include "verdict/ledger_sync.h"

namespace tallymesh {

class History {
 public:
  History(const wire::Self& self, const Clock& clock, verdict::Ledger& ledger, verdict::LedgerSync& ledger_sync,
          const routing::Topology& topology, Journal& journal)
      : self_(self),
        clock_(clock),
        ledger_(ledger),
        ledger_sync_(ledger_sync),
        topology_(topology),
        journal_(journal) {}

  void set_requires_ntp(bool requires_ntp) { requires_ntp_ = requires_ntp; }
  // After the ledger's.
  void load(const std::map<std::string, std::string>& stored);
  // From when it has caught up with its neighbours.
  void poll();
  // Its memory may have been rolled back.
  void on_restore();

  // The certificate by whose f to judge from now on, if that is not the ledger's.
  const wire::Certificate* review_f();

  bool is_known() const { return ledger_.has_history() && (!is_f_in_doubt_ || has_run_ || is_resumed_); }
  // Nobody is left to ask, and it only waits for their records to arrive.
  bool is_imminent() const { return !ledger_.has_history() && obstacle_ == Obstacle::kNone && level_at_; }
  // Of the routers that it waits for, as many as are worth showing.
  std::vector<std::string> waits_for() const;

  // `tally resume`: the operator's word that the routers which this one reaches know all that there is to know.
  // Returns why not, or nothing.
  std::string resume(bool despite_partition);
  // Every wait that is due to a store that is not whole must end with this. A restore takes it back.
  bool is_resumed() const { return is_resumed_; }

 private:
  // To beginning a history by itself.
  enum class Obstacle : uint8_t { kNone, kRoutersAway, kTooFew, kEmptyDisk, kClock };

  std::pair<uint64_t, size_t> revision() const { return {topology_.revision(), ledger_.records().size()}; }
  void survey();
  std::vector<RouterId> awaited(const std::function<bool(RouterId)>& is_here) const;
  Obstacle find_obstacle() const;
  void alarm_if_overdue();
  std::string alarm_for(Obstacle obstacle) const;
  std::string in_words(std::span<const RouterId> routers) const;
  bool weigh_f(size_t f);
  void set_f_in_doubt(bool is_in_doubt);
  void weigh_absence();
  void set_was_absent(bool was_absent);

  const wire::Self& self_;
  const Clock& clock_;
  verdict::Ledger& ledger_;
  verdict::LedgerSync& ledger_sync_;
  const routing::Topology& topology_;
  Journal& journal_;
  bool requires_ntp_ = true;
  bool is_resumed_ = false;
  bool has_run_ = false;     // with its history known, since the start or a restore
  bool was_absent_ = false;  // its store is whole, but it has been stopped for long and has yet to rejoin the mesh

  Ticker surveys_{200ms};
  std::optional<std::pair<uint64_t, size_t>> surveyed_;  // the map's revision, and the records, for their pardons
  size_t joined_ = 0;                                    // the size of its island
  std::vector<RouterId> away_;                           // certified links lead to them, but none that is up
  std::optional<Instant> level_at_;  // while the island is closed: when all its records will have crossed it
  Obstacle obstacle_ = Obstacle::kNone;
  std::optional<Instant> waiting_since_;
  std::set<Obstacle> alarmed_;

  bool is_f_in_doubt_ = false;  // no certificate in the map bears out the ledger's
  std::vector<RouterId> uncertified_;
  std::optional<uint64_t> certificates_seen_;  // when that was found
  std::optional<Instant> f_alarm_at_;
};

}  // namespace tallymesh
