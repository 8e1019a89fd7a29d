// When each verdict began and ended at this router, for the operator. A date is stored once, by the mesh's time of that
// moment, and neither a restart nor a step of the clock changes it.
//
// A verdict has the date of its record, and blame ends at the date of its pardon. The ledger keeps both for ever. This
// stores only what no record keeps: the verdicts that ended otherwise, and those that follow from several records.
#pragma once

#include "control/ledger/ledger.h"
#include "control/routing/topology.h"
#include "wire/status.pb.h"

namespace tallymesh {

class VerdictDates {
 public:
  static constexpr size_t kMostEndedBlame = 1024;  // that is told: a rogue can make thousands of accusations

  VerdictDates(const wire::Self& self, const Clock& clock, verdict::Ledger& ledger, const routing::Topology& topology);

  // After the ledger.
  void load(const std::map<std::string, std::string>& stored);
  // The dates that release 0.3.0 gave, and kept apart from the ledger. They go before those of the records.
  void adopt(std::vector<pb::Spell> spells);
  // The ledger's excluded set has changed. `cause` is the last record that did it, if any did.
  void on_change(const verdict::ExcludedSet& before, const verdict::Record* cause);

  // Blame that had ended before this router heard of it: see ended_blame.h.
  void on_told(verdict::Record blame, verdict::Date ended);
  const verdict::Records& told() const { return told_; }
  // Among those, or in the ledger.
  const verdict::Record* record_by(const std::string& key) const;
  std::pair<verdict::Date, verdict::Date> dates_of_ended(const verdict::Record& blame) const;

  // The verdicts in force, the blame that has ended, and the other verdicts that ended within a day.
  std::vector<pb::Spell> all() const;

 private:
  using Spells = std::map<std::string, pb::Spell>;  // by their verdict, routers and keys

  pb::Spell spell_in_force(const verdict::Exclusion& exclusion, const verdict::ExcludedSet& among) const;
  pb::Spell spell_of_ended(const verdict::Record& blame) const;
  const verdict::Record* pardon_of(const verdict::Record& blame) const;
  Spells ended_blame() const;
  void keep_first_dates();
  void keep(const pb::Spell& spell);
  void make_room();

  const Clock& clock_;
  verdict::Ledger& ledger_;
  const routing::Topology& topology_;
  std::string prefix_;  // names the mesh, as a router may be run with another's files by mistake
  verdict::Records told_;
  std::map<std::string, verdict::Date> ends_of_told_;
  Spells kept_;  // as on the disk
};

}  // namespace tallymesh
