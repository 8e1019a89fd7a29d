// What segment summaries cost between two moments of a simulated scenario, as one line of JSON.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "sim/simulation.h"

namespace tallymesh {
namespace {

std::vector<pb::Status> statuses_at(sim::Simulation& run, Duration time) {
  run.run_until(time);
  std::vector<pb::Status> all;
  for (const auto& router : run.plan().scenario().topology.routers()) {
    all.push_back(run.router(router.name)->status(Router::Detail::kBrief));
  }
  return all;
}

nlohmann::json measure(sim::Simulation& run, Duration from, Duration to) {
  const auto before = statuses_at(run, from);
  const auto after = statuses_at(run, to);
  std::map<std::string, double> sum;
  std::map<std::string, double> most;
  const auto add = [&](const std::string& name, double value) {
    sum[name] += value;
    most[name] = std::max(most[name], value);
  };
  for (size_t router = 0; router < after.size(); ++router) {
    const auto rate = [&](auto counter) {
      const uint64_t grown = (after[router].counters().*counter)() - (before[router].counters().*counter)();
      return static_cast<double>(grown) / seconds(to - from);
    };
    add("data_bytes", rate(&pb::Counters::data_bytes));
    add("control_bytes", rate(&pb::Counters::control_bytes));
    add("summary_bytes", rate(&pb::Counters::summary_bytes));
    add("signatures", rate(&pb::Counters::summaries));
    add("strikes", static_cast<double>(after[router].counters().strikes()));
    add("exclusions", after[router].exclusions_size());
    add("segment_ends", static_cast<double>(after[router].counters().segments()));
    for (const pb::Neighbor& link : after[router].neighbors())
      add("link_segments", static_cast<double>(link.segments()));
  }
  const scenario::Totals totals = run.finish().report.totals();
  return {{"sum", sum}, {"most", most}, {"cpu_us", 1e6 * totals.cpu_s / static_cast<double>(totals.packets_forwarded)}};
}

}  // namespace
}  // namespace tallymesh

int main(int argc, char** argv) try {
  using namespace tallymesh;
  CLI::App app("What segment summaries cost. Bytes and signatures are for each second.");
  std::string file;
  int from = 0;
  int to = 0;
  app.add_option("scenario", file)->required();
  app.add_option("from", from, "Second of the scenario")->required();
  app.add_option("to", to)->required();
  CLI11_PARSE(app, argc, argv);
  sim::Simulation run(scenario::load_scenario(file), {.threads = std::thread::hardware_concurrency()});
  fmt::print("{}\n", measure(run, from * 1s, to * 1s).dump());
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
