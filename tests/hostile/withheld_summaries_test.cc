// Summaries that wait for a link excuse silence. A dropper whose links are idle must gain nothing by saying that they
// do.
#include "hostile/open_bugs.h"

namespace tallymesh::attack {
namespace {

struct Withholding {
  double mbps;
  std::vector<std::string> droppers{"d"};
  bool passes_reports = false;  // so that its victim becomes protected
  bool claims_backlogs = false;
  bool says_congested = true;
};

void claim_the_longest_backlog(pb::Advertisement& says, uint32_t neighbor) {
  pb::Advertisement::Backlog& backlog = *says.add_backlogs();
  backlog.set_neighbor(neighbor);
  backlog.set_waited_s(UINT32_MAX);
  backlog.set_busy_s(UINT32_MAX);
}

// From the first harmful packet until the ingress excludes a segment that holds the first dropper. That one drops a
// tenth of a stream which takes under a tenth of each link.
double time_to_exclude_withholders(const Withholding& how) {
  constexpr Duration kBegin = 20s;
  std::vector<std::string> way{"in", "a"};
  way.insert(way.end(), how.droppers.begin(), how.droppers.end());
  way.insert(way.end(), {"z", "out"});
  Sketch map;
  map.line(way, fmt::format("cost: 10, delay_ms: 5, capacity_mbps: {}", how.mbps));
  RogueRun run(map.route(how.droppers), map.scenario(1, fmt::format(R"(
duration_s: 100
protocol: {{k: 2, max_compromised: 2}}
network: {{clock_skew_ms: 50}}
traffic: {{pps_per_router: 0, streams: [{{name: acme, from: in, to: out, size: 64, pps: {}}}]}})",
                                                                    std::min(60 * how.mbps, 500.0))));
  run.on_advertisement = [&](pb::Advertisement& says) {
    for (const uint32_t neighbor : {says.router() - 1, says.router() + 1}) {
      if (how.claims_backlogs) claim_the_longest_backlog(says, neighbor);
    }
  };
  run.act([&](Scene& scene) { scene.router.reset_link(map[way[3]]); });  // so that they advertise again
  run.wait(kBegin - run.now());
  run.on_control_in = [](const pb::Control& message) { return !message.has_exchange() && !message.has_trace(); };
  run.on_report = [&](Scene&, Bytes) { return how.passes_reports; };
  run.on_transit = [&, seen = 0](Scene& scene, const wire::Packet& packet) mutable {
    if (how.says_congested) scene.router.declare_congested();
    return scene.gang.self() != map["d"] || packet.payload.empty() || seen++ % 10 != 0;
  };
  const Outcome outcome = run.finish();
  EXPECT_EQ(outcome.verdicts().contains("congested:d"), how.says_congested);
  EXPECT_THAT(sound_exclusions(outcome), testing::IsEmpty());
  const double time = excluded_at(outcome, "in", "d", {way.begin(), way.end()}) - seconds(kBegin);
  fmt::print("{} Mbit/s, {} in a row: excluded after {:.1f} s\n", how.mbps, how.droppers.size(), time);
  return time;
}

TEST(ADropperThatSaysCongestedAndWithholdsSummaries, IsExcludedOnIdleLinksOfAnyWidth) {
  for (const double mbps : {0.035, 0.1, 0.5, 2.0, 100.0}) {
    EXPECT_LT(time_to_exclude_withholders({mbps}), kMinute);
    EXPECT_LT(time_to_exclude_withholders({.mbps = mbps, .passes_reports = true}), kMinute);
    EXPECT_LT(time_to_exclude_withholders({mbps, {"d", "e"}}), kMinute);
  }
}

TEST(ADropperThatSaysCongestedAndWithholdsSummaries, GainsNoTimeByClaimingThatTheyWait) {
  for (const double mbps : {0.035, 0.1, 0.5, 2.0, 100.0}) {
    const double without = time_to_exclude_withholders({mbps});
    EXPECT_LT(time_to_exclude_withholders({.mbps = mbps, .claims_backlogs = true}), without + 1);
  }
}

// They can make the link between them pass for full, as they can by pleading overflow, and gain no more than by that.
TEST(TwoDroppersThatClaimABacklogBetweenThem, AreExcludedUnlessTheySayCongested) {
  for (const double mbps : {0.1, 100.0}) {
    EXPECT_LT(time_to_exclude_withholders(
                  {.mbps = mbps, .droppers = {"d", "e"}, .claims_backlogs = true, .says_congested = false}),
              kMinute);
  }
}

TEST(TwoDroppersThatClaimABacklogBetweenThem, AreExcludedIfTheirVictimHasAGuaranteedRate) {
  EXPECT_LT(time_to_exclude_withholders(
                {.mbps = 100, .droppers = {"d", "e"}, .passes_reports = true, .claims_backlogs = true}),
            kMinute);
}

TEST(TwoDroppersThatClaimABacklogBetweenThem, AreExcludedOnAnIdleLinkThoughTheySayCongested) {
  const double time = time_to_exclude_withholders({.mbps = 0.1, .droppers = {"d", "e"}, .claims_backlogs = true});
  known_bug("forged-backlog", [&] { EXPECT_LT(time, kMinute); });
}

}  // namespace
}  // namespace tallymesh::attack
