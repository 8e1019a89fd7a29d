#include "daemon/loop/loop_timer.h"

#include <fcntl.h>

#include <asio/post.hpp>

#include "operator/files.h"
#include "router/router.h"

namespace tallymesh {
namespace {

static_assert(2 * LoopTimer::kIdlePeriod <= kPollPeriod);
constexpr Duration kCoarseBatch = 10ms;  // it can do with the whole milliseconds in which a sleep is given

}  // namespace

LoopTimer::LoopTimer(asio::io_context& io, Duration batch, std::function<Instant()> turn)
    : io_(io), batch_(batch), turn_(std::move(turn)), timer_(io) {
  wake_by(read_clock());
}

// A timer costs two more system calls in each turn than a sleep with a limit.
void LoopTimer::run() {
  sleeps_until_alarm_ = batch_ >= kCoarseBatch;
  if (!sleeps_until_alarm_) return void(io_.run());
  timer_.cancel();
  while (!io_.stopped()) {
    const auto left = std::chrono::round<std::chrono::milliseconds>(alarm_ - read_clock());
    if (left > 0ms && io_.run_one_for(left) > 0) continue;
    if (left <= 0ms) run_waiting_handlers();
    if (io_.stopped()) return;
    alarm_ = Instant::max();
    take();
  }
}

// But not those that they post in turn, which may never end.
void LoopTimer::run_waiting_handlers() {
  const auto is_done = std::make_shared<bool>(false);
  asio::post(io_, [is_done] { *is_done = true; });
  while (!*is_done && io_.run_one() > 0) continue;
}

// When batching, a descriptor must not even be registered: the kernel would end the sleep for each datagram.
void LoopTimer::wake_on(int descriptor) {
  if (batch_ > 0us) return;
  const int copy = checked(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0), "watch a descriptor");
  await(*(by_descriptor_[descriptor] = &inputs_.emplace_back(io_, copy)));
}

// Its entry stays, as a wait that has just ended may still refer to it.
void LoopTimer::forget(int descriptor) {
  if (const auto input = by_descriptor_.extract(descriptor)) input.mapped()->close();
}

void LoopTimer::wake_soon() {
  if (batch_ == 0us) wake_by(read_clock());
}

void LoopTimer::take() {
  const Instant regular = read_clock() + (batch_ > 0us ? batch_ : kIdlePeriod);
  wake_by(std::min(regular, turn_()));
}

// A timer that is already set for earlier stays: that saves a system call in nearly every turn.
void LoopTimer::wake_by(Instant when) {
  if (when >= alarm_) return;
  alarm_ = when;
  if (sleeps_until_alarm_) return;
  timer_.expires_at(std::chrono::steady_clock::time_point(when.uptime()));
  timer_.async_wait([this](std::error_code cancelled) {
    if (cancelled) return;
    alarm_ = Instant::max();
    take();
  });
}

void LoopTimer::await(asio::posix::stream_descriptor& input) {
  input.async_wait(asio::posix::descriptor_base::wait_read, [this, &input](std::error_code cancelled) {
    if (cancelled || !input.is_open()) return;
    take();
    await(input);
  });
}

}  // namespace tallymesh
