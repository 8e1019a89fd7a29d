// Runs many random scenarios, and keeps those that break a promise.
#pragma once

#include <functional>

#include "scenario/records.h"
#include "sim/random_scenario.h"

namespace tallymesh::sim {

struct Trial {
  scenario::Scenario scenario;
  std::vector<std::string> violations;  // each after its check's name
  bool struck = false;                  // an attacker did harm
  bool blamed = false;                  // some router was accused or convicted
  std::string digest;                   // of its transcript, if that was asked for
};

// Runs the scenario as read back from its own text, so that the text replays it exactly. `redraw` is as in Options.
Trial try_scenario(const scenario::Scenario& scenario, bool twice = false, uint16_t redraw = 0, bool digest = false);

// All of the records that must repeat: everything but the measured processor time and memory.
std::string transcript_of(const scenario::Records& records);

struct Campaign {
  uint64_t first_seed = 1;
  uint64_t runs = 100;
  Mode mode = Mode::kAttacks;
  size_t threads = 1;
  // Each scenario must then give the same records again, which shows that a seed replays; no other gain was measured.
  // Off, because it runs everything twice. Turn it on after a change to the simulator, or to an order or a source of
  // chance in the core. See journal/decisions/simulator.md.
  bool twice = false;
  // Gives each trial a digest of its records, by which two programs can be compared. Off, because it writes every
  // record out as text. Turn it on to show that a refactoring changes nothing. See journal/decisions/one-judge.md.
  bool digests = false;
  // For every scenario, in place of its own: see Network::queue_delay.
  std::optional<uint32_t> queue_delay_ms;
};

// `on_trial` is called by one thread at a time, and ends the campaign by returning false.
void fuzz(const Campaign& campaign, const std::function<bool(const Trial&)>& on_trial);

// Of the scenario that this thread is running, for a last word if the process crashes.
std::optional<uint64_t> seed_on_trial();

}  // namespace tallymesh::sim
