// When the segments of a large mesh open their summaries.
#include <gmock/gmock.h>

#include "core/chain.h"

namespace tallymesh::audit {
namespace {

class TheSummariesOfALargeMesh : public testing::Test {
 protected:
  static constexpr size_t kRouters = 10;

  TheSummariesOfALargeMesh() {
    for (size_t position = 0; position < kRouters; ++position) chain_[position].self.certificate.mesh_size = 640;
    chain_.on_control = [this](RouterId from, RouterId, pb::Control& message) {
      const auto summary = verdict::Summary::read(message.exchange().summary());
      if (summary && !summary->is_answer() && summary->route().front() == from && summary->route().size() == 3)
        openings_[summary->route()].push_back(chain_.clock.now() - began_);
      return true;
    };
  }
  void send_for(int intervals, int packets) {
    for (int interval = 0; interval < intervals; ++interval) {
      for (int tenth = 0; tenth < 10; ++tenth) {
        chain_.send(packets / 10, kRouters - 1);
        chain_.wait(limits::kSummaryInterval / 10);
      }
    }
  }

  Chain chain_{kRouters};
  Instant began_ = chain_.clock.now();
  std::map<Route, std::vector<Duration>> openings_;
};

TEST_F(TheSummariesOfALargeMesh, OfThinSegmentsComeInDifferentIntervalsAndStillInEveryFourth) {
  send_for(9, 10);
  ASSERT_EQ(openings_.size(), kRouters - 2);
  std::set<int64_t> intervals;
  for (const auto& [segment, times] : openings_) {
    ASSERT_EQ(times.size(), 2);
    EXPECT_LE(times[0], 4 * limits::kSummaryInterval + limits::kSummaryDelay + limits::kAccountTick);
    EXPECT_EQ(times[1] - times[0], 4 * limits::kSummaryInterval);
    intervals.insert(times[0] / limits::kSummaryInterval);
  }
  EXPECT_GE(intervals.size(), 3);
}

TEST_F(TheSummariesOfALargeMesh, OfThickSegmentsComeAtDifferentMomentsAndStillOnceInEachInterval) {
  send_for(4, limits::kThinPackets);
  ASSERT_EQ(openings_.size(), kRouters - 2);
  std::set<Duration> moments;
  for (const auto& [segment, times] : openings_) {
    ASSERT_GE(times.size(), 2);
    EXPECT_LE(times[0], limits::kSummaryInterval + limits::kSummaryDelay + 3500ms + limits::kAccountTick);
    EXPECT_EQ(times[1] - times[0], limits::kSummaryInterval);
    moments.insert(times[0]);
  }
  EXPECT_GE(moments.size(), 4);
}

}  // namespace
}  // namespace tallymesh::audit
