#include "dataplane/link/silence.h"

#include <gmock/gmock.h>

#include "dataplane/link/windows.h"
#include "wire/notice.h"

namespace tallymesh::link {
namespace {

class ABusyLink : public testing::Test {
 protected:
  // Polls each millisecond from when an ACK was due. Returns how long the link took to seem silent, or `most`.
  Duration leave_unanswered(Duration most = 10s) {
    due_ = now_;
    for (; now_ < due_ + most; now_ += 1ms) {
      probes_ += silence_.poll(now_, due_, 4ms, control_queue_);
      if (silence_.is_silent()) break;
    }
    return now_ - due_;
  }
  void answer() { silence_.on_answer(now_, due_); }

  Instant now_{1h};
  Instant due_{};
  UsualSlowness control_queue_;
  Silence silence_;
  int probes_ = 0;
};

TEST_F(ABusyLink, IsSilentAfterThreeProbesUntilItAnswers) {
  EXPECT_EQ(leave_unanswered(), 30ms);
  EXPECT_EQ(probes_, 3);
  answer();
  EXPECT_FALSE(silence_.is_silent());
}

TEST_F(ABusyLink, IsNotProbedWhileItsAcksAreNearlyInTime) {
  for (int ack = 0; ack < 100; ++ack) {
    leave_unanswered(9ms);
    answer();
  }
  EXPECT_EQ(probes_, 0);
}

TEST_F(ABusyLink, ThatWasLateGetsThreeTimesAsLongUntilThatIsForgotten) {
  leave_unanswered();
  now_ = due_ + 100ms;
  answer();
  EXPECT_GT(leave_unanswered(), 290ms);
  answer();
  now_ += 5min;
  EXPECT_EQ(leave_unanswered(), 30ms);
}

TEST_F(ABusyLink, ThatStalledOnceIsSoonJudgedAsBeforeButNotIfItStalledAgain) {
  const auto stall = [&] {
    due_ = now_;
    now_ += 200ms;
    for (int ack = 0; ack < 5; ++ack, now_ += 1ms) answer();
    now_ += 3s;
  };
  stall();
  EXPECT_EQ(leave_unanswered(), 30ms);
  silence_.on_answer(now_, now_);
  stall();
  EXPECT_GT(leave_unanswered(), 300ms);
}

TEST_F(ABusyLink, ThatLosesInBurstsGetsLonger) {
  silence_.on_loss(now_, 5);
  EXPECT_GT(leave_unanswered(), 170ms);
}

TEST_F(ABusyLink, GetsLongerFromARouterWhoseOwnTurnsAreLong) {
  control_queue_.add(now_, 60ms);
  EXPECT_GT(leave_unanswered(), 170ms);
}

TEST_F(ABusyLink, IsAskedFirstHoweverLateWePoll) {
  EXPECT_TRUE(silence_.poll(now_ + 8s, now_, 4ms, control_queue_));
  EXPECT_FALSE(silence_.is_silent());
}

TEST(Acks, LeaveJustWhenTheSenderExpectsThemAtAnyRate) {
  for (const auto& [spacing, delay] : {std::pair(1ms, 10ms), {3ms, 15ms}, {20ms, 50ms}}) {
    BufferPool pool;
    SendWindow send_window(pool);
    ReceiveWindow receive_window;
    const Instant start{1h};
    Instant now = start;
    for (;; now += 1ms) {
      if ((now - start) % spacing == 0ms) {
        receive_window.take(now, send_window.next(), 0, 0);
        send_window.add(now, {pool.take()});
      }
      if (receive_window.ack_is_due(now)) break;
    }
    EXPECT_EQ(now - start, delay);
    EXPECT_EQ(send_window.ack_due(), now + send_window.round_trip());
  }
}

TEST(ANotice, IsReadAsItWasWrittenAndRefusedIfCutShortOrInTheEgresssName) {
  wire::Notice notice{{RouterId{3}, RouterId{1}, RouterId{2}}, wire::RunId{77}, 1, false};
  const Buffer frame = notice.write();
  EXPECT_EQ(wire::Notice::parse(frame), notice);
  for (size_t size = 0; size < frame.size(); ++size) EXPECT_FALSE(wire::Notice::parse(Bytes(frame).first(size)));
  notice.position = 2;
  EXPECT_FALSE(wire::Notice::parse(notice.write()));
}

}  // namespace
}  // namespace tallymesh::link
