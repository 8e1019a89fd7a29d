// A small network on which to try attackers, and the questions that tests ask of a run.
//
//   n0 - n1 - n2 - n3 - n4 - n5 - n6      The stream "acme" goes from m0 to m6 along the middle row, which is the
//    | \  | \  | \  | \  | \  | \  |      cheapest. Each router there has six neighbours, enough to convict it by
//   m0 = m1 = m2 = m3 = m4 = m5 = m6      witnesses, and there is a way round any three in a row.
//    | /  | /  | /  | /  | /  | /  |
//   s0 - s1 - s2 - s3 - s4 - s5 - s6
#pragma once

#include <gtest/gtest.h>

#include <set>

#include "sim/simulation.h"

namespace tallymesh::attack {

inline constexpr double kNever = std::numeric_limits<double>::infinity();
inline constexpr Duration kAttackTime = 6s;  // no excuse is held against a link in its first five seconds

// The parts of a scenario that tests vary. Strings are YAML.
struct Arena {
  int k = 2;
  int f = 3;
  Duration attack_time = kAttackTime;
  int duration_s = 35;
  int victim_pps = 200;
  int background_pps = 50;
  double new_flows = 1;
  double narrow_link_mbps = 0;  // the capacity from m2 to m3, if any; the stream is 0.64 Mbit/s at 200 packets/s
  std::string network = "clock_skew_ms: 50, wire_loss: 0.002";
  std::string more_streams{};  // beside acme's
  std::vector<std::string> events;

  // Adds an attack at attack_time by `routers` in a row, from m2 on.
  Arena& attack(int routers, const std::string& keys);
  scenario::Scenario scenario() const;
};

RouterId id(std::string_view name);

// Times are in seconds.
class Outcome {
 public:
  explicit Outcome(scenario::Records records) : records_(std::move(records)) {}
  explicit Outcome(const Arena& arena) : Outcome(sim::Simulation(arena.scenario()).finish()) {}

  const scenario::Records& records() const { return records_; }

  // No correct router has a verdict, but for `congested` if it is one of `flooded`, and the simulator's checker of each
  // promise is content.
  testing::AssertionResult keeps_the_promises(const std::set<std::string>& flooded = {}) const;
  // For an attacker that is known to beat one of those checkers. Its test must bound that miss by itself.
  testing::AssertionResult passes_every_check_but(std::string_view known_miss) const;

  uint64_t packets_harmed() const;
  // From the first harmful packet to the last; kNever unless 15 quiet seconds followed.
  double bypass() const;
  // From the first harmful packet until the last correct router has one of these verdicts on an attacker.
  double time_to(const std::set<std::string>& verdicts) const;
  double time_to_exclude() const { return time_to({"lossy", "accused", "convicted"}); }

  // The ids of all that any correct router ever excluded, such as "convicted:m2".
  std::set<std::string> verdicts() const;
  std::set<std::string> blame() const;
  // The events of one kind at correct routers.
  std::vector<scenario::EventRow> events(std::string_view kind) const;
  size_t failures_of_correct_links() const;
  // The fewest epochs that a correct router sealed as of this second of the scenario or later: see scenario::as_of().
  size_t epochs_sealed_since(double second) const;
  // The share of the stream's packets from this second on that did not arrive intact.
  double loss_since(double second) const;

 private:
  bool is_compromised(const std::string& router) const;
  bool holds_an_attacker(const pb::Event& event) const;

  scenario::Records records_;
};

}  // namespace tallymesh::attack
