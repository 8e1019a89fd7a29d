#include "control/ledger/spent_proof.h"

#include <gmock/gmock.h>

#include "core/keeper.h"

namespace tallymesh::verdict {
namespace {

constexpr size_t kF = 2;

Ranges range(uint64_t from, uint64_t to) {
  Ranges epochs;
  epochs.add(from, to);
  return epochs;
}

Attestation attest(uint8_t router, uint64_t from, uint64_t to, std::optional<uint8_t> key = {}) {
  const wire::Self self{kOperator.public_key(), key_of(key.value_or(router)),
                        wire::Certificate::read(certificate_of(router)).value()};
  return Attestation::read(Attestation::sign(self, 1, range(from, to)).envelope).value();
}

TEST(AnAttestation, IsTrueOnlyUnderTheKeyThatThisMeshCertifiedForItsSigner) {
  EXPECT_TRUE(attest(1, 10, 20).is_true(kOperator.public_key()));
  EXPECT_FALSE(attest(1, 10, 20, 2).is_true(kOperator.public_key()));
  EXPECT_FALSE(attest(1, 10, 20).is_true(key_of(1).public_key()));
}

TEST(SpentProof, ReachesNoFurtherThanACorrectSignerHoweverOftenLiarsSign) {
  SpentProof proof;
  const SpentProof::Attestations lies{attest(1, 0, 900), attest(1, 0, 901), attest(2, 0, 900), attest(2, 1, 900)};
  EXPECT_FALSE(proof.would_gain(lies, kF));
  SpentProof::Attestations all = lies;
  all.push_back(attest(3, 10, 20));
  proof.add(all, kF);
  EXPECT_EQ(proof.epochs(), range(10, 20));
}

TEST(SpentProof, KeepsOldAttestationsOnlyForWhatNewOnesLack) {
  SpentProof proof;
  proof.add({attest(1, 10, 20), attest(2, 10, 20), attest(3, 10, 20)}, kF);
  proof.add({attest(1, 10, 40), attest(2, 10, 40), attest(3, 10, 40)}, kF);
  EXPECT_EQ(proof.attestations().size(), kF + 1);
  proof.add({attest(1, 5, 8), attest(2, 5, 8), attest(3, 5, 8)}, kF);  // new disks, and clocks that went back
  EXPECT_TRUE(proof.epochs().contains(5) && proof.epochs().contains(39));
}

TEST(SpentProof, StaysSmallAndKeepsTheLongestRun) {
  SpentProof proof;
  for (uint64_t from = 0; from < 100; from += 10)
    proof.add({attest(1, from, from + 1), attest(2, from, from + 1), attest(3, from, from + 1)}, kF);
  proof.add({attest(1, 200, 900), attest(2, 200, 900), attest(3, 200, 900)}, kF);
  proof.add({attest(1, 950, 951), attest(2, 950, 951), attest(3, 950, 951)}, kF);
  EXPECT_LE(proof.attestations().size(), SpentProof::most_attestations(kF));
  EXPECT_TRUE(proof.epochs().contains(500));
}

// More than f keys can stop the sealing, but only until the operator has replaced them.
TEST(SpentProof, FallsWithThePardonOfASigner) {
  SpentProof proof;
  SpentEpochs spent;
  proof.add({attest(1, 0, 900), attest(2, 0, 900), attest(3, 0, 900)}, kF);
  ASSERT_TRUE(spent.set_proven(proof.epochs(), 100));
  ASSERT_TRUE(spent.contains(500));
  EXPECT_TRUE(spent.own().empty());
  ASSERT_TRUE(proof.review([](const Attestation& one) { return one.signer == RouterId{3}; }, kF));
  spent.set_proven(proof.epochs(), 100);
  EXPECT_FALSE(spent.contains(500));
}

}  // namespace
}  // namespace tallymesh::verdict
