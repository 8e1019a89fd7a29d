#include "control/steer/claims.h"

#include <gtest/gtest.h>

#include <random>

#include "base/limits.h"

namespace tallymesh::steer {
namespace {

// A thousand packets a second, from 10 customers with 10 flows each.
class AClaim : public testing::Test {
 protected:
  using Fate = count::Outcome::Fate;

  void send(Duration time, const std::function<bool(uint32_t flow)>& is_lost, Fate fate = Fate::kCongestion) {
    for (const Instant end = clock_.now() + time; clock_.now() < end;) {
      std::vector<count::Outcome> outcomes;
      for (int packet = 0; packet < 250; ++packet) {
        clock_.advance(clock_.now() + 1ms);
        const uint32_t flow = random_() % 100;
        outcomes.push_back(
            {customer_of(flow), 0, is_lost(flow) ? fate : Fate::kArrived, 1, flow, wire::header_time(clock_.mesh())});
      }
      claims_.on_outcomes(route_, outcomes);
    }
  }
  bool chance(double share) { return static_cast<double>(random_() % 10000) < 10000 * share; }
  static CustomerId customer_of(uint32_t flow) { return static_cast<CustomerId>(flow / 10); }
  bool covers(uint32_t flow) { return claims_.covers(route_.back(), customer_of(flow), flow); }

  Clock clock_{Instant(1h), MeshTime(1'700'000'000s)};
  bool fits_floor_ = false;
  Claims claims_{clock_, [this](const Route&, size_t) { return fits_floor_; }};
  const Route route_{RouterId{0}, RouterId{1}, RouterId{2}};
  std::mt19937 random_{1};
};

TEST_F(AClaim, IsMadeForOneThinFlowAmidOthersLoss) {
  send(3s, [&](uint32_t flow) { return flow == 7 || chance(0.01); });
  EXPECT_TRUE(covers(7));
  EXPECT_FALSE(covers(57));
}

TEST_F(AClaim, IsMadeForTwoPercentOfOneCustomer) {
  send(15s, [&](uint32_t flow) { return flow < 10 && chance(0.02); });
  EXPECT_TRUE(covers(3));
}

TEST_F(AClaim, IsMadeForMarksAsForLoss) {
  send(
      15s, [&](uint32_t flow) { return flow < 10 && chance(0.02); }, Fate::kMarked);
  EXPECT_TRUE(covers(3));
}

TEST_F(AClaim, IsMadeForEvenLossOnlyIfAllFitsWithinItsFloor) {
  const auto is_lost = [&](uint32_t) { return chance(0.1); };
  send(15s, is_lost);
  EXPECT_FALSE(covers(57));
  fits_floor_ = true;
  send(3s, is_lost);
  EXPECT_TRUE(covers(57));
}

// Its loss may move the victim before there is a second occasion, and it would then come back.
TEST_F(AClaim, NamesAQueueAtOnceThatDropsAVictimAndNothingBesideIt) {
  std::vector<count::Outcome> outcomes(7, {customer_of(7), 0, Fate::kCongestion, 1, 7, {}, true});
  outcomes.resize(250, {customer_of(57), 0, Fate::kArrived, 0, 57});
  EXPECT_EQ(claims_.on_outcomes(route_, outcomes).value().position, 1);
}

// Customer 0 sends one packet in fifty, and customer 1 the rest. Both are rescued.
TEST_F(AClaim, EndsForASmallCustomerThatOnlyWaitsBehindASurge) {
  for (const uint32_t flow : {0, 10})
    claims_.on_outcomes(route_, std::array{count::Outcome{customer_of(flow), 0, Fate::kLost, 0, flow}});
  claims_.on_suspicion(route_);
  const auto send_both = [&](const std::function<bool(uint32_t flow)>& is_lost) {
    for (int packet = 0; packet < 5000 && covers(0); ++packet) {
      clock_.advance(clock_.now() + 1ms);
      const uint32_t flow = packet % 50 == 0 ? 0 : 10;
      const Fate fate = is_lost(flow) ? Fate::kCongestion : Fate::kArrived;
      const count::Outcome outcome{customer_of(flow), 0, fate, 1, flow, wire::header_time(clock_.mesh()), true};
      claims_.on_outcomes(route_, std::array{outcome});
    }
  };
  send_both([&](uint32_t) { return chance(0.03); });
  EXPECT_FALSE(clock_.now() < claims_.rescued_crowded_until());
  send_both([&](uint32_t flow) { return flow == 0; });
  EXPECT_TRUE(covers(0));
  send_both([&](uint32_t) { return chance(0.6); });
  EXPECT_FALSE(covers(0));
  EXPECT_TRUE(covers(10));
  EXPECT_TRUE(clock_.now() < claims_.rescued_crowded_until());
  clock_.advance(clock_.now() + limits::kPriceLife);
  EXPECT_FALSE(clock_.now() < claims_.rescued_crowded_until());
}

// Customers 0 to 2 send 4% each, and customer 3 the rest. Of the 30% that get through, a fifth holds only one of them.
TEST_F(AClaim, DoesNotEndForMoreCustomersThanTheOrdinaryLineHolds) {
  for (const uint32_t flow : {0, 10, 20, 30})
    claims_.on_outcomes(route_, std::array{count::Outcome{customer_of(flow), 0, Fate::kLost, 0, flow}});
  claims_.on_suspicion(route_);
  for (uint32_t packet = 0; packet < 5000; ++packet) {
    clock_.advance(clock_.now() + 1ms);
    const uint32_t flow = 10 * std::min(packet % 25, 3U);
    const bool is_protected = covers(flow);
    const Fate fate = is_protected && (packet + packet / 25) % 10 < 7 ? Fate::kCongestion : Fate::kArrived;
    const count::Outcome outcome{customer_of(flow), 0, fate, 1, flow, wire::header_time(clock_.mesh()), is_protected};
    claims_.on_outcomes(route_, std::array{outcome});
  }
  ASSERT_TRUE(covers(30));
  EXPECT_EQ(covers(0) + covers(10) + covers(20), 2);
}

TEST_F(AClaim, ThatIsInUseIsNotPushedOutByNewerOnes) {
  for (uint32_t flow = 0; flow < 30 * limits::kMostClaims; flow += 10) {
    clock_.advance(clock_.now() + 1s);
    claims_.on_outcomes(route_, std::array{count::Outcome{customer_of(flow), 0, Fate::kLost, 0, flow}});
    claims_.on_suspicion(route_);
    ASSERT_TRUE(covers(0)) << flow;
  }
  EXPECT_FALSE(covers(10));
}

TEST_F(AClaim, ForOneFlowDoesNotMakeItsCustomersRescueLookIdle) {
  send(5s, [&](uint32_t flow) { return flow == 7 || (flow >= 10 && chance(0.1)); });
  ASSERT_TRUE(covers(7) && !covers(3));
  for (uint32_t flow = 0; flow < 30 * limits::kMostClaims; flow += 10) {
    clock_.advance(clock_.now() + 1s);
    claims_.on_outcomes(route_, std::array{count::Outcome{customer_of(flow), 0, Fate::kLost, 0, flow}});
    claims_.on_suspicion(route_);
    ASSERT_TRUE(covers(7) && claims_.has_rescued(route_.back(), customer_of(7))) << flow;
  }
}

TEST_F(AClaim, IsMadeForOneThatLosesAllBesideOthersThatLoseHalf) {
  send(3s, [&](uint32_t flow) { return flow < 10 || chance(0.5); });
  EXPECT_TRUE(covers(3));
}

TEST_F(AClaim, IsMadeForFewWhereAllLoseMuchAlike) {
  for (const double loss : {0.3, 0.5, 0.7, 0.9, 1.0}) {
    send(60s, [&](uint32_t) { return chance(loss); });
    size_t claims = 0;
    claims_.for_each([&](auto...) { ++claims; });
    EXPECT_LE(claims, limits::kMostClaims / 4) << loss;
    clock_.advance(clock_.now() + limits::kDetourTime);
    claims_.forget_old();
  }
}

TEST_F(AClaim, IsNotMadeForOneBurst) {
  send(750ms, [&](uint32_t) { return chance(0.5); });
  send(20s, [&](uint32_t) { return false; });
  EXPECT_FALSE(covers(57));
}

TEST_F(AClaim, NeedsOnlyOneUnexplainedLossOnceATraceHasFoundTroubleAndEnds) {
  send(
      250ms, [first = true](uint32_t flow) mutable { return flow < 10 && std::exchange(first, false); }, Fate::kLost);
  EXPECT_FALSE(covers(3));
  claims_.on_suspicion(route_);
  EXPECT_TRUE(covers(3));
  clock_.advance(clock_.now() + limits::kDetourTime);
  claims_.forget_old();
  EXPECT_FALSE(covers(3));
}

TEST_F(AClaim, IsARescueOnlyOnceATraceHasFoundTroubleAndStaysOneThroughLaterLoss) {
  const auto is_lost = [](uint32_t flow) { return flow < 10; };
  const auto is_rescued = [&] { return claims_.has_rescued(route_.back(), customer_of(3)); };
  send(3s, is_lost);
  ASSERT_TRUE(covers(3));
  EXPECT_FALSE(is_rescued());
  send(250ms, is_lost, Fate::kLost);
  claims_.on_suspicion(route_);
  EXPECT_TRUE(is_rescued());
  clock_.advance(clock_.now() + limits::kDetourTime / 2);
  send(3s, is_lost);
  EXPECT_TRUE(is_rescued());
  clock_.advance(clock_.now() + limits::kDetourTime / 2);
  EXPECT_FALSE(is_rescued());
}

}  // namespace
}  // namespace tallymesh::steer
