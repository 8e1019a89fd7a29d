#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "base/limits.h"
#include "steer/claims.h"
#include "steer/shares.h"

namespace tallymesh::steer {
namespace {

constexpr uint64_t kCapacity = 10'000'000;
constexpr double kRoom = limits::kReservableShare * kCapacity / 8 - limits::kLinkUpkeep;
constexpr double kEverything = 1e12;

Request request(uint16_t ingress, double rate, pb::Request::Reason reason = pb::Request::LOSING, uint32_t slot = 0) {
  return {{RouterId{ingress}, RouterId{100}, RouterId{101}}, slot, 1000, rate, reason};
}

std::vector<double> shares(const std::vector<Request>& requests) {
  std::vector<const Request*> rivals;
  rivals.reserve(requests.size());
  for (const Request& one : requests) rivals.push_back(&one);
  std::vector<double> all;
  all.reserve(requests.size());
  for (const Request& one : requests) all.push_back(share_of(one, rivals, kCapacity));
  return all;
}

TEST(Shares, ThoseThatAskForEverythingCostAModestRequestNothing) {
  const auto got =
      shares({request(0, kRoom / 5), request(1, kEverything), request(2, kEverything), request(3, kEverything)});
  EXPECT_EQ(got[0], kRoom / 5);
  EXPECT_EQ(got[1], kRoom / 4);  // a third of the rest, rounded down
}

TEST(Shares, MoreSlotsGiveAnIngressNoMore) {
  std::vector requests{request(0, kEverything)};
  for (uint32_t slot = 0; slot < limits::kReservationSlots; ++slot)
    requests.push_back(request(1, kEverything, {}, slot));
  EXPECT_EQ(shares(requests)[0], kRoom / 2);
}

TEST(Shares, AHarmedCustomerGoesFirstButLeavesTheOthersSomething) {
  const auto got = shares({request(0, kEverything, pb::Request::HARMED),
                           request(1, kEverything, pb::Request::SINGLED_OUT), request(2, kEverything)});
  EXPECT_EQ(got, (std::vector{0.75 * kRoom, 0.125 * kRoom, 0.125 * kRoom}));
}

TEST(Shares, NeverAddUpToMoreThanTheLinkCanKeepAndNoRivalLeftOutLowersOne) {
  std::mt19937 random(1);
  for (int round = 0; round < 2000; ++round) {
    std::vector<Request> requests;
    for (uint32_t slot = 0, count = 2 + random() % 12; slot < count; ++slot) {
      const double rate = kRoom / static_cast<double>(1U << random() % 8) * static_cast<double>(random() % 100) / 50;
      requests.push_back(request(random() % 4, rate, static_cast<pb::Request::Reason>(random() % 3), slot));
    }
    const std::vector<double> all = shares(requests);
    ASSERT_LE(std::accumulate(all.begin(), all.end(), 0.0), kRoom * (1 + 1e-9));
    requests.pop_back();
    ASSERT_GE(shares(requests)[0], all[0]);
  }
}

TEST(Shares, ALaterRequestForAnotherRouteEmptiesTheSlotAndARenewalDoesNot) {
  const Request old = request(0, 1000);
  Request later = old;
  ++later.epoch;
  EXPECT_EQ(shares({old, later})[0], 1000);
  later.route.push_back(RouterId{102});
  EXPECT_EQ(shares({old, later}), (std::vector<double>{0, 1000}));
}

TEST(Shares, OnlyALiveRequestForTheSameLinkIsARival) {
  const Request own = request(0, 1000);
  Request other = request(1, 1000);
  EXPECT_TRUE(other.is_rival_of(own, 1));
  EXPECT_FALSE(other.is_rival_of(own, 0));
  Request far_ahead = other;
  far_ahead.epoch = own.epoch + 2 * limits::kReservationLife / 1s;
  EXPECT_FALSE(far_ahead.is_rival_of(own, 1));
  other.epoch -= limits::kReservationLife / 1s;
  EXPECT_FALSE(other.is_rival_of(own, 1));
}

// A thousand packets a second, from 10 customers with 10 flows each.
class ClaimsTest : public testing::Test {
 protected:
  using Fate = tally::Outcome::Fate;

  void send(Duration time, const std::function<bool(uint32_t flow)>& is_lost, Fate fate = Fate::kCongestion) {
    for (const Instant end = clock_.now() + time; clock_.now() < end;) {
      std::vector<tally::Outcome> outcomes;
      for (int packet = 0; packet < 250; ++packet) {
        clock_.advance(clock_.now() + 1ms);
        const uint32_t flow = random_() % 100;
        outcomes.push_back(
            {customer_of(flow), 0, is_lost(flow) ? fate : Fate::kArrived, 1, flow, wire::stamp_time(clock_.mesh())});
      }
      claims_.on_outcomes(route_, outcomes);
    }
  }
  bool chance(double share) { return static_cast<double>(random_() % 10000) < 10000 * share; }
  static CustomerId customer_of(uint32_t flow) { return static_cast<CustomerId>(flow / 10); }
  int reason_for(uint32_t flow, const Route& route) {
    const Claim* claim = claims_.find(route, customer_of(flow), flow);
    return claim ? claim->reason : -1;
  }

  Clock clock_{Instant(1h), MeshTime(1'700'000'000s)};
  Claims claims_{clock_};
  const Route route_{RouterId{0}, RouterId{1}, RouterId{2}};
  const Route detour_{RouterId{0}, RouterId{3}, RouterId{2}};
  std::mt19937 random_{1};
};

TEST_F(ClaimsTest, OneThinFlowIsFoundAmidOthersLossAndIsFollowedToADetour) {
  send(3s, [&](uint32_t flow) { return flow == 7 || chance(0.01); });
  EXPECT_EQ(reason_for(7, detour_), pb::Request::SINGLED_OUT);
  EXPECT_EQ(reason_for(57, detour_), -1);
}

TEST_F(ClaimsTest, TwoPercentOfOneCustomerIsClaimed) {
  send(15s, [&](uint32_t flow) { return flow < 10 && chance(0.02); });
  EXPECT_GE(reason_for(3, route_), pb::Request::LOSING);
}

TEST_F(ClaimsTest, EvenLossOrMarksClaimThatRouteOnly) {
  send(
      3s, [&](uint32_t) { return chance(0.02); }, Fate::kMarked);
  EXPECT_EQ(reason_for(57, route_), pb::Request::LOSING);
  EXPECT_EQ(reason_for(57, detour_), -1);
}

TEST_F(ClaimsTest, OneBurstIsNoClaim) {
  send(750ms, [&](uint32_t) { return chance(0.5); });
  send(20s, [&](uint32_t) { return false; });
  EXPECT_EQ(reason_for(57, route_), -1);
}

TEST_F(ClaimsTest, OneUnexplainedLossIsEnoughOnceATraceHasFoundTroubleAndTheClaimEnds) {
  send(
      250ms, [first = true](uint32_t flow) mutable { return flow < 10 && std::exchange(first, false); }, Fate::kLost);
  EXPECT_EQ(reason_for(3, detour_), -1);
  claims_.on_suspicion(route_);
  EXPECT_EQ(reason_for(3, detour_), pb::Request::HARMED);
  clock_.advance(clock_.now() + limits::kDetourTime);
  claims_.forget_old();
  EXPECT_EQ(reason_for(3, detour_), -1);
}

}  // namespace
}  // namespace tallymesh::steer
