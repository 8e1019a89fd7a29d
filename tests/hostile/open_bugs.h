// For the tests of bugs that are still open. Most have a scenario in open/, which `tally sim run` plays too.
#pragma once

#include "hostile/sketch.h"
#include "known_bug.h"

namespace tallymesh::attack {

inline constexpr double kMinute = 60;  // in which an attacker must be excluded, named and bypassed

// The run's own checks, one of which a bug may break.
inline constexpr std::string_view kDetection = "lasting harm is excluded";
inline constexpr std::string_view kAgreement = "epochs agree";
inline constexpr std::string_view kDelivery = "traffic keeps flowing";
inline constexpr std::string_view kNoGroundlessVerdict = "the scenario's limits are met";

inline scenario::Scenario open_scenario(const std::string& bug) {
  return scenario::load_scenario(TALLYMESH_SOURCE_DIR "/tests/hostile/open/" + bug + ".yaml");
}

// Every check of the run but `broken` must hold.
inline Outcome play(scenario::Scenario scenario, std::string_view broken = {}, sim::Options options = {}) {
  Outcome outcome(sim::Simulation(std::move(scenario), std::move(options)).finish());
  EXPECT_TRUE(outcome.passes_every_check_but(broken));
  return outcome;
}
inline Outcome play(const std::string& bug, std::string_view broken = {}) { return play(open_scenario(bug), broken); }

inline double second_of(const Outcome& outcome, double t) { return t - outcome.records().run.started_at; }

inline double first_harm(const Outcome& outcome) { return second_of(outcome, outcome.records().harm.at(0).t); }

// From the first harmful packet to the last.
inline double harm_lasted(const Outcome& outcome) {
  return second_of(outcome, std::ranges::max(outcome.records().harm, {}, &scenario::HarmRow::t).t) -
         first_harm(outcome);
}

// From the first harmful packet until this router excludes anything.
inline double time_to_a_verdict_at(const Outcome& outcome, const std::string& router) {
  const double began = first_harm(outcome);
  for (const auto& [t, event] : outcome.records().events.at(router)) {
    if (event.event() == "excluded" && event.verdict() != "congested") return second_of(outcome, t) - began;
  }
  return kNever;
}

}  // namespace tallymesh::attack
