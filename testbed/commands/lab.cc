// `tally lab`: real routers on loopback or on several hosts, put through a scenario or kept up to explore.
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <iostream>

#include "cli/web/page.h"
#include "commands/groups.h"
#include "lab/bundle.h"
#include "lab/clock.h"
#include "lab/explore.h"
#include "lab/launcher.h"
#include "lab/merge.h"
#include "operator/bad_input.h"
#include "router/config.h"

namespace tallymesh::cli {
namespace {

namespace fs = std::filesystem;

constexpr size_t kUdpAndIpv4 = 28;  // bytes of headers

// What run, up and bundle share: a file, and what the command line changes in it.
struct Choices {
  fs::path file;
  fs::path folder;
  std::optional<uint64_t> seed;
  std::optional<double> pps;
  std::optional<double> dead_time_ms;
  std::optional<size_t> datagram_bytes;
  lab::SetupOptions setup;

  void add_to(CLI::App& command) {
    command.add_option("--seed", seed, "In place of the scenario's");
    command.add_option("--pps", pps, "In place of traffic.pps_per_router")->check(CLI::Range(0.0, 1e7));
    command.add_option("--batch-ms", setup.batch_ms, "How often routers wake (0: at every input); chosen by the cores")
        ->check(CLI::Range(0.0, 20.0));
    command.add_option("--threads", setup.threads, "How many each router uses at least")->check(CLI::Range(1, 16));
    command.add_option("--datagram-bytes", datagram_bytes, "The largest UDP payload")
        ->check(CLI::Range(smallest_datagram(), size_t{65000}));
    command.add_option("--dead-time-ms", dead_time_ms, "In place of the routers' default")->check(CLI::Range(50, 2000));
    command.add_flag("--metrics", setup.metrics, "Let each router serve Prometheus metrics");
  }

  lab::Setup apply_to(scenario::Scenario scenario) const {
    scenario.seed = seed.value_or(scenario.seed);
    scenario.traffic.pps_per_router = pps.value_or(scenario.traffic.pps_per_router);
    scenario.network.datagram_bytes = datagram_bytes.value_or(scenario.network.datagram_bytes);
    if (dead_time_ms) scenario.protocol.dead_time = lab::from_seconds(*dead_time_ms / 1000);
    // Read again, so that what no longer fits together is refused here and not by each router.
    return {scenario::parse_scenario_on(to_yaml_without_topology(scenario), scenario.topology), setup};
  }
};

void add_folder_option(CLI::App& command, fs::path& folder) {
  folder = lab::kDefaultLabFolder;
  command.add_option("--dir,--lab", folder, "The lab's folder")->envname("TALLY_LAB")->capture_default_str();
}

int judge(const lab::MergeOptions& options) {
  const bool held = lab::merge(options, std::cout);
  fmt::print("The whole story: {}\n", web::write_report(options.out).string());
  return held ? kSuccess : kCheckFailed;
}

void add_run(CLI::App& group, int& status) {
  auto* command = add_command(group, "run", "Play a scenario with one process for each router, and judge the run",
                              "tally lab run examples/scenarios/first-drop.yaml --out run");
  auto choices = std::make_shared<Choices>();
  command->add_option("scenario", choices->file, "A scenario file")->required();
  command->add_option("--out", choices->folder, "The folder for the run records")->required();
  choices->add_to(*command);
  command->callback([choices, &status] {
    const lab::Setup setup = choices->apply_to(scenario::load_scenario(choices->file));
    lab::Launcher launcher(setup, {choices->folder, choices->folder}, {}, std::cout);
    launcher.play();
    status = judge({.shares = {choices->folder}, .out = choices->folder});
  });
}

void print_guide(const lab::Setup& setup, const fs::path& folder) {
  const std::string option = folder == lab::kDefaultLabFolder ? "" : " --dir " + folder.string();
  fmt::print("The lab is up in {}.\n", folder.string());
  for (const scenario::Stream& stream : setup.scenario().traffic.streams) {
    fmt::print("  Stream {} runs from {} to {}.\n", stream.name, setup.name_of(stream.from), setup.name_of(stream.to));
  }
  if (setup.metrics_port(RouterId{})) fmt::print("  Metrics are at the targets of {}/targets.json.\n", folder.string());
  fmt::print("  Start a fault:  tally lab do{} '{{crash: [{}], for_s: 5}}'\n", option, setup.name_of(RouterId{}));
  const std::string lab_option = option.empty() ? "" : " --lab " + folder.string();
  fmt::print("  Look at it:     tally explain{0}, tally web{0}\n", lab_option);
  fmt::print("  End it all:     tally lab down{}\n", option);
}

// In the format of Prometheus's file-based discovery.
void write_targets(const lab::Setup& setup, const fs::path& folder) {
  Json groups = Json::array();
  for (const RouterId router : setup.topology().ids()) {
    if (const auto port = setup.metrics_port(router)) {
      groups.push_back({{"targets", {port->text()}}, {"labels", {{"instance", setup.name_of(router)}}}});
    }
  }
  write_file(folder / "targets.json", groups.dump(1));
}

void add_up(CLI::App& group, int& status) {
  auto* command = add_command(group, "up", "Start a lab with traffic, and leave it running to explore",
                              "tally lab up examples/topologies/abilene.yaml");
  auto choices = std::make_shared<Choices>();
  command->add_option("file", choices->file, "A scenario or a topology")->required();
  add_folder_option(*command, choices->folder);
  const auto* events = command->add_flag("--events")->description("Play the scenario's events too");
  command->add_flag("--observe-only", choices->setup.observe_only, "Routers record verdicts, but move no traffic");
  choices->add_to(*command);
  command->callback([choices, events, &status] {
    scenario::Scenario scenario = lab::scenario_to_explore(choices->file);
    if (!*events) scenario.events.clear();
    const lab::Setup setup = choices->apply_to(std::move(scenario));
    status = lab::bring_up(setup, choices->folder);
    if (status != kSuccess) return;
    write_targets(setup, choices->folder);
    print_guide(setup, choices->folder);
  });
}

void add_do(CLI::App& group) {
  auto* command = add_command(group, "do", "Start any attack or fault of a scenario file in a lab that is up",
                              "tally lab do 'attack: {routers: [denver], action: drop, rate: 0.02, cover: lie}'\n"
                              "  tally lab do '{crash: [denver], for_s: 5, disk: empty}'\n"
                              "  tally lab do 'pardon: [denver]'");
  auto folder = std::make_shared<fs::path>();
  const auto* event = command->add_option("event", "One event, in YAML; at_s counts from now")->required();
  add_folder_option(*command, *folder);
  command->callback([folder, event] { fmt::print("{}\n", lab::improvise(*folder, event->results().front())); });
}

void add_down(CLI::App& group) {
  auto* command = add_command(group, "down", "Stop a lab that is up, and write its run records", "tally lab down");
  auto folder = std::make_shared<fs::path>();
  add_folder_option(*command, *folder);
  command->callback([folder] {
    if (!lab::take_down(*folder)) return fmt::print("No lab is up in {}.\n", folder->string());
    fmt::print("The lab is down. Its records are in {}, and the whole story in {}.\n", folder->string(),
               web::write_report(*folder).string());
  });
}

struct BundleChoices : Choices {
  std::vector<std::string> addresses;
  std::vector<std::string> placed;
  uint16_t first_port = lab::kFirstPort;
  size_t mtu = 1500;

  Endpoint host_at(const std::string& text) const {
    if (const auto address = parse_address(text)) return {*address, first_port};
    if (const auto endpoint = Endpoint::parse(text)) return *endpoint;
    throw BadInput(fmt::format("'{}' is no IP address; write 192.0.2.1, or 192.0.2.1:7000 with its first port", text));
  }
};

std::pair<std::string, lab::HostIndex> placement_in(const std::string& text) {
  const size_t equals = text.rfind('=');
  lab::HostIndex host = 0;
  if (equals == std::string::npos || !absl::SimpleAtoi(text.substr(equals + 1), &host)) {
    throw BadInput(fmt::format("'{}' places no router; write its name and a host's number, as in denver=2", text));
  }
  return {text.substr(0, equals), host};
}

void add_bundle(CLI::App& group) {
  auto* command =
      add_command(group, "bundle", "Write a self-contained folder for each host of a lab on several machines",
                  "tally lab bundle split.yaml --hosts 192.0.2.1,192.0.2.2,192.0.2.3 --out bundles");
  auto choices = std::make_shared<BundleChoices>();
  command->add_option("scenario", choices->file, "A scenario file")->required();
  command->add_option("--hosts", choices->addresses, "Each host's IP address")->required()->delimiter(',');
  command->add_option("--out", choices->folder, "Gets the folders host0, host1, ...")->required();
  command->add_option("--first-port", choices->first_port, "A host takes two UDP ports, and two for each router")
      ->capture_default_str();
  command->add_option("--mtu", choices->mtu, "Between the hosts")
      ->check(CLI::Range(smallest_datagram() + kUdpAndIpv4, size_t{65000}))
      ->capture_default_str();
  command->add_option("--place", choices->placed, "Put these routers on these hosts")
      ->type_name("ROUTER=HOST")
      ->delimiter(',');
  command->add_flag("--place-by-load", choices->setup.by_load, "Let as little traffic as can be cross between hosts");
  choices->add_to(*command);
  command->callback([choices] {
    for (const std::string& text : choices->addresses) choices->setup.hosts.push_back(choices->host_at(text));
    for (const std::string& text : choices->placed) choices->setup.placed.insert(placement_in(text));
    if (!choices->datagram_bytes) choices->datagram_bytes = lab::datagram_bytes_for(choices->mtu, choices->setup.hosts);
    const lab::Setup setup = choices->apply_to(scenario::load_scenario(choices->file));
    lab::write_bundles(setup, choices->folder);
    const std::vector<lab::HostLoad> loads = setup.loads();
    for (lab::HostIndex host = 0; host < setup.hosts(); ++host) {
      fmt::print("{}/host{} for {}, sending the others about {:.0f} packets/s: {}\n", choices->folder.string(), host,
                 setup.beacon_port(host).text(), loads[host].crossing_pps,
                 fmt::join(setup.topology().names(setup.routers_of(host)), " "));
    }
    fmt::print("Copy each to its host and run `sh start` in it. Then fetch the `records` for `tally lab merge`.\n");
  });
}

void add_host(CLI::App& group) {
  struct Arguments {
    fs::path bundle;
    lab::Folders folders;
    lab::LaunchOptions launch;
  };
  auto* command =
      add_command(group, "host", "Play one host's share of a lab, or rejoin it; a bundle's `start` runs this",
                  "tally lab host bundles/host1 --index 1");
  auto given = std::make_shared<Arguments>();
  command->add_option("bundle", given->bundle, "A folder from `tally lab bundle`")->required();
  command->add_option("--index", given->launch.host, "Which host this is")->required();
  command->add_option("--work", given->folders.work, "For the routers' disks (default: BUNDLE/work)");
  command->add_option("--out", given->folders.records, "For this host's records (default: BUNDLE/records)");
  command->add_option("--not-before", given->launch.not_before, "On host 0: the earliest second 0, in Unix seconds");
  command->callback([given] {
    const lab::Setup setup = lab::Setup::load(lab::Folders{.work = given->bundle}.setup());
    if (given->launch.host >= setup.hosts()) throw BadInput(fmt::format("hosts are 0 to {}", setup.hosts() - 1));
    if (given->folders.work.empty()) given->folders.work = given->bundle / "work";
    if (given->folders.records.empty()) given->folders.records = given->bundle / "records";
    lab::Launcher(setup, given->folders, given->launch, std::cout).play();
    fmt::print("This host's records are in {}.\n", given->folders.records.string());
  });
}

void add_merge(CLI::App& group, int& status) {
  auto* command = add_command(group, "merge", "Join the records of a lab's hosts, lost ones aside, and judge the run",
                              "tally lab merge bundles/host*/records --out run");
  auto options = std::make_shared<lab::MergeOptions>();
  command->add_option("records", options->shares, "Each host's records")->required()->check(CLI::ExistingDirectory);
  command->add_option("--out", options->out, "The folder for the run records")->required();
  command->add_option("--faults", options->outside_faults, "More rows for faults.jsonl: what you did to the hosts")
      ->check(CLI::ExistingFile);
  command->callback([options, &status] { status = judge(*options); });
}

}  // namespace

void add_lab_commands(CLI::App& app, int& status) {
  auto* group = add_lab_group(app);
  group->require_subcommand(1);
  add_run(*group, status);
  add_up(*group, status);
  add_do(*group);
  add_down(*group);
  add_bundle(*group);
  add_host(*group);
  add_merge(*group, status);
}

}  // namespace tallymesh::cli
