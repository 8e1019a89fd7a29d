// That a router may have an old operator.pub is its own word, and those behind it wait on that.
#include <gtest/gtest.h>

#include "hostile/yard.h"
#include "known_bug.h"

namespace tallymesh::feigned_old_key {
namespace {

// The witness says that it passed a packet on, and the liar denies that.
pb::Record accusation_in(Yard& yard, char witness, char liar) {
  pb::Record record = verdict::accusation(number(Yard::id_of(witness)), number(Yard::id_of(liar)), verdict::kNow + 25);
  pb::Accusation& proof = *record.mutable_accusation();
  for (const int end : {0, 1}) {
    const RouterConfig& config = yard[end == 0 ? witness : liar].config;
    pb::Statement says = wire::peek<pb::Statement>(proof.statements(end)).value();
    if (end == 1) says.set_after(wire::digest_of(proof.statements(0)));
    *proof.mutable_statements(end) = wire::sign(says, crypto::SecretKey(config.key_seed));
    *proof.mutable_certificates(end) = config.certificate;
  }
  return record;
}

TEST(ARouterThatFeignsAnOldKey, HoldsUpThoseBehindItOnlyUntilItIsConvicted) {
  Yard yard("ab bc cd de ea ac ef fg gh hf");  // g and h hang on f
  yard['f'].lies.add_refused(number(Yard::id_of('e')));
  yard['f'].lies.set_may_have_old_key(true);
  yard.start("f");
  yard.run(15s);
  ASSERT_EQ(yard.running("abcdegh"), "abcde");

  for (const char witness : {'g', 'h'}) yard.say('h', "fg", accusation_in(yard, witness, 'f'));
  for (const char witness : {'g', 'h'}) yard.say('g', "h", accusation_in(yard, witness, 'f'));
  yard.run(5s);
  ASSERT_TRUE(yard.holds('g', "convicted:f"));
  EXPECT_EQ(yard.running("gh"), "gh");

  for (const char name : {'g', 'h'}) yard[name].seals = 0;
  yard.start("f");  // to say it anew
  yard.run(30s);
  EXPECT_EQ(yard.running("gh"), "gh");
  for (const char name : {'g', 'h'}) EXPECT_GT(yard[name].seals, 0) << name;
}

TEST(ARouterThatFeignsAnOldKey, StopsNoSealsByItsBareWord) {
  Yard yard("ab bc cd de ea ac ef fg gh hf");
  yard['f'].lies.add_refused(number(Yard::id_of('e')));
  yard['f'].lies.set_may_have_old_key(true);
  yard.start("f");
  yard.run(15s);
  yard['g'].seals = 0;
  yard.run(60s);
  known_bug("old-key-claim", [&] { EXPECT_GT(yard['g'].seals, 0); });
}

}  // namespace
}  // namespace tallymesh::feigned_old_key
