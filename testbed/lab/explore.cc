#include "lab/explore.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>

#include <iostream>

#include "lab/launcher.h"
#include "lab/merge.h"
#include "operator/yaml.h"

namespace tallymesh::lab {
namespace {

namespace fs = std::filesystem;

constexpr Duration kWithoutEnd = 7 * 24h;
constexpr Duration kTimeToAnswer = 120s;

scenario::Scenario light_traffic_on(const fs::path& file) {
  scenario::Scenario scenario{.name = file.stem(), .topology = scenario::load_topology(file)};
  scenario.traffic.pps_per_router = 200;
  scenario.traffic.customers = 20;
  std::vector<RouterId> edges = scenario.topology.ids();
  std::erase_if(edges, [&](RouterId router) { return !scenario.topology[router].customers; });
  if (edges.size() < 2) return scenario;
  scenario.traffic.streams = {
      {.name = "acme", .customer = "acme", .from = edges.front(), .to = edges[edges.size() / 2], .pps = 200}};
  return scenario;
}

void leave_terminal(const fs::path& log) {
  setsid();
  const Descriptor nothing(open("/dev/null", O_RDONLY | O_CLOEXEC));
  const Descriptor output(checked(open(log.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644), "open a log"));
  dup2(nothing.get(), STDIN_FILENO);
  dup2(output.get(), STDOUT_FILENO);
  dup2(output.get(), STDERR_FILENO);
}

int keep_up(const Setup& setup, const fs::path& folder, const Line& parent) {
  try {
    const auto on_started = [&] {
      leave_terminal(folder / "lab.log");
      parent.send(pb::Reply());
    };
    Launcher launcher(setup, {folder, folder}, {.exploring = true, .on_started = on_started}, std::cout);
    launcher.play();
    merge({.shares = {folder}, .out = folder}, std::cout);
    std::cout.flush();
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "tally: {}\n", error.what());
    return dynamic_cast<const std::invalid_argument*>(&error) ? kExitBadInput : kExitFailed;
  }
}

}  // namespace

scenario::Scenario scenario_to_explore(const fs::path& file) {
  scenario::Scenario scenario = Yaml::load(file)["links"] ? light_traffic_on(file) : scenario::load_scenario(file);
  scenario.duration = kWithoutEnd;
  scenario.expect.clear();
  return scenario;
}

int bring_up(const Setup& setup, const fs::path& folder) {
  auto [near, far] = Line::pair();
  std::cout.flush();
  const pid_t launcher = checked(fork(), "start the launcher");
  if (launcher == 0) _exit(keep_up(setup, folder, far));
  far = Line(Descriptor());
  pb::Reply started;
  Line::Heard heard = Line::Heard::kNothing;
  while (heard == Line::Heard::kNothing) heard = near.receive(started, kTimeToAnswer);
  if (heard == Line::Heard::kMessage) return 0;
  int status = 0;
  waitpid(launcher, &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : kExitFailed;
}

std::string improvise(const fs::path& folder, const std::string& event) {
  const auto line = Line::dial(Folders{.work = folder}.desk());
  if (!line) throw BadInput(folder, "no lab is up here; start one with `tally lab up`, or name its folder with --dir");
  if (event.empty()) throw BadInput("the event is empty; write one such as 'crash: [denver]'");
  pb::Request request;
  request.set_event(event);
  line->send(request);
  pb::Reply reply;
  if (line->receive(reply, kTimeToAnswer) != Line::Heard::kMessage) {
    throw std::runtime_error(fmt::format("the lab did not answer; see {}", (folder / "lab.log").string()));
  }
  if (reply.refused()) throw BadInput(reply.text());
  return reply.text();
}

bool take_down(const fs::path& folder) {
  const auto line = Line::dial(Folders{.work = folder}.desk());
  if (!line) return false;
  line->send(pb::Request());
  pb::Reply never;
  if (line->receive(never, kTimeToAnswer) != Line::Heard::kClosed) {
    throw std::runtime_error(fmt::format("the lab did not end; see {}", (folder / "lab.log").string()));
  }
  return true;
}

}  // namespace tallymesh::lab
