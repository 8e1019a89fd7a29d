#include "daemon/process.h"

#include <fstream>

namespace tallymesh {

// getrusage's peak would include the memory of whichever program started this one.
ProcessStatus measure_process() {
  ProcessStatus process;
  process.cpu_s = seconds(processor_time());
  // Not getrusage(), whose peak includes the parent's memory from before the exec.
  std::string status;
  std::getline(std::ifstream("/proc/self/status"), status, '\0');
  const auto bytes_after = [&](std::string_view name) -> uint64_t {
    const size_t at = status.find(name);
    return at == std::string::npos ? 0 : 1024 * std::strtoull(&status[at + name.size()], nullptr, 10);
  };
  process.rss_bytes = bytes_after("\nVmRSS:");
  process.max_rss_bytes = bytes_after("\nVmHWM:");
  return process;
}

Json to_json(const ProcessStatus& process) {
  const auto megabytes = [](uint64_t bytes) { return static_cast<double>(bytes) / (1 << 20); };
  Json underlay = Json::array();
  for (const auto& [neighbor, kind, detail] : process.underlay) {
    underlay.push_back({{"neighbor", neighbor}, {"kind", kind}, {"detail", detail}});
  }
  Json probes = Json::array();
  for (const ProbedCircuit& one : process.probes) {
    probes.push_back({{"neighbor", one.neighbor},
                      {"pps", one.pps},
                      {"sent", one.sent},
                      {"lost", one.lost},
                      {"void_rounds", one.void_rounds},
                      {"losing_at", one.losing_at ? Json(*one.losing_at) : Json()}});
  }
  return {{"pid", ::getpid()},
          {"cpu_s", process.cpu_s},
          {"threads", process.threads},
          {"helped_batches", process.helped_batches},
          {"input_limit_bps", process.input_limit_bps},
          {"rss_mb", megabytes(process.rss_bytes)},
          {"max_rss_mb", megabytes(process.max_rss_bytes)},
          {"kernel_drops", process.kernel_drops},
          {"kernel_routes", process.kernel_routes},
          {"route_resyncs", process.route_resyncs},
          {"underlay", underlay},
          {"probes", probes},
          {"alarms", process.alarms},
          {"disk_failing", process.disk_failing},
          {"reload_failed", process.reload_failed}};
}

Duration processor_time(clockid_t clock) {
  timespec ran{};
  ::clock_gettime(clock, &ran);
  return std::chrono::duration_cast<Duration>(ran.tv_sec * 1s + ran.tv_nsec * 1ns);
}

}  // namespace tallymesh
