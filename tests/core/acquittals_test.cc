// Copies that clear a suspect, for traffic whose own way does not work.
#include "control/steer/acquittals.h"

#include <gmock/gmock.h>

#include "core/fluid_mesh.h"

namespace tallymesh::steer {
namespace {

// Traffic from 0 to 9 loses over a tenth beside router 1, which is a suspect but drops nothing.
class AnInnocentSuspect : public testing::Test {
 protected:
  // The fluid is all of one customer, whose id is 0.
  void harm(CustomerId customer) {
    mesh.offer(0, 9, 50);
    const count::Outcome lost{.customer = customer, .bucket = 0, .fate = count::Outcome::Fate::kLost, .dropped_at = 0};
    mesh.steering(0).on_outcomes(route({0, 1, 9}), {&lost, 1});
    mesh.steering(0).on_suspicion({route({0, 1, 9}), {RouterId{1}}, "a trace ended there", mesh.now()});
    ASSERT_TRUE(mesh.steering(0).claims().has_rescued(RouterId{9}, customer));
  }

  FluidMesh mesh{{{0, 1, 100}, {1, 9, 100}, {0, 2, 100, 2}, {2, 9, 44, 2}}};
};

TEST_F(AnInnocentSuspect, GetsTrafficBackOnceItsVictimsCopiesHavePassed) {
  harm(CustomerId{0});
  mesh.run(30s);
  EXPECT_LT(mesh.run(10s), limits::kWorkingLoss);
  EXPECT_GT(mesh.share_through(0, 9, 1), 0);
}

TEST_F(AnInnocentSuspect, IsNotAcquittedByTheCopiesOfAnotherCustomer) {
  harm(CustomerId{7});
  EXPECT_GT(mesh.run(2min), 0.1);
  EXPECT_EQ(mesh.share_through(0, 9, 1), 0);
}

TEST_F(AnInnocentSuspect, IsTriedOnlyAfterItsPauseIfItsLinksHaveFailed) {
  mesh.offer(0, 9, 50);
  mesh.steering(0).on_suspicion(audit::Incident::of_failure(route({0, 1, 9}), {RouterId{1}}, mesh.now()));
  mesh.run(limits::kFirstPause - 1s);
  EXPECT_EQ(mesh.share_through(0, 9, 1), 0);
  mesh.run(30s);
  EXPECT_LT(mesh.run(10s), limits::kWorkingLoss);
}

class ATrialOfASuspect : public testing::Test {
 protected:
  static constexpr RouterId kSuspect{1};
  static constexpr RouterId kEgress{9};

  void begin() { acquittals.begin(way, {kSuspect}, 1e9, 0.1); }
  int copies_that_acquit() {
    begin();
    int copies = 1;
    while (copies < 10'000 && acquittals.on_copy(way, {}, true).empty()) ++copies;
    return copies;
  }

  const Route way = route({0, 1, 2, 9});
  Clock clock{Instant(1h), MeshTime(1'700'000'000s)};
  Acquittals acquittals{clock};
};

TEST_F(ATrialOfASuspect, TakesTwiceTheCopiesAfterALossAndFourTimesAfterARelapse) {
  EXPECT_EQ(copies_that_acquit(), 200);
  begin();
  acquittals.on_copy(way, {.fate = count::Outcome::Fate::kCongestion, .dropped_at = 1}, false);
  EXPECT_FALSE(acquittals.is_trying(kEgress));
  EXPECT_TRUE(acquittals.must_wait(kEgress, kSuspect));
  EXPECT_EQ(copies_that_acquit(), 400);
  acquittals.on_harm(kEgress, kSuspect, true);
  EXPECT_EQ(copies_that_acquit(), 1600);
}

TEST_F(ATrialOfASuspect, ThatItFailsPutsOffItsTrialsForOtherEgresses) {
  begin();
  acquittals.on_copy(way, {.fate = count::Outcome::Fate::kLost}, true);
  EXPECT_TRUE(acquittals.must_wait(RouterId{8}, kSuspect));
  clock.advance(clock.now() + 5s);
  EXPECT_FALSE(acquittals.must_wait(RouterId{8}, kSuspect));
}

TEST_F(ATrialOfASuspect, CopiesOnePacketInAThousandOnceItsBudgetIsSpent) {
  begin();
  const auto copies_of = [&](uint64_t packets) {
    int copies = 0;
    for (uint64_t packet = 0; packet < packets; ++packet) {
      if (acquittals.route_of_copy(kEgress, 100) != nullptr) ++copies;
    }
    acquittals.poll(packets, [](const Route&) { return true; });
    return copies;
  };
  EXPECT_EQ(copies_of(100'000), 1600);
  EXPECT_EQ(copies_of(100'000), 100);
}

}  // namespace
}  // namespace tallymesh::steer
