#include "lab/process.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/socket.h>

#include "operator/files.h"
#include "temp_folder.h"

namespace tallymesh::lab {
namespace {

TEST(AProcessThatSharesCores, DoesNotInterruptOthersWhenItWakes) {
  if (sched_getscheduler(0) != SCHED_OTHER) GTEST_SKIP() << "a policy that it inherits stays";
  const TempFolder folder;
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), 0);
  const Descriptor ours(ends[0]);
  const Descriptor theirs(ends[1]);
  const std::string says_policy = "read go <&3; cut -d ' ' -f 41 /proc/$$/stat";
  Process process({"/bin/sh", "-c", says_policy}, folder / "log", theirs.get(), /*is_crowded=*/true);
  process.share_cores(0);
  ASSERT_EQ(write(ours.get(), "\n", 1), 1);
  ASSERT_EQ(process.wait(), std::nullopt);
  EXPECT_EQ(read_file(folder / "log"), std::to_string(SCHED_BATCH) + "\n");
}

}  // namespace
}  // namespace tallymesh::lab
