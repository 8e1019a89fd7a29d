// A run's records, with the questions that several checkers ask of them.
#pragma once

#include <algorithm>
#include <limits>
#include <set>

#include "scenario/records.h"

namespace tallymesh::scenario::checks {

using Names = std::set<std::string>;
using Figures = std::map<std::string, double>;
using Kinds = std::vector<std::string_view>;
using Verdicts = std::set<std::string_view>;

inline constexpr double kNever = std::numeric_limits<double>::infinity();

// The promises speak of traffic that loses this share, for this long.
inline constexpr double kIntolerableLoss = 0.02;
inline constexpr double kLastingSeconds = 30;

// Longer than a link's hold-down, and than a thin stream goes between two harmed packets while it loses 2%.
inline constexpr double kLongestLull = 10;

// `congested` is a router's word about itself, and excludes nothing.
inline const Verdicts kExclusions{"unstable", "lossy", "accused", "convicted"};
inline const Verdicts kEveryVerdict{"congested", "unstable", "lossy", "accused", "convicted"};

// How long after a fault its routers may still lag.
inline constexpr double kHealSeconds = 10;

// Faults that may keep a router from hearing or answering.
inline const Kinds kDisturbances{"crash", "pause", "cut", "partition", "disk_full", "clock_step", "pardon"};

// One attack event that did harm.
struct Strike {
  Names routers;
  double first = 0;
  double last = 0;
  const Event* event = nullptr;
};

class Run {
 public:
  Run(const Plan& plan, const Records& records);
  Run(const Scenario& scenario, const Records& records);

  const Scenario& scenario() const { return scenario_; }
  const Records& records() const { return records_; }
  double start() const { return records_.run.started_at; }
  double end() const { return start() + records_.run.duration_s; }
  bool can_congest() const;
  // "12.3 s", counted from second 0.
  std::string when(double t) const;

  const Names& compromised() const { return compromised_; }
  const Names& correct() const { return correct_; }
  const std::vector<EventRow>& events(const std::string& router) const { return records_.events.at(router); }
  // Of the correct routers.
  std::vector<std::pair<std::string, const EventRow*>> logged(std::string_view event) const;
  // The exclusions still in force at a router at that time, by id. A restart forgets them all.
  std::map<std::string, const EventRow*> in_force(const std::string& router, double t) const;
  // When a router came to hold one of these verdicts on one of the suspects, such that it stood for 10 s after `start`,
  // or others in its place. kNever if it did not.
  double held_since(const std::string& router, const Verdicts& verdicts, const Names& suspects, double start) const;

  // Faults that were active or healing at some time from `from` to `to`, and their routers.
  std::vector<const FaultRow*> faults(const Kinds& kinds, double from = -kNever, double to = kNever) const;
  Names touched(const Kinds& kinds, double from = -kNever, double to = kNever) const;

  // Null if the records do not say, as for a fault that was started by hand.
  const Event* event_of(const FaultRow& fault) const;

  // The routers that `from` can reach without meeting any of `barred`.
  Names reachable(const std::string& from, const Names& barred) const;
  // The correct routers, disturbed or not, in groups that reach each other without crossing an attacker.
  std::vector<Names> groups_between_attackers() const;
  // The correct routers that nothing disturbed or impaired from `from` to `to`, in groups that reach each other.
  std::vector<Names> sound_partitions(double from, double to) const;

  // The routers that are compromised, blamed by the ingress, or touched by a fault in that time.
  Names unsound(const std::string& ingress, double from, double to) const;
  bool has_sound_path(const std::string& ingress, const std::string& egress, double from, double to) const;

  std::vector<Strike> strikes() const;
  // By any attacker, less than `within` seconds from `t`.
  bool is_harmed(const std::string& customer, double t, double within) const;

 private:
  // A verdict that a router came to hold, or lifted. `routers` has a bit for each that it may concern.
  struct Change {
    uint64_t routers;
    const EventRow* row;
  };

  const std::vector<Change>& changes_at(const std::string& router) const;

  const Scenario& scenario_;
  const Records& records_;
  Names compromised_;
  Names correct_;
  mutable std::map<std::string, std::vector<Change>> changes_;
};

inline bool meets(const Names& names, const auto& others) {
  return std::ranges::any_of(others, [&](const std::string& other) { return names.contains(other); });
}

inline double end_of(const FaultRow& fault) { return fault.kind == "pardon" ? fault.t : fault.until.value_or(kNever); }

inline bool is_blame(const pb::Event& event) { return event.verdict() == "accused" || event.verdict() == "convicted"; }

// One for each promise, in the README's order, one for shunning, and one for the scenario's own limits.
Check blame(const Run& run);
Check detection(const Plan& plan, const Run& run);
Check durability(const Run& run);
Check agreement(const Run& run);
Check delivery(const Plan& plan, const Run& run);
Check shunning(const Plan& plan, const Run& run);
Check limits(const Run& run, const Figures& figures);

// What scripts/check-run measures, under the same names.
Figures figures(const Run& run);

}  // namespace tallymesh::scenario::checks
