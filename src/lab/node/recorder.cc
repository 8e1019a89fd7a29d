#include "lab/node/recorder.h"

#include <ctime>
#include <fstream>

namespace tallymesh::lab {
namespace {

double cpu_seconds() {
  timespec used{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9;
}

struct Memory {
  double peak_mb = 0;
  double resident_mb = 0;
};

// Not getrusage(), whose peak includes the launcher's memory from before the exec.
Memory memory() {
  Memory memory;
  std::ifstream status("/proc/self/status");
  for (std::string line; memory.resident_mb == 0 && std::getline(status, line);) {
    if (line.starts_with("VmHWM:")) memory.peak_mb = std::stod(line.substr(6)) / 1024;
    if (line.starts_with("VmRSS:")) memory.resident_mb = std::stod(line.substr(6)) / 1024;
  }
  return memory;
}

scenario::Totals totals_of(const Router& router) {
  scenario::Totals totals = scenario::Totals::of(router.counters());
  totals.cpu_s = cpu_seconds();
  return totals;
}

}  // namespace

Recorder::Recorder(const Folders& folders, const std::string& name, double born)
    : folder_(folders.records), events_(folder_.events(name)), samples_(folders.samples(name)), born_(born) {}

void Recorder::record(const tallymesh::pb::Event& event, double now) const {
  events_.write(scenario::to_line(scenario::EventRow{now, event}));
}

void Recorder::begin_counting(const Router& router) { before_ = totals_of(router); }

void Recorder::sample(const Router& router, double now) const {
  const Memory used = memory();
  Sample sample{.t = now, .born = born_, .rss_mb = used.resident_mb, .totals = totals_of(router)};
  sample.totals -= before_;
  sample.totals.max_rss_mb = used.peak_mb;
  samples_.write_row(sample);
}

void Recorder::write_status(const Router& router) const { folder_.write(router.status(Router::Detail::kBrief)); }

}  // namespace tallymesh::lab
