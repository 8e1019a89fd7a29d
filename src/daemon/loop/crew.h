// Threads that help the loop's own to carry batches of packets. They work in shifts, which the loop begins and sees to
// their end. So between two shifts it is alone, and timers, commands and reloads need no lock.
#pragma once

#include <functional>
#include <thread>

#include "daemon/loop/loop_timer.h"
#include "daemon/loop/turnstile.h"

namespace tallymesh {

class Crew {
 public:
  enum class Outcome : uint8_t { kCarried, kIdle, kEnough };
  // Carries one batch, if there is input. It is told its thread's number, which is 0 for the loop's. It may not throw.
  using Carry = std::function<Outcome(size_t thread)>;

  struct Shift {
    size_t threads = 1;
    Duration longest{};
    Duration patience{};  // for which threads look for more input before they give up
  };

  explicit Crew(Carry carry) : carry_(std::move(carry)) {}
  Crew(const Crew&) = delete;
  ~Crew();

  // A thread is started when it is first wanted. Returns how many there are of those, as the system may refuse one.
  size_t hire(size_t threads);
  // Returns when no batch is on its way. It does not wait for a thread that has not begun one.
  void work(const Shift& shift);

  // For how long these threads and the calling one have run, less their spinning.
  Duration time_worked() const;
  uint64_t helped_batches() const { return helped_batches_; }

 private:
  struct alignas(128) Helper {
    std::atomic<uint32_t> calls = 0;
    std::atomic<uint32_t> is_at_work = 0;
    clockid_t clock{};
    std::thread thread;
  };

  void help(Helper& self, size_t thread);
  void carry_on(size_t thread) noexcept;

  Carry carry_;
  std::vector<std::unique_ptr<Helper>> helpers_;
  std::atomic<bool> is_dismissed_ = false;
  std::atomic<size_t> threads_ = 0;  // that may begin a batch
  std::atomic<Instant> ends_{};
  std::atomic<Duration> patience_{};
  alignas(128) std::atomic<Instant> last_carried_{};
  std::atomic<int64_t> spun_ns_ = 0;
  std::atomic<uint64_t> helped_batches_ = 0;
};

// How many threads the load needs.
class CrewSize {
 public:
  static constexpr Duration kPeriod = 50ms;

  bool is_due(Instant now) const { return now - measured_ >= kPeriod; }
  // `worked` is as Crew::time_worked.
  void measure(Instant now, Duration worked, size_t most);
  size_t threads() const { return threads_; }

 private:
  size_t threads_ = 1;
  Instant measured_{};
  Duration worked_{};
};

// That this thread may run on.
size_t usable_cores();

}  // namespace tallymesh
