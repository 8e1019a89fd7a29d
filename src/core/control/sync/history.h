// The one answer to whether a router is up to date: whether it may seal and answer, and vouch for its neighbours.
//
// Its ledger has the mesh's history if the store is proven whole, or once it has levelled with a neighbour that
// vouches. When none does, as after a power cut, their disks and certificates may all be old copies, which no router
// can tell. So a history begins only on the operator's word. model/history.pml checks when that word is safe. A store
// that was whole but for disowned records gets its history back once the routers it reaches are rid of them.
//
// With a history it still does not vouch after an absence (absence.h), and does none of the three while records are
// refused on their way to it (refusals.h).
#pragma once

#include "base/pacing.h"
#include "control/sync/absence.h"
#include "control/sync/mesh_size.h"
#include "control/sync/refusals.h"
#include "manage/event_writer.h"

namespace tallymesh {

class History {
 public:
  History(const wire::Self& self, const Clock& clock, const link::Neighbors& links, verdict::Ledger& ledger,
          verdict::LedgerSync& ledger_sync, routing::Flooding& flooding, const routing::Topology& topology,
          EventWriter& event_writer)
      : self_(self),
        clock_(clock),
        links_(links),
        ledger_(ledger),
        ledger_sync_(ledger_sync),
        topology_(topology),
        event_writer_(event_writer),
        absence_(self, clock, ledger_sync, flooding, topology),
        size_(self, ledger, topology),
        refusals_(self, clock, links, ledger, ledger_sync, flooding, topology, size_) {}

  // After the ledger's.
  void load(const std::map<std::string, std::string>& stored);
  // The store was whole until this start erased what is disowned. So no router that is away has anything that it lost.
  void on_only_forgeries_lost() { lacks_only_forgeries_ = !refusals_.has_note(); }
  void open(RouterId neighbor) { refusals_.open(neighbor); }
  // Its neighbours may have gone on without it.
  void on_absence();
  // For want of the operator's signature.
  void on_refused(RouterId from, const pb::Record& record) { refusals_.on_refused(from, record); }
  std::set<RouterId> convicted_elsewhere() const { return refusals_.convicted_elsewhere(); }
  void set_key_retired(bool is_retired) { refusals_.set_key_retired(is_retired); }
  void hear_neighbors();
  // From when it has caught up with its neighbours.
  void poll();
  // Its memory may have been rolled back.
  void on_restore();

  // The certificate by whose f to judge from now on, if that is not the ledger's.
  const wire::Certificate* review_f();

  bool is_known() const {
    return ledger_.has_history() && !refusals_.may_lack_verdicts() && (!is_f_in_doubt_ || has_run_ || is_resumed_);
  }
  // It has no history and reaches every router, whose records are still on their way.
  bool awaits_last_records() const { return lacks_only_a_voucher() && level_at_ && !has_heard_all(); }
  // It has no history, and has heard every router, or has waited long for the rest.
  bool needs_resume() const { return lacks_only_a_voucher() && !owes_resume_ && (has_heard_all() || has_alarmed_); }
  std::vector<std::string> waits_for() const;
  size_t certified_size() const { return size_.routers(); }

  // `tally resume`: the operator's word that the routers which this one reaches know all that there is to know.
  // `listed` is how many routers the mesh file has, if the operator has that at hand. Returns why not, or nothing.
  std::string resume(bool despite_partition, std::optional<size_t> listed);
  // Every wait that is due to a store that is not whole must end with this. A restore takes it back.
  bool is_resumed() const { return is_resumed_; }

 private:
  bool lacks_only_a_voucher() const { return !ledger_.has_history() && !refusals_.may_lack_verdicts(); }
  std::pair<uint64_t, size_t> revision() const { return {topology_.revision(), ledger_.records().size()}; }
  void survey();
  std::vector<RouterId> awaited(const std::function<bool(RouterId)>& is_here) const;
  void alarm_if_overdue();
  std::string why_unsure_of_majority(std::optional<size_t> listed) const;
  std::string in_words(std::span<const RouterId> routers) const;
  bool is_partition_rid_of_forgeries();
  bool is_linked(RouterId router);
  bool weigh_f(size_t f);
  void set_f_in_doubt(bool is_in_doubt);
  size_t mesh_size() const { return std::max<size_t>(partition_.size() + away_.size(), size_.routers()); }
  bool has_heard_all() const { return level_at_ && clock_.now() >= *level_at_; }
  void forget_survey();
  void catch_up();
  void tell_standing();
  std::vector<RouterId> behind_refusals() const;
  void alarm_of_refusals();

  const wire::Self& self_;
  const Clock& clock_;
  const link::Neighbors& links_;
  verdict::Ledger& ledger_;
  verdict::LedgerSync& ledger_sync_;
  const routing::Topology& topology_;
  EventWriter& event_writer_;
  Absence absence_;
  MeshSize size_;
  Refusals refusals_;
  Ticker size_reviews_{200ms};
  std::optional<Instant> refusal_alarm_at_;
  bool is_resumed_ = false;
  bool lacks_only_forgeries_ = false;
  bool has_run_ = false;      // with its history known, since the start or a restore
  bool owes_resume_ = false;  // until the next poll

  Ticker surveys_{200ms};
  std::optional<std::pair<uint64_t, size_t>> surveyed_;  // the map's revision, and the records, for their pardons
  std::vector<RouterId> partition_;                      // in the order of their ids
  std::vector<RouterId> away_;                           // certified links lead to them, but none that is up
  std::optional<Instant> level_at_;      // while the partition is closed: when all its records will have crossed it
  std::optional<Instant> unrefused_at_;  // when the news of any refusal in the partition will have come
  std::optional<Instant> waiting_since_;
  bool has_alarmed_ = false;

  std::vector<RouterId> linked_;          // certified links lead to them
  std::optional<uint64_t> linked_as_of_;  // so many certificates seen

  bool is_f_in_doubt_ = false;  // no certificate in the map bears out the ledger's
  std::vector<RouterId> uncertified_;
  std::optional<uint64_t> certificates_seen_;  // when that was found
  std::optional<Instant> f_alarm_at_;
};

}  // namespace tallymesh
