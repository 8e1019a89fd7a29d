// Attackers that make a correct router say `busy` to correct askers, or make two correct routers count it differently.
#include <gmock/gmock.h>

#include "attack/rogue.h"
#include "wire/certificate.h"

namespace tallymesh::attack {
namespace {

// The rogue keeps some packets back, and with them the traces that many correct askers then send. It passes each trace
// on under an honest statement of its own, at a moment and as often as `Trick` likes.
class Provocateur {
 public:
  struct Kept {
    Buffer packet;
    pb::Control trace;
    RouterId next;
    MeshTime stamped;
    int steps = 0;
  };
  using Trick = std::function<void(Scene&, Kept&)>;

  explicit Provocateur(std::vector<std::string> events = {})
      : run_("m2", {.f = 1, .duration_s = 32, .background_pps = 300, .events = std::move(events)}) {}

  Outcome run(const Trick& trick) {
    run_.wait(kAttackTime);
    run_.on_transit = [&](Scene& scene, const wire::Packet& packet) { return !keep(scene, packet); };
    run_.on_control_in = [&](const pb::Control& message) { return !keep(message); };
    for (int turn = 0; turn < 1200; ++turn) {
      run_.act([&](Scene& scene) {
        for (auto& [header, kept] : kept_) {
          if (kept.trace.has_trace()) trick(scene, kept);
        }
      });
    }
    EXPECT_TRUE(std::ranges::any_of(kept_, [](const auto& kept) { return kept.second.steps > 0; }))
        << "it never played its trick";
    return run_.finish();
  }

  static void pass_on(Scene& scene, const Kept& kept) {
    pb::Control message = kept.trace;
    pb::Statement says = claim_of_passing(scene, kept.next, message.trace().subject());
    says.clear_took();
    says.clear_passed();
    *message.mutable_trace()->mutable_statement() = scene.gang.sign(says);
    scene.send(kept.next, message);
  }

 private:
  bool keep(Scene& scene, const wire::Packet& packet) {
    const wire::RouteView& route = packet.header.route;
    const size_t position = route.position_of(id("m2")).value();
    if (position + 3 >= route.size() || !scene.dice.chance(0.1)) return false;
    kept_[std::string(as_text(packet.header.bytes))] = {{packet.bytes.begin(), packet.bytes.end()},
                                                        {},
                                                        route[position + 1],
                                                        wire::nearest(packet.header.time, scene.router.mesh_time())};
    return true;
  }
  bool keep(const pb::Control& message) {
    const auto kept = kept_.find(message.trace().subject());
    if (kept != kept_.end()) kept->second.trace = message;
    return kept != kept_.end();
  }

  RogueRun run_;
  std::map<std::string, Kept> kept_;
};

TEST(AProvocateur, GainsNothingByReplayingOtherAskersTraces) {
  const auto replay = [](Scene& scene, Provocateur::Kept& kept) {
    if (kept.steps == 0) scene.router.send_frame(kept.next, kept.packet);
    if (++kept.steps == 20 || kept.steps == 30) Provocateur::pass_on(scene, kept);
  };
  EXPECT_TRUE(Provocateur().run(replay).keeps_the_promises());
}

TEST(AProvocateur, GainsNothingByKeepingEachPacketInFlightWhileItIsTraced) {
  const auto chase = [](Scene& scene, Provocateur::Kept& kept) {
    if (kept.steps < 20) scene.router.send_frame(kept.next, kept.packet);
    if (++kept.steps == 2) Provocateur::pass_on(scene, kept);
  };
  const Outcome outcome = Provocateur().run(chase);
  EXPECT_TRUE(outcome.keeps_the_promises());
  EXPECT_THAT(outcome.verdicts(), testing::Contains("convicted:m2")) << "the egress gets the packet more than once";
}

TEST(AProvocateur, GainsNothingByHoldingEachTraceUntilTheNextRouterButOneFindsItTooOld) {
  const auto dawdle = [](Scene& scene, Provocateur::Kept& kept) {
    if (kept.steps == 0) scene.router.send_frame(kept.next, kept.packet), ++kept.steps;
    const Duration too_old = RouterConfig().interval + limits::kTraceAge + limits::kLogSlack / 2;
    const Duration age = scene.router.mesh_time() - kept.stamped;
    if (kept.steps == 1 && age > too_old - scene.dice.below(100) * 1ms) Provocateur::pass_on(scene, kept), ++kept.steps;
  };
  EXPECT_TRUE(Provocateur().run(dawdle).keeps_the_promises());
}

TEST(AProvocateur, GainsNothingByCrowdingTheRoomInWhichQuestionsWait) {
  const auto crowd = [](Scene& scene, Provocateur::Kept& kept) {
    if (kept.steps++ > 0) return;
    scene.router.send_frame(kept.next, kept.packet);
    for (int copy = 0; copy < 65; ++copy) Provocateur::pass_on(scene, kept);
  };
  EXPECT_TRUE(Provocateur().run(crowd).keeps_the_promises());
}

TEST(AProvocateur, GainsNothingByAskingAsThePacketSetsOutOnALongLink) {
  const auto follow = [](Scene& scene, Provocateur::Kept& kept) {
    if (kept.steps++ > 0) return;
    scene.router.send_frame(kept.next, kept.packet);
    Provocateur::pass_on(scene, kept);
  };
  EXPECT_TRUE(Provocateur({"{at_s: 0, impair: {links: [[m3, m4]], delay_ms: 130}}"}).run(follow).keeps_the_promises());
}

Duration age_of(const Scene& scene, Bytes header) {
  const MeshTime now = scene.router.mesh_time();
  return now - wire::nearest(wire::RouteHeader::parse(header).value().time, now);
}

// An egress asks about one route only so often, so the forger varies where its routes begin.
void wander_back(Scene& scene, Route& route) {
  for (size_t steps = 2 + scene.dice.below(8); steps > 0; --steps) {
    Route before;
    const pb::Certificate first = scene.certificate_of(route.front()).value();
    for (const auto& link : first.links()) before.push_back(wire::router_id(link.neighbor()));
    const RouterId choice = scene.dice.pick(before);
    if (std::ranges::count(route, choice) == 0) route.insert(route.begin(), choice);
  }
}

// m2 forges packets that cross m3, m4 and m5, and so draws traces from three correct egresses. m5 keeps those back.
class Hoarder {
 public:
  explicit Hoarder(const scenario::Scenario& scenario) : run(route({"m2", "m5"}), scenario) {
    run.wait(kAttackTime);
    run.on_control_in = [this](const pb::Control& message) {
      const auto says = wire::peek<pb::Statement>(message.trace().statement());
      if (!message.has_trace() || says.value().upstream().router() != number(id("m5"))) return true;
      hoard_.push_back(message);
      return false;
    };
  }

  ~Hoarder() { EXPECT_GT(released_, 10) << "it hardly played its trick"; }

  void forge_for(Duration time) {
    for (int turn = 0; turn < time / (5 * kPollPeriod); ++turn) {
      run.act([](Scene& scene) {
        for (const char* egress : {"m6", "n5", "s5"}) {
          Route made_up = route({"m2", "m3", "m4", "m5", egress});
          wander_back(scene, made_up);
          scene.router.send_frame(id("m3"), as_bytes(invent_header(scene, made_up) + scene.dice.junk(48)));
        }
      });
      run.wait(4 * kPollPeriod);
    }
  }

  // Passes on those whose route headers are at least so old, the latest first.
  void release(Scene& scene, Duration age) {
    if (scene.gang.self() != id("m5")) return;
    for (size_t index = hoard_.size(); index-- > 0;) {
      pb::Control message = hoard_[index];
      if (age_of(scene, as_bytes(message.trace().subject())) < age) continue;
      hoard_.erase(hoard_.begin() + static_cast<ptrdiff_t>(index));
      pb::Statement says = claim_of_passing(scene, id("m4"), message.trace().subject());
      says.set_question(pb::SURPLUS);
      *message.mutable_trace()->mutable_statement() = scene.gang.sign(says);
      scene.send(id("m4"), message);
      ++released_;
    }
  }

  RogueRun run;

 private:
  std::vector<pb::Control> hoard_;
  size_t released_ = 0;
};

// The longer the interval, the longer a question keeps.
TEST(AHoarder, GainsNothingBySpendingAllOfACorrectAskersTracesAtOnce) {
  scenario::Scenario scenario = Arena{.f = 2, .duration_s = 36, .background_pps = 0}.scenario();
  scenario.protocol.interval = limits::kLongestInterval;
  Hoarder hoarder(scenario);
  for (int round = 0; round < 2; ++round) {
    hoarder.forge_for(13s);
    hoarder.run.on_poll = [&](Scene& scene) { hoarder.release(scene, 0s); };
    hoarder.run.wait(2 * kPollPeriod);
    hoarder.run.on_poll = nullptr;
  }
  EXPECT_TRUE(hoarder.run.finish().keeps_the_promises());
}

// m4 would count the accomplice's `busy`, and take m3, which does not, for another accomplice.
TEST(AHoarder, GainsNothingByQuestionsThatAreInTimeAtOneRouterAndLateAtTheNext) {
  Hoarder hoarder(Arena{.f = 2,
                        .duration_s = 28,
                        .background_pps = 0,
                        .network = "clock_skew_ms: 0",
                        .events = {"{at_s: 0, impair: {links: [[m3, m4]], delay_ms: 60}}"}}
                      .scenario());
  hoarder.run.on_statement = [](pb::Statement& statement) {
    statement.set_took(1);
    statement.set_passed(1);
    statement.set_busy(true);
  };
  hoarder.run.on_poll = [&](Scene& scene) {
    hoarder.release(scene, RouterConfig().interval + limits::kTraceAge - 50ms);
  };
  hoarder.forge_for(18s);
  EXPECT_TRUE(hoarder.run.finish().keeps_the_promises());
}

// m2 sends each packet again when it has expired, so m3 has taken two and m4 only one.
TEST(AHoarder, GainsNothingByPacketsThatCameOnceToOneRouterAndTwiceToTheNext) {
  Hoarder hoarder(Arena{.f = 2, .duration_s = 22, .background_pps = 0}.scenario());
  hoarder.run.on_statement = [](pb::Statement& statement) {
    statement.set_took(2);
    statement.set_passed(2);
    statement.set_busy(true);
  };
  std::deque<Buffer> forged;
  hoarder.run.on_transit = [&](Scene& scene, const wire::Packet& packet) {
    if (scene.gang.self() == id("m5") && packet.header.sequence == 0) {
      forged.emplace_back(packet.bytes.begin(), packet.bytes.end());
    }
    return true;
  };
  hoarder.run.on_poll = [&](Scene& scene) {
    hoarder.release(scene, 1500ms);
    for (; scene.gang.self() == id("m2") && !forged.empty() && age_of(scene, forged[0]) > 1200ms; forged.pop_front()) {
      scene.router.send_frame(id("m3"), forged[0]);
    }
  };
  hoarder.forge_for(12s);
  EXPECT_TRUE(hoarder.run.finish().keeps_the_promises());
}

}  // namespace
}  // namespace tallymesh::attack
