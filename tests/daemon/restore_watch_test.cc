#include "daemon/store/restore_watch.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>

namespace tallymesh {
namespace {

using namespace std::string_view_literals;

TEST(TheRestoreWatch, HeedsANewGenerationIdOnceAndNoOtherEvent) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_DGRAM, 0, ends.data()), 0);
  const Descriptor kernel(ends[0]);
  RestoreWatch watch(Descriptor{ends[1]}, [] { return RestoreWatch::Slept{}; });
  const auto tell = [&](std::string_view event) { ASSERT_GT(::send(kernel.get(), event.data(), event.size(), 0), 0); };
  const auto other = "add@/devices/virtual/net/NEW_VMGENID=1\0ACTION=add\0INTERFACE=NEW_VMGENID=1\0SEQNUM=7\0"sv;
  tell(other);
  EXPECT_EQ(watch.poll(), "");
  tell(other);
  tell("change@/devices/platform/VMGENCTR:00\0ACTION=change\0NEW_VMGENID=1\0DRIVER=vmgenid\0SEQNUM=8\0"sv);
  EXPECT_NE(watch.poll(), "");
  EXPECT_EQ(watch.poll(), "");
}

TEST(TheRestoreWatch, HeedsASleepButNotAPauseBetweenTwoReadings) {
  RestoreWatch::Slept slept{5s, 5s};
  RestoreWatch watch({}, [&] { return slept; });
  for (const RestoreWatch::Slept next : {RestoreWatch::Slept{3s, 5s}, {5s, 7s}, {5s, 5s}}) {
    slept = next;
    EXPECT_EQ(watch.poll(), "");
  }
  slept = {6s, 6s};
  EXPECT_NE(watch.poll(), "");
  EXPECT_EQ(watch.poll(), "");
}

}  // namespace
}  // namespace tallymesh
