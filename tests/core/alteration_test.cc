// Promise 2 for altered packets, on the segment a, b, c. Only summaries are at work here.
#include <gmock/gmock.h>

#include "boundary/sample.h"
#include "core/chain.h"

namespace tallymesh::audit {
namespace {

void alter(Chain& chain, wire::Class traffic_class = wire::Class::kOrdinary) {
  Buffer frame = chain.packet(traffic_class);
  chain.carry(frame, 0, 1);
  frame.back() ^= 1;
  chain.carry(frame, 2, 2);
}

// Of 500 packets, beside 50,000 others.
uint64_t strikes_for_altering(int altered, wire::Class victim) {
  Chain chain(3);
  chain.send(50'000, 2);
  chain.send(500 - altered, 2, victim);
  for (; altered > 0; --altered) alter(chain, victim);
  chain.wait(20s);
  return chain[0].counters.strikes + chain[0].verdicts().size();
}

TEST(TwoPercentOfOneCustomerInABusySegment, CannotBeAlteredUnseen) {
  EXPECT_GT(strikes_for_altering(10, wire::Class::kProtected), 0);
  EXPECT_GT(strikes_for_altering(10, wire::Class::kExpedited), 0);
}

TEST(AVictimInABusySegment, CausesNoDebitIfNothingIsAltered) {
  EXPECT_EQ(strikes_for_altering(0, wire::Class::kProtected), 0);
}

// Shares and filters alone, without links or keys, so that many trials are cheap.
class Trial {
 public:
  // Of each 100 packets, `lost` are lost and `altered` are altered, by chance.
  Trial(crypto::Random& random, int intervals, int packets, uint64_t lost, uint64_t altered) {
    for (count::Interval interval = 0; std::cmp_less(interval, intervals); ++interval) {
      up_.push_back({.interval = interval});
      down_.push_back({.interval = interval});
      for (int packet = 0; packet < packets; ++packet) {
        const size_t share = std::min<size_t>(std::countl_zero(random()) / 2, limits::kShares - 1);
        const uint64_t print = random();
        const uint64_t fate = random() % 100;
        add(up_.back(), &count::Entry::sent, *sent_.mutable_sent(), share, print);
        if (fate < lost) continue;
        add(down_.back(), &count::Entry::arrived, *arrived_.mutable_arrived(), share,
            fate < lost + altered ? random() : print);
      }
    }
  }

  bool is_found(bool upstream_opens) const {
    const count::Sample up(up_, 0);
    const count::Sample down(down_, 0);
    return upstream_opens ? up.shows_alteration(down.for_answer(arrived_, sent_, up.for_opening()))
                          : down.shows_alteration(up.for_answer(sent_, arrived_, down.for_opening()));
  }

 private:
  static void add(count::Entry& entry, count::Way way, pb::Summary::Count& says, size_t share, uint64_t print) {
    count::Count& count = entry.*way;
    count.shares.resize(limits::kShares);
    says.mutable_packets()->Resize(limits::kShares, 0);
    ++(*says.mutable_packets())[static_cast<int>(share)];
    if (++count.shares[share].packets <= limits::kSummedPackets) count::keep_print(entry, way, share, print);
    if (count.shares[share].packets == limits::kSummedPackets + 1) count::drop_prints(entry, way, share);
  }

  std::vector<count::Entry> up_;
  std::vector<count::Entry> down_;
  pb::Summary sent_;
  pb::Summary arrived_;
};

// The sizes include those at which a share is large at one end only.
TEST(AFilter, NeverTakesLossForAlteration) {
  crypto::Random random({});
  for (const uint64_t lost : {0, 1, 30, 90, 100}) {
    for (int packets = 1; packets < 7000; packets += 1 + packets / 10) {
      const Trial trial(random, 1 + packets % 8, packets, lost, 0);
      EXPECT_FALSE(trial.is_found(true) || trial.is_found(false)) << lost << "% of " << packets;
    }
  }
}

TEST(AFilter, ShowsAlterationToEitherEndAmidHeavyLoss) {
  crypto::Random random({});
  for (const uint64_t lost : {30, 90}) {
    for (int packets = 100; packets < 7000; packets += packets / 4) {
      const Trial trial(random, 4, packets, lost, 5);
      EXPECT_TRUE(trial.is_found(true) && trial.is_found(false)) << lost << "% of " << packets;
    }
  }
}

// For 30 s, b alters one packet in 50. Its queue owns up to dropping one in `lost_one_in`, on a link that c saw full.
void play(Chain& chain, int per_second, int lost_one_in) {
  chain[2].auditor.exchange.set_edit([](pb::Summary& says) { says.set_saw_full(true); });
  for (int packet = 1; packet <= 30 * per_second; ++packet) {
    if (packet % 50 == 25) {
      alter(chain);
    } else if (lost_one_in > 0 && packet % lost_one_in == 0) {
      chain.overflow(1, 1);
    } else {
      chain.send(1, 2);
    }
    if (packet % per_second == 0) chain.wait(1s);
  }
  chain.wait(25s);
}

bool is_excluded(Chain& chain) {
  return chain[0].ledger.excluded().worst_in(chain.whole()) >= verdict::Verdict::kLossy;
}

// 72 and 290 packets a second are the worst: one more share has just become too large.
class TwoPercentAltered : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(PacketsASecond, TwoPercentAltered, testing::Values(7, 20, 72, 290, 1200));

TEST_P(TwoPercentAltered, AreFound) {
  Chain chain(3);
  play(chain, GetParam(), 0);
  EXPECT_THAT(chain[0].verdicts(), testing::Contains("accused:a:b:c"));
}

TEST_P(TwoPercentAltered, AreFoundBesideAnExcusedLossOfOnePercent) {
  Chain chain(3);
  play(chain, GetParam(), 100);
  EXPECT_TRUE(is_excluded(chain));
}

TEST_P(TwoPercentAltered, AreFoundBesideAThirdThatACongestedRouterLoses) {
  Chain chain(3);
  play(chain, GetParam(), 3);
  EXPECT_TRUE(is_excluded(chain));
}

// Every share loses packets, and b's one burst excuses them, so only a filter shows what is altered.
class OneIntervalWithLossAndAlteration : public testing::Test {
 protected:
  OneIntervalWithLossAndAlteration() {
    chain_[2].auditor.exchange.set_edit([](pb::Summary& says) { says.set_saw_full(true); });
    chain_.overflow(2000, 1);
    chain_.send(200, 2);
    for (int packet = 0; packet < 100; ++packet) alter(chain_);
  }
  Chain chain_{3};
};

TEST_F(OneIntervalWithLossAndAlteration, IsFoundThoughTheFiltersAreTakenOut) {
  chain_.on_control = [](RouterId, RouterId, pb::Control& message) {
    if (message.has_exchange()) message.mutable_exchange()->clear_sample();
    return true;
  };
  chain_.wait(40s);
  EXPECT_TRUE(is_excluded(chain_));
}

TEST_F(OneIntervalWithLossAndAlteration, IsFoundThoughTheOpeningsAreMadeToCross) {
  std::optional<pb::Exchange> held;
  bool has_crossed = false;
  chain_.on_control = [&](RouterId from, RouterId to, pb::Control& message) {
    if (!message.has_exchange() || has_crossed) return true;
    if (to == RouterId{2}) held = message.exchange();
    if (from == RouterId{2}) {
      has_crossed = true;
      chain_[2].auditor.exchange.on_message(RouterId{1}, held.value());
    }
    return to != RouterId{2};
  };
  chain_.wait(40s);
  ASSERT_TRUE(has_crossed);
  EXPECT_TRUE(is_excluded(chain_));
}

}  // namespace
}  // namespace tallymesh::audit
