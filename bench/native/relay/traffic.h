// The packets of the sources and sinks, the same for both kinds of relay.
#pragma once

#include <atomic>

#include "base/codec.h"
#include "daemon/loop/loop_timer.h"

namespace tallymesh::bench {

enum class Harm : uint8_t { kNone, kDrop, kAlter };

struct Options {
  std::string relay = "router";  // or "bare"
  bool direct = false;           // leave the relay out, to learn what the ends themselves take
  std::vector<size_t> sizes = {64};
  double packets_per_second = 0;  // 0: as many as the relay takes
  size_t pairs = 1;
  size_t egresses = 0;  // sinks, to all of which each source sends. 0: each has one of its own
  size_t customers = 1;
  size_t threads = 1;  // the relay's, with a core for each
  size_t sink_threads = 1;
  size_t window_bytes =
      256 << 10;  // of each source: enough to keep the relay busy, and too little to overflow its socket
  size_t datagram_bytes = 1472;
  uint64_t capacity_mbps = 0;  // that is certified for each link, if any
  bool flood = false;          // sources send all that they can, whatever arrives
  Harm harm = Harm::kNone;     // to customer 0, once the rate has been measured
  double batch_ms = 0;
  double seconds = 3;

  size_t victims_size() const { return sizes.back() - 1; }
  size_t sinks() const { return egresses > 0 ? egresses : pairs; }
};

inline constexpr size_t kMostNodes = 64;

struct Findings {
  std::atomic<bool> may_attack = false;
  std::atomic<Instant> first_harm{};  // these three are zero until it happens
  std::atomic<Instant> first_accused{};
  std::atomic<Instant> first_convicted{};
  std::atomic<uint64_t> verdicts = 0;  // these three count once for each end that sees one
  std::atomic<uint64_t> wrongly_blamed = 0;
  std::atomic<uint64_t> link_failures = 0;
};

inline void note_first(std::atomic<Instant>& time) {
  Instant never{};
  time.compare_exchange_strong(never, read_clock());
}

// What the sinks' processes show to the sources' and to the benchmark's.
struct Arrivals {
  std::array<std::array<std::atomic<uint64_t>, kMostNodes>, kMostNodes> packets{};  // by sink and source
  std::array<std::atomic<uint32_t>, 1 << 16> by_delay_us{};                         // only at a fixed rate
  Findings findings;

  uint64_t from(size_t source) const;
  static Arrivals& in_shared_memory();
};

class Traffic {
 public:
  Traffic(const Options& options, uint8_t node, Arrivals& arrivals);

  // In the source's process: offers what is due, and says when to come again.
  Instant send(const std::function<void(Bytes)>& offer);
  // In the sink's.
  void receive(Bytes packet);

 private:
  uint64_t due(Instant now);

  const Options& options_;
  uint8_t node_;
  std::vector<std::pair<uint8_t, uint8_t>> mix_;  // customers and sinks, in turn
  uint64_t window_;
  Buffer packet_;
  Instant began_ = read_clock();
  Instant progressed_ = began_;
  uint64_t sent_ = 0;
  uint64_t written_off_ = 0;
  uint64_t last_received_ = 0;
  Arrivals& arrivals_;
};

// Customer N owns 100.64.N.0/24, and sink N 10.0.N.0/24.
inline constexpr size_t kCustomerByte = 14;
inline constexpr size_t kSourceByte = 15;
inline constexpr size_t kSinkByte = 18;

}  // namespace tallymesh::bench
