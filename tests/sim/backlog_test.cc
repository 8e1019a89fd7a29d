// How a router that returns fetches a large ledger: see sync/ledger_sync_backlog.cc.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "control/ledger/record.h"
#include "sim/simulation.h"

namespace tallymesh::sim {
namespace {

constexpr size_t kMissedConvictions = 6;

// r0 has eight neighbours, of which six are convicted while r12 is down. All others are linked, but for r12 to those.
scenario::Scenario with_missed_convictions() {
  std::string routers;
  std::string links;
  for (int a = 0; a < 24; ++a) {
    routers += fmt::format("{{name: r{}}},", a);
    for (int b = a + 1; b < (a == 0 ? 9 : 24); ++b) {
      if (a > 8 || b != 12) links += fmt::format("{{ends: [r{}, r{}], cost: 1, delay_ms: 2}},", a, b);
    }
  }
  std::string events = "{at_s: 1, for_s: 22, crash: [r12, r13]},";
  for (size_t index = 0; index < kMissedConvictions; ++index) {
    events +=
        fmt::format("{{at_s: {}, attack: {{routers: [{{stream: s, hop: 1}}], action: drop, rate: 0.5, cover: lie}}}},",
                    2 + 3 * index);
  }
  constexpr std::string_view kText = R"(
duration_s: 28
topology: {{routers: [{}], links: [{}]}}
protocol: {{k: 2, max_compromised: 9}}
traffic: {{pps_per_router: 0, streams: [{{name: s, from: r0, to: r20, pps: 50}}]}}
events: [{}])";
  return scenario::parse_scenario(fmt::format(kText, routers, links, events));
}

// What the first neighbour to tell of its backlog then does.
enum class FirstNeighbor : uint8_t { kSendsAll, kSendsNothing, kSaysItHasSentAll };

struct Return {
  size_t findings = 0;              // copies that came of the first neighbour's
  size_t convictions_by_then = 0;   // when it called itself caught up
  size_t advertisements_ahead = 0;  // of the first neighbour's first record
  double took_s = 0;
};

class BacklogWatch final : public Stage {
 public:
  BacklogWatch(FirstNeighbor conduct, Return& result) : conduct_(conduct), result_(result) {}

  bool on_control_in(Insider&, RouterId from, pb::Control& message) override {
    // r13 has been away too, so it is level at once. It tells nothing of what it learns.
    if (number(from) == 13 && message.has_record()) return false;
    if (message.has_backlog() && !first_) first_ = from;
    if (from == first_ && conduct_ != FirstNeighbor::kSendsAll && message.has_record()) return false;
    result_.advertisements_ahead += from == first_ && keys_.empty() && message.has_advertisement();
    if (message.record().has_finding()) count(from, message);
    return from != first_ || conduct_ != FirstNeighbor::kSendsNothing || !message.has_ledger_sent();
  }

 private:
  // Two routers may have convicted at once. A neighbour that holds the rival finding still owes that.
  void count(RouterId from, const pb::Control& message) {
    const std::string key =
        message.abridged().empty() ? verdict::Record::read(message.record()).value().key : message.abridged();
    if (from == first_) keys_.insert(key);
    result_.findings += keys_.count(key);
  }

  std::set<std::string> keys_;  // of the first neighbour's findings
  FirstNeighbor conduct_;
  Return& result_;
  std::optional<RouterId> first_;
};

Return return_beside(FirstNeighbor conduct) {
  Return result;
  const auto stages = [&](const scenario::Plan&, RouterId id) {
    return number(id) == 12 ? std::make_unique<BacklogWatch>(conduct, result) : nullptr;
  };
  const scenario::Records records = Simulation(with_missed_convictions(), {.stages = stages}).finish();
  const double back = records.run.started_at + 23;
  std::optional<double> caught_up;
  for (const auto& [t, event] : records.events.at("r12")) {
    if (t >= back && event.event() == "caught_up" && !caught_up) caught_up = t;
    result.convictions_by_then += event.verdict() == "convicted" && t <= caught_up.value_or(t);
  }
  result.took_s = caught_up.value_or(INFINITY) - back;
  return result;
}

TEST(ARouterThatHasMissedManyConvictions, IsSentEachOnce) {
  const Return result = return_beside(FirstNeighbor::kSendsAll);
  EXPECT_EQ(result.convictions_by_then, kMissedConvictions);
  EXPECT_EQ(result.findings, kMissedConvictions);
  EXPECT_LT(result.took_s, 1);
}

// The certificates that it would ask for can fill a thin link for longer than an epoch stays open.
TEST(ARouterThatHasMissedManyConvictions, IsSentThemAheadOfTheMap) {
  EXPECT_EQ(return_beside(FirstNeighbor::kSendsAll).advertisements_ahead, 0);
}

TEST(ARouterThatHasMissedManyConvictions, WaitsTwoSecondsAtMostForANeighborThatWithholdsThem) {
  const Return result = return_beside(FirstNeighbor::kSendsNothing);
  EXPECT_EQ(result.convictions_by_then, kMissedConvictions);
  EXPECT_LT(result.took_s, 3);
}

TEST(ARouterThatHasMissedManyConvictions, DoesNotTakeOneNeighborsWordThatItHasThemAll) {
  const Return result = return_beside(FirstNeighbor::kSaysItHasSentAll);
  EXPECT_EQ(result.convictions_by_then, kMissedConvictions);
  EXPECT_LT(result.took_s, 1);
}

}  // namespace
}  // namespace tallymesh::sim
