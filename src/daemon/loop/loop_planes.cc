// The planes on two threads: see docs/reference/planes.md. The first thread, whose heap is warm, carries the packets. A
// second runs the event loop, with the control plane, the store's answers, commands and reloads. It must hold
// `worker_lock_` for whatever the packets' way uses.
#include <poll.h>
#include <pthread.h>

#include <absl/cleanup/cleanup.h>
#include <asio/post.hpp>

#include "daemon/loop/loop.h"

namespace tallymesh {

// A router that batches shares its core, and a wrapper's hooks run one at a time. The threads that carry packets spin
// for each other, so one that has to share its core with the control plane holds them all up.
bool Daemon::Loop::has_core_for_control(bool has_wrapper) const {
  return !has_wrapper && config_.batch == 0us && config_.threads > 1 && usable_cores() > config_.threads;
}

void Daemon::Loop::run_apart() {
  worker_lock_.begin_use();
  std::exception_ptr fault;
  std::atomic<bool> is_over = false;
  {
    const std::jthread control([&] {
      ::pthread_setname_np(::pthread_self(), "control");
      try {
        io_.run();
      } catch (...) {
        fault = std::current_exception();
      }
      is_over = true;
    });
    const absl::Cleanup stop_control = [this] { io_.stop(); };
    while (!is_over) carry_packets();
  }
  if (fault) std::rethrow_exception(fault);
}

// One turn, and the sleep after it. A router that must stand still leaves its input in the kernel.
void Daemon::Loop::carry_packets() {
  std::array<pollfd, 2> inputs{{{-1, POLLIN}, {-1, POLLIN}}};
  Instant until = read_clock() + LoopTimer::kIdlePeriod;
  const bool is_restored = has_been_restored(now_);
  worker_lock_.run([&] {
    if (is_restored || !router_->may_forward()) return void(until = read_clock() + 1ms);
    until = std::min(until, workers_turn());
    inputs[0].fd = socket_.descriptor();
    inputs[1].fd = tun_ && router_->wants_packets() ? tun_->descriptor() : -1;
  });
  if (is_restored) wake_control();
  const Nanoseconds wait = until - read_clock();
  const timespec timeout{0, wait.count()};
  if (wait > 0s) ::ppoll(inputs.data(), inputs.size(), &timeout, nullptr);
}

Instant Daemon::Loop::workers_turn() {
  const bool socket_empty = read_inputs();
  send_after(departures_ ? &*departures_ : nullptr, [this] { router_->poll_worker(now_); });
  flush();
  ++workers_turns_;
  if (router_->needs_control()) wake_control();
  size_crew();
  return next_turn(socket_empty, Instant::max());
}

void Daemon::Loop::wake_control() {
  if (is_control_woken_.exchange(true)) return;
  asio::post(io_, [this] {
    is_control_woken_ = false;
    timer_.wake_soon();
  });
}

// One that finds no room counts as if the socket had dropped it, and so is not held against its wire.
void Daemon::Loop::keep_for_control(Bytes link_probe) {
  constexpr size_t kMostKept = 4096;
  if (link_probes_.size() == kMostKept) return void(++link_probes_dropped_);
  link_probes_.emplace_back(link_probe.begin(), link_probe.end());
}

// False if the worker has not run of late, so that nothing could be done.
bool Daemon::Loop::controls_turn() {
  notice_restore();
  const Instant last = std::exchange(controls_now_, read_clock());
  const bool is_late = controls_now_ - std::exchange(controls_try_, controls_now_) > limits::kNoticeablePause;
  if (store_->is_overdue(controls_now_)) on_store_failed("the disk does not answer");
  bool has_run = false;
  const auto poll = [&] { store_->write_together([&] { has_run = router_->poll_control(controls_now_); }); };
  const uint32_t turns = workers_turns_;
  poll();
  // The worker has been granted one poll. A thread that is late after every sleep must not sleep until then.
  if (!has_run && is_late) {
    for (Nanoseconds left = limits::kNoticeablePause; left > 0s && workers_turns_ == turns;) left -= spin();
    controls_try_ = controls_now_ = read_clock();
    poll();
  }
  if (has_run) tend_host();
  if (!has_run) controls_now_ = last;
  return has_run;
}

// What the control plane's commands have sent must leave before the worker reads on.
void Daemon::Loop::release_worker() {
  socket_.flush();
  report_sealed();
  worker_lock_.unlock();
}

void Daemon::Loop::raise_alarm(const std::string& fault) {
  is_apart_ ? void(asio::post(io_, [=, this] { log(alarm(fault)); })) : log(alarm(fault));
}

}  // namespace tallymesh
