// Summaries between a and the router at the other end of the chain.
#include <gmock/gmock.h>

#include "core/chain.h"

namespace tallymesh::audit {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr int kThick = limits::kThinPackets;
constexpr Duration kFirstOpening = limits::kSummaryInterval + limits::kSummaryDelay + limits::kAccountTick;

pb::Summary said_in(const pb::Control& message) {
  return wire::peek<pb::Summary>(message.exchange().summary()).value();
}

void alter(Chain& chain, int packets) {
  for (; packets > 0; --packets) {
    Buffer frame = chain.packet();
    chain.carry(frame, 0, 1);
    frame.back() ^= 1;
    chain.carry(frame, 2, 2);
  }
}

uint64_t rejects(Chain::Node& node, Reject reason) { return node.counters.rejects[static_cast<size_t>(reason)]; }

// No packet really crosses these links, so the far ends must be told that they saw them full.
void vouch_for_full_links(Chain& chain) {
  for (const RouterId router : chain.whole()) {
    chain[number(router)].auditor.exchange.set_edit([](pb::Summary& summary) { summary.set_saw_full(true); });
  }
}

TEST(AnExchange, IsOneOpeningAndOneAnswerFourSecondsAfterTheInterval) {
  Chain chain(3);
  chain.send(kThick, 2);
  chain.wait(kFirstOpening - 1s);
  EXPECT_EQ(chain[0].counters.summaries, 0);
  chain.wait(1s);
  EXPECT_EQ(chain[0].counters.summaries, 1);
  chain.wait(1min);
  EXPECT_EQ(chain[0].counters.summaries + chain[2].counters.summaries, 2);
  EXPECT_EQ(chain[0].counters.strikes + chain[2].counters.strikes, 0);
}

TEST(AnExchange, OfAThinSegmentWaitsForFourIntervals) {
  Chain chain(3);
  chain.send(1, 2);
  chain.wait(kFirstOpening + 3 * limits::kSummaryInterval - 1s);
  EXPECT_EQ(chain[0].counters.summaries, 0);
  chain.wait(1s);
  EXPECT_EQ(chain[0].counters.summaries, 1);
}

// How often the account of the chain's segment is kept at its first router.
int ticks_within(Chain& chain, Duration time) {
  const count::Segment& segment = *chain[0].tallies.segment_counters.find(chain.whole());
  int ticks = 0;
  for (; time > 0s; time -= limits::kAccountTick) {
    const uint16_t age = segment.entries.back().ticks;
    chain.wait(limits::kAccountTick);
    ticks += segment.entries.back().ticks != age;
  }
  return ticks;
}

TEST(AnIdleSegment, IsHardlyLookedAtWhileItSavesUpAndNotAtAllOnceItIsSettled) {
  Chain chain(3);
  chain.send(1, 2);
  chain.wait(3s);
  EXPECT_LE(ticks_within(chain, 20s), 8);
  chain.wait(7s);
  EXPECT_EQ(ticks_within(chain, 25s), 0);
  chain.wait(10s);
  EXPECT_EQ(chain[0].tallies.segment_counters.size(), 0);
}

TEST(AnIdleSegment, WakesForAPacketAndIsNotCreditedForWhatFailedWhileItSlept) {
  Chain chain(3);
  chain.send(kThick, 2);
  chain.wait(20s);
  chain.advertise(1, false);
  chain.advertise(1, true);
  chain.wait(10s);
  chain.send(kThick, 1);
  chain.wait(kFirstOpening + 1s);
  EXPECT_THAT(chain[0].verdicts(), ElementsAre("lossy:a:b:c"));
}

TEST(AnIdleSegment, IsCreditedForAFailureJustAfterThePacketsThatWakeIt) {
  Chain chain(3);
  chain.send(kThick, 2);
  chain.wait(30s);
  chain.send(kThick, 1);
  chain.advertise(1, false);
  chain.advertise(1, true);
  chain.wait(30s);
  EXPECT_EQ(chain[0].counters.strikes, 0);
}

// Its far end may not have had the answer, and can ask again only once the link is back.
TEST(AnIdleSegment, IsNotForgottenForTimeInWhichALinkWasDown) {
  Chain chain(3);
  chain.send(kThick, 2);
  chain.wait(20s);
  chain.advertise(1, false);
  chain.wait(3min);
  chain.advertise(1, true);
  chain.wait(35s);
  EXPECT_EQ(chain[2].tallies.segment_counters.size(), 1);
  chain.wait(1min);
  EXPECT_EQ(chain[2].tallies.segment_counters.size(), 0);
}

TEST(AnExchange, AccusesASegmentThatAltersPackets) {
  Chain chain(3);
  alter(chain, kThick);
  chain.wait(kFirstOpening + 1s);
  EXPECT_THAT(chain[0].verdicts(), ElementsAre("accused:a:b:c"));
}

TEST(AnExchange, IsRepeatedEveryThreeSecondsAsNoEvidenceAndThenAllIsADebit) {
  Chain chain(3);
  std::vector<bool> blind;
  chain.on_control = [&](RouterId from, RouterId, pb::Control& message) {
    if (from == RouterId{0}) blind.push_back(said_in(message).blind());
    return false;
  };
  chain.send(kThick, 2);
  chain.wait(kFirstOpening + 14s);
  EXPECT_THAT(blind, ElementsAre(false, true, true, true, true));
  EXPECT_THAT(chain[0].verdicts(), IsEmpty());
  chain.wait(1500ms);
  EXPECT_THAT(chain[0].verdicts(), ElementsAre("lossy:a:b:c"));
}

TEST(AnExchange, IsNotRepeatedBehindASummaryOfItsOwnThatStillWaits) {
  Chain chain(3);
  chain.wait(kFirstOpening + limits::kSummaryInterval);
  link::Session& session = *chain[1].worker_links.find(RouterId{2})->session();
  session.summaries().add(route({0, 2}), Buffer(1));
  const auto relay = [&](bool is_blind, uint32_t objections) {
    pb::Summary says;
    for (const RouterId router : chain.whole()) {
      says.add_route(number(router));
      says.add_generations(chain[number(router)].self.certificate.generation);
    }
    says.set_first(chain.interval() - 2);
    says.set_intervals(1);
    says.set_blind(is_blind);
    says.set_objections(objections);
    pb::Exchange message;
    *message.mutable_summary() = wire::sign(says, chain[0].self.key);
    const uint64_t before = chain[1].counters.summary_bytes;
    chain[1].auditor.exchange.on_message(RouterId{0}, message);
    return chain[1].counters.summary_bytes > before;
  };
  EXPECT_FALSE(relay(true, 0));
  EXPECT_TRUE(relay(true, 1));
  EXPECT_TRUE(relay(false, 0));
  while (!session.summaries().empty()) session.summaries().next();
  EXPECT_TRUE(relay(true, 0));
}

TEST(AnExchange, CostsNothingIfOnlyItsLastRepeatIsAnswered) {
  Chain chain(3);
  chain.on_control = [](RouterId, RouterId, pb::Control&) { return false; };
  chain.send(kThick, 2);
  chain.wait(kFirstOpening + 11s);
  chain.on_control = nullptr;
  chain.wait(1min);
  EXPECT_EQ(chain[0].counters.strikes + chain[2].counters.strikes, 0);
}

TEST(AnExchange, AcrossANewSessionStillShowsAlterationButBlamesNobody) {
  Chain chain(3);
  alter(chain, kThick);
  chain.wait(3s);
  chain[1].links.find(RouterId{2})->close("a reset");
  chain.wait(kFirstOpening + limits::kSummaryRetry);
  EXPECT_GT(rejects(chain[1], Reject::kOutOfWindow), 0);
  EXPECT_THAT(chain[0].verdicts(), ElementsAre("lossy:a:b:c"));
}

TEST(AnExchange, TakesNoAnswerThatAnInnerRouterHasChanged) {
  Chain chain(3);
  chain.on_control = [](RouterId, RouterId to, pb::Control& message) {
    pb::Summary says = said_in(message);
    says.set_counted_from(UINT32_MAX);
    if (to == RouterId{0}) message.mutable_exchange()->mutable_summary()->set_body(says.SerializeAsString());
    return true;
  };
  chain.send(kThick, 1);
  chain.wait(30s);
  EXPECT_GT(rejects(chain[0], Reject::kBadTag), 0);
  EXPECT_THAT(chain[0].verdicts(), ElementsAre("lossy:a:b:c"));
}

// After it, overflow is as normal again as it was before.
void have_a_burst(Chain& chain) {
  chain.send(kThick, chain.whole().size() - 1);
  chain.overflow(100, 1);
  chain.wait(limits::kNormalLossTime + limits::kSummaryInterval);
}

TEST(AnExchange, TakesABurstOfOverflowUndeclaredOnlyOnceInTenMinutes) {
  for (const Duration apart : {9min, 10min}) {
    Chain chain(3);
    vouch_for_full_links(chain);
    for (const Instant next = chain.clock.now() + apart; chain.clock.now() < next; chain.wait(30s)) {
      chain.clock.now() + apart == next ? chain.overflow(100, 1) : chain.send(1, 2);
    }
    EXPECT_THAT(chain[0].verdicts(), IsEmpty());
    chain.overflow(100, 1);
    chain.wait(1min);
    EXPECT_EQ(chain[0].verdicts().size(), apart < limits::kBurstSpacing);
    EXPECT_EQ(chain[0].counters.strikes, 0);
  }
}

TEST(AnExchange, BelievesNoOverflowUnlessTheFarEndSawTheLinkFull) {
  Chain chain(3);
  chain.send(kThick, 2);
  chain.overflow(100, 1);
  chain.wait(kFirstOpening + 1s);
  EXPECT_THAT(chain[0].verdicts(), ElementsAre("lossy:a:b:c"));
}

TEST(AnExchange, MakesARouterSayThatItIsCongestedOnlyBeyondNormalLoss) {
  for (const int dropped : {20, 40}) {
    Chain chain(3);
    vouch_for_full_links(chain);
    have_a_burst(chain);
    chain.send(kThick - dropped, 2);
    chain.overflow(dropped, 1);
    chain.wait(1min);
    EXPECT_EQ(chain[0].verdicts(),
              dropped == 20 ? std::vector<std::string>() : std::vector<std::string>{"congested:b"});
    EXPECT_EQ(chain[0].counters.strikes, 0);
  }
}

TEST(AnExchange, CallsASegmentLossyWhoseOverflowReportsAreNeverDeclared) {
  for (const int lost : {100, 30}) {  // the second is only a few more than normal
    Chain chain(3);
    vouch_for_full_links(chain);
    have_a_burst(chain);
    chain.on_control = [](RouterId from, RouterId, pb::Control& message) {
      if (from == RouterId{1}) message.mutable_exchange()->add_overflows(100);
      return true;
    };
    chain.send(kThick, 2);
    chain.send(lost, 1);
    chain.wait(kFirstOpening + 11s);
    EXPECT_THAT(chain[0].verdicts(), ElementsAre("lossy:a:b:c")) << lost;
  }
}

TEST(ARouterThatHasForgottenItsOverflow, SaysThatItIsCongestedOnlyIfNoOtherExplainsTheLoss) {
  for (const size_t dropper : {1, 2}) {
    Chain chain(4, 2);
    vouch_for_full_links(chain);
    have_a_burst(chain);
    chain.send(kThick, 3);
    chain.overflow(100, dropper);
    chain[2].auditor.forget();
    chain.wait(1min);
    EXPECT_THAT(chain[0].verdicts(), ElementsAre(dropper == 1 ? "congested:b" : "congested:c"));
    EXPECT_EQ(chain[0].counters.strikes, 0);
  }
}

// c drops, and pleads overflow, but never declares it. Summaries may wait for longer than exact figures are kept.
TEST(ARouterWhoseQueuesHardlyDropped, DoesNotSayThatItIsCongestedForAnothersLoss) {
  for (const auto& [dropped, wait] : {std::pair<int, Duration>{1, 0s}, {0, 1min}}) {
    Chain chain(4, 2);
    vouch_for_full_links(chain);
    chain.on_control = [](RouterId from, RouterId to, pb::Control& message) {
      if (from == RouterId{2} && to == RouterId{1}) message.mutable_exchange()->add_overflows(100);
      return true;
    };
    for (int interval = 0; interval < 2; ++interval) {
      chain.overflow(dropped, 1);
      chain.send(20, 2);
      chain.wait(limits::kSummaryInterval);
    }
    chain.advertise(2, wait == 0s);
    chain.wait(wait);
    chain.advertise(2, true);
    chain.wait(1min);
    EXPECT_THAT(chain[0].verdicts(), ElementsAre("lossy:a:b:c:d", "lossy:b:c:d")) << dropped;
  }
}

TEST(ACongestedRouter, StaysSoWhileItOverflowsAndForFiveMinutesMore) {
  Chain chain(3);
  vouch_for_full_links(chain);
  have_a_burst(chain);
  for (int minute = 0; minute < 7; ++minute) {
    chain.overflow(100, 1);
    chain.wait(1min);
    EXPECT_THAT(chain[0].verdicts(), ElementsAre("congested:b"));
  }
  chain.wait(4min + 20s);
  EXPECT_THAT(chain[0].verdicts(), Contains("congested:b"));
  chain.wait(10s);
  EXPECT_THAT(chain[0].verdicts(), IsEmpty());
}

}  // namespace
}  // namespace tallymesh::audit
