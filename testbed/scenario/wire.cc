#include "scenario/wire.h"

#include <algorithm>

#include "wire/datagram.h"

namespace tallymesh::scenario {
namespace {

// The buffer in front of a wire that has become slower than its routers know.
constexpr Duration kWireQueue = 80ms;

Duration delay_between(const Topology& topology, RouterId from, RouterId to) {
  const auto link = topology.link_between(from, to);
  return link ? topology.links()[*link].delay : Duration{};
}

}  // namespace

void Arrival::damage(std::span<uint8_t> datagram) const {
  if (flipped_bit) datagram[*flipped_bit / 8] ^= 1 << *flipped_bit % 8;
}

Wire::Wire(const Plan& plan, RouterId from, RouterId to, size_t circuit)
    : network_(plan.scenario().network),
      sound_delay_(delay_between(plan.topology(), from, to)),
      dice_(plan.dice("wire", circuit << 32 | uint64_t{number(from)} << 16 | number(to))) {
  apply_faults();
}

absl::InlinedVector<Arrival, 2> Wire::carry(Duration now, size_t bytes) {
  if (cut_ || loses()) return {};
  const auto wait = queueing_delay(now, bytes);
  if (!wait) return {};
  absl::InlinedVector<Arrival, 2> arrivals{arrival(*wait, bytes)};
  if (dice_.chance(network_.duplicate)) arrivals.push_back(arrival(*wait, bytes));
  return arrivals;
}

void Wire::begin(size_t id, const Event& event) {
  faults_.push_back({id, event.kind != Event::Kind::kImpair, event.impairment});
  apply_faults();
}

void Wire::end(size_t id) {
  std::erase_if(faults_, [&](const Fault& fault) { return fault.id == id; });
  apply_faults();
}

void Wire::apply_faults() {
  cut_ = std::ranges::any_of(faults_, &Fault::cut);
  loss_ = network_.wire_loss;
  delay_ = sound_delay_;
  capacity_bps_ = 0;
  for (const Fault& fault : faults_) {
    loss_ = fault.impairment.wire_loss.value_or(loss_);
    delay_ = fault.impairment.delay.value_or(delay_);
    capacity_bps_ = fault.impairment.capacity_bps.value_or(capacity_bps_);
  }
}

// Gilbert's two states. Runs are never shorter than chance alone would make them.
bool Wire::loses() {
  if (loss_ == 0 || loss_ == 1) return losing_ = loss_ == 1;
  const double recovery = std::min(1 / network_.wire_loss_burst, 1 - loss_);
  return losing_ = dice_.chance(losing_ ? 1 - recovery : recovery * loss_ / (1 - loss_));
}

std::optional<Duration> Wire::queueing_delay(Duration now, size_t bytes) {
  if (capacity_bps_ == 0) return Duration{};
  const auto now_us = static_cast<double>(now.count());
  if (free_at_us_ - now_us > static_cast<double>(kWireQueue.count())) return std::nullopt;
  free_at_us_ = std::max(free_at_us_, now_us) +
                8e6 * static_cast<double>(bytes + wire::kUnderlayOverhead) / static_cast<double>(capacity_bps_);
  return Duration(static_cast<int64_t>(free_at_us_ - now_us));
}

Arrival Wire::arrival(Duration wait, size_t bytes) {
  Arrival arrival{.delay = wait + delay_};
  if (network_.jitter > 0s) arrival.delay += Duration(dice_.below(network_.jitter.count()));
  if (bytes > 0 && dice_.chance(network_.corrupt)) arrival.flipped_bit = dice_.below(8 * bytes);
  return arrival;
}

}  // namespace tallymesh::scenario
