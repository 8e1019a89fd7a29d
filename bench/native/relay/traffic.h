// The packets of one source and sink, which live in different threads and are the same for both kinds of relay.
#pragma once

#include <atomic>

#include "base/codec.h"
#include "daemon/turns.h"

namespace tallymesh::bench {

struct Options {
  std::string relay = "router";  // or "bare"
  bool direct = false;           // leave the relay out, to learn what the ends themselves take
  std::vector<size_t> sizes = {64};
  double packets_per_second = 0;  // 0: as many as the relay takes
  size_t pairs = 1;
  size_t datagram_bytes = 1472;
  double batch_ms = 0;
  double seconds = 3;
};

class Traffic {
 public:
  Traffic(const Options& options, uint8_t sink);

  // In the source's thread: offers what is due, and says when to come again.
  Instant send(const std::function<void(Bytes)>& offer);
  // In the sink's.
  void receive(Bytes packet);

  uint64_t received() const { return received_; }
  void start_timing() { is_timing_ = true; }
  // In microseconds. Only once the sink has stopped.
  const std::vector<double>& delays() const { return delays_; }

 private:
  uint64_t due(Instant now);

  const Options& options_;
  uint64_t window_;
  Buffer packet_;
  Instant began_ = read_clock();
  Instant progressed_ = began_;
  uint64_t sent_ = 0;
  uint64_t written_off_ = 0;
  uint64_t last_received_ = 0;
  alignas(64) std::atomic<uint64_t> received_ = 0;
  std::atomic<bool> is_timing_ = false;
  std::vector<double> delays_;
};

// Sink N owns 10.0.N.0/24.
inline constexpr size_t kSinkByte = 18;

}  // namespace tallymesh::bench
