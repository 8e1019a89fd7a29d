#include "control/sync/spent_sync.h"

namespace tallymesh::verdict {
namespace {

constexpr Duration kWaitForFeeders = 2s;  // from a round's start: the skew, and a few hops

}  // namespace

void SpentSync::load(const std::map<std::string, std::string>& stored) {
  round_ = round_in(0);
  const auto found = stored.find(std::string(Ledger::kProofKey));
  pb::Proof proof;
  if (found == stored.end() || !wire::parse(proof, as_bytes(found->second))) return;
  SpentProof::Attestations sound;
  for (const pb::Signed& envelope : proof.attestations()) {
    auto one = Attestation::read(envelope);
    if (one && !is_void(*one) && one->is_true(self_.operator_key)) sound.push_back(std::move(*one));
  }
  add(sound);
  is_saved_ = true;
}

void SpentSync::on_return() {
  ledger_.spent().on_return(clock_.epoch());
  believe_proof();
}

// Before any bare word of ours: that is believed for a little beyond what is proven.
void SpentSync::open(RouterId neighbor) {
  wanted_.erase(neighbor);
  if (!SpentEpochs::reaches_ahead(proof_.epochs(), clock_.epoch())) return;
  owed_.insert(neighbor);
  show_proof();
}

// A dead key no longer counts among the f.
bool SpentSync::is_void(const Attestation& attestation) const {
  return ledger_.excluded().is_dead_key(attestation.signer, attestation.generation);
}

bool SpentSync::has_place_for(const Attestation& attestation) const {
  if (attestation.round < round_in(0) || attestation.round > round_in(limits::kDelta)) return false;
  const auto round = gathered_.find(attestation.round);
  return round == gathered_.end() || (round->second.size() <= 2 * ledger_.f() &&
                                      std::ranges::count(round->second, attestation.signer, &Attestation::signer) == 0);
}

Rejection SpentSync::on_attestation(RouterId from, const pb::Signed& envelope) {
  auto attestation = Attestation::read(envelope);
  if (!attestation) return counters_.reject(Reject::kMalformed);
  if (!has_place_for(*attestation) || is_void(*attestation)) return std::nullopt;
  if (!attestation->is_true(self_.operator_key)) return counters_.reject(Reject::kBadSignature);
  gather(std::move(*attestation), from);
  return std::nullopt;
}

// What a full stream refuses is not sent again: the next round says it all.
void SpentSync::gather(Attestation attestation, RouterId from) {
  pb::Control message;
  *message.mutable_attestation() = attestation.envelope;
  for (const auto& link : links_.all()) {
    const RouterId to = link->neighbor();
    if (!links_.feeds().is_fed(to) && wanted_[to] != attestation.round) continue;
    if (to != from && to != attestation.signer && link->has_room()) links_.send(to, message);
  }
  gathered_[attestation.round].push_back(std::move(attestation));
  has_news_ = true;
}

// Once in a round. From then on it gets all of that round, as if it were fed.
void SpentSync::on_wanted(RouterId from, uint32_t round) {
  if (round < round_in(0) || round > round_in(limits::kDelta) || round <= wanted_[from]) return;
  wanted_[from] = round;
  pb::Control message;
  for (const Attestation& one : gathered_[round]) {
    *message.mutable_attestation() = one.envelope;
    if (one.signer != from && links_.find(from)->has_room()) links_.send(from, message);
  }
}

// All routers that are short ask at about the same time, so the waits do not add up along a way.
void SpentSync::ask_if_short() {
  if (clock_.now() < ask_at_) return;
  ask_at_ = Instant::max();
  if (gathered_[round_].size() > 2 * ledger_.f()) return;
  pb::Control message;
  message.set_attestations_wanted(round_);
  for (const auto& link : links_.all()) {
    if (!links_.feeds().is_feeder(link->neighbor())) links_.send(link->neighbor(), message);
  }
}

Rejection SpentSync::on_proof(const pb::Proof& proof) {
  if (std::cmp_greater(proof.attestations_size(), SpentProof::most_attestations(ledger_.f())))
    return counters_.reject(Reject::kOutOfWindow);
  SpentProof::Attestations offered;
  for (const pb::Signed& envelope : proof.attestations()) {
    auto one = Attestation::read(envelope);
    if (!one) return counters_.reject(Reject::kMalformed);
    if (!is_void(*one)) offered.push_back(std::move(*one));
  }
  if (!proof_.would_gain(offered, ledger_.f())) return std::nullopt;
  const auto is_true = [&](const Attestation& one) { return one.is_true(self_.operator_key); };
  if (!std::ranges::all_of(offered, is_true)) return counters_.reject(Reject::kBadSignature);
  add(offered);
  return std::nullopt;
}

void SpentSync::add(const SpentProof::Attestations& offered) {
  proof_.add(offered, ledger_.f());
  is_saved_ = false;
  believe_proof();
}

void SpentSync::believe_proof() {
  if (!ledger_.spent().set_proven(proof_.epochs(), clock_.epoch())) return;
  for (const auto& link : links_.all()) owed_.insert(link->neighbor());
  show_proof();
}

void SpentSync::show_proof() {
  pb::Control message;
  *message.mutable_proof() = proof_message();
  std::erase_if(owed_, [&](RouterId neighbor) {
    const link::Neighbor* link = links_.find(neighbor);
    return !link || !link->has_session() || links_.send(neighbor, message);
  });
}

pb::Proof SpentSync::proof_message() const {
  pb::Proof proof;
  for (const Attestation& one : proof_.attestations()) *proof.add_attestations() = one.envelope;
  return proof;
}

void SpentSync::poll() {
  if (round_ != round_in(0)) ask_at_ = clock_.now() + kWaitForFeeders;
  ask_if_short();
  if (std::exchange(round_, round_in(0)) != round_ && !ledger_.spent().own().empty()) {
    Attestation own = Attestation::sign(self_, round_, ledger_.spent().own());
    if (has_place_for(own)) gather(std::move(own), self_.id());
  }
  if (!chores_.due(clock_.now())) return;
  if (std::exchange(has_news_, false)) {
    for (const auto& [round, attestations] : gathered_) {
      if (proof_.would_gain(attestations, ledger_.f())) add(attestations);
    }
  }
  std::erase_if(gathered_, [&](const auto& one) { return one.first != round_ && one.first != round_ + 1; });
  if (proof_.review([this](const Attestation& one) { return is_void(one); }, ledger_.f())) believe_proof();
  if (!owed_.empty()) show_proof();
  if (!is_saved_ && ledger_.may_store_aside()) {
    ledger_.store_aside(Ledger::kProofKey, proof_message().SerializeAsString());
    is_saved_ = true;
  }
}

}  // namespace tallymesh::verdict
