// One measurement of one relay on one core, over loopback. Prints a JSON object; bench/relay.py makes the tables.
#include <fmt/core.h>
#include <pthread.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <thread>

#include "operator/json.h"
#include "relay/nodes.h"
#include "temp_folder.h"

namespace tallymesh::bench {
namespace {

constexpr auto kWarmUp = 1s;
constexpr auto kPatience = 20s;

// The relay gets the last core that this process may use, and the ends share the others.
void pin(bool is_relay) {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  if (CPU_COUNT(&cores) < 2) return;
  int last = CPU_SETSIZE - 1;
  while (!CPU_ISSET(last, &cores)) --last;
  if (is_relay) CPU_ZERO(&cores);
  is_relay ? CPU_SET(last, &cores) : CPU_CLR(last, &cores);
  sched_setaffinity(0, sizeof cores, &cores);
}

class Star {
 public:
  explicit Star(const Options& options) {
    std::vector<Endpoint> endpoints;
    for (size_t node = 0; node <= 2 * options.pairs; ++node) {  // an address of its own, so that runs never clash
      endpoints.push_back(
          Endpoint::parse(fmt::format("127.254.{}.{}:{}", getpid() >> 8 & 255, getpid() & 255, 7000 + node)).value());
    }
    for (size_t index = options.direct ? 1 : 0; index < endpoints.size(); ++index) {
      if (index % 2 == 1) traffic_.emplace_back(options, index + 1);
      const Place place{options, index, endpoints, index > 0 ? &traffic_.back() : nullptr};
      start(place,
            *nodes_.emplace_back(options.relay == "bare" ? make_bare(place) : make_router(place, folder_.path())));
    }
  }
  ~Star() { stop(); }

  void stop() {
    for (const auto& node : nodes_) node->stop();
    threads_.clear();
  }

  uint64_t received() const {
    return std::transform_reduce(traffic_.begin(), traffic_.end(), uint64_t{0}, std::plus(),
                                 std::mem_fn(&Traffic::received));
  }

  double relay_cpu_s() {
    clockid_t clock{};
    timespec time{};
    pthread_getcpuclockid(threads_.front().native_handle(), &clock);
    clock_gettime(clock, &time);
    return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
  }

  std::deque<Traffic>& traffic() { return traffic_; }

 private:
  void start(const Place& place, Node& node) {
    threads_.emplace_back([&node, is_relay = place.index == 0, is_source = place.is_source()] {
      pthread_setname_np(pthread_self(), is_relay ? "transit" : is_source ? "ingress" : "egress");
      if (is_source) prctl(PR_SET_TIMERSLACK, 1);
      pin(is_relay);
      node.run();
    });
  }

  TempFolder folder_;
  std::deque<Traffic> traffic_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::vector<std::jthread> threads_;
};

Json measure(const Options& options) {
  Star star(options);
  for (const Instant until = read_clock() + kPatience; star.received() == 0; std::this_thread::sleep_for(10ms)) {
    if (read_clock() > until) throw std::runtime_error("no packet came through");
  }
  std::this_thread::sleep_for(kWarmUp);
  star.traffic().front().start_timing();
  const auto [began, received, cpu_s] = std::tuple(read_clock(), star.received(), star.relay_cpu_s());
  std::this_thread::sleep_for(std::chrono::duration<double>(options.seconds));
  const double elapsed = seconds(read_clock() - began);
  Json result = {{"packets_per_s", static_cast<double>(star.received() - received) / elapsed},
                 {"busy", (star.relay_cpu_s() - cpu_s) / elapsed}};
  star.stop();
  std::vector<double> delays = star.traffic().front().delays();
  std::ranges::sort(delays);
  if (!delays.empty())
    result["p50_us"] = delays[delays.size() / 2], result["p99_us"] = delays[delays.size() * 99 / 100];
  return result;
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
  app.add_option("--datagram-bytes", options.datagram_bytes);
  app.add_option("--batch-ms", options.batch_ms);
  app.add_option("--seconds", options.seconds);
  CLI11_PARSE(app, argc, argv);
  fmt::print("{}\n", tallymesh::bench::measure(options).dump());
}
