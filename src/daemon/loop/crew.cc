#include "daemon/loop/crew.h"

#include "daemon/process.h"

namespace tallymesh {

Crew::~Crew() {
  is_dismissed_ = true;
  for (const auto& helper : helpers_) {
    ++helper->calls;
    helper->calls.notify_all();
    helper->thread.join();
  }
}

size_t Crew::hire(size_t threads) {
  try {
    while (helpers_.size() + 1 < threads) {
      auto helper = std::make_unique<Helper>();
      helper->thread = std::thread(&Crew::help, this, std::ref(*helper), helpers_.size() + 1);
      ::pthread_getcpuclockid(helper->thread.native_handle(), &helper->clock);
      helpers_.push_back(std::move(helper));
    }
  } catch (const std::system_error&) {
    return helpers_.size() + 1;
  }
  return threads;
}

void Crew::work(const Shift& shift) {
  last_carried_ = read_clock();
  ends_ = last_carried_.load() + shift.longest;
  patience_ = shift.patience;
  threads_ = shift.threads;
  for (const auto& helper : std::span(helpers_).first(shift.threads - 1)) {
    ++helper->calls;
    helper->calls.notify_all();
  }
  carry_on(0);
  // A helper says that it is at work before it looks at this. So either it is waited for, or it begins nothing.
  threads_ = 0;
  for (const auto& helper : helpers_) await(helper->is_at_work, Turnstile::kPatience, std::logical_not());
}

void Crew::help(Helper& self, size_t thread) {
  for (uint32_t answered = 0;;) {
    await(self.calls, patience_.load(), [&](uint32_t calls) { return calls != answered; });
    answered = self.calls;
    if (is_dismissed_) return;
    self.is_at_work = 1;
    carry_on(thread);
    self.is_at_work = 0;
    self.is_at_work.notify_all();
  }
}

void Crew::carry_on(size_t thread) noexcept {
  // The loop's own thread must read once in each shift, however late it is.
  for (bool goes_on = true; goes_on && thread < threads_;) {
    const auto began = std::chrono::steady_clock::now();
    const Nanoseconds spun_before = time_spun;
    const Outcome outcome = carry_(thread);
    const auto now = std::chrono::steady_clock::now();
    if (outcome == Outcome::kCarried) {
      last_carried_ = instant_of(now);
      if (thread > 0) ++helped_batches_;
    } else {
      time_spun = std::max(time_spun, spun_before + std::min<Nanoseconds>(now - began, 5us));
      if (outcome == Outcome::kEnough || instant_of(now) >= last_carried_.load() + patience_.load()) break;
      spin();
    }
    goes_on = instant_of(now) < ends_.load();
  }
  spun_ns_ += std::exchange(time_spun, {}).count();
}

Duration Crew::time_worked() const {
  Duration time = processor_time(CLOCK_THREAD_CPUTIME_ID);
  for (const auto& helper : helpers_) time += processor_time(helper->clock);
  return time - std::chrono::duration_cast<Duration>(Nanoseconds(spun_ns_));
}

// Threads that share their cores with other programs, or mostly wait for each other, do too little work to get more.
void CrewSize::measure(Instant now, Duration worked, size_t most) {
  constexpr double kFullThread = 0.9;
  constexpr double kFullHelper = 0.7;  // it must often wait its turn
  const double cores = seconds(worked - std::exchange(worked_, worked)) / seconds(now - std::exchange(measured_, now));
  const auto of_helpers = [this] { return kFullHelper * static_cast<double>(threads_ - 1); };
  if (cores > kFullThread + of_helpers()) ++threads_;
  while (threads_ > 1 && (threads_ > most || cores < of_helpers())) --threads_;
}

size_t usable_cores() {
  cpu_set_t cores;
  return ::sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : std::thread::hardware_concurrency();
}

}  // namespace tallymesh
