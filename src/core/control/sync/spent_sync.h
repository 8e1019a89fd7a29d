// Gathers the proof of spent epochs while all is well, and shows it to neighbours once a clock has gone back.
// In each round a router signs one attestation, and takes and passes on the first 2f + 1 that it meets, so that f + 1
// are of correct routers. That is all that it checks and sends, however large the mesh is.
// They go only on feeds (neighbor/feeds.h), and to a neighbour that says that its feeders have brought too few.
#pragma once

#include <set>

#include "control/ledger/ledger.h"
#include "control/ledger/spent_proof.h"
#include "control/neighbor/neighbors.h"

namespace tallymesh::verdict {

class SpentSync {
 public:
  SpentSync(const wire::Self& self, const Clock& clock, Counters& counters, link::Neighbors& links, Ledger& ledger)
      : self_(self), clock_(clock), counters_(counters), links_(links), ledger_(ledger) {}

  // After the ledger's.
  void load(const std::map<std::string, std::string>& stored);
  // After a step of the clock.
  void on_return();
  void open(RouterId neighbor);
  Rejection on_attestation(RouterId from, const pb::Signed& envelope);
  void on_wanted(RouterId from, uint32_t round);
  Rejection on_proof(const pb::Proof& proof);
  void poll();

 private:
  uint32_t round_in(Epoch ahead) const { return (clock_.epoch() + ahead) / limits::kAttestationPeriod; }
  bool is_void(const Attestation& attestation) const;
  bool has_place_for(const Attestation& attestation) const;
  void gather(Attestation attestation, RouterId from);
  void add(const SpentProof::Attestations& offered);
  void ask_if_short();
  void believe_proof();
  void show_proof();
  pb::Proof proof_message() const;

  const wire::Self& self_;
  const Clock& clock_;
  Counters& counters_;
  link::Neighbors& links_;
  Ledger& ledger_;
  SpentProof proof_;
  std::map<uint32_t, SpentProof::Attestations> gathered_;  // by round: this one, and the next if it is near
  std::set<RouterId> owed_;                                // the proof
  std::map<RouterId, uint32_t> wanted_;                    // the latest round that a neighbour has asked for
  uint32_t round_ = 0;
  Instant ask_at_ = Instant::max();
  bool has_news_ = false;  // in gathered_
  bool is_saved_ = true;
  Ticker chores_{1s};
};

}  // namespace tallymesh::verdict
