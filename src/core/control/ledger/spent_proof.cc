#include "control/ledger/spent_proof.h"

#include <map>
#include <utility>

#include "base/limits.h"
#include "control/ledger/spent_epochs.h"

namespace tallymesh::verdict {
namespace {

using Attestations = SpentProof::Attestations;

// The epochs that more than f routers attest.
Ranges proven_by(const Attestations& attestations, size_t f, const Attestation* except = nullptr) {
  std::map<RouterId, Ranges> by_signer;
  for (const Attestation& one : attestations) {
    if (&one == except) continue;
    for (const auto& [from, to] : one.epochs) by_signer[one.signer].add(from, to);
  }
  std::map<uint64_t, int> changes;
  for (const auto& [signer, epochs] : by_signer) {
    for (const auto& [from, to] : epochs) ++changes[from], --changes[to];
  }
  Ranges proven;
  int signers = 0;
  uint64_t since = 0;
  for (const auto& [epoch, change] : changes) {
    if (std::cmp_greater(signers, f)) proven.add(since, epoch);
    signers += change;
    since = epoch;
  }
  return proven;
}

uint64_t count(const Ranges& epochs) {
  uint64_t count = 0;
  for (const auto& [from, to] : epochs) count += to - from;
  return count;
}

Attestations joined(Attestations older, const Attestations& newer) {
  older.insert(older.end(), newer.begin(), newer.end());
  return older;
}

// A signer's later attestation holds all that its earlier one did, unless it has lost its disk.
Attestations without_needless(Attestations all, size_t f) {
  const Ranges proven = proven_by(all, f);
  for (auto at = all.begin(); at != all.end();) at = proven_by(all, f, &*at) == proven ? all.erase(at) : std::next(at);
  return all;
}

}  // namespace

Attestation Attestation::sign(const wire::Self& self, uint32_t round, const Ranges& epochs) {
  pb::Attestation says;
  *says.mutable_identity() = self.certificate.message().identity();
  says.set_round(round);
  for (const auto& [from, to] : epochs.within(0, UINT32_MAX)) {
    for (const uint64_t bound : {from, to}) says.add_bounds(static_cast<Epoch>(bound));
  }
  return {self.id(), self.certificate.generation, round, epochs.within(0, UINT32_MAX), wire::sign(says, self.key)};
}

std::optional<Attestation> Attestation::read(const pb::Signed& envelope) {
  if (envelope.ByteSizeLong() > limits::kLargestBody) return std::nullopt;
  const auto says = wire::peek<pb::Attestation>(envelope);
  const auto identity = says ? wire::peek<pb::Identity>(says->identity()) : std::nullopt;
  if (!identity || !wire::is_router_id(identity->id())) return std::nullopt;
  if (std::cmp_greater(says->bounds_size(), 2 * SpentEpochs::kMostRanges)) return std::nullopt;
  Attestation read{wire::router_id(identity->id()), identity->generation(), says->round(), {}, envelope};
  for (int i = 0; i + 1 < says->bounds_size(); i += 2) {
    if (says->bounds(i) < says->bounds(i + 1)) read.epochs.add(says->bounds(i), says->bounds(i + 1));
  }
  return read;
}

bool Attestation::is_true(const wire::OperatorKey& operator_key) const {
  const auto says = wire::peek<pb::Attestation>(envelope);
  const auto identity = says ? wire::open<pb::Identity>(says->identity(), operator_key) : std::nullopt;
  const auto key = identity ? wire::public_key(identity->key()) : std::nullopt;
  return key && wire::is_signed_by(envelope, *pb::Attestation::descriptor(), *key);
}

bool SpentProof::would_gain(const Attestations& offered, size_t f) const {
  return proven_by(joined(kept_, offered), f) != epochs_;
}

void SpentProof::add(const Attestations& offered, size_t f) {
  Attestations needed = without_needless(joined(kept_, offered), f);
  if (needed.size() <= most_attestations(f)) {
    kept_ = std::move(needed);
  } else if (count(proven_by(offered, f)) > count(epochs_)) {
    kept_ = without_needless(offered, f);
  }
  epochs_ = proven_by(kept_, f);
}

bool SpentProof::review(const std::function<bool(const Attestation&)>& is_void, size_t f) {
  std::erase_if(kept_, is_void);
  const Ranges before = std::exchange(epochs_, proven_by(kept_, f));
  return before != epochs_;
}

}  // namespace tallymesh::verdict
