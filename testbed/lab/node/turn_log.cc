#include "lab/node/turn_log.h"

#include <fcntl.h>

#include <cstdlib>
#include <ctime>

namespace tallymesh::lab {
namespace {

constexpr size_t kRowsAtOnce = 32;

double read_cpu_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

// The file's second figure. A kernel that keeps none gives 0.
double time_in_run_queue(const Descriptor& schedstat) {
  std::array<char, 96> text{};
  if (pread(schedstat.get(), text.data(), text.size() - 1, 0) <= 0) return 0;
  char* second = nullptr;
  std::ignore = std::strtod(text.data(), &second);
  return 1e-9 * std::strtod(second, nullptr);
}

}  // namespace

TurnLog::TurnLog(const std::filesystem::path& file)
    : log_(file), schedstat_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)) {}

void TurnLog::on_write(std::string_view key, double now) {
  ++writes_;
  if (key.starts_with("accusation/") || key.starts_with("finding/")) blame_written_at_ = now;
}

void TurnLog::on_turn(const Counters& counters, uint64_t unoffered, double now) {
  const auto real = [](uint64_t count) { return static_cast<double>(count); };
  unwritten_.push_back({.t = now,
                        .computed_s = read_cpu_clock(CLOCK_THREAD_CPUTIME_ID),
                        .queued_s = time_in_run_queue(schedstat_),
                        .all_threads_s = read_cpu_clock(CLOCK_PROCESS_CPUTIME_ID),
                        .offered = real(counters.packets_offered),
                        .shed = real(counters.drops[static_cast<size_t>(Drop::kShed)]),
                        .unoffered = real(unoffered),
                        .forwarded = real(counters.packets_forwarded),
                        .signature_checks = real(crypto::work().verifications),
                        .searches = real(counters.path_searches),
                        .advertisements = real(counters.control.messages[tallymesh::pb::Control::kAdvertisement].count),
                        .writes = writes_,
                        .blame_written_at = blame_written_at_});
  if (unwritten_.size() < kRowsAtOnce) return;
  log_.write({reinterpret_cast<const char*>(unwritten_.data()), unwritten_.size() * sizeof(Row)});
  unwritten_.clear();
}

}  // namespace tallymesh::lab
