// One measurement of one relay, over loopback. Prints a JSON object; bench/relay.py makes the tables.
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <numeric>
#include <thread>

#include "operator/files.h"
#include "operator/json.h"
#include "relay/nodes.h"
#include "temp_folder.h"

namespace tallymesh::bench {
namespace {

constexpr auto kWarmUp = 1s;
constexpr auto kPatience = 20s;

// The relay gets the last cores that this process may use, one for each thread, and the ends share the others.
void pin(bool is_relay, size_t threads) {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  if (std::cmp_less_equal(CPU_COUNT(&cores), threads)) return;
  for (size_t core = CPU_SETSIZE, seen = 0; core-- > 0;) {
    if (CPU_ISSET(core, &cores) && (seen++ < threads) != is_relay) CPU_CLR(core, &cores);
  }
  sched_setaffinity(0, sizeof cores, &cores);
}

// Processes and not threads: intel-ipsec-mb writes to one global word in every call, and threads would fight over it.
class Star {
 public:
  explicit Star(const Options& options) {
    std::vector<Endpoint> endpoints;
    const std::string address = fmt::format("127.254.{}.{}", getpid() >> 8 & 255, getpid() & 255);  // ours alone
    for (size_t node = 0; node <= options.pairs + options.sinks(); ++node) {
      endpoints.push_back(Endpoint::parse(fmt::format("{}:{}", address, 7000 + node)).value());
    }
    if (!options.direct) start({options, 0, endpoints, nullptr, findings()});
    for (size_t end = 1; end < endpoints.size(); ++end) {
      Traffic traffic(options, end, arrivals_);
      start({options, end, endpoints, &traffic, findings()});
    }
  }
  Star(const Star&) = delete;
  ~Star() {
    for (const pid_t child : children_) kill(child, SIGKILL), waitpid(child, nullptr, 0);
  }

  double received() const {
    double sum = 0;
    for (size_t source = 0; source < kMostNodes; ++source) sum += static_cast<double>(arrivals_.from(source));
    return sum;
  }

  double relay_cpu_s() const {
    clockid_t clock{};
    timespec time{};
    clock_getcpuclockid(children_.front(), &clock);
    clock_gettime(clock, &time);
    return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
  }

  Findings& findings() const { return arrivals_.findings; }

  void forget_delays() { std::ranges::fill(arrivals_.by_delay_us, 0); }

  size_t delay_us(double percentile) const {
    const auto& counts = arrivals_.by_delay_us;
    std::vector<double> up_to(counts.begin(), counts.end());
    std::partial_sum(up_to.begin(), up_to.end(), up_to.begin());
    return std::ranges::lower_bound(up_to, up_to.back() * percentile / 100) - up_to.begin();
  }

 private:
  void start(const Place& place) {
    if (children_.emplace_back(checked(fork(), "start a node")) != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    prctl(PR_SET_NAME, place.index == 0 ? "transit" : place.is_source() ? "ingress" : "egress");
    if (place.is_source()) prctl(PR_SET_TIMERSLACK, 1);
    pin(place.index == 0, place.options.threads);
    (place.options.relay == "bare" ? make_bare(place) : make_router(place, folder_.path()))->run();
    _exit(0);
  }

  TempFolder folder_;
  Arrivals& arrivals_ = Arrivals::in_shared_memory();
  std::vector<pid_t> children_;
};

bool comes_true(auto condition) {
  for (const Instant until = read_clock() + kPatience; !condition(); std::this_thread::sleep_for(10ms)) {
    if (read_clock() > until) return false;
  }
  return true;
}

// The seconds from the first harm until another router has each verdict, or null.
Json attack(Findings& findings) {
  findings.may_attack = true;
  comes_true([&] { return findings.first_convicted.load() != Instant(); });
  const auto after_harm = [&](Instant time) {
    return time == Instant() ? Json() : Json(seconds(time - findings.first_harm.load()));
  };
  return {{"accused_s", after_harm(findings.first_accused)}, {"convicted_s", after_harm(findings.first_convicted)}};
}

Json measure_rate(Star& star, const Options& options) {
  if (!comes_true([&] { return star.received() > 0; })) throw std::runtime_error("no packet came through");
  std::this_thread::sleep_for(kWarmUp);
  star.forget_delays();
  const auto [began, received, cpu_s] = std::tuple(read_clock(), star.received(), star.relay_cpu_s());
  std::this_thread::sleep_for(std::chrono::duration<double>(options.seconds));
  const double elapsed = seconds(read_clock() - began);
  return {{"packets_per_s", (star.received() - received) / elapsed},
          {"busy", (star.relay_cpu_s() - cpu_s) / elapsed},
          {"p50_us", star.delay_us(50)},
          {"p99_us", star.delay_us(99)}};
}

Json measure(const Options& options) {
  Star star(options);
  Json figures = measure_rate(star, options);
  Findings& findings = star.findings();
  if (options.harm != Harm::kNone) figures.update(attack(findings));
  figures["verdicts"] = findings.verdicts.load();
  figures["wrongly_blamed"] = findings.wrongly_blamed.load();
  figures["link_failures"] = findings.link_failures.load();
  return figures;
}

}  // namespace
}  // namespace tallymesh::bench

int main(int argc, char** argv) {
  tallymesh::bench::Options options;
  CLI::App app("Measures one relay");
  app.add_option("relay", options.relay)->check(CLI::IsMember({"router", "bare"}));
  app.add_flag("--direct", options.direct);
  app.add_option("--sizes", options.sizes)->check(CLI::Range(40, 9000));
  app.add_option("--pps", options.packets_per_second);
  app.add_option("--pairs", options.pairs)->check(CLI::Range(1, 16));
  app.add_option("--egresses", options.egresses)->check(CLI::Range(0, 40))->excludes("--direct");
  app.add_option("--customers", options.customers)->check(CLI::Range(1, 256));
  app.add_option("--threads", options.threads)->check(CLI::Range(1, 16));
  app.add_option("--sink-threads", options.sink_threads)->check(CLI::Range(1, 16));
  app.add_option("--window-bytes", options.window_bytes);
  app.add_option("--capacity-mbps", options.capacity_mbps);
  app.add_flag("--flood", options.flood);
  app.add_flag_callback("--drop", [&] { options.harm = tallymesh::bench::Harm::kDrop; });
  app.add_flag_callback("--alter", [&] { options.harm = tallymesh::bench::Harm::kAlter; });
  app.add_option("--datagram-bytes", options.datagram_bytes);
  app.add_option("--batch-ms", options.batch_ms);
  app.add_option("--seconds", options.seconds);
  CLI11_PARSE(app, argc, argv);
  fmt::print("{}\n", tallymesh::bench::measure(options).dump());
}
