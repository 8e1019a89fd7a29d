// Proof that epochs are spent, for a router that has lost its disk. A neighbour's bare word cannot be believed for
// long: a liar that wants the sealing stopped says just what the only survivor of a step back says. So routers sign
// which epochs they have spent, and each keeps enough of those attestations to show f + 1 signers for every epoch.
#pragma once

#include <functional>

#include "base/ranges.h"
#include "wire/certificate.h"

namespace tallymesh::verdict {

struct Attestation {
  RouterId signer{};
  uint32_t generation = 0;
  uint32_t round = 0;
  Ranges epochs;
  pb::Signed envelope;

  static Attestation sign(const wire::Self& self, uint32_t round, const Ranges& epochs);
  // Checks no signature.
  static std::optional<Attestation> read(const pb::Signed& envelope);
  bool is_true(const wire::OperatorKey& operator_key) const;
};

class SpentProof {
 public:
  using Attestations = std::vector<Attestation>;

  // Room for one set of signers, and for two more that remember what those do not.
  static size_t most_attestations(size_t f) { return 3 * (f + 1); }

  // Those that a correct router has spent.
  const Ranges& epochs() const { return epochs_; }
  const Attestations& attestations() const { return kept_; }

  bool would_gain(const Attestations& offered, size_t f) const;
  // They must be true, and no more than most_attestations().
  void add(const Attestations& offered, size_t f);
  // After a pardon, or a change of f. False if it proves what it did.
  bool review(const std::function<bool(const Attestation&)>& is_void, size_t f);

 private:
  Attestations kept_;  // the oldest first
  Ranges epochs_;
};

}  // namespace tallymesh::verdict
