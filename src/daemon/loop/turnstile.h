// Lets threads through one at a time, in the order of their tickets.
#pragma once

#include <atomic>
#include <chrono>

namespace tallymesh {

using Nanoseconds = std::chrono::nanoseconds;

// What the calling thread has spent on its core with nothing to do, since this was last set to zero.
inline thread_local Nanoseconds time_spun{};

// Returns about how long that kept this thread on its core. It does not yield: any other program would then keep the
// core for milliseconds, and the whole crew waiting.
inline Nanoseconds spin() {
  const auto began = std::chrono::steady_clock::now();
  for (int pauses = 0; pauses < 4; ++pauses) {
#ifdef __x86_64__
    __builtin_ia32_pause();
#else
    asm volatile("isb");  // arm64's `yield` takes no time on most cores
#endif
  }
  const auto took = std::min<Nanoseconds>(std::chrono::steady_clock::now() - began, std::chrono::microseconds(5));
  time_spun += took;
  return took;
}

// Until the word passes the test. To sleep and be woken costs more than most waits last, so it spins first.
void await(const std::atomic<uint32_t>& word, Nanoseconds patience, auto test) {
  for (uint32_t seen = word; !test(seen); seen = word) {
    patience.count() > 0 ? void(patience -= spin()) : word.wait(seen);
  }
}

class alignas(128) Turnstile {
 public:
  static constexpr std::chrono::microseconds kPatience{100};

  // Whoever draws a ticket must pass with it.
  uint32_t draw() { return drawn_++; }

  void pass(uint32_t ticket, auto inside) {
    await(served_, kPatience, [&](uint32_t served) { return served == ticket; });
    const Exit exit{served_};
    inside();
  }
  void pass(auto inside) { pass(draw(), inside); }

 private:
  struct Exit {
    ~Exit() { ++served, served.notify_all(); }
    std::atomic<uint32_t>& served;
  };

  std::atomic<uint32_t> drawn_ = 0;
  std::atomic<uint32_t> served_ = 0;
};

}  // namespace tallymesh
