#include "relay/traffic.h"

#include <netinet/in.h>
#include <sys/mman.h>

#include <numeric>
#include <random>

namespace tallymesh::bench {
namespace {

constexpr size_t kTimeAt = 28;
constexpr size_t kBytesPerPacket = 32;  // beside its own, roughly
constexpr size_t kMixLength = 8192;
constexpr Duration kTopUp = 50us;

int64_t nanoseconds() { return std::chrono::steady_clock::now().time_since_epoch() / 1ns; }

// By Zipf's law: the nth is drawn an nth as often as the first.
std::discrete_distribution<size_t> uneven(size_t choices) {
  return {choices, 0.5, static_cast<double>(choices) + 0.5, [](double nth) { return 1 / nth; }};
}

std::vector<std::pair<uint8_t, uint8_t>> mix_for(const Options& options, size_t source) {
  std::mt19937 random(std::random_device{}());
  auto customer = uneven(options.customers);
  auto egress = uneven(options.sinks());
  std::vector<std::pair<uint8_t, uint8_t>> mix(kMixLength);
  for (auto& one : mix) one = {customer(random), options.pairs + (options.egresses > 0 ? 1 + egress(random) : source)};
  return mix;
}

}  // namespace

uint64_t Arrivals::from(size_t source) const {
  uint64_t sum = 0;
  for (const auto& of_sink : packets) sum += of_sink[source];
  return sum;
}

Arrivals& Arrivals::in_shared_memory() {
  void* memory = mmap(nullptr, sizeof(Arrivals), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  return *new (memory) Arrivals;
}

Traffic::Traffic(const Options& options, uint8_t node, Arrivals& arrivals)
    : options_(options),
      node_(node),
      mix_(mix_for(options, node)),
      window_(options.window_bytes /
              (kBytesPerPacket + std::reduce(options.sizes.begin(), options.sizes.end()) / options.sizes.size())),
      packet_{0x45, 0, 0, 0, 0, 0, 0x40, 0, 64, IPPROTO_UDP, 0, 0, 100, 64, 0, node, 10, 0, 0, 1},
      arrivals_(arrivals) {
  packet_.resize(UINT16_MAX);
}

uint64_t Traffic::due(Instant now) {
  if (options_.packets_per_second > 0)
    return static_cast<uint64_t>(options_.packets_per_second * seconds(now - began_));
  if (options_.flood) return sent_ + window_;
  const uint64_t received = arrivals_.from(node_);
  if (std::exchange(last_received_, received) != received) progressed_ = now;
  if (now - progressed_ > 100ms) written_off_ = sent_ - received, progressed_ = now;  // such as before routes exist
  return received + written_off_ + window_;
}

Instant Traffic::send(const std::function<void(Bytes)>& offer) {
  const Instant now = read_clock();
  store(&packet_[kTimeAt], nanoseconds());
  for (const uint64_t until = due(now); sent_ < until; ++sent_) {
    std::tie(packet_[kCustomerByte], packet_[kSinkByte]) = mix_[sent_ % kMixLength];
    const bool is_victims = options_.harm != Harm::kNone && packet_[kCustomerByte] == 0;
    const size_t size = is_victims ? options_.victims_size() : options_.sizes[sent_ % options_.sizes.size()];
    store(&packet_[2], htons(size));
    store<uint32_t>(&packet_[20], sent_);  // each packet is a new flow
    offer(Bytes(packet_).first(size));
  }
  return options_.batch_ms > 0 ? Instant::max() : now + kTopUp;
}

void Traffic::receive(Bytes packet) {
  std::atomic<uint64_t>& count = arrivals_.packets[node_][packet[kSourceByte]];
  count.store(count.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  if (options_.packets_per_second == 0) return;
  const size_t delay_us = (nanoseconds() - load<int64_t>(&packet[kTimeAt])) / 1000;
  ++arrivals_.by_delay_us[std::min(delay_us, arrivals_.by_delay_us.size() - 1)];
}

}  // namespace tallymesh::bench
