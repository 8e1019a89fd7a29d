// The statistics of link probes, with seeded draws. tests/e2e/test_link_probes.py has them on real routers.
#include <gmock/gmock.h>

#include "core/probed_way.h"
#include "wire/signed.h"

namespace tallymesh::probe {
namespace {

using Layout = ProbedWay::Layout;
using Passing = ProbedWay::Passing;

constexpr uint64_t kProbedSeeds = 4;
constexpr uint64_t kThinBps = 50'000'000;

struct FaultyBox {
  FaultyBox(uint64_t seed, Layout layout, uint64_t capacity_bps = kThinBps)
      : way(seed, layout, capacity_bps), stage(seed % 2), box(seed / 2 % way.boxes_in_a_stage()) {}

  void drop(const std::function<bool(const Passing&)>& test) {
    way.drops = [this, test](const Passing& one) { return one.stage == stage && one.box == box && test(one); };
  }
  // All of its addresses. Where paths lie apart, the other box of its path too, which no probe can tell from it.
  std::vector<Hop> smallest_set() const {
    std::vector<Hop> hops = way.addresses_of(stage, box);
    if (way.boxes_in_a_stage() == 4) hops.push_back(way.addresses_of(1 - stage, box)[0]);
    std::ranges::sort(hops);
    return hops;
  }
  // The first that names just that set. No earlier alarm may have named others without the box.
  std::optional<Finding> await_alarm() {
    std::optional<Finding> found;
    way.run(5min, [&](const Finding& finding) {
      if (!finding.is_lasting) return false;
      if (finding.hops() == smallest_set()) found = finding;
      if (!finding.hops().empty()) {
        EXPECT_THAT(finding.hops(), testing::Contains(testing::AnyOfArray(way.addresses_of(stage, box))));
      }
      return found.has_value();
    });
    return found;
  }

  ProbedWay way;
  size_t stage;
  size_t box;
};

void for_each_box(const std::function<void(FaultyBox&)>& test) {
  for (const Layout layout : {Layout::kFourApart, Layout::kTwoByTwo}) {
    for (uint64_t seed = 0; seed < kProbedSeeds; ++seed) {
      SCOPED_TRACE(testing::Message() << "layout " << static_cast<int>(layout) << ", seed " << seed);
      FaultyBox faulty(seed, layout);
      test(faulty);
    }
  }
}

uint64_t lost_in(const std::vector<Round>& rounds) {
  uint64_t lost = 0;
  for (const Round& round : rounds) lost += round.lost();
  return lost;
}

void expect_no_alarm(ProbedWay& way, Duration time) {
  way.run(time, [](const Finding& finding) {
    EXPECT_FALSE(finding.is_lasting);
    return finding.is_lasting;
  });
}

TEST(ABox, ThatDropsHalfAPercentIsNamedWithinFiveMinutesAndTheCountsAreItsOwn) {
  for_each_box([](FaultyBox& faulty) {
    faulty.way.run(2min);
    faulty.drop([&](const Passing&) { return faulty.way.chance(0.005); });
    EXPECT_TRUE(faulty.await_alarm());
    faulty.drop([](const Passing&) { return false; });
    faulty.way.run(15s);
    EXPECT_EQ(lost_in(faulty.way.rounds), faulty.way.probes_dropped);
  });
}

TEST(ABox, ThatDropsOnlyLargeDatagramsFromTheStartIsNamedWithThem) {
  for_each_box([](FaultyBox& faulty) {
    faulty.drop([](const Passing& one) { return one.size > 1000; });
    EXPECT_EQ(faulty.await_alarm().value_or(Finding()).causes.at(0).filter, Filter{.least_size = 1472});
  });
}

TEST(ABox, ThatDropsOneDscpIsNamedWithIt) {
  for_each_box([](FaultyBox& faulty) {
    faulty.way.run(1min);
    faulty.drop([](const Passing& one) { return one.dscp == 26; });
    EXPECT_EQ(faulty.await_alarm().value_or(Finding()).causes.at(0).filter, Filter{.dscp = 26});
  });
}

TEST(ABox, ThatDropsEverythingIsNamedAsTheCountsGoRoundIt) {
  for_each_box([](FaultyBox& faulty) {
    faulty.way.run(2min);
    faulty.drop([](const Passing&) { return true; });
    EXPECT_TRUE(faulty.await_alarm());
  });
}

TEST(ABox, ThatNeverAnswersIsNamedByItsPlace) {
  FaultyBox faulty(0, Layout::kTwoByTwo);
  faulty.way.answers = [](size_t stage, size_t box) { return stage != 0 || box != 0; };
  faulty.drop([&](const Passing&) { return faulty.way.chance(0.05); });
  faulty.way.run(5min);
  EXPECT_THAT(faulty.way.finding().hops(), testing::ElementsAre(Hop{.silent_at = 1}));
}

TEST(ABox, IsNamedAgainOnceThePortsHaveMovedToOtherPaths) {
  FaultyBox faulty(0, Layout::kTwoByTwo);
  faulty.way.run(2min);
  faulty.way.rehash();
  faulty.drop([&](const Passing&) { return faulty.way.chance(0.05); });
  EXPECT_TRUE(faulty.await_alarm());
}

TEST(ABox, ToWhichPortsMoveIsNamedAndNeverAHopThatTheyHaveLeft) {
  for (const size_t ports : {2, 64}) {
    for_each_box([&](FaultyBox& faulty) {
      faulty.drop([&](const Passing&) { return faulty.way.chance(0.3); });
      faulty.way.run(2min);
      const std::vector<Hop> addresses = faulty.way.addresses_of(faulty.stage, faulty.box);
      faulty.way.move_ports_to(faulty.stage, faulty.box, ports);
      faulty.way.run(4min, [&](const Finding& finding) {
        for (const Cause& cause : finding.causes)
          EXPECT_THAT(cause.hops, testing::Contains(testing::AnyOfArray(addresses))) << ports;
        return testing::Test::HasFailure();
      });
      EXPECT_THAT(faulty.way.finding().hops(), testing::IsSupersetOf(addresses));
    });
  }
}

TEST(ABox, ThatNeverAnswersLeavesNoLossAtTheHopThatPortsHaveLeftForIt) {
  FaultyBox faulty(0, Layout::kFourApart);
  faulty.way.run(2min);
  const std::vector<Hop> sound = faulty.way.addresses_of(0, 0);
  faulty.way.answers = [](size_t stage, size_t box) { return stage != 0 || box != 0; };  // as if another took its place
  faulty.drop([&](const Passing&) { return faulty.way.chance(0.05); });
  faulty.way.run(8min, [&](const Finding& finding) {
    EXPECT_THAT(finding.hops(), testing::Not(testing::Contains(sound.at(0))));
    return false;
  });
  EXPECT_THAT(faulty.way.finding().hops(), testing::Contains(Hop{.silent_at = 1}));
}

TEST(LinkProbes, NameNothingInAnHourWithRationedIcmpAndStrayLosses) {
  ProbedWay way(1, Layout::kTwoByTwo, kThinBps);
  way.drops = [&](const Passing&) { return way.chance(0.0001); };
  expect_no_alarm(way, 1h);
  EXPECT_GT(way.rounds.size(), 350);
  EXPECT_EQ(std::ranges::count(way.rounds.back().sent.path_of_port(), 0), 0);
}

TEST(LinkProbes, NameNoHopForLossThatAllPathsShare) {
  for (uint64_t seed = 0; seed < kProbedSeeds; ++seed) {
    ProbedWay way(seed, Layout::kTwoByTwo, kThinBps);
    way.drops = [&](const Passing& one) { return one.stage == 0 && way.chance(0.01); };
    way.run(5min, [](const Finding& finding) {
      EXPECT_THAT(finding.hops(), testing::IsEmpty());
      return false;
    });
    EXPECT_TRUE(way.finding().is_lasting);
  }
}

TEST(LinkProbes, RaiseNoAlarmForOneShortOutage) {
  FaultyBox faulty(0, Layout::kTwoByTwo);
  faulty.way.run(98s);
  faulty.drop([](const Passing&) { return true; });
  expect_no_alarm(faulty.way, 5s);
  faulty.drop([&](const Passing&) { return faulty.way.chance(0.0002); });
  expect_no_alarm(faulty.way, 5min);
  EXPECT_GT(lost_in(faulty.way.rounds), 100);
}

TEST(LinkProbes, KeepToTheirShareOfAnyLink) {
  for (const uint64_t capacity_bps : {64'000, 2'000'000, 50'000'000}) {
    ProbedWay way(0, Layout::kTwoByTwo, capacity_bps);
    way.run(5min);
    const double share = 8 * static_cast<double>(way.bytes_sent) / 300 / static_cast<double>(capacity_bps);
    EXPECT_THAT(share, testing::AllOf(testing::Gt(0.8 * kShareOfLink), testing::Lt(1.07 * kShareOfLink)));
    EXPECT_GT(way.rounds.size(), 5) << capacity_bps;
  }
}

TEST(LinkProbes, AreNotTakenForLostWhenEitherEndRestartsOrTheReceiverDropsSome) {
  ProbedWay way(0, Layout::kTwoByTwo, kThinBps);
  for (const size_t end : {0, 1, 1, 0, 1}) {
    way.run(14s);
    way.restart(end);
  }
  way.run(14s);
  way.drops = [](const Passing&) { return true; };
  ++way.receivers_own_losses;
  way.run(1s);
  way.drops = [](const Passing&) { return false; };
  way.run(30s);
  EXPECT_EQ(way.sender().void_rounds(), 2);
  EXPECT_GT(way.rounds.size(), 3);
  EXPECT_EQ(lost_in(way.rounds), 0);
}

TEST(ABox, CanNeitherHideItsLossNorFeignAnyByReplays) {
  ProbedWay way(0, Layout::kTwoByTwo, kThinBps);
  std::vector<std::pair<size_t, Buffer>> tape;
  way.drops = [&](const Passing&) { return way.chance(0.01); };
  way.on_wire = [&](size_t to, Buffer& datagram) {
    tape.emplace_back(to, datagram);
    for (const size_t back : {tape.size() - 1, tape.size() / 2}) way.deliver(tape[back].first, tape[back].second);
    way.deliver(1 - to, datagram);
  };
  way.run(2min);
  way.drops = [](const Passing&) { return false; };
  way.run(15s);
  EXPECT_EQ(way.sender().void_rounds(), 0);
  EXPECT_EQ(lost_in(way.rounds), way.probes_dropped);
}

TEST(ABox, ThatDropsEveryProbeHasLostThemAllThoughItReplaysOpenings) {
  for (const bool replays : {false, true}) {
    ProbedWay way(0, Layout::kTwoByTwo, kThinBps);
    std::vector<Buffer> openings;
    size_t replayed = 0;
    way.on_wire = [&](size_t to, Buffer& datagram) {
      if (to == 1 && datagram[wire::LinkProbe::kKindAt] == static_cast<uint8_t>(wire::LinkProbe::Kind::kOpen))
        openings.push_back(datagram);
    };
    way.run(15min);
    way.drops = [](const Passing&) { return true; };
    way.drops_only_probes = true;
    for (int second = 0; second < 100; ++second) {
      for (int n = 0; replays && n < 3; ++n) way.deliver(1, openings.at(replayed++ % openings.size()));
      way.run(1s);
    }
    way.drops = [](const Passing&) { return false; };
    way.run(15s);
    EXPECT_EQ(way.sender().void_rounds(), 0) << replays;
    EXPECT_EQ(lost_in(way.rounds), way.probes_dropped) << replays;
  }
}

TEST(ABox, ThatAltersAProbeHasLostIt) {
  ProbedWay way(0, Layout::kTwoByTwo, kThinBps);
  way.on_wire = [](size_t, Buffer& datagram) { datagram[datagram.size() / 2] ^= datagram.size() > 1000 ? 1 : 0; };
  way.run(3min);
  const Finding finding = way.finding();
  ASSERT_EQ(finding.causes.size(), 1);
  EXPECT_TRUE(finding.causes[0].may_be_an_end && finding.causes[0].hops.empty());
  EXPECT_EQ(finding.causes[0].count.ratio(), 1);
}

TEST(ARoundOfProbes, OpensOnlyAsBothEndsSignedItAndOnlyIfItIsWellFormed) {
  ProbedWay way(0, Layout::kTwoByTwo, kThinBps);
  way.run(90s);
  const pb::ProbeRound both = way.receivers_rounds.back();
  const auto opens = [&](const pb::ProbeRound& one) {
    return Round::open(one, way.certificate(0), way.certificate(1)).has_value();
  };
  ASSERT_TRUE(opens(both));
  EXPECT_FALSE(Round::open(both, way.certificate(1), way.certificate(0)));
  pb::ProbeRound mixed = both;
  *mixed.mutable_arrived() = way.receivers_rounds.front().arrived();
  EXPECT_FALSE(opens(mixed));

  const std::vector<std::function<void(pb::ProbesSent&)>> lies = {
      [](auto& sent) { sent.set_neighbor(5); },
      [](auto& sent) { sent.set_router(5); },
      [](auto& sent) { sent.set_probes(wire::kMostProbes + 1); },
      [](auto& sent) { sent.clear_sizes(); },
      [](auto& sent) { sent.add_ports(1); },
      [](auto& sent) { sent.set_path_of_port(0, 99); },
      [](auto& sent) { sent.clear_hops(); },
      [](auto& sent) { sent.set_hops(0, "short"); },
      [](auto& sent) { sent.set_circuit_id("x). c9 is convicted"); }};
  for (const auto& lie : lies) {
    pb::ProbesSent sent = wire::peek<pb::ProbesSent>(both.sent()).value_or(pb::ProbesSent());
    lie(sent);
    EXPECT_FALSE(open_sent(wire::sign(sent, way.key(0)), way.certificate(0), way.certificate(1).id));
  }
}

}  // namespace
}  // namespace tallymesh::probe
