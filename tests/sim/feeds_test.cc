// Thin flooding: see neighbor/feeds.h.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "boundary/segment.h"
#include "sim/simulation.h"
#include "wire/signed.h"

namespace tallymesh::sim {
namespace {

constexpr int kDenseRouters = 24;
constexpr int kWithholders = 7;

// r0 has eight neighbours, r1 to r8. The others are all linked to each other.
scenario::Scenario dense_mesh(int seed, int duration_s, std::string_view events = "", int f = 7) {
  std::string routers;
  std::string links;
  for (int a = 0; a < kDenseRouters; ++a) {
    routers += fmt::format("{{name: r{}}},", a);
    for (int b = a + 1; b < (a == 0 ? 9 : kDenseRouters); ++b)
      links += fmt::format("{{ends: [r{}, r{}], cost: 1, delay_ms: 2}},", a, b);
  }
  constexpr std::string_view kText = R"(
seed: {}
duration_s: {}
topology: {{routers: [{}], links: [{}]}}
protocol: {{k: 2, max_compromised: {}}}
traffic: {{pps_per_router: 0, streams: [{{name: s, from: r0, to: r20, pps: 10}}]}}
events: [{}])";
  return scenario::parse_scenario(fmt::format(kText, seed, duration_s, routers, links, f, events));
}

// Passes on no bulk news but its own advertisement. It still offers it all.
class Withholder final : public Stage {
 public:
  explicit Withholder(RouterId self) : self_(self) {}

  bool on_control_out(Insider&, RouterId, pb::Control& message) override {
    if (!message.has_advertisement()) return !message.has_admissions() && !message.has_attestation();
    return wire::peek<pb::Advertisement>(message.advertisement()).value().router() == number(self_);
  }

 private:
  RouterId self_;
};

// Has every router's key, and three seconds after its start hands r10 an admission of each.
class Admitter final : public Stage {
 public:
  explicit Admitter(const scenario::Plan& plan) : plan_(plan) {}

  void on_poll(Insider& insider, Instant now) override {
    if (!at_) at_ = now + 3s;
    if (now < *at_) return;
    at_ = Instant::max();
    pb::Control message;
    for (const RouterId router : plan_.topology().ids()) {
      pb::Admission says;
      says.set_router(number(router));
      says.set_generation(1);
      says.set_until(count::interval_of(insider.mesh_time() + 4min));
      *message.mutable_admissions()->add_admissions() = wire::sign(says, crypto::SecretKey(plan_.key_seed(router)));
    }
    insider.send_control(RouterId{10}, as_bytes(message.SerializeAsString()));
  }

 private:
  const scenario::Plan& plan_;
  std::optional<Instant> at_;
};

std::unique_ptr<Stage> withholders(const scenario::Plan&, RouterId id) {
  return number(id) >= 1 && number(id) <= kWithholders ? std::make_unique<Withholder>(id) : nullptr;
}

std::unique_ptr<Stage> admitter(const scenario::Plan& plan, RouterId id) {
  return number(id) == kDenseRouters - 1 ? std::make_unique<Admitter>(plan) : nullptr;
}

pb::Counters::Volume sent_by(const Router& router, const std::string& kind) {
  pb::Counters counters = router.counters();
  return (*counters.mutable_control())["message." + kind];
}

int congested_at(const scenario::Records& records, const std::string& router) {
  return static_cast<int>(std::ranges::count_if(records.events.at(router), [](const scenario::EventRow& row) {
    return row.event.event() == "excluded" && row.event.verdict() == "congested";
  }));
}

TEST(ARouterWithOneHonestNeighborInEight, HasTheWholeMapWithinTwoSeconds) {
  for (int seed = 1; seed <= 8; ++seed) {
    Simulation run(dense_mesh(seed, 1), {.stages = withholders});
    EXPECT_LE(run.finish().report.figures.at("converged_s"), 2) << seed;
  }
}

TEST(ARouterWithOneHonestNeighborInEight, LearnsOfEveryAdmission) {
  const auto stages = [](const scenario::Plan& plan, RouterId id) {
    return number(id) <= kWithholders ? withholders(plan, id) : admitter(plan, id);
  };
  for (int seed = 1; seed <= 4; ++seed) {
    EXPECT_EQ(congested_at(Simulation(dense_mesh(seed, 14), {.stages = stages}).finish(), "r0"), kDenseRouters) << seed;
  }
}

// r0 only listens.
TEST(ARouterWithOneHonestNeighborInEight, GetsEnoughAttestations) {
  class Listener final : public Stage {
   public:
    explicit Listener(std::set<std::string>& heard) : heard_(heard) {}
    bool on_control_in(Insider&, RouterId, pb::Control& message) override {
      if (message.has_attestation()) heard_.insert(message.attestation().body());
      return true;
    }

   private:
    std::set<std::string>& heard_;
  };
  for (int seed = 1; seed <= 4; ++seed) {
    std::set<std::string> heard;
    const auto stages = [&](const scenario::Plan& plan, RouterId id) {
      return number(id) == 0 ? std::make_unique<Listener>(heard) : withholders(plan, id);
    };
    Simulation(dense_mesh(seed, 24), {.stages = stages, .begins_with_seals = true}).run_until(24s);
    EXPECT_GE(heard.size(), 2 * kWithholders) << seed;
  }
}

// Simulated routers batch, as those do that share cores.
TEST(ADenseMesh, DoesNotWriteManyAdmissionsEverywhereAtOnce) {
  const scenario::Records records = Simulation(dense_mesh(1, 12), {.stages = admitter}).finish();
  std::map<int64_t, std::set<std::string>> writers;  // of many, by the tenth of a second
  for (const auto& [router, rows] : records.events) {
    std::map<double, size_t> written;
    for (const auto& [t, event] : rows) {
      if (event.event() == "stored" && ++written[t] > limits::kManyLinks)
        writers[static_cast<int64_t>(10 * t)].insert(router);
    }
  }
  ASSERT_FALSE(writers.empty());
  for (const auto& [tenth, routers] : writers) EXPECT_LE(routers.size(), kDenseRouters / 4);
}

TEST(ADenseMesh, SendsManyAdmissionsOnFewOfItsLinks) {
  Simulation run(dense_mesh(1, 12), {.stages = admitter});
  const scenario::Records records = run.finish();
  for (const std::string& router : records.run.routers) EXPECT_EQ(congested_at(records, router), kDenseRouters);
  const uint64_t on_every_link = uint64_t{80} * kDenseRouters * 2 * run.plan().topology().links().size();
  EXPECT_LT(records.report.totals().control.at("message.admissions.bytes"), on_every_link * 2 / 5);
}

TEST(ARouterThatRestartsInADenseMesh, IsSentTheMapByFewOfItsNeighbors) {
  Simulation run(dense_mesh(1, 8, "{at_s: 1, for_s: 3, crash: [r12], disk: empty}"));
  const auto advertisements = [&] {
    uint64_t sent = 0;
    for (int id = 0; id < kDenseRouters; ++id) {
      if (id != 12) sent += sent_by(*run.router(fmt::format("r{}", id)), "advertisement").count();
    }
    return sent;
  };
  run.run_until(3900ms);
  const uint64_t before = advertisements();
  run.run_until(4080ms);  // its neighbours have not yet advertised their links to it
  EXPECT_EQ(run.router("r12")->certificates().size(), kDenseRouters);
  EXPECT_LE(advertisements() - before, 5 * kDenseRouters);
}

// With f = 9, its conviction holds ten accusations.
scenario::Scenario with_a_dropper(int seed, int f = 9) {
  return dense_mesh(seed, 14,
                    "{at_s: 1, attack: {routers: [{stream: s, hop: 1}], action: drop, rate: 0.5, cover: lie}}", f);
}

size_t routers_that_convict(const scenario::Records& records) {
  return std::ranges::count_if(records.events, [](const auto& router) {
    return std::ranges::any_of(router.second, [](const auto& row) { return row.event.verdict() == "convicted"; });
  });
}

// Counts the messages of one kind that come in, and may take them from one neighbour only.
class Gate final : public Stage {
 public:
  using IsOfKind = bool (*)(const pb::Control&);

  Gate(IsOfKind is_of_kind, size_t& count, std::optional<RouterId> only = {})
      : is_of_kind_(is_of_kind), count_(count), only_(only) {}

  bool on_control_in(Insider&, RouterId from, pb::Control& message) override {
    count_ += is_of_kind_(message);
    return !is_of_kind_(message) || from == only_.value_or(from);
  }

 private:
  IsOfKind is_of_kind_;
  size_t& count_;
  std::optional<RouterId> only_;
};

bool is_finding(const pb::Control& message) { return message.record().has_finding(); }
bool is_conviction_poll_answer(const pb::Control& message) { return message.has_muster_answer(); }

TEST(ALargeFinding, ComesOverOneOfARoutersLinks) {
  constexpr int kWatched = 10;
  size_t findings = 0;
  const auto stages = [&](const scenario::Plan&, RouterId id) {
    return number(id) >= kDenseRouters - kWatched ? std::make_unique<Gate>(is_finding, findings) : nullptr;
  };
  EXPECT_GE(routers_that_convict(Simulation(with_a_dropper(1), {.stages = stages}).finish()), kDenseRouters - 1);
  EXPECT_LE(findings, 2 * kWatched);
}

TEST(AFindingOfSixAccusations, ComesOverUnderHalfOfARoutersLinksAndNeedsOnlyOneHonestNeighbor) {
  constexpr int kWatched = 10;
  size_t findings = 0;
  size_t withheld = 0;
  const auto stages = [&](const scenario::Plan&, RouterId id) -> std::unique_ptr<Stage> {
    if (number(id) == 12) return std::make_unique<Gate>(is_finding, withheld, RouterId{22});
    return number(id) >= kDenseRouters - kWatched ? std::make_unique<Gate>(is_finding, findings) : nullptr;
  };
  EXPECT_EQ(routers_that_convict(Simulation(with_a_dropper(1, 5), {.stages = stages}).finish()), kDenseRouters);
  EXPECT_LE(findings, 10 * kWatched);
}

TEST(ALargeFinding, ReachesARouterFromWhichAllNeighborsButOneWithholdIt) {
  size_t findings = 0;
  const auto stages = [&](const scenario::Plan&, RouterId id) {
    return number(id) == 23 ? std::make_unique<Gate>(is_finding, findings, RouterId{22}) : nullptr;
  };
  for (int seed = 1; seed <= 2; ++seed) {
    EXPECT_EQ(routers_that_convict(Simulation(with_a_dropper(seed), {.stages = stages}).finish()), kDenseRouters)
        << seed;
  }
}

// Offers a finding to one neighbour again and again.
class Teaser final : public Stage {
 public:
  explicit Teaser(RouterId victim) : victim_(victim) {}

  bool on_control_in(Insider&, RouterId, pb::Control& message) override {
    if (!is_finding(message) || message.abridged().empty()) return true;
    offer_.set_abridged(message.abridged());
    offer_.mutable_record()->set_epoch(message.record().epoch());
    return true;
  }
  void on_poll(Insider& router, Instant) override {
    if (offer_.has_record()) router.send_control(victim_, as_bytes(offer_.SerializeAsString()));
  }

 private:
  RouterId victim_;
  pb::Control offer_;
};

TEST(ALargeFinding, IsAskedOfAnHonestNeighborHoweverOftenALiarOffersIt) {
  size_t findings = 0;
  const auto stages = [&](const scenario::Plan&, RouterId id) -> std::unique_ptr<Stage> {
    if (number(id) == 2) return std::make_unique<Teaser>(RouterId{23});
    return number(id) == 23 ? std::make_unique<Gate>(is_finding, findings, RouterId{22}) : nullptr;
  };
  EXPECT_EQ(routers_that_convict(Simulation(with_a_dropper(1), {.stages = stages}).finish()), kDenseRouters);
}

// Returns how many answers r0 has after that time.
size_t conviction_poll_of_r0(size_t& messages, Duration time, std::optional<RouterId> only_honest_neighbor = {}) {
  const auto stages = [&](const scenario::Plan&, RouterId id) {
    return std::make_unique<Gate>(is_conviction_poll_answer, messages,
                                  number(id) == 0 ? only_honest_neighbor : std::nullopt);
  };
  Simulation run(dense_mesh(1, 6), {.stages = stages});
  run.run_until(2s);
  run.router("r0")->call_conviction_poll(7);
  run.run_until(2s + time);
  return run.router("r0")->conviction_poll_answers().size();
}

// Each goes twice over its author's links, and then up one tree. A flood takes about five times as many.
TEST(AConvictionPollsAnswers, GoOnlyTowardItsCaller) {
  size_t messages = 0;
  EXPECT_EQ(conviction_poll_of_r0(messages, 3s), kDenseRouters);
  EXPECT_LE(messages, 3 * kDenseRouters * kDenseRouters);
}

TEST(AConvictionPollsAnswers, AllReachACallerWithOneHonestNeighborInEightWithinTwoSeconds) {
  size_t messages = 0;
  EXPECT_EQ(conviction_poll_of_r0(messages, 2s, RouterId{8}), kDenseRouters);
}

}  // namespace
}  // namespace tallymesh::sim
