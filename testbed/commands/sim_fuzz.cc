// tally sim fuzz: random scenarios against the promises.
#include <fmt/core.h>
#include <unistd.h>

#include <csignal>
#include <random>
#include <thread>

#include "commands/groups.h"
#include "operator/files.h"
#include "sim/fuzz.h"

namespace tallymesh::cli {
namespace {

constexpr size_t kViolationsShown = 3;
constexpr uint64_t kRunsBetweenProgress = 500;

struct FuzzArguments {
  sim::Campaign campaign{.first_seed = std::random_device()(),
                         .threads = std::max(1U, std::thread::hardware_concurrency())};
  // Runs of 240 s with up to 24 faults, in which all blame is wrong: 2,000 are about 1,070 router-hours. Off, because
  // they try no attacker. Turn it on to test promises 1 and 5. See journal/decisions/random-simulation.md.
  bool no_attack = false;
  // Attackers on the victim's detours, with no fault: they show in 1 run of 7 what the others showed in 1 of 3,850.
  // Off, because they try no fault. Turn it on after a change to steering. See journal/decisions/stretches.md.
  bool plain = false;
  // Gives every failure of a campaign, and so a rate; the gain was not measured. Off, because one is enough to work on.
  // Turn it on to compare two versions, as in journal/decisions/random-simulation.md.
  bool keep_going = false;
  bool print = false;
  std::filesystem::path out;
};

struct Score {
  uint64_t runs = 0;
  uint64_t failed = 0;
  uint64_t struck = 0;
  uint64_t blamed = 0;
  double router_hours = 0;

  void add(const sim::Trial& trial) {
    ++runs;
    failed += !trial.violations.empty();
    struck += trial.struck;
    blamed += trial.blamed;
    router_hours += trial.scenario.topology.size() * seconds(trial.scenario.duration) / 3600;
  }

  std::string text() const {
    return fmt::format("{} runs, {:.1f} router-hours: {} with harm, {} with blame, {} failed", runs, router_hours,
                       struck, blamed, failed);
  }
};

void name_seed_and_die(int signal) {
  if (const auto seed = sim::seed_on_trial()) {
    std::array<char, 100> text;
    const char* end = fmt::format_to(text.data(), "tally: crashed; see the scenario with --seed {} --print\n", *seed);
    std::ignore = write(STDERR_FILENO, text.data(), end - text.data());
  }
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

void report_failure(const sim::Trial& trial, const std::filesystem::path& folder) {
  for (size_t i = 0; i < std::min(trial.violations.size(), kViolationsShown); ++i) {
    fmt::print("# FAIL {}: {}\n", trial.scenario.name, trial.violations[i]);
  }
  if (folder.empty()) {
    fmt::print("# `tally sim run` replays this:\n{}", to_yaml(trial.scenario));
  } else {
    const auto file = folder / (trial.scenario.name + ".yaml");
    write_file(file, fmt::format("# {}\n{}", trial.violations.front(), to_yaml(trial.scenario)));
    fmt::print("# replay: tally sim run {} --out run\n", file.string());
  }
  std::fflush(stdout);
}

int fuzz(FuzzArguments arguments) {
  sim::Campaign& campaign = arguments.campaign;
  if (arguments.no_attack) campaign.mode = sim::Mode::kSoak;
  if (arguments.plain) campaign.mode = sim::Mode::kPlain;
  if (arguments.print) {
    fmt::print("{}", to_yaml(sim::random_scenario(campaign.first_seed, campaign.mode)));
    return kSuccess;
  }
  for (const int signal : {SIGSEGV, SIGABRT, SIGFPE}) std::signal(signal, name_seed_and_die);
  Score score;
  sim::fuzz(campaign, [&](const sim::Trial& trial) {
    score.add(trial);
    if (campaign.digests) fmt::print("{} {}\n", trial.scenario.name, trial.digest);
    if (!trial.violations.empty()) report_failure(trial, arguments.out);
    if (score.runs % kRunsBetweenProgress == 0) fmt::print(stderr, "{}\n", score.text());
    return arguments.keep_going || score.failed == 0;
  });
  fmt::print("# from seed {}: {}\n", campaign.first_seed, score.text());
  return score.failed == 0 ? kSuccess : kCheckFailed;
}

}  // namespace

void add_sim_fuzz_command(CLI::App& group, int& status) {
  const auto arguments = std::make_shared<FuzzArguments>();
  sim::Campaign& campaign = arguments->campaign;
  CLI::App* command = add_command(group, "fuzz", "Check every promise on random topologies, attackers and faults",
                                  "tally sim fuzz --runs 1000 --out failures");
  command->add_option("--runs", campaign.runs, "How many scenarios to try")->capture_default_str();
  command->add_option("--seed", campaign.first_seed, "The first scenario's; the others follow it. Default: random")
      ->check(CLI::Range(uint64_t{0}, uint64_t{1} << 62));
  command->add_option("--threads", campaign.threads, "How many to run at once")->check(CLI::Range(1, 1024));
  command->add_option("--out", arguments->out, "Write failing scenarios into this folder instead of printing them");
  command->add_flag("--no-attack", arguments->no_attack, "Longer runs with faults only, in which all blame is wrong");
  command->add_flag("--plain", arguments->plain, "Attackers on the victim's detours, and no fault")
      ->excludes("--no-attack");
  command->add_flag("--twice", campaign.twice, "Run each scenario again, and fail if its records differ");
  command->add_flag("--digests", campaign.digests, "Print a digest of each run's records, to compare two programs");
  command
      ->add_option("--queue-delay-ms", campaign.queue_delay_ms,
                   "Keep the planes apart, and delay what crosses by up to this")
      ->check(CLI::Range(0, 10'000));
  command->add_flag("--keep-going", arguments->keep_going, "Do not stop at the first failure");
  command->add_flag("--print", arguments->print, "Print the seed's scenario and run nothing");
  command->callback([arguments, &status] { status = fuzz(*arguments); });
}

}  // namespace tallymesh::cli
