// A control plane that has yet to hear what its worker has done to a link.
#include "hostile/two_ends.h"

namespace tallymesh {
namespace {

class LateNewsOfALink : public TwoEnds {
 protected:
  LateNewsOfALink() {
    exchange(downstream_);
    for (End* end : {&upstream_, &downstream_}) end->neighbor().on_synced();
    exchange(downstream_);
  }

  End downstream_{clock_, {kDownstream}};
};

TEST_F(LateNewsOfALink, LetsNoSummaryRestOnASessionThatTheWorkerHasEnded) {
  const MeshTime now = clock_.packet_time();
  ASSERT_TRUE(upstream_.neighbor().came_up_before(now));
  upstream_.is_news_late = true;
  upstream_.link().close("its two ends remember different datagrams");
  ASSERT_EQ(upstream_.neighbor().state(), link::State::kUp);
  EXPECT_FALSE(upstream_.neighbor().came_up_before(now));
  EXPECT_FALSE(upstream_.neighbor().send_message(as_bytes("news")));
}

TEST_F(LateNewsOfALink, LetsNoSummaryRestOnASessionThatAnotherHasReplaced) {
  const MeshTime now = clock_.packet_time();
  upstream_.is_news_late = true;
  downstream_.neighbor().close("it has restarted");
  exchange(downstream_);
  ASSERT_EQ(upstream_.link().state(), link::State::kSyncing);
  EXPECT_FALSE(upstream_.neighbor().has_session());
  EXPECT_FALSE(upstream_.neighbor().came_up_before(now));
}

}  // namespace
}  // namespace tallymesh
