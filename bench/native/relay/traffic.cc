#include "relay/traffic.h"

#include <netinet/in.h>
#include <sys/mman.h>

#include <numeric>

namespace tallymesh::bench {
namespace {

constexpr size_t kTimeAt = 28;
constexpr size_t kWindowBytes = 256 << 10;  // enough to keep the relay busy, and too little to overflow its socket
constexpr size_t kBytesPerPacket = 32;      // beside its own, roughly
constexpr Duration kTopUp = 50us;

int64_t nanoseconds() { return std::chrono::steady_clock::now().time_since_epoch() / 1ns; }

}  // namespace

Arrivals& Arrivals::in_shared_memory() {
  void* memory = mmap(nullptr, sizeof(Arrivals), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  return *new (memory) Arrivals;
}

Traffic::Traffic(const Options& options, uint8_t sink, Arrivals& arrivals)
    : options_(options),
      window_(kWindowBytes /
              (kBytesPerPacket + std::reduce(options.sizes.begin(), options.sizes.end()) / options.sizes.size())),
      packet_{0x45, 0, 0, 0, 0, 0, 0x40, 0, 64, IPPROTO_UDP, 0, 0, 100, 64, 0, 1, 10, 0, sink, 1},
      arrivals_(arrivals) {
  packet_.resize(UINT16_MAX);
}

uint64_t Traffic::due(Instant now) {
  if (options_.packets_per_second > 0)
    return static_cast<uint64_t>(options_.packets_per_second * seconds(now - began_));
  const uint64_t received = arrivals_.packets;
  if (std::exchange(last_received_, received) != received) progressed_ = now;
  if (now - progressed_ > 100ms) written_off_ = sent_ - received, progressed_ = now;  // such as before routes exist
  return received + written_off_ + window_;
}

Instant Traffic::send(const std::function<void(Bytes)>& offer) {
  const Instant now = read_clock();
  store(&packet_[kTimeAt], nanoseconds());
  for (const uint64_t until = due(now); sent_ < until; ++sent_) {
    const size_t size = options_.sizes[sent_ % options_.sizes.size()];
    store(&packet_[2], htons(size));
    store<uint32_t>(&packet_[20], sent_);  // each packet is a new flow
    offer(Bytes(packet_).first(size));
  }
  return options_.batch_ms > 0 ? Instant::max() : now + kTopUp;
}

void Traffic::receive(Bytes packet) {
  arrivals_.packets.store(arrivals_.packets.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  if (options_.packets_per_second == 0) return;
  const size_t delay_us = (nanoseconds() - load<int64_t>(&packet[kTimeAt])) / 1000;
  ++arrivals_.by_delay_us[std::min(delay_us, arrivals_.by_delay_us.size() - 1)];
}

}  // namespace tallymesh::bench
