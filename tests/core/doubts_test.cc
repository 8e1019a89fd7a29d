#include <gtest/gtest.h>

#include "control/steer/drop_order.h"
#include "control/steer/suspects.h"
#include "control/steer/trials.h"

namespace tallymesh::steer {
namespace {

// 200 packets a second of one victim, through a router that owns up to each loss.
class ADoubtedQueue : public testing::Test {
 protected:
  using Fate = count::Outcome::Fate;
  static constexpr CustomerId kVictim{7};
  static constexpr CustomerId kBystander{8};

  count::Outcome next(bool is_lost, CustomerId customer = kVictim) {
    clock_.advance(clock_.now() + 5ms);
    return {.customer = customer,
            .fate = is_lost ? Fate::kCongestion : Fate::kArrived,
            .dropped_at = is_lost,
            .time = wire::header_time(clock_.mesh()),
            .is_drop_eligible = wire::is_drop_eligible(sequence_++)};
  }
  bool drops_out_of_turn(const std::function<bool(uint32_t sequence)>& is_lost, bool is_line_long = true) {
    std::vector<count::Outcome> outcomes(1000);
    for (count::Outcome& outcome : outcomes) outcome = next(is_lost(sequence_));
    return DropOrder(clock_)
        .on_outcomes(primary_, outcomes, [&](const count::Outcome&) { return is_line_long; })
        .has_value();
  }
  void doubt() { trials_.on_doubt(primary_, {1, {kVictim}}); }
  // While the detour loses packets. The two customers take turns.
  std::optional<Duration> time_to_clear(const std::function<bool(CustomerId, int copy)>& is_lost) {
    const Instant start = clock_.now();
    for (int packet = 0; clock_.now() < start + 5min; ++packet) {
      const CustomerId customer = packet % 2 == 0 ? kVictim : kBystander;
      const count::Outcome outcome = next(is_lost(customer, packet / 2), customer);
      trials_.on_lossy_detour(detour_, [](const Route&, RouterId) { return 1e7; });
      if (!trials_.route_of_copy(primary_.back(), customer, 0, 400)) continue;
      ++copies_;
      if (trials_.on_copy(primary_, outcome) == primary_[1]) return clock_.now() - start;
    }
    return std::nullopt;
  }

  Clock clock_{Instant(1h), MeshTime(1'700'000'000s)};
  const Route primary_{RouterId{0}, RouterId{1}, RouterId{2}};
  const Route detour_{RouterId{0}, RouterId{3}, RouterId{2}};
  Trials trials_{clock_};
  uint32_t sequence_ = 0;
  int copies_ = 0;
};

TEST_F(ADoubtedQueue, IsOutOfTurnIfItDropsTwoPercentOfAllKinds) {
  EXPECT_TRUE(drops_out_of_turn([](uint32_t sequence) { return sequence % 50 == 0; }));
}

TEST_F(ADoubtedQueue, IsOutOfTurnThoughItReallyOverflowsBesides) {
  EXPECT_TRUE(drops_out_of_turn(
      [](uint32_t sequence) { return wire::is_drop_eligible(sequence) ? sequence % 4 < 2 : sequence % 50 == 0; }));
}

TEST_F(ADoubtedQueue, IsInTurnIfItDropsOnlyEligiblePacketsOrWholeBursts) {
  EXPECT_FALSE(
      drops_out_of_turn([](uint32_t sequence) { return sequence % 5 == 0 && wire::is_drop_eligible(sequence); }));
  EXPECT_FALSE(drops_out_of_turn([](uint32_t sequence) { return sequence % 50 < 8; }));
}

TEST_F(ADoubtedQueue, IsInTurnIfItSparesOnlyLowerRanks) {
  std::vector<count::Outcome> outcomes(1000);
  for (count::Outcome& outcome : outcomes) {
    outcome = next(sequence_ % 25 == 0);
    outcome.rank = outcome.fate == Fate::kArrived ? 3 : 9;
  }
  EXPECT_FALSE(DropOrder(clock_).on_outcomes(primary_, outcomes, [](const count::Outcome&) { return true; }));
}

TEST_F(ADoubtedQueue, MayDropAnyPacketOfALineThatIsShort) {
  EXPECT_FALSE(drops_out_of_turn([](uint32_t sequence) { return sequence % 50 == 0; }, false));
}

TEST_F(ADoubtedQueue, IsClearedByCopiesThatPassAndMoreSlowlyTheNextTime) {
  const auto loses_none = [](CustomerId, int) { return false; };
  doubt();
  const Duration first = time_to_clear(loses_none).value();
  EXPECT_LT(first, 10s);
  doubt();
  EXPECT_GT(time_to_clear(loses_none).value(), 1.5 * first);
}

TEST_F(ADoubtedQueue, IsNotClearedWhileItDropsTwoPercentOfAnyoneAndGetsFewCopies) {
  for (const CustomerId harmed : {kVictim, kBystander}) {
    doubt();
    EXPECT_FALSE(time_to_clear([&](CustomerId customer, int copy) { return customer == harmed && copy % 50 == 0; }));
    EXPECT_LT(std::exchange(copies_, 0), 3000);  // of 60,000 packets
  }
}

TEST_F(ADoubtedQueue, GetsNoMoreCopiesOfABystanderThanOfAVictimAndIsClearedNoSooner) {
  doubt();
  clock_.advance(clock_.now() + 2s);
  const Instant start = clock_.now();
  trials_.on_lossy_detour(detour_, [](const Route&, RouterId) { return 1e7; });
  while (clock_.now() < start + 1min) {
    const count::Outcome outcome = next(false, kBystander);
    if (!trials_.route_of_copy(primary_.back(), kBystander, 0, 400)) continue;
    ++copies_;
    if (trials_.on_copy(primary_, outcome)) break;
  }
  EXPECT_EQ(clock_.now() - start, 20s);
  EXPECT_EQ(copies_, 4s / 5ms + 1);
}

TEST_F(ADoubtedQueue, CannotBeClearedOnceATraceHasEndedThere) {
  Suspects suspects;
  suspects.doubt(clock_.now(), primary_, primary_[1], Suspects::Grounds::kOverflow);
  EXPECT_FALSE(suspects.is_sure_of(primary_));
  suspects.add({.route = primary_, .when = clock_.now()});
  suspects.doubt(clock_.now(), primary_, primary_[1], Suspects::Grounds::kOverflow);
  EXPECT_TRUE(suspects.is_sure_of(primary_));
  EXPECT_FALSE(suspects.clear(primary_.back(), primary_[1]));
}

}  // namespace
}  // namespace tallymesh::steer
