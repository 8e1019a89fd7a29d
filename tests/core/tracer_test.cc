// Traces along a, b, c, d. A router that has logged a packet and no loss says that it passed it on.
#include <gmock/gmock.h>

#include "core/chain.h"

namespace tallymesh::audit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Fate = count::PacketLog::Fate;

// The hop, and whether it is a contradiction.
using Trouble = std::pair<size_t, bool>;

class ATrace : public testing::Test {
 protected:
  ATrace() {
    chain_.on_control = [this](RouterId from, RouterId to, pb::Control& message) {
      if (on_control_ && !on_control_(from, to, message)) return false;
      if (to != RouterId{0} || !message.has_testimony()) return true;
      tracer_.on_testimony(from, message.testimony());
      return false;
    };
  }

  void lose_at(size_t position, Fate fate) {
    chain_.carry(frame_, 0, position);
    chain_[position].tallies.log.lost(chain_.whole()[position - 1], wire::Packet::parse(frame_).value(), fate);
  }
  void ask(Duration wait = 100ms) {
    tracer_.ask(pb::MISSING, wire::RouteHeader::parse(frame_).value().bytes);
    for (const Instant end = chain_.clock.now() + wait; chain_.clock.now() < end; tracer_.poll()) {
      chain_.wait(Chain::kStep);
    }
  }

  Chain chain_{4};
  Buffer frame_ = chain_.packet();
  std::function<bool(RouterId from, RouterId to, pb::Control&)> on_control_;
  std::vector<Trouble> troubles_;
  Auditor& own_ = chain_[0].auditor;
  Tracer tracer_{own_.context, own_.penalty, [this](const Route&, size_t hop, bool is_contradiction, std::string_view) {
                   troubles_.emplace_back(hop, is_contradiction);
                 }};
};

TEST_F(ATrace, FindsNothingWrongWithAPacketThatArrived) {
  chain_.carry(frame_, 0, 3);
  ask(2s);
  EXPECT_THAT(troubles_, IsEmpty());
  EXPECT_THAT(chain_[0].verdicts(), IsEmpty());
}

TEST_F(ATrace, CostsItsAskerOnlyTheChecksOfTheContradictionThatItFinds) {
  uint64_t checks = 0;
  on_control_ = [&](RouterId from, RouterId to, pb::Control& message) {
    if (to != RouterId{0} || !message.has_testimony()) return true;
    const uint64_t before = crypto::work().verifications;
    tracer_.on_testimony(from, message.testimony());
    checks = crypto::work().verifications - before;
    return false;
  };
  chain_.carry(frame_, 0, 2);
  ask();
  EXPECT_THAT(troubles_, ElementsAre(Trouble(2, true)));
  EXPECT_LE(checks, 2 + 2);  // the ledger checks the accusation for itself
}

TEST_F(ATrace, AccusesTheLinkOnWhichAPacketVanished) {
  chain_.carry(frame_, 0, 2);
  ask();
  EXPECT_THAT(troubles_, ElementsAre(Trouble(2, true)));
  EXPECT_THAT(chain_[0].verdicts(), ElementsAre("accused:c:d"));
}

TEST_F(ATrace, ConvictsARouterWhoseOwnFiguresDoNotAddUp) {
  chain_[2].auditor.tracer.set_edit([](Bytes, pb::Statement& statement) { statement.clear_passed(); });
  chain_.carry(frame_, 0, 2);
  ask();
  EXPECT_THAT(chain_[0].verdicts(), ElementsAre("convicted:c"));
}

TEST_F(ATrace, TellsOnlyTheAskerOfAnExcuse) {
  for (const Fate fate : {Fate::kUnsure, Fate::kOverflow, Fate::kUnroutable, Fate::kRefused}) {
    frame_ = chain_.packet();
    lose_at(1, fate);
    ask();
    EXPECT_THAT(std::exchange(troubles_, {}), ElementsAre(Trouble(1, false)));
  }
  EXPECT_THAT(chain_[0].verdicts(), IsEmpty());
}

TEST_F(ATrace, NeedsNoExcuseFromALinkThatIsDown) {
  lose_at(1, Fate::kUnsure);
  chain_.advertise(1, false);
  ask();
  EXPECT_THAT(troubles_, IsEmpty());
}

TEST_F(ATrace, PlacesASilenceWhereItFellAndBlamesNobody) {
  on_control_ = [](RouterId, RouterId to, pb::Control&) { return to != RouterId{3}; };
  chain_.carry(frame_, 0, 2);
  ask(limits::kTraceHopWait + 100ms);
  EXPECT_THAT(troubles_, ElementsAre(Trouble(2, false)));
  EXPECT_THAT(chain_[0].verdicts(), IsEmpty());
}

TEST_F(ATrace, TakesAChangedStatementForSilence) {
  on_control_ = [](RouterId, RouterId to, pb::Control& message) {
    if (to != RouterId{0} || !message.has_testimony()) return true;
    pb::Signed& next = *message.mutable_testimony()->mutable_statements(1);
    pb::Statement denial = wire::peek<pb::Statement>(next).value();
    denial.clear_took();
    denial.clear_passed();
    next.set_body(denial.SerializeAsString());
    return true;
  };
  chain_.carry(frame_, 0, 3);
  ask();
  EXPECT_THAT(troubles_, ElementsAre(Trouble(1, false)));
  EXPECT_THAT(chain_[0].verdicts(), IsEmpty());
}

TEST_F(ATrace, IsNotPassedOnAgainWhenItIsReplayed) {
  std::vector<pb::Trace> to_b;
  int to_c = 0;
  on_control_ = [&](RouterId, RouterId to, pb::Control& message) {
    if (message.has_trace() && to == RouterId{1}) to_b.push_back(message.trace());
    to_c += message.has_trace() && to == RouterId{2};
    return true;
  };
  chain_.carry(frame_, 0, 3);
  ask();
  EXPECT_FALSE(chain_[1].auditor.tracer.on_trace(RouterId{0}, to_b.at(0)));
  chain_.wait(100ms);
  EXPECT_EQ(to_c, 1);
}

TEST_F(ATrace, OfAnAlteredPacketGoesUpstreamFromTheEgress) {
  chain_.carry(frame_, 0, 1);
  frame_.back() ^= 1;
  chain_.carry(frame_, 2, 3);
  chain_[3].auditor.tracer.ask(pb::SURPLUS, frame_);
  chain_.wait(100ms);
  EXPECT_THAT(chain_[0].verdicts(), ElementsAre("accused:b:c"));
}

// What the asker gets back for each of two traces, if the packets get that far.
std::array<double, 2> refunds(size_t routers, size_t last) {
  Chain chain(routers);
  Auditor& own = chain[0].auditor;
  Tracer tracer(own.context, own.penalty, [](auto&&...) {});
  chain.on_control = [&](RouterId from, RouterId to, pb::Control& message) {
    if (to != RouterId{0} || !message.has_testimony()) return true;
    tracer.on_testimony(from, message.testimony());
    return false;
  };
  std::array<double, 2> all{};
  for (double& refund : all) {
    const Buffer frame = chain.packet();
    chain.carry(frame, 0, last);
    tracer.ask(pb::MISSING, wire::RouteHeader::parse(frame).value().bytes);
    chain.wait(2s);
    refund = tracer.take_refund(pb::MISSING);
  }
  return all;
}

TEST(ALongTrace, IsRefundedOnlyIfItFindsANewContradiction) {
  EXPECT_THAT(refunds(20, 2), ElementsAre(limits::traces_worth(20), 0));
  EXPECT_THAT(refunds(20, 19), ElementsAre(0, 0));
  EXPECT_THAT(refunds(10, 2), ElementsAre(0, 0));
}

}  // namespace
}  // namespace tallymesh::audit
