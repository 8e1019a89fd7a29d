// The packets of one source and sink, the same for both kinds of relay.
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

// What the sink's process shows to the source's and to the benchmark's.
struct Arrivals {
  std::atomic<uint64_t> packets = 0;
  std::array<std::atomic<uint32_t>, 1 << 16> by_delay_us{};  // only at a fixed rate

  static Arrivals& in_shared_memory();
};

class Traffic {
 public:
  Traffic(const Options& options, uint8_t sink, Arrivals& arrivals);

  // In the source's process: offers what is due, and says when to come again.
  Instant send(const std::function<void(Bytes)>& offer);
  // In the sink's.
  void receive(Bytes packet);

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
  Arrivals& arrivals_;
};

// Sink N owns 10.0.N.0/24.
inline constexpr size_t kSinkByte = 18;

}  // namespace tallymesh::bench
