#include "daemon/loop/loop_timer.h"

#include <gtest/gtest.h>

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <thread>

namespace tallymesh {
namespace {

// The parameter is the batch in milliseconds. A long one is slept, and a short one has a timer.
class ALoopThatBatches : public testing::TestWithParam<int> {
 protected:
  void run(Duration batch, std::function<Instant()> turn) {
    const auto work = asio::make_work_guard(io_);
    LoopTimer(io_, batch, std::move(turn)).run();
  }
  static Duration batch() { return GetParam() * 1ms; }

  asio::io_context io_{1};
  int turns_ = 0;
};

TEST_P(ALoopThatBatches, TakesNoMoreTurnsForHandlersThatWakeIt) {
  std::jthread other([this](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(200us)) asio::post(io_, [] {});
  });
  const Instant began = read_clock();
  run(batch(), [this] {
    if (++turns_ == 11) io_.stop();
    return Instant::max();
  });
  EXPECT_EQ(turns_, 11);
  EXPECT_GE(read_clock() - began, 10 * (batch() - 500us));
}

TEST_P(ALoopThatBatches, TakesTurnsBesideAHandlerThatPostsItselfForEver) {
  int handled = 0;
  std::function<void()> again = [&] { ++handled, asio::post(io_, again); };
  again();
  run(batch(), [this] {
    if (++turns_ == 3) io_.stop();
    return Instant::max();
  });
  EXPECT_GE(handled, 3);
}

TEST_P(ALoopThatBatches, RunsWhatATurnHasPostedSoonThoughItIsAlwaysLate) {
  int handled = 0;
  run(batch(), [&] {
    EXPECT_GE(handled, 50 * (turns_ - 1));
    for (int count = 0; count < 50; ++count) asio::post(io_, [&] { ++handled; });
    if (++turns_ == 10) io_.stop();
    return read_clock();
  });
}

INSTANTIATE_TEST_SUITE_P(, ALoopThatBatches, testing::Values(2, 20));

TEST(ALoopThatSleeps, WakesForAnotherThreadsHandler) {
  asio::io_context io{1};
  const auto work = asio::make_work_guard(io);
  std::jthread other;
  int turns = 0;
  LoopTimer(io, 1h, [&] {
    ++turns;
    other = std::jthread([&] { asio::post(io, [&] { io.stop(); }); });
    return Instant::max();
  }).run();
  EXPECT_EQ(turns, 1);
}

}  // namespace
}  // namespace tallymesh
