// What a router tells of convictions that ended while it was away, and what a liar can make it tell.
#include <gmock/gmock.h>

#include "hostile/missed_conviction.h"
#include "known_bug.h"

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
  std::optional<pb::Spell> told_by(char router, const std::string& id = kConviction) {
    for (const pb::Spell& spell : yard[router].router.value().verdict_dates()) {
      if (spell.says().id() == id) return spell;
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

TEST_F(AConvictionThatEnds, IsNotHiddenByALiarThatSaysTheClockWasStepped) {
  pardon('z', verdict::kNow + 6);
  pb::Control message = as_history(verdict::kNow + 7, verdict::kNow + 6);
  message.mutable_began()->set_shift_s(2);
  tell_a_new_disk(message);
  EXPECT_TRUE(told_by('d'));
}

// Only c's last neighbour holds it. Its first keeps saying that it has something new.
TEST_F(AConvictionThatEnds, IsNotHiddenByALiarThatKeepsAsking) {
  pardon('z', verdict::kNow + 6);
  yard.run(30s);
  yard.wipe("abc");
  for (const char router : {'a', 'b'}) yard[router].ignores = &pb::Control::has_ended;
  yard.start("abc");
  for (int turn = 0; turn < 40; ++turn) {
    pb::Control message;
    message.set_record_request("ended/" + std::to_string(turn));
    yard['b'].to_say.emplace_back(Yard::id_of('c'), message.SerializeAsString());
    yard.run(250ms);
  }
  EXPECT_TRUE(told_by('c'));
}

// One witness was enough by the certificates that the liar has kept.
TEST_F(AConvictionThatEnds, IsNotToldOnOneNeighborsWordByALowerF) {
  pardon('z', verdict::kNow + 6);
  pb::Control forged = as_history(verdict::kNow + 5, verdict::kNow + 6);
  pb::Finding& finding = *forged.mutable_record()->mutable_finding();
  finding.mutable_accusations()->RemoveLast();
  for (pb::Signed& envelope : *finding.mutable_accusations(0)->mutable_certificates()) {
    pb::Certificate terms = wire::peek<pb::Certificate>(envelope).value();
    terms.set_max_compromised(0);
    envelope = wire::certify(terms, verdict::kOperator);
  }
  tell_a_new_disk(forged);
  EXPECT_FALSE(told_by('d'));
}

// A liar that has the dead key can sign both ends of a segment through any router.
TEST_F(AConvictionThatEnds, BringsNoAccusationThatItsDeadKeyMakesUp) {
  pardon('z', verdict::kNow + 6);
  yard.run(30s);
  pb::Control forged = as_history(verdict::kNow + 5, verdict::kNow + 6);
  *forged.mutable_record() = verdict::segment_accusation({16, 17, 25});
  yard['d'].to_say.emplace_back(Yard::id_of('c'), forged.SerializeAsString());
  yard.run(10s);
  for (const char router : {'b', 'c'}) EXPECT_FALSE(told_by(router, "accused:q:r:z")) << router;
  yard['b'].to_say.emplace_back(Yard::id_of('c'), forged.SerializeAsString());
  yard.run(1s);
  EXPECT_TRUE(told_by('c', "accused:q:r:z")) << "more than f neighbours have sent it";
}

TEST_F(AConvictionThatEnds, IsToldByANewDiskOnceThatSaysItIsRunning) {
  pardon('z', verdict::kNow + 6);
  yard.run(30s);
  yard.wipe("d");
  yard.start("d");
  for (int turn = 0; turn < 500 && yard.running("d").empty(); ++turn) yard.run(kPollPeriod);
  ASSERT_EQ(yard.running("d"), "d");
  known_bug("ended-blame-has-gaps", [&] { EXPECT_TRUE(told_by('d')); });
  yard.run(5s);
  EXPECT_TRUE(told_by('d'));
}

TEST_F(AConvictionThatEnds, IsToldByANewDiskIfItOnlyLapsed) {
  pardon('u', verdict::kNow + 6);
  yard.run(30s);
  yard.wipe("a");
  yard.start("a");
  yard.run(15s);
  ASSERT_TRUE(told_by('b'));
  known_bug("ended-blame-has-gaps", [&] { EXPECT_TRUE(told_by('a')); });
}

TEST_F(AConvictionThatEnds, IsNotDatedByOneLiar) {
  pardon('z', verdict::kNow + 6);
  yard.run(30s);
  yard.wipe("a");
  yard.start("a");
  for (int turn = 0; turn < 200; ++turn) {
    yard['c'].to_say.emplace_back(Yard::id_of('a'), as_history(1, 2).SerializeAsString());
    yard.run(kPollPeriod);
  }
  yard.run(10s);
  ASSERT_TRUE(told_by('a'));
  known_bug("ended-blame-has-gaps", [&] { EXPECT_EQ(told_by('a')->from().at(), told_by('b')->from().at()); });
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
