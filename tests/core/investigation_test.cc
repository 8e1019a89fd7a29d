// What the ingress a does about damage on the way to f.
#include <gmock/gmock.h>

#include "control/steer/suspects.h"
#include "core/chain.h"
#include "core/keeper.h"
#include "known_bug.h"

namespace tallymesh::audit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using Kind = count::Damage::Kind;

class AnInvestigation : public testing::Test {
 protected:
  // A packet that goes no further than `last`, and that the egress reports so.
  void damage(size_t last, Kind kind = Kind::kDropped, count::Sender sender = {CustomerId{7}}) {
    const Buffer frame = chain_.packet();
    chain_.carry(frame, 0, last);
    const wire::RouteHeader header = wire::RouteHeader::parse(frame).value();
    investigation_.on_damage(chain_.whole(), {kind, sender, header.run, header.sequence, header.time});
  }
  std::vector<RouterId> suspects() const {
    return suspicions_.empty() ? std::vector<RouterId>() : suspicions_.back().suspects;
  }

  Chain chain_{6, 2};
  Investigation& investigation_ = chain_[0].auditor.investigation;
  const std::vector<Chain::Suspicion>& suspicions_ = chain_[0].suspicions;
};

TEST_F(AnInvestigation, TracesALossAndSuspectsAllWhoCouldHavePlacedItThere) {
  damage(2);
  chain_.wait(1s);
  EXPECT_THAT(suspects(), ElementsAre(RouterId{1}, RouterId{2}, RouterId{3}, RouterId{4}));
  EXPECT_TRUE(chain_[0].auditor.copy_tester.is_examining(RouterId{5}));
}

// Two routes to f have failed on links to d, which can still be reached from b.
class AnInvestigationIntoFailures : public AnInvestigation {
 protected:
  void add_link(size_t position, size_t neighbor) {
    auto certificate = std::make_shared<wire::Certificate>(chain_[position].self.certificate);
    certificate->links.push_back({wire::router_id(neighbor), 1, 0});
    pb::Advertisement all_up;
    all_up.set_up("\7");
    chain_.topology.install(chain_.clock.now(), certificate, all_up, {});
  }
  Duration time_to_suspect(bool is_storm, bool does_d_speak) {
    add_link(1, 3), add_link(3, 1);
    chain_.wait(1s);
    chain_.advertise(2, false);
    if (does_d_speak) add_link(3, 1);
    const Instant began = chain_.clock.now();
    investigation_.on_link_failure(chain_.whole(), 2);
    chain_.wait(Chain::kStep);
    investigation_.on_link_failure(route({0, 1, 3, 4, 5}), 1);
    while (suspicions_.empty() && chain_.clock.now() < began + 10s) {
      for (int news = 0; is_storm && news < 20; ++news) chain_[0].links.on_news(640);
      chain_.wait(Chain::kStep);
    }
    return chain_.clock.now() - began;
  }
};

TEST_F(AnInvestigationIntoFailures, WaitsLongerInAStormToSeeWhetherAMuteRouterIsDead) {
  EXPECT_EQ(time_to_suspect(true, false) / limits::kDeathKnown, 3);
}

TEST_F(AnInvestigationIntoFailures, DoesNotWaitLongerForOneThatSpeaks) {
  EXPECT_EQ(time_to_suspect(true, true) / limits::kDeathKnown, 1);
}

TEST_F(AnInvestigationIntoFailures, DoesNotWaitLongerWithoutAStorm) {
  EXPECT_EQ(time_to_suspect(false, false) / limits::kDeathKnown, 1);
}

class AnInvestigationThatLags : public AnInvestigation {
 protected:
  void lag_for(Duration time) {
    for (const Instant end = chain_.clock.now() + time; chain_.clock.now() < end;) {
      chain_.clock.advance(chain_.clock.now() + Chain::kStep);
      chain_.wait(Chain::kStep);
    }
  }
  void SetUp() override {
    lag_for(2s);
    ASSERT_TRUE(chain_[0].links.overload().has(link::kLagging));
  }
  // On a route that it has not traced before.
  void lose_one_on(const Route& route) {
    investigation_.on_damage(route, {Kind::kDropped, {CustomerId{7}}, {}, 0, wire::header_time(chain_.clock.mesh())});
  }
};

TEST_F(AnInvestigationThatLags, ExaminesALiarThatWithholdsTheAnswerToItsTrace) {
  chain_.on_control = [](RouterId from, RouterId, pb::Control& message) {
    return from != RouterId{2} || !message.has_testimony();
  };
  damage(2);
  lag_for(1s);
  investigation_.on_excluded(chain_[0].ledger.excluded().all().at("accused:c:d"));
  EXPECT_THAT(suspects(), testing::Contains(RouterId{2}));
  EXPECT_TRUE(chain_[0].auditor.copy_tester.is_examining(RouterId{5}));
}

TEST_F(AnInvestigationThatLags, TracesTheCopiesThroughASuspectThoughOtherRoutesMustWait) {
  chain_[0].auditor.copy_tester.examine(chain_.whole(), std::array{CustomerId{7}}, route({2}), 0, true);
  lag_for(100ms);
  lose_one_on(route({0, 1, 2, 3}));
  lose_one_on(route({0, 1, 2, 3, 4}));
  EXPECT_EQ(chain_[0].counters.traces, 1);
  lose_one_on(chain_.whole());
  EXPECT_EQ(chain_[0].counters.traces, 2);
}

// More routes than it has copy tests cross the liar, and have lost something for other reasons.
TEST(AnInvestigationWithManyCases, ExaminesForTheRouteWhoseTraceDrewTheAccusation) {
  Chain chain(10, 2);
  Investigation& investigation = chain[0].auditor.investigation;
  chain.on_control = [](RouterId from, RouterId, pb::Control& message) {
    return from != RouterId{2} || !message.has_testimony();
  };
  const auto long_ago = wire::header_time(chain.clock.mesh() - 10s);
  for (Route other = route({0, 1, 2, 3, 4}); other.size() < 10; other.push_back(wire::router_id(other.size())))
    investigation.on_damage(other, {Kind::kDropped, {CustomerId{1}}, {}, 0, long_ago});
  const Buffer frame = chain.packet();
  chain.carry(frame, 0, 2);
  const wire::RouteHeader header = wire::RouteHeader::parse(frame).value();
  investigation.on_damage(chain.whole(), {Kind::kDropped, {CustomerId{7}}, header.run, header.sequence, header.time});
  chain.wait(500ms);
  investigation.on_excluded(chain[0].ledger.excluded().all().at("accused:c:d"));
  EXPECT_TRUE(chain[0].auditor.copy_tester.is_examining(RouterId{9}));
}

class TheTracesOfAnInvestigation : public AnInvestigationThatLags {
 protected:
  TheTracesOfAnInvestigation() {
    investigation_.set_on_trace([this](const Route& route, auto&&...) { egresses_.push_back(number(route.back())); });
  }
  void lose_alone_on(const Route& route) {
    investigation_.on_damage(route,
                             {.kind = Kind::kDropped, .time = wire::header_time(chain_.clock.mesh()), .is_lone = true});
  }

  std::vector<size_t> egresses_;
};

TEST_F(TheTracesOfAnInvestigation, GoToALoneLossAtOnceThoughOthersHaveSpentTheirOutageBudget) {
  lose_one_on(route({0, 1, 2, 3}));
  lose_one_on(route({0, 1, 2, 3, 4}));
  lose_one_on(chain_.whole());
  lose_alone_on(chain_.whole());
  EXPECT_THAT(egresses_, ElementsAre(3, 5));
}

TEST_F(TheTracesOfAnInvestigation, GoFirstToTheRouteWithMostLoneLossesAndThenToTheOneThatHasWaitedLongest) {
  lose_alone_on(route({0, 1, 2}));
  lose_alone_on(route({0, 1, 2, 3, 4}));
  lag_for(100ms);
  lose_alone_on(route({0, 1, 2, 3}));
  for (int loss = 0; loss < 2; ++loss) lose_alone_on(chain_.whole());
  lag_for(2s);
  EXPECT_THAT(egresses_, ElementsAre(2, 5, 4, 3));
}

TEST_F(TheTracesOfAnInvestigation, GoToTheSecondLoneLossOfARouteAtOnce) {
  lose_alone_on(route({0, 1, 2}));
  for (int loss = 0; loss < 2; ++loss) lose_alone_on(chain_.whole());
  EXPECT_THAT(egresses_, ElementsAre(2, 5));
}

TEST_F(TheTracesOfAnInvestigation, ReachARouteThoughAnotherKeepsLosingMore) {
  for (int round = 0; round < 200; ++round, lag_for(100ms)) {
    for (int loss = 0; loss < 20; ++loss) lose_alone_on(route({0, 1, 2}));
    if (round % 40 == 0) lose_alone_on(chain_.whole());
  }
  EXPECT_THAT(egresses_, testing::Contains(5));
}

TEST_F(AnInvestigation, CopiesTheLatestVictimHoweverManyWentBefore) {
  for (size_t old = 0; old < limits::kMostVictims; ++old) damage(5, Kind::kAltered, {CustomerId(100 + old)});
  chain_.wait(1min);
  const Instant harmed = chain_.clock.now();
  damage(2, Kind::kDropped, {.customer = CustomerId{7}, .length = 900});
  chain_.wait(1s);
  EXPECT_EQ(suspicions_.back().when, harmed);
  const auto copies = chain_[0].auditor.copy_tester.copies(RouterId{5}, CustomerId{7}, 40);
  EXPECT_EQ(copies.length, 900);
}

// The same accusation of c and d, by c's second generation.
pb::Record by_a_new_key(pb::Record record) {
  pb::Accusation& proof = *record.mutable_accusation();
  auto passed = wire::peek<pb::Statement>(proof.statements(0)).value();
  auto denied = wire::peek<pb::Statement>(proof.statements(1)).value();
  passed.set_generation(2);
  *proof.mutable_statements(0) = wire::sign(passed, verdict::key_of(2));
  denied.set_after(wire::digest_of(proof.statements(0)));
  *proof.mutable_statements(1) = wire::sign(denied, verdict::key_of(3));
  *proof.mutable_certificates(0) = verdict::certificate_of(2, 2);
  return record;
}

// The report of a forged packet comes just before the accusation, and the route carries nothing after that.
TEST_F(AnInvestigation, SuspectsALiarAgainAfterItsPardon) {
  verdict::Ledger& ledger = chain_[0].ledger;
  const auto strike = [&](const pb::Record& accusation) {
    damage(5, Kind::kAltered);
    ASSERT_EQ(ledger.submit(accusation, RouterId{1}), std::nullopt);
    chain_.wait(Chain::kStep);
    investigation_.on_excluded(ledger.excluded().all().at("accused:c:d"));
    EXPECT_THAT(suspects(), testing::Contains(RouterId{2}));
  };
  strike(verdict::accusation(2, 3));
  ASSERT_EQ(ledger.submit(verdict::pardon(2), RouterId{1}), std::nullopt);
  chain_.wait(10s);
  ASSERT_FALSE(ledger.excluded().bars(chain_.whole()));
  strike(by_a_new_key(verdict::accusation(2, 3, verdict::kNow + 14)));
}

// Two routers drew it at once, in different seconds, and the start found the later one first.
TEST_F(AnInvestigation, IsResumedFromTheEarliestAccusationOfALink) {
  verdict::Ledger& ledger = chain_[0].ledger;
  ASSERT_EQ(ledger.submit(verdict::accusation(2, 3, verdict::kNow + 3), RouterId{1}), std::nullopt);
  chain_.wait(Chain::kStep);
  verdict::Exclusion as_found = ledger.excluded().all().at("accused:c:d");
  ++as_found.epoch;
  investigation_.on_excluded(as_found);
  Buffer frame;
  chain_[0].tallies.ingress.stamp(frame, chain_.whole(), {CustomerId{7}});
  chain_.wait(1s);
  EXPECT_THAT(suspects(), testing::IsSupersetOf({RouterId{2}, RouterId{3}}));
}

TEST_F(AnInvestigation, NeverSuspectsTheEgress) {
  damage(4);
  chain_.wait(1s);
  EXPECT_THAT(suspects(), ElementsAre(RouterId{3}, RouterId{4}));
}

// This traffic cannot avoid it, but other traffic can.
TEST_F(AnInvestigation, RemembersForOtherTrafficThatTheTroubleWasNearTheEgress) {
  damage(4);
  chain_.wait(1s);
  steer::Suspects suspects;
  suspects.add(suspicions_.at(0));
  EXPECT_THAT(suspects.all(), ElementsAre(RouterId{3}, RouterId{4}, RouterId{5}));
  EXPECT_FALSE(suspects.holds(RouterId{5}, RouterId{5}));
}

TEST_F(AnInvestigation, ForgetsThatInTimeAlthoughTheRouteKeepsHavingTroubleElsewhere) {
  damage(4);
  chain_.wait(1s);
  steer::Suspects suspects;
  const Incident& first = suspicions_.at(0);
  suspects.add(first);
  for (Duration later = 5min; later < 2 * limits::kDetourTime; later += 5min) {
    suspects.add(Incident::of_failure(first.route, {RouterId{1}}, first.when + later));
    suspects.forget_old(first.when + later);
    EXPECT_EQ(suspects.all().contains(RouterId{5}), later <= limits::kDetourTime) << later / 1min;
  }
}

TEST_F(AnInvestigation, HoldsNothingAgainstAnEgressThatIsFarFromTheTrouble) {
  damage(2);
  chain_.wait(1s);
  steer::Suspects suspects;
  suspects.add(suspicions_.at(0));
  EXPECT_FALSE(suspects.all().contains(RouterId{5}));
}

TEST_F(AnInvestigation, MovesNothingAndRecordsNoHarmIfTheTraceFindsNoTrouble) {
  damage(5);
  chain_.wait(3s);
  EXPECT_EQ(chain_[0].counters.traces, 1);
  EXPECT_THAT(suspicions_, IsEmpty());
  EXPECT_THAT(investigation_.worst_harm(10), IsEmpty());
}

TEST_F(AnInvestigation, SpacesTheTracesOfOneRoute) {
  for (int step = 0; step < 100; ++step, chain_.wait(Chain::kStep)) damage(5);
  EXPECT_THAT(chain_[0].counters.traces, testing::AllOf(testing::Ge(4), testing::Le(2s / limits::kTraceSpacing)));
}

TEST_F(AnInvestigation, LeavesARouteThatAltersPacketsWithoutWaitingForATrace) {
  damage(5, Kind::kAltered);
  ASSERT_THAT(suspicions_, SizeIs(1));
  EXPECT_EQ(suspicions_[0].route, chain_.whole());
  EXPECT_EQ(chain_[0].counters.traces, 0);
}

TEST_F(AnInvestigation, RecordsWhichCustomersWereHurtMostAndCountsNoCopy) {
  damage(2);
  for (int packet = 0; packet < 3; ++packet) damage(2, Kind::kDropped, {CustomerId{8}});
  for (int packet = 0; packet < 5; ++packet) damage(2, Kind::kDropped, {.customer = CustomerId{7}, .is_copy = true});
  chain_.wait(1s);
  std::vector<std::pair<CustomerId, uint64_t>> hurt;
  for (const auto& [route, customer, harm] : investigation_.worst_harm(10))
    hurt.emplace_back(customer, harm.packets[0]);
  EXPECT_THAT(hurt, ElementsAre(std::pair(CustomerId{8}, 3), std::pair(CustomerId{7}, 1)));
}

TEST_F(AnInvestigation, PlacesTheLossOfOnlyTheCustomerWhosePacketWasTraced) {
  damage(2);
  damage(5, Kind::kDropped, {CustomerId{8}});
  chain_.wait(1s);
  const auto rows = investigation_.worst_harm(10);
  ASSERT_THAT(rows, SizeIs(2));
  EXPECT_EQ(std::get<CustomerId>(rows[0]), CustomerId{7});
  EXPECT_EQ(std::get<Harm>(rows[0]).found_at, Places(0b001100));
  EXPECT_EQ(std::get<Harm>(rows[0]).proven_at, Places(0b011110));
  EXPECT_TRUE((std::get<Harm>(rows[1]).found_at | std::get<Harm>(rows[1]).proven_at).none());
}

// Of ten packets, two are missing. One of those was sent again by another way.
TEST(WhoWasHurt, HasNoPacketAsDroppedThatWasRepeated) {
  struct Unheeded final : count::Observer {
    void on_outcomes(const Route&, std::span<const count::Outcome>) override {}
    void on_report(const Route&, std::span<const wire::Note>) override {}
  } observer;
  for (const bool has_link_failed : {false, true}) {
    Chain chain(3);
    Investigation& investigation = chain[0].auditor.investigation;
    investigation.on_damage(chain.whole(), {Kind::kAltered, {CustomerId{8}}});  // so the route's harm is told
    count::SentRuns runs(chain[0].context, observer, investigation);
    chain[2].tallies.egress.set_sender([&](Bytes report) { runs.on_report(wire::Report::skim(report).value()); });
    std::vector<Buffer> frames(10);
    for (Buffer& frame : frames) {
      runs.stamp(frame, chain.whole(), {CustomerId{7}});
      frame.resize(100);
    }
    const wire::RouteHeader repeated = wire::RouteHeader::parse(frames[4]).value();
    runs.on_repeated(repeated.run, repeated.sequence, repeated.sequence);
    chain.wait(Chain::kStep);
    if (has_link_failed) chain.advertise(1, false);
    frames.erase(frames.begin() + 4, frames.begin() + 6);
    for (const Buffer& frame : frames) chain[2].tallies.egress.on_packet(wire::Packet::parse(frame).value(), 0s);
    auto rows = investigation.worst_harm(10);
    std::erase_if(rows, [](const auto& row) { return std::get<CustomerId>(row) != CustomerId{7}; });
    ASSERT_THAT(rows, SizeIs(1));
    const Harm& harm = std::get<Harm>(rows[0]);
    EXPECT_EQ(harm.cause, has_link_failed ? count::Cause::kLinkFailure : count::Cause::kUnexplained);
    EXPECT_EQ(std::pair(harm.packets[0], harm.unreported), std::pair(uint64_t{1}, uint64_t{1}));
  }
}

TEST_F(AnInvestigation, CallsNoRepeatedPacketDroppedThatItHasTraced) {
  const Buffer frame = chain_.packet();
  chain_.carry(frame, 0, 2);
  const wire::RouteHeader header = wire::RouteHeader::parse(frame).value();
  count::Damage loss{Kind::kDropped, {CustomerId{7}}, header.run, header.sequence, header.time};
  loss.is_repeated = true;
  investigation_.on_damage(chain_.whole(), loss);
  chain_.wait(1s);
  const auto rows = investigation_.worst_harm(10);
  ASSERT_THAT(rows, SizeIs(1));
  const Harm& harm = std::get<Harm>(rows[0]);
  EXPECT_EQ(harm.unreported, 1);
  known_bug("traced-resend-is-dropped", [&] { EXPECT_EQ(harm.packets[0], 0); });
}

TEST_F(AnInvestigation, PlacesNoLossFromBeforeAPause) {
  investigation_.on_write_off(chain_.whole(), {CustomerId{7}, {}, count::Cause::kUnexplained, /*is_reported=*/true});
  investigation_.on_write_off(chain_.whole(), {CustomerId{7}, {}, count::Cause::kUnexplained, /*is_reported=*/false});
  chain_.wait(20s);
  const Instant attacked = chain_.clock.now();
  for (int packet = 0; packet < 3; ++packet) damage(2);
  chain_.wait(1s);
  const auto rows = investigation_.worst_harm(10);
  ASSERT_THAT(rows, SizeIs(2));
  const Harm& traced = std::get<Harm>(rows[0]);
  const Harm& earlier = std::get<Harm>(rows[1]);
  EXPECT_EQ(std::tuple(traced.packets[0], traced.unreported, traced.first), std::tuple(3U, 0U, attacked));
  EXPECT_EQ(std::tuple(earlier.packets[0], earlier.unreported, earlier.last), std::tuple(1U, 1U, attacked - 20s));
  EXPECT_TRUE(traced.proven_at[2]);
  EXPECT_TRUE((earlier.found_at | earlier.proven_at).none());
}

TEST_F(AnInvestigation, KeepsOneCountOfLossesThatAreTracedToOnePlaceWhateverTheirPauses) {
  for (int packet = 0; packet < 3; ++packet) {
    damage(2);
    chain_.wait(20s);
  }
  const auto rows = investigation_.worst_harm(10);
  ASSERT_THAT(rows, SizeIs(1));
  EXPECT_EQ(std::get<Harm>(rows[0]).packets[0], 3);
}

TEST_F(AnInvestigation, PlacesALossByTheAccusationIfTheLiarWithholdsTheAnswer) {
  chain_.on_control = [](RouterId from, RouterId, pb::Control& message) {
    return from != RouterId{2} || !message.has_testimony();
  };
  damage(2);
  chain_.wait(1s);
  investigation_.on_excluded(chain_[0].ledger.excluded().all().at("accused:c:d"));
  EXPECT_TRUE(std::get<Harm>(investigation_.worst_harm(10).at(0)).proven_at[2]);
}

TEST_F(AnInvestigation, DoesNotCallAPacketDroppedForWantOfAReport) {
  damage(2);
  investigation_.on_damage(chain_.whole(), {.kind = Kind::kDropped, .sender = {CustomerId{8}}, .is_reported = false});
  chain_.wait(1s);
  const Harm harm = std::get<Harm>(investigation_.worst_harm(10).at(1));
  EXPECT_EQ(std::pair(harm.packets[0], harm.unreported), std::pair(uint64_t{0}, uint64_t{1}));
}

TEST_F(AnInvestigation, TakesAnothersLossyVerdictForATraceButNotAMilderOne) {
  using verdict::Verdict;
  damage(5);
  for (const Verdict verdict : {Verdict::kUnstable, Verdict::kLossy}) {
    EXPECT_THAT(suspicions_, IsEmpty());
    investigation_.on_excluded({verdict, {{RouterId{3}}, {RouterId{2}}}});
  }
  EXPECT_THAT(suspects(), testing::IsSupersetOf({RouterId{2}, RouterId{3}}));
}

TEST_F(AnInvestigation, AtTheEgressAsksOnceAboutABurstOfForgedPackets) {
  for (int packet = 0; packet < 10; ++packet) {
    const Buffer frame = chain_.packet();
    chain_.carry(frame, 3, 5);
    chain_[5].auditor.investigation.on_surplus(wire::Packet::parse(frame).value());
  }
  chain_.wait(100ms);
  EXPECT_EQ(chain_[5].counters.traces, 1);
  EXPECT_THAT(chain_[0].verdicts(), ElementsAre("accused:c:d"));
}

}  // namespace
}  // namespace tallymesh::audit
