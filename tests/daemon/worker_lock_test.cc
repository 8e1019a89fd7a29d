#include "daemon/loop/worker_lock.h"

#include <gtest/gtest.h>

#include <csignal>
#include <mutex>
#include <thread>

namespace tallymesh {
namespace {

TEST(AWorkerLock, LetsTheControlPlaneInBetweenTheBatchesOfATurnThatNeverEnds) {
  WorkerLock lock;
  lock.begin_use();
  int holds = 0;
  bool is_in_batch = false;
  std::atomic<bool> has_begun = false;
  const std::jthread control([&] {
    has_begun.wait(false);
    for (int hold = 0; hold < 100; ++hold) {
      const std::scoped_lock held(lock);
      const std::scoped_lock again(lock);
      EXPECT_FALSE(is_in_batch);
      ++holds;
    }
  });
  lock.run([&] {
    has_begun = true;
    has_begun.notify_all();
    while (holds < 100) {
      is_in_batch = true;
      std::this_thread::yield();
      is_in_batch = false;
      lock.give_way();
    }
  });
}

TEST(AWorkerLock, LetsTheWorkerGoOnIfTheControlPlaneStallsWhileItWantsIt) {
  static std::atomic<bool> is_stalled = false;
  const auto old_handler = std::signal(SIGUSR1, [](int) {
    for (is_stalled = true; is_stalled;) std::this_thread::yield();
  });
  WorkerLock lock;
  lock.begin_use();
  bool has_held = false;
  std::jthread control;
  lock.run([&] {
    control = std::jthread([&] {
      const std::scoped_lock held(lock);
      has_held = true;
    });
    while (!lock.is_awaited()) std::this_thread::yield();
    ::pthread_kill(control.native_handle(), SIGUSR1);
    while (!is_stalled) std::this_thread::yield();
    while (lock.is_awaited()) lock.give_way();
    EXPECT_FALSE(has_held);
    is_stalled = false;
    while (!has_held) lock.give_way();
  });
  control.join();
  std::signal(SIGUSR1, old_handler);
}

TEST(AWorkerLock, GivesTheWorkerItsTurnsAmidHoldsThatNeverEnd) {
  WorkerLock lock;
  lock.begin_use();
  int turns = 0;
  const std::jthread worker([&] {
    for (int turn = 0; turn < 100; ++turn) lock.run([&] { ++turns; });
  });
  for (bool is_done = false; !is_done;) {
    const std::scoped_lock held(lock);
    const int before = turns;
    std::this_thread::yield();
    EXPECT_EQ(turns, before);
    is_done = turns == 100;
  }
}

}  // namespace
}  // namespace tallymesh
