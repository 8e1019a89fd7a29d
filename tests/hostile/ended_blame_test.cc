// What a router tells of convictions that ended while it was away, and what a liar can make it tell.
#include <gmock/gmock.h>

#include "hostile/missed_conviction.h"

namespace tallymesh::up_to_date {
namespace {

// z is convicted by u and v at about 5 s.
class AConvictionThatEnds : public testing::Test {
 protected:
  AConvictionThatEnds() { convict(yard); }

  void pardon(char router, Epoch signed_at) {
    yard.say('a', "bc", verdict::pardon(router - 'a', {}, signed_at));
    yard.run(1s);
  }
  std::optional<pb::Spell> told_by(char router) {
    for (const pb::Spell& spell : yard[router].router.value().verdict_dates()) {
      if (spell.says().id() == kConviction) return spell;
    }
    return std::nullopt;
  }
  // The conviction's record, as a liar can hand it to d.
  pb::Control as_history(double began, double ended) {
    pb::Control message;
    const auto& [key, value] = *yard['b'].disk.lower_bound("finding/");
    EXPECT_TRUE(message.mutable_record()->ParseFromString(value));
    message.mutable_began()->set_at(began);
    message.mutable_ended()->set_at(ended);
    return message;
  }
  // Its only neighbour tells it nothing else of that.
  void tell_a_new_disk(const pb::Control& message) {
    yard.run(30s);
    yard.wipe("cd");
    yard.cut_off = "cd";
    yard.start("cd");
    for (const auto& [key, value] : yard['b'].disk) {
      if (pb::Record record; key.starts_with("pardon/") && record.ParseFromString(value)) yard.say('c', "d", record);
    }
    yard.run(3s);
    yard['c'].to_say.emplace_back(Yard::id_of('d'), message.SerializeAsString());
    yard.run(1s);
  }

  Yard yard{"ab bc ca cd"};
};

// Signed long after the conviction, just before it, and long before it.
class APardonThatIsSignedOffline : public AConvictionThatEnds, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Signed, APardonThatIsSignedOffline, testing::Values(20, 1, -60));

TEST_P(APardonThatIsSignedOffline, IsDatedByItsHandoverAtARouterThatWasStopped) {
  yard.run(20s);
  yard.stop("d");
  yard.run(20s);
  pardon('z', verdict::kNow + GetParam());
  yard.run(20s);
  for (int starts = 0; starts < 2; ++starts) {
    yard.start("d");
    yard.run(3s);
    EXPECT_EQ(told_by('d').value_or(pb::Spell()).until().at(), told_by('c').value().until().at());
  }
}

TEST_F(AConvictionThatEnds, IsNotHiddenByALiarThatDatesThePardonBeforeIt) {
  yard.stop("d");
  yard.run(2s);
  pb::Control message;
  *message.mutable_record() = verdict::pardon(25, {}, verdict::kNow);
  message.mutable_began()->set_at(verdict::kNow + 1);
  yard['c'].to_say.emplace_back(Yard::id_of('d'), message.SerializeAsString());
  yard.start("d");
  yard.run(3s);
  ASSERT_FALSE(yard.holds('d', kConviction));
  EXPECT_GE(told_by('d').value().until().at(), told_by('d').value().from().at());
}

TEST_F(AConvictionThatEnds, IsToldOnItsEvidenceButNotObeyed) {
  pardon('z', verdict::kNow + 6);
  tell_a_new_disk(as_history(verdict::kNow + 5, verdict::kNow + 6));
  EXPECT_TRUE(told_by('d'));
  EXPECT_TRUE(yard['d'].disk.contains("aside/ended/25.1"));
  EXPECT_THAT(yard.status('d').exclusions(), testing::IsEmpty());
}

TEST_F(AConvictionThatEnds, IsNotToldWithAForgedSignature) {
  pardon('z', verdict::kNow + 6);
  pb::Control forged = as_history(verdict::kNow + 5, verdict::kNow + 6);
  forged.mutable_record()->mutable_finding()->mutable_accusations(0)->mutable_statements(0)->set_signature(
      std::string(64, 'x'));
  tell_a_new_disk(forged);
  EXPECT_FALSE(told_by('d'));
}

TEST_F(AConvictionThatEnds, IsNotToldWithoutAPardonOfTheConvict) {
  pardon('q', verdict::kNow + 6);
  tell_a_new_disk(as_history(verdict::kNow + 5, verdict::kNow + 6));
  EXPECT_FALSE(told_by('d'));
}

TEST_F(AConvictionThatEnds, IsNotToldOnTheWordOfADeadKeyAndFNeighbors) {
  for (const char router : {'z', 'u'}) pardon(router, verdict::kNow + 6);
  tell_a_new_disk(as_history(verdict::kNow + 5, verdict::kNow + 6));
  EXPECT_FALSE(told_by('d'));
}

TEST_F(AConvictionThatEnds, IsToldAfterAWitnessIsRekeyedIfMoreThanFNeighborsHoldIt) {
  for (const char router : {'z', 'u'}) pardon(router, verdict::kNow + 6);
  yard.run(30s);
  yard.wipe("a");
  yard.start("a");
  yard.run(10s);
  EXPECT_TRUE(told_by('a'));
}

TEST_F(AConvictionThatEnds, IsNotToldWithAnEndThatIsNoTime) {
  pardon('z', verdict::kNow + 6);
  for (const double ended : {double{NAN}, double{INFINITY}, -1.0, verdict::kNow + 4.0}) {
    tell_a_new_disk(as_history(verdict::kNow + 5, ended));
    EXPECT_FALSE(yard['d'].disk.contains("aside/ended/25.1")) << ended;
  }
}

}  // namespace
}  // namespace tallymesh::up_to_date
