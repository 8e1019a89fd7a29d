#include "daemon/net/socket_drops.h"

#include <gtest/gtest.h>

namespace tallymesh {
namespace {

class ASocketsDrops : public testing::Test {
 protected:
  static constexpr size_t kRoom = 16 << 20;

  // Each datagram takes `charge` of the socket's memory.
  void read_all(size_t charge) {
    while (memory.used > 0) {
      const size_t datagrams = std::min<size_t>(32, (memory.used + charge - 1) / charge);
      memory.used -= std::min(memory.used, datagrams * charge);
      drops.on_read(datagrams, datagrams * 100, memory.used == 0);
    }
  }
  std::pair<uint64_t, uint64_t> overflows_and_errors() {
    const SocketDrops::Totals totals = drops.count();
    return {totals.overflows, totals.errors};
  }

  SocketDrops::Memory memory{.room = kRoom};
  std::optional<uint64_t> memory_errors = 7;
  SocketDrops drops{{[this] { return memory; }, [this] { return memory_errors; }}};
};

TEST_F(ASocketsDrops, AreErrorsWhileItHasRoomHoweverMuchIsRead) {
  for (int backlog = 0; backlog < 100; ++backlog) {
    memory.used = kRoom / 3;
    read_all(2304);
    ++memory.drops;
  }
  EXPECT_EQ(overflows_and_errors(), std::pair(0UL, 100UL));
}

TEST_F(ASocketsDrops, AreOverflowsIfItHasBeenFullSinceTheLastCount) {
  uint64_t spells = 0;
  for (const size_t charge : {512, 2304, 4352, 16640}) {
    memory = {kRoom, kRoom, memory.drops + 5};
    read_all(charge);
    EXPECT_EQ(overflows_and_errors(), std::pair(5 * (spells + 1), spells));
    ++memory.drops;
    ++spells;
    EXPECT_EQ(overflows_and_errors(), std::pair(5 * spells, spells));
  }
}

TEST_F(ASocketsDrops, AreOverflowsIfItIsStillFull) {
  memory = {kRoom, kRoom, 3};
  EXPECT_EQ(overflows_and_errors(), std::pair(3UL, 0UL));
}

TEST_F(ASocketsDrops, AreOverflowsIfTheKernelLackedMemoryOrDoesNotTell) {
  for (const auto told : {std::optional<uint64_t>(8), {}, {}}) {
    memory_errors = told;
    ++memory.drops;
    EXPECT_EQ(overflows_and_errors(), std::pair(uint64_t{memory.drops}, 0UL));
  }
}

TEST_F(ASocketsDrops, AddUpBeyondTheKernelsCounter) {
  memory.drops = UINT32_MAX;
  drops.count();
  memory.drops += 2;
  EXPECT_EQ(drops.count().errors, uint64_t{UINT32_MAX} + 2);
}

}  // namespace
}  // namespace tallymesh
