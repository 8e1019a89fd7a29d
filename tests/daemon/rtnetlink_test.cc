#include "daemon/kernel/rtnetlink.h"

#include <gtest/gtest.h>
#include <linux/nexthop.h>
#include <linux/rtnetlink.h>

namespace tallymesh {
namespace {

TEST(Rtnetlink, ReadsBothBytesOfAWeightInAGroup) {
  struct Member {
    uint32_t id;
    uint8_t low;
    uint8_t high;
    uint16_t unused;
  };
  struct {
    nlmsghdr header{.nlmsg_type = RTM_NEWNEXTHOP};
    nhmsg object{};
    nlattr attribute{sizeof(nlattr) + 3 * sizeof(Member), NHA_GROUP};
    std::array<Member, 3> members{{{1, 3, 1}, {2, 51, 0}, {3, 255, 255}}};
  } message;
  message.header.nlmsg_len = sizeof message;
  const auto members = std::get<ObjectChange>(read_change(message.header, 1).value()).members;
  ASSERT_EQ(members.size(), 3);
  EXPECT_EQ(members[0].weight, 260);
  EXPECT_EQ(members[1].weight, 52);
  EXPECT_EQ(members[2].weight, UINT16_MAX);
}

}  // namespace
}  // namespace tallymesh
