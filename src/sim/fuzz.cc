#include "sim/fuzz.h"

#include "sim/simulation.h"
#include "sim/workers.h"

namespace tallymesh::sim {
namespace {

thread_local std::optional<uint64_t> current_seed;

void note_outcome(const scenario::Records& records, Trial& trial) {
  for (const scenario::Check& check : records.report.checks) {
    for (const std::string& violation : check.violations) trial.violations.push_back(check.name + ": " + violation);
  }
  trial.struck = !records.harm.empty();
  trial.blamed = !records.evidence.empty();
}

}  // namespace

std::string transcript_of(const scenario::Records& records) {
  std::string text;
  const auto add = [&](const auto& rows) {
    for (const auto& row : rows) text += to_line(row);
  };
  add(records.faults);
  add(records.harm);
  add(records.streams);
  for (const auto& [router, rows] : records.events) add(rows);
  for (const auto& [id, evidence] : records.evidence) text += evidence.SerializeAsString();
  for (const auto& [router, status] : records.statuses) text += status.DebugString();
  return text;
}

Trial try_scenario(const scenario::Scenario& scenario, bool twice) {
  Trial trial{scenario};
  current_seed = scenario.seed;
  try {
    const auto run = [&] { return Simulation(scenario::parse_scenario(to_yaml(scenario))).finish(); };
    const scenario::Records records = run();
    note_outcome(records, trial);
    if (twice && transcript_of(records) != transcript_of(run())) {
      trial.violations.emplace_back("the simulator: a second run gave other records");
    }
  } catch (const std::exception& error) {
    trial.violations.push_back(std::string("the run itself failed: ") + error.what());
  }
  current_seed.reset();
  return trial;
}

void fuzz(const Campaign& campaign, const std::function<bool(const Trial&)>& on_trial) {
  std::mutex mutex;
  std::atomic<bool> over = false;
  Workers(campaign.threads).for_each(campaign.runs, [&](size_t run) {
    if (over) return;
    const Trial trial = try_scenario(random_scenario(campaign.first_seed + run, campaign.mode), campaign.twice);
    const std::scoped_lock lock(mutex);
    if (!over && !on_trial(trial)) over = true;
  });
}

std::optional<uint64_t> seed_on_trial() { return current_seed; }

}  // namespace tallymesh::sim
