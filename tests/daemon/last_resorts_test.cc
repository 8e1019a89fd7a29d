#include "daemon/kernel/last_resorts.h"

#include <gtest/gtest.h>
#include <linux/rtnetlink.h>

namespace tallymesh {
namespace {

class AFeedOfBlackHoles : public testing::Test {
 protected:
  static constexpr int kHoles = 200;

  AFeedOfBlackHoles() { list(kHoles); }

  static wire::Prefix hole(int number) { return {{0x20, 1, 0xd, 0xb8, static_cast<uint8_t>(number)}, 40}; }

  void see(RouteChange::Kind kind, int number) {
    struct {
      nlmsghdr header{.nlmsg_type = RTM_NEWROUTE};
      rtmsg route{.rtm_protocol = RTPROT_BGP, .rtm_type = RTN_BLACKHOLE};
    } message;
    message.header.nlmsg_len = sizeof message;
    RouteChange change{.kind = kind, .prefix = hole(number), .metric = 20};
    change.hops.resize(1);
    EXPECT_TRUE(finder.see(message.header, change));
  }

  void list(int holes) {
    finder.forget();
    for (int number = 0; number < holes; ++number) see(RouteChange::Kind::kListed, number);
  }

  LastResortFinder finder;
};

TEST_F(AFeedOfBlackHoles, IsNotHandedOnWholeWhenOneComesOrGoes) {
  LastResorts all = finder.take_news().value();
  see(RouteChange::Kind::kAppend, kHoles);
  see(RouteChange::Kind::kDelete, 0);
  const LastResorts news = finder.take_news().value();
  EXPECT_EQ(news.null_routed.size(), 2);
  EXPECT_FALSE(news.has_any_of({hole(1)}));
  all.add(news);
  EXPECT_EQ(all.null_routed.size(), kHoles);
  EXPECT_TRUE(all.null_routed.contains(hole(kHoles)));
  EXPECT_FALSE(all.null_routed.contains(hole(0)));
}

TEST_F(AFeedOfBlackHoles, IsNewsAfterASecondReadingOnlyWhereItDiffers) {
  LastResorts all = finder.take_news().value();
  list(kHoles);
  EXPECT_FALSE(finder.take_news());
  list(1);
  all.add(finder.take_news().value());
  EXPECT_EQ(all.null_routed.size(), 1);
}

}  // namespace
}  // namespace tallymesh
