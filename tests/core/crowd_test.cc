// What a peer can make the audit do, counted in steps and bytes. tests/hostile has the same attacks at full size.
#include <gmock/gmock.h>

#include "control/steer/supervisor.h"
#include "core/chain.h"
#include "dataplane/forward/forwarder.h"
#include "known_bug.h"

namespace tallymesh::audit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Router a of a, b, c has sent one packet into each of very many segments.
class ACrowdOfSegments : public testing::Test {
 protected:
  static constexpr size_t kSegments = 70'000;

  bool departs(size_t index) {
    Buffer frame;
    wire::RouteHeader::put(frame, {RouterId{0}, wire::router_id(10 + index / 300), wire::router_id(1000 + index % 300)},
                           {}, 0, wire::header_time(chain_.clock.mesh()));
    frame.resize(100);
    wire::FrameMetadata metadata;
    return segment_counters_.on_departure(wire::Packet::parse(frame).value(), 0, false, metadata);
  }
  void crowd(size_t segments = kSegments) {
    for (size_t index = 0; index < segments; ++index) ASSERT_TRUE(departs(index));
  }
  // Only a segment whose links are up is opened.
  void put_the_crowd_on_the_map() {
    const auto ids = [](size_t first, size_t count) {
      Route some;
      while (some.size() < count) some.push_back(wire::router_id(first + some.size()));
      return some;
    };
    const auto install = [&](RouterId id, Route neighbors, RouterId one_more) {
      auto certificate = std::make_shared<wire::Certificate>(chain_[0].self.certificate);
      certificate->id = id;
      certificate->links.clear();
      neighbors.push_back(one_more);
      for (const RouterId neighbor : neighbors) certificate->links.push_back({.neighbor = neighbor});
      pb::Advertisement says;
      says.set_up(std::string(neighbors.size(), '\xff'));
      chain_.topology.install(chain_.clock.now(), certificate, says, {});
    };
    const Route near = ids(10, kSegments / 300 + 1);
    const Route far = ids(1000, 300);
    install(RouterId{0}, near, RouterId{1});
    for (const RouterId id : near) install(id, far, RouterId{0});
    for (const RouterId id : far) install(id, near, RouterId{9});
    chain_.wait(limits::kSummaryInterval);
  }
  // The dropper withholds all summaries, and nobody answers the crowd's.
  Duration time_to_exclude_a_dropper_of(int packets, int in_each_of_the_crowd) {
    put_the_crowd_on_the_map();
    chain_.on_control = [](RouterId, RouterId, pb::Control&) { return false; };
    for (; in_each_of_the_crowd > 0; --in_each_of_the_crowd) crowd();
    chain_.send(packets, 0);
    Duration waited = 0s;
    for (; waited <= 60s && chain_[0].verdicts().empty(); waited += 1s) chain_.wait(1s);
    return waited;
  }
  size_t not_yet_kept() {
    return std::ranges::count_if(segment_counters_.segments(),
                                 [](auto* one) { return one->entries[0].recent[0].all > 0; });
  }
  size_t bytes() {
    size_t all = 0;
    for (const count::Segment* one : segment_counters_.segments())
      all += sizeof *one + one->entries.capacity() * sizeof(count::Entry);
    return all;
  }

  Chain chain_{3};
  count::SegmentCounters& segment_counters_ = chain_[0].tallies.segment_counters;
};

TEST_F(ACrowdOfSegments, IsKeptATenthInEachPollAndAllWithinATick) {
  crowd();
  size_t left = kSegments;
  for (Duration waited = 0s; waited < 2 * limits::kAccountTick; waited += Chain::kStep) {
    chain_.wait(Chain::kStep);
    const size_t before = std::exchange(left, not_yet_kept());
    EXPECT_LE(before - left, kSegments / 10);
  }
  EXPECT_EQ(left, 0);
}

TEST_F(ACrowdOfSegments, HidesNoLossInAThinOne) {
  crowd();
  chain_.send(20, 1);
  chain_.wait(30s);
  EXPECT_THAT(chain_[0].verdicts(), ElementsAre("lossy:a:b:c"));
}

TEST_F(ACrowdOfSegments, KeepsNoThickerOneWaitingForItsOpenings) {
  EXPECT_LE(time_to_exclude_a_dropper_of(1000, 1) / 1s, 60);
  EXPECT_THAT(chain_[0].verdicts(), ElementsAre("lossy:a:b:c"));
}

TEST_F(ACrowdOfSegments, KeepsNoneWaitingThatIsAsThinAsItsOwn) {
  const Duration waited = time_to_exclude_a_dropper_of(10, 8);
  known_bug("hub-stall", [&] { EXPECT_LE(waited / 1s, 60); });
}

// A failure while the segment was passed over is no outage of the packets that come afterwards.
TEST_F(ACrowdOfSegments, NeitherChargesNorCreditsAQuietOneForFailures) {
  crowd();
  for (int failure = 0; failure < 5; ++failure) {
    chain_.send(10, 2);
    chain_.wait(2s);
    chain_.advertise(1, false);
    chain_.advertise(1, true);
    chain_.wait(limits::kAccountTick + Chain::kStep);
  }
  chain_.wait(30s);
  EXPECT_THAT(chain_[0].verdicts(), IsEmpty());
  for (const count::Entry& entry : segment_counters_.find(chain_.whole())->entries) {
    EXPECT_TRUE(entry.is_settled);
    EXPECT_EQ(entry.credit.all, 0);
  }
}

TEST_F(ACrowdOfSegments, TakesUnderThreeKilobytesForEachThatIsUsedInEveryInterval) {
  for (int interval = 0; interval < 13; ++interval) {
    crowd(100);
    chain_.wait(limits::kSummaryInterval);
  }
  EXPECT_LT(bytes() / 100, 3000);
}

// Even if the map has a new segment for each packet, as Harrowgate's has when k is 3.
TEST_F(ACrowdOfSegments, TakesUnderAGigabyteHoweverManyPacketsCome) {
  crowd(limits::kMostSegments);
  for (size_t more = 0; more < 1000; ++more) ASSERT_FALSE(departs(limits::kMostSegments + more));
  EXPECT_EQ(segment_counters_.size(), limits::kMostSegments);
  EXPECT_LT(bytes() + (limits::kMostEntries - segment_counters_.size()) * sizeof(count::Entry), 1 << 30);
}

// The crowd's links are down, so its entries wait.
TEST_F(ACrowdOfSegments, ThatIsNeverSettledGetsNoMoreEntriesThanThereIsRoomForUntilTheyAreForgotten) {
  segment_counters_.set_room({.entries = 300});
  for (int interval = 0; interval < 3; ++interval) {
    chain_.wait(limits::kSummaryInterval);
    crowd(100);
  }
  EXPECT_TRUE(departs(0));
  chain_.wait(limits::kSummaryInterval);
  EXPECT_FALSE(departs(0));
  chain_.wait(limits::kLongProbation + 2 * limits::kSummaryInterval);
  crowd(300);
}

// With room in the usual proportion, of which the crowd has only a fifth of the segments.
TEST_F(ACrowdOfSegments, ThatIsNeverSettledLeavesTheOthersTheirRoom) {
  segment_counters_.set_room({.segments = 500, .entries = 500 * limits::kUsualEntries});
  for (size_t interval = 0; interval < limits::kLongProbation / limits::kSummaryInterval; ++interval) {
    for (size_t index = 0; index < 100; ++index) departs(index);
    ASSERT_TRUE(departs(100 + interval)) << "a new one was refused in interval " << interval;
    chain_.send(100, 2);
    segment_counters_.post();
    ASSERT_EQ(segment_counters_.find(chain_.whole())->packets({chain_.interval(), chain_.interval() + 1}), 100)
        << interval;
    chain_.wait(limits::kSummaryInterval);
  }
  EXPECT_THAT(chain_[0].verdicts(), IsEmpty());
}

TEST_F(ACrowdOfSegments, ThatFillsTheSegmentCountersHidesNoLossInOneThatWasThereBefore) {
  segment_counters_.set_room({.segments = 101});
  chain_.send(1, 2);
  crowd(100);
  ASSERT_TRUE(segment_counters_.is_full());
  chain_.wait(limits::kSummaryInterval);
  chain_.send(20, 1);
  chain_.wait(30s);
  EXPECT_THAT(chain_[0].verdicts(), ElementsAre("lossy:a:b:c"));
}

TEST_F(ACrowdOfSegments, ThatPassThroughHaveNeitherOverflowReportsNorGuaranteesBeyondTheRoomForThem) {
  count::Tallies& tallies = chain_[0].tallies;
  const auto pass = [&](size_t index) {
    const Route way{wire::router_id(10 + index / 1000), RouterId{0}, wire::router_id(1000 + index % 1000)};
    Buffer frame;
    wire::RouteHeader::put(frame, way, wire::run_id(1, wire::Class::kProtected), 0,
                           wire::header_time(chain_.clock.mesh()));
    frame.resize(100);
    const wire::Packet packet = wire::Packet::parse(frame).value();
    tallies.overflows.add(packet.header, 1);
    return std::pair(tallies.overflows.of(way, {chain_.interval(), chain_.interval() + 1}).all,
                     tallies.guarantees.add(packet, 1));
  };
  for (size_t index = 0; index < limits::kMostInnerSegments; ++index) ASSERT_EQ(pass(index), std::pair(1U, true));
  EXPECT_EQ(pass(limits::kMostInnerSegments), std::pair(0U, false));
}

// Each router in turn has no room for an interval, or for part of one.
class ARouterWithAFullSegmentCounters : public testing::TestWithParam<size_t> {
 protected:
  void fill(bool is_full) {
    chain_[GetParam()].tallies.segment_counters.set_room(is_full ? count::SegmentCounters::Room{0, 0}
                                                                 : count::SegmentCounters::Room());
  }

  Chain chain_{4, 2};
};

TEST_P(ARouterWithAFullSegmentCounters, IsNotBlamedAndWhatItCouldNotCountReadsAsLost) {
  for (int interval = 0; interval < 6; ++interval) {
    fill(true);
    chain_.send(100, 3);
    fill(false);
    chain_.send(interval % 2 * 100, 3);
    chain_.wait(limits::kSummaryInterval);
  }
  chain_.wait(30s);
  // What the first has no room for never enters a segment.
  EXPECT_EQ(chain_[0].verdicts().empty(), GetParam() == 0);
  for (size_t router = 0; router < 4; ++router)
    EXPECT_THAT(chain_[router].verdicts(), testing::Each(testing::StartsWith("lossy:")));
}

INSTANTIATE_TEST_SUITE_P(AtEachPlace, ARouterWithAFullSegmentCounters, testing::Range<size_t>(0, 4));

// Router c of a, b, c has a real forwarder. So a verdict on that segment is true only if c delivers less than a sent.
class AnEgressWithAFullSegmentCounters : public testing::Test {
 protected:
  void send_for_six_intervals(count::SegmentCounters::Room room) {
    egress_.tallies.segment_counters.set_room(room);
    for (int packets = 0; packets < 600; ++packets) {
      Buffer frame;
      wire::RouteHeader::put(frame, chain_.whole(), wire::run_id(1, wire::Class::kOrdinary), packets,
                             wire::header_time(chain_.clock.mesh()));
      chain_[0].context.keys.key_for(RouterId{2})->seal(frame, Buffer(50, 0x45), wire::Sealed::kReal, BootId{1});
      chain_.carry(frame, 0, 1);
      forwarder_.on_frame(RouterId{1}, frame, {});
      if (packets % 100 == 99) chain_.wait(limits::kSummaryInterval);
    }
    chain_.wait(30s);
  }

  Chain chain_{3};
  Chain::Node& egress_ = chain_[2];
  steer::Steering steering_{egress_.self, chain_.clock, egress_.random, egress_.table, {}};
  forward::Customers customers_;
  int delivered_ = 0;
  forward::Forwarder::Edge edge_{[this](auto&&...) { ++delivered_; }};
  forward::Forwarder forwarder_{egress_.context, egress_.tallies, supervisor_, customers_, 1400, 0, edge_};
  forward::Supervisor supervisor_{
      {forwarder_}, egress_.auditor, steering_, egress_.table, {chain_.topology, {}, {}, {}}};
};

TEST_F(AnEgressWithAFullSegmentCounters, DeliversNothingThatReadsAsLost) {
  send_for_six_intervals({0, 0});
  EXPECT_THAT(chain_[0].verdicts(), ElementsAre("lossy:a:b:c"));
  EXPECT_EQ(delivered_, 0);
  EXPECT_EQ(egress_.counters.drops[static_cast<size_t>(Drop::kTooManySegments)], 600);
}

TEST_F(AnEgressWithAFullSegmentCounters, StillDeliversAndCountsForASegmentThatItHas) {
  send_for_six_intervals({.segments = 1});
  EXPECT_THAT(chain_[0].verdicts(), IsEmpty());
  EXPECT_EQ(delivered_, 600);
}

// Five routers each ask five times a second about packets to or from a. Returns how many questions a second reach b.
double questions_that_meet(pb::Question question, bool does_a_answer = true) {
  constexpr int kSeconds = 40;
  Chain chain(8);
  int crossed = 0;
  chain.on_control = [&](RouterId, RouterId to, pb::Control& message) {
    crossed += message.has_trace() && to == RouterId{1};
    return does_a_answer || to != RouterId{0};
  };
  const Route whole = chain.whole();
  for (uint32_t turn = 0; turn < 5 * 5 * kSeconds; ++turn) {
    const size_t asker = 3 + turn % 5;
    Route way(whole.begin(), whole.begin() + asker + 1);
    if (question == pb::MISSING) std::ranges::reverse(way);
    Buffer frame;
    wire::RouteHeader::put(frame, way, {}, turn, wire::header_time(chain.clock.mesh()));
    frame.resize(100);
    const wire::Packet packet = wire::Packet::parse(frame).value();
    for (size_t at = 0; at < way.size(); ++at) chain[number(way[at])].tallies.log.took(way[at - (at > 0)], packet);
    chain[asker].auditor.tracer.ask(question, question == pb::MISSING ? packet.header.bytes : packet.bytes);
    chain.wait(40ms);
  }
  EXPECT_THAT(chain[0].verdicts(), IsEmpty());
  return static_cast<double>(crossed) / kSeconds;
}

constexpr double kOneAskers = 2 * limits::kTracesPerSecond;
constexpr double kWithItsBurst = 1.25 * kOneAskers;

TEST(QuestionsAboutOneRoutersJunk, CrossALinkNoFasterThanOneAskersMay) {
  EXPECT_THAT(questions_that_meet(pb::SURPLUS), testing::AllOf(testing::Gt(kOneAskers), testing::Lt(kWithItsBurst)));
}

TEST(QuestionsAboutWhatOneRouterCallsMissing, CrossALinkNoFasterThanOneAskersMay) {
  EXPECT_LT(questions_that_meet(pb::MISSING), kWithItsBurst);
}

TEST(QuestionsAboutWhatOneRouterCallsMissing, ComeSeldomButDoNotStopIfItNeverAnswers) {
  EXPECT_THAT(questions_that_meet(pb::MISSING, false), testing::AllOf(testing::Gt(1), testing::Lt(3)));
}

// Router a has many packets pending, and c writes the reports.
class EndlessReports : public testing::Test, count::Observer, count::SentRuns::Listener {
 protected:
  static constexpr uint32_t kPending = 10'000;
  static constexpr int kReports = 1000;

  EndlessReports() { stamp(kPending); }

  void stamp(uint32_t packets) {
    for (Buffer frame; packets > 0; --packets, frame.clear()) {
      tallies_.stamp(frame, chain_.whole(), {});
      run_ = wire::RouteHeader::parse(frame).value().run;
    }
  }
  void report(uint32_t first, uint32_t count, const wire::Anomalies& anomalies = {}) {
    const wire::PairKey& key = *chain_[2].context.keys.key_for(RouterId{0});
    const Buffer frame = wire::Report::write(chain_.whole(), run_, first, count, anomalies, key);
    tallies_.on_report(wire::Report::parse(frame).value());
  }
  uint64_t refused() { return chain_[0].counters.rejects[static_cast<size_t>(Reject::kOverBudget)]; }

  void on_outcomes(const Route&, std::span<const count::Outcome>) override {}
  void on_report(const Route&, std::span<const wire::Note>) override {}
  void on_damage(const Route&, const count::Damage&) override { ++damage_; }
  void on_disorder(const Route&, std::string_view, bool) override {}
  void on_link_failure(const Route&, size_t) override {}

  size_t damage_ = 0;
  Chain chain_{3};
  count::SentRuns tallies_{chain_[0].context, *this, *this};
  wire::RunId run_{};
};

TEST_F(EndlessReports, ThatSkipTheFirstPacketAreReadOnlyAFewTimes) {
  for (int turn = 0; turn < kReports; ++turn) report(1, kPending - 1);
  EXPECT_LE(kReports - refused(), 10);
}

// No packet of the run has opened at the egress, so it reports whatever number a router on the way has written.
TEST_F(EndlessReports, OfAForgedNumberShowDamageAndEndNoRun) {
  wire::Anomalies told{.boot = chain_[0].context.table.map.node(RouterId{2}).boot};
  ASSERT_NE(told.boot, BootId{});
  told.forged.add(2 * kPending);
  const wire::RunId run = run_;
  report(2 * kPending, 0, told);
  EXPECT_EQ(damage_, 1);
  stamp(1);
  EXPECT_EQ(run_, run);
}

TEST_F(EndlessReports, ThatAreTrueAreNeverRefused) {
  for (uint32_t first = 0; first < kReports * 100; first += 100) {
    wire::Anomalies worst;
    for (Ranges* set : worst.sets()) set->add(first, first + 100);
    report(first, 100, worst);
    if (first >= kPending - 100) stamp(100);
  }
  EXPECT_EQ(refused(), 0);
}

}  // namespace
}  // namespace tallymesh::audit
