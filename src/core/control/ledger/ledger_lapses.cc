// What the ledger does so that no conviction falls in silence: see lapses.h.
#include <fmt/format.h>

#include "control/ledger/ledger.h"

namespace tallymesh::verdict {

size_t Ledger::load_notes(const std::map<std::string, std::string>& stored) {
  std::vector<Record> findings;
  for (const auto& [key, record] : records_) {
    if (record.convicts_by_witnesses()) findings.push_back(record);
  }
  for (const auto& [key, message] : shelved_) {
    if (const auto record = Record::read(message); record && record->convicts_by_witnesses())
      findings.push_back(*record);
  }
  std::ranges::stable_sort(findings, std::greater(), &Record::epoch);  // a lifting may cover only the earlier ones
  return lapses_.load(stored, findings);
}

void Ledger::note_convictions() {
  for (const auto& [id, exclusion] : excluded_.all()) {
    if (exclusion.verdict == Verdict::kConvicted) lapses_.note(records_.at(exclusion.key));
  }
}

// Before a pardon goes to the disk: a conviction that is ahead of it may be confirmed together with it, and so never be
// in force. And just behind a conviction, so that its note needs no commit of its own.
void Ledger::note_coming_convictions() {
  for (const Pending& one : pending_) {
    if (one.is_pardon() && !one.record.kills_keys()) continue;
    if (one.is_pardon()) return;  // what came after that one may be the work of a dead key
    if (!one.is_withheld && !excluded_.voids(one.record)) lapses_.note(one.record);
  }
}

void Ledger::review_lapses() {
  if (is_starting_ && !is_whole_) return;  // the disk may have lost a finding, which the neighbours are about to supply
  const Lapses::Lapsed before = lapsed();
  if (lapses_.review()) listener_.on_lapses_changed(before);
}

uint64_t Ledger::store_note(const std::string& key, const std::string& value) { return store_verdict(key, value); }

bool Ledger::is_about_to_convict(const Record::Party& convict) const {
  return std::ranges::any_of(pending_, [&](const Pending& one) {
    const Record::Party& named = one.record.parties[0];
    return one.record.convicts_by_witnesses() && named.id == convict.id && named.generation == convict.generation &&
           !excluded_.voids(one.record);
  });
}

// A finding that does not follow by the present f is not among the records.
std::string Ledger::why_not_convicted(const Record::Party& convict) const {
  std::set<std::string> pardoned;
  const std::string findings = fmt::format("finding/{}.{}/", number(convict.id), convict.generation);
  const bool is_shelved =
      std::ranges::any_of(shelved_, [&](const auto& one) { return one.first.starts_with(findings); });
  for (const auto& [key, record] : records_) {
    if (!record.convicts_by_witnesses() || record.parties[0] != convict) continue;
    for (const Record& ground : *record.grounds) {
      for (const Record::Party& one : ground.parties) {
        if (excluded_.is_dead_key(one.id, one.generation)) pardoned.insert(one.name);
      }
    }
  }
  if (pardoned.empty() && !is_shelved && !self_.operator_key.disowned().empty())
    return fmt::format("the conviction of its key of generation {} has no evidence without a disowned certificate",
                       convict.generation);
  const std::string cause = pardoned.empty()
                                ? fmt::format("too few witnesses for max_compromised {}", f())
                                : fmt::format("lost a witness to the pardon of {}", fmt::join(pardoned, ", "));
  return fmt::format("the conviction of its key of generation {} has {}", convict.generation, cause);
}

}  // namespace tallymesh::verdict
