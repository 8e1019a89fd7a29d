// What a router says of itself as it resumes from a pause, during which a record has gone round.
#include "base/limits.h"
#include "hostile/row.h"
#include "known_bug.h"
#include "wire/signed.h"

namespace tallymesh {
namespace {

class ARouterThatResumes : public testing::Test {
 protected:
  void pause(const std::vector<uint16_t>& routers, Duration unseen = 0s) {
    row_.run(5s);
    for (const uint16_t id : routers) row_.nodes[id].is_paused = true;
    pb::Certificate stranger;
    stranger.set_id(9);
    stranger.set_generation(2);
    row_.nodes[0].router->submit_pardon(
        issue_pardon(stranger, Row::kDawn + 5s, crypto::SecretKey(crypto::Secret{}), {}));
    row_.run(8s);
    for (const uint16_t id : routers) row_.nodes[id].is_paused = false, row_.nodes[id].unseen = unseen;
  }
  bool is_running() { return last().status(Router::Detail::kBrief).state() == "running"; }
  // In the next five seconds, how often it called itself running without the record.
  int wrong_answers() {
    int wrong = 0;
    for (Duration since{}; since < 5s; since += kPollPeriod) {
      row_.run(kPollPeriod);
      wrong += is_running() && last().pardons().empty();
    }
    return wrong;
  }
  std::vector<uint32_t> polled() {
    std::vector<uint32_t> routers;
    for (const pb::Signed& one : last().conviction_poll_answers())
      routers.push_back(wire::peek<pb::MusterAnswer>(one)->router());
    return routers;
  }
  Router& last() { return *row_.nodes[2].router; }

  Row row_;
};

TEST_F(ARouterThatResumes, IsCatchingUpUntilItHasWhatItMissed) {
  pause({2});
  EXPECT_EQ(wrong_answers(), 0);
  EXPECT_TRUE(is_running());
}

TEST_F(ARouterThatResumes, IsNotReassuredByANeighborThatWasPausedWithIt) {
  pause({1, 2});
  EXPECT_EQ(wrong_answers(), 0);
  EXPECT_TRUE(is_running());
}

TEST_F(ARouterThatResumes, RunsAgainIfTheWholeMeshWasPaused) {
  pause({0, 1, 2});
  row_.run(3s);
  EXPECT_TRUE(is_running());
}

TEST_F(ARouterThatResumes, HasWhatItMissedOnceASyncBarrierIsAnsweredThoughItsClockStoodStill) {
  pause({2}, 8s);
  const uint32_t call = last().call_roll();
  for (Duration since{}; !last().is_roll_answered(call); since += kPollPeriod) {
    ASSERT_LT(since, limits::kSyncBarrierTime);
    row_.run(kPollPeriod);
  }
  EXPECT_EQ(last().pardons().size(), 1);
}

// Such a neighbour answers a sync barrier at once, so a pardon rests on a conviction poll.
TEST_F(ARouterThatResumes, IsNotReassuredByANeighborWhoseClockStoodStillToo) {
  pause({1, 2}, 8s);
  row_.nodes[0].is_paused = true;
  last().call_conviction_poll(7);
  row_.run(limits::kSyncBarrierTime);
  EXPECT_THAT(polled(), testing::ElementsAre(2, 1));
  row_.nodes[0].is_paused = false;
  row_.run(10s);
  EXPECT_THAT(polled(), testing::ElementsAre(2, 1, 0));
  EXPECT_EQ(last().pardons().size(), 1);
}

// Its neighbour stood still with it, and so is no wiser. But the two are not more than f.
TEST_F(ARouterThatResumes, GetsTooFewSignersForWhatItHeldWhileItsClockStoodStill) {
  pause({1, 2}, 8s);
  last().signed_query(7, {});
  for (Duration since{}; last().pardons().empty(); since += kPollPeriod) {
    ASSERT_LT(since, 5s);
    ASSERT_LE(last().query_outcome(7).value_or(wire::QueryOutcome()).answers.size(), 2);
    row_.run(kPollPeriod);
  }
}

using AConvictionPoll = ARouterThatResumes;

TEST_F(AConvictionPoll, IsAnsweredOnlySoOften) {
  row_.has_traffic = false;
  row_.run(5s);
  int answered = 0;
  for (uint64_t call = 1; call <= 400; ++call) {
    last().call_conviction_poll(call);
    row_.run(500ms);
    answered +=
        polled().size() == 3 && wire::peek<pb::MusterAnswer>(last().conviction_poll_answers()[0])->muster() == call;
  }
  EXPECT_THAT(3 * answered, testing::AllOf(testing::Gt(limits::kLeastConvictionPollBurst),
                                           testing::Le(limits::kLeastConvictionPollBurst + 3 +
                                                       200 * limits::kAdvertisementsPerSecond)));
}

TEST_F(AConvictionPoll, IsCalledOnlyWhenAllWillAnswerItEvenAfterARestart) {
  row_.has_traffic = false;
  row_.nodes[0].amend = [](CertificateTerms& terms) { terms.links.push_back({RouterId{99}, "the-hundredth", 1}); };
  row_.restart(0);
  row_.run(15s);
  for (uint64_t call = 1; call <= 6; ++call) {
    if (call == 5) {
      row_.nodes[2].start.stored = row_.nodes[2].disk;
      row_.restart(2);
      row_.run(15s);
    }
    for (Duration waited{}; !last().request_conviction_poll(call); waited += 1s) {
      ASSERT_LT(waited, 60s);
      row_.run(1s);
    }
    row_.run(limits::kSyncBarrierTime);
    ASSERT_EQ(polled().size(), 3) << call;
    ASSERT_EQ(wire::peek<pb::MusterAnswer>(last().conviction_poll_answers()[0])->muster(), call);
  }
}

// What it says is true of the time that it gives, however many stood still with it and wherever it sets its clock.
class ARouterWhoseClockStoodStill : public ARouterThatResumes,
                                    public testing::WithParamInterface<std::vector<uint16_t>> {};
INSTANTIATE_TEST_SUITE_P(AloneOrNot, ARouterWhoseClockStoodStill,
                         testing::Values(std::vector<uint16_t>{2}, std::vector<uint16_t>{1, 2}));

TEST_P(ARouterWhoseClockStoodStill, DatesItsStatusNoLaterThanARecordThatItLacksMayTakeToCome) {
  pause(GetParam(), 8s);
  const double due = seconds((Row::kDawn + 5s + limits::kDelta * 1s).time_since_epoch());
  for (Duration since{}; last().pardons().empty(); since += kPollPeriod) {
    ASSERT_LT(since, 5s);
    ASSERT_LT(last().status(Router::Detail::kBrief).mesh_time(), due);
    row_.run(kPollPeriod);
  }
}

TEST_F(ARouterThatResumes, IsCatchingUpThoughItsClockStoodStill) {
  pause({2}, 8s);
  known_bug("paused-answers", [&] { EXPECT_EQ(wrong_answers(), 0); });
}

}  // namespace
}  // namespace tallymesh
