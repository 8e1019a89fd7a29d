#include "lab/node/recorder.h"

#include "daemon/process.h"

namespace tallymesh::lab {
namespace {

constexpr double kMegabyte = 1 << 20;

scenario::Totals totals_of(const Router& router, const ProcessStatus& process) {
  scenario::Totals totals = scenario::Totals::of(router.counters());
  totals.signatures = crypto::work().signatures;
  totals.signature_checks = crypto::work().verifications;
  totals.cpu_s = process.cpu_s;
  return totals;
}

}  // namespace

Recorder::Recorder(const Folders& folders, const std::string& name, double born)
    : folder_(folders.records), events_(folder_.events(name)), samples_(folders.samples(name)), born_(born) {}

void Recorder::record(const tallymesh::pb::Event& event, double now) {
  unwritten_ += event_line(event, now);
  if (event.event() != "moved" && !event.id().starts_with("congested:")) flush();
}

void Recorder::flush() {
  if (!unwritten_.empty()) events_.write(unwritten_);
  unwritten_.clear();
}

void Recorder::begin_counting(const Router& router) { before_ = totals_of(router, measure_process()); }

void Recorder::sample(const Router& router, uint64_t unoffered, double now) const {
  const ProcessStatus process = measure_process();
  Sample sample{.t = now, .born = born_, .rss_mb = process.rss_bytes / kMegabyte, .totals = totals_of(router, process)};
  sample.totals -= before_;
  sample.totals.packets_unoffered = unoffered;
  sample.totals.max_rss_mb = process.max_rss_bytes / kMegabyte;
  samples_.write_row(sample);
}

void Recorder::write_status(const Router& router) const { folder_.write(router.status(Router::Detail::kBrief)); }

}  // namespace tallymesh::lab
