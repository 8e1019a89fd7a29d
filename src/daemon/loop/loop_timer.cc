#include "daemon/loop/loop_timer.h"

#include <fcntl.h>

#include "operator/files.h"
#include "router/router.h"

namespace tallymesh {
namespace {

constexpr Duration kIdlePeriod = kPollPeriod / 2;

}  // namespace

LoopTimer::LoopTimer(asio::io_context& io, Duration batch, std::function<Instant()> turn)
    : io_(io), batch_(batch), turn_(std::move(turn)), timer_(io) {
  wake_by(read_clock());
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
