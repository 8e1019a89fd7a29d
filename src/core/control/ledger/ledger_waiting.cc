// Findings that wait on the disk, as this router may lack the pardon that kills a witness's key.
#include "control/ledger/ledger.h"

namespace tallymesh::verdict {

void Ledger::set_starting(bool is_starting) {
  is_starting_ = is_starting;
  if (is_starting) return;
  closed_ = ExcludedSet(records_, f(), oldest_open());
  release_findings({});
  std::vector<pb::Record> left;
  for (const Record* finding : waiting_findings()) left.push_back(finding->message);
  for (const pb::Record& finding : left) keep_grounds(finding);
}

void Ledger::set_doubts_witnesses(bool doubts) {
  doubts_witnesses_ = doubts;
  release_findings({});
}

// One that adds no verdict need not wait, nor one that the operator has upheld.
bool Ledger::must_wait(const Record& record) const {
  if (record.kind != Record::Kind::kFinding) return false;
  if (is_starting_ || !doubts_witnesses_) return is_starting_;
  const Exclusion verdict{record.verdict.value_or(Verdict::kAccused), record.parties};
  return !excluded_.holds(verdict) && !excluded_.replaces(verdict) && !is_upheld(record);
}

std::vector<const Record*> Ledger::waiting_findings() const {
  std::vector<const Record*> findings;
  for (const Pending& one : pending_) {
    if (one.is_withheld && !excluded_.voids(one.record)) findings.push_back(&one.record);
  }
  return findings;
}

bool Ledger::has_evidence_against(RouterId router) const {
  return excluded_.is_convicted(router) || std::ranges::any_of(waiting_findings(), [&](const Record* finding) {
           return finding->convicts_by_witnesses() && finding->parties[0].id == router;
         });
}

void Ledger::release_findings(const std::set<std::string>& vouched) {
  if (is_starting_) return;
  drop_void_findings();
  for (Pending& one : pending_) one.is_withheld &= must_wait(one.record) && !vouched.contains(one.record.key);
}

// A finding that an old pardon has voided meanwhile was never this router's verdict.
void Ledger::drop_void_findings() {
  const auto is_void = [&](const Pending& one) { return one.is_withheld && excluded_.voids(one.record); };
  if (std::ranges::none_of(pending_, is_void)) return;
  closed_ = ExcludedSet(records_, f(), oldest_open());
  const auto stands = [&](const Pending& one) { return !is_void(one) || !closed_.voids(one.record); };
  const auto fallen = std::stable_partition(pending_.begin(), pending_.end(), stands);
  const std::vector<Pending> voided(fallen, pending_.end());
  pending_.erase(fallen, pending_.end());
  for (const Pending& one : voided) {
    keep_grounds(one.record.message);
    store_aside(kWaiting + one.record.key, "");
  }
}

}  // namespace tallymesh::verdict
