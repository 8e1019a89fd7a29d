// Decides when the loop takes a turn. Without batching, any input starts one. With it, only the clock does: packets
// wait a little, and many then share each system call and each datagram.
#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <list>
#include <map>

#include "base/types.h"

namespace tallymesh {

inline Instant instant_of(std::chrono::steady_clock::time_point time) {
  return Instant(std::chrono::duration_cast<Duration>(time.time_since_epoch()));
}
inline Instant read_clock() { return instant_of(std::chrono::steady_clock::now()); }

class LoopTimer {
 public:
  static constexpr Duration kIdlePeriod = 10ms;

  // `turn` returns when it wants to run again at the latest.
  LoopTimer(asio::io_context& io, Duration batch, std::function<Instant()> turn);

  // As the io_context's.
  void run();

  // These three do nothing when batching.
  void wake_on(int descriptor);
  void forget(int descriptor);
  void wake_soon();

 private:
  void run_waiting_handlers();
  void take();
  void wake_by(Instant when);
  void await(asio::posix::stream_descriptor& input);

  asio::io_context& io_;
  Duration batch_;
  std::function<Instant()> turn_;
  asio::steady_timer timer_;
  Instant alarm_ = Instant::max();
  bool sleeps_until_alarm_ = false;  // so timer_ is not used
  std::list<asio::posix::stream_descriptor> inputs_;
  std::map<int, asio::posix::stream_descriptor*> by_descriptor_;
};

}  // namespace tallymesh
