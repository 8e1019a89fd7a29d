#include "dataplane/link/fullness.h"

namespace tallymesh::link {

// A full queue is sent at the link's whole capacity, which raises the level to twice `high`.
void FullnessMeter::add(Instant now, size_t wire_bytes) {
  if (bytes_per_second_ == 0) return;
  const double high = (1 - limits::kFullRate) * seconds(limits::kQueueTime) / 2;
  const double arrived = static_cast<double>(wire_bytes) / bytes_per_second_;
  level_ = std::clamp(level_ - limits::kFullRate * seconds(now - std::exchange(drained_, now)), 0.0, 4 * high);
  rising_ = std::min<uint64_t>(level_ > 0 ? rising_ : 0, seconds(limits::kQueueTime) * bytes_per_second_) + wire_bytes;
  // Before this datagram: by itself it shows no rate, however thin the link.
  if (std::exchange(level_, level_ + arrived) < high) return;
  if (spells_.empty() || now - spells_.back().from > limits::kQueueTime) spells_.push_back({now, now, 0});
  spells_.back().to = now + std::chrono::duration_cast<Duration>(arrived * 1s);
  spells_.back().bytes += std::exchange(rising_, 0);
  // By their number and not their age, as a router that was paused has yet to read the last ones.
  if (std::ssize(spells_) > limits::kFullnessMemory / limits::kQueueTime + 1) spells_.pop_front();
}

void FullnessMeter::recertify(uint64_t capacity_bps) {
  const double old = std::exchange(bytes_per_second_, static_cast<double>(capacity_bps) / 8);
  if (old == 0 || bytes_per_second_ == 0) spells_.clear();
  for (Spell& spell : spells_)
    spell.bytes = static_cast<uint64_t>(static_cast<double>(spell.bytes) * bytes_per_second_ / old);
  level_ = 0;
}

uint64_t FullnessMeter::carried(Instant from, Instant to) const {
  uint64_t bytes = 0;
  for (auto spell = spells_.rbegin(); spell != spells_.rend() && spell->to >= from; ++spell) {
    if (spell->from <= to) bytes += spell->bytes;
  }
  return bytes;
}

// Half of its capacity over half a second, counted from the end of a spell: so a stall's time counts with its bytes.
bool FullnessMeter::stayed_full_since(Instant since) const {
  for (auto before = spells_.begin(); before != spells_.end(); ++before) {
    if (before->to < since) continue;
    uint64_t bytes = 0;
    auto last = before;
    while (last->from - before->to < limits::kLoadMemory && ++last != spells_.end()) bytes += last->bytes;
    if (last == spells_.end()) return false;
    if (static_cast<double>(bytes) >= bytes_per_second_ * seconds(last->to - before->to) / 2) return true;
  }
  return false;
}

}  // namespace tallymesh::link
