#include "link/fullness.h"

#include <algorithm>

namespace tallymesh::link {
namespace {

constexpr double kHighLevel = 0.01;  // half of what an overflow causes, which leaves room for jitter and repair
constexpr double kHighestLevel = 4 * kHighLevel;  // so that a long spell of congestion is soon forgotten
constexpr Duration kSpellMemory = limits::kLongestInterval + limits::kTraceAge;

}  // namespace

void FullnessMeter::add(Instant now, size_t data_bytes, size_t ongoing_bytes) {
  if (bytes_per_second_ == 0) return;
  all_.add(now, static_cast<double>(data_bytes) / bytes_per_second_);
  if (ongoing_bytes > 0) ongoing_.add(now, static_cast<double>(ongoing_bytes) / bytes_per_second_);
}

bool FullnessMeter::was_full(Instant from, Instant to, bool ongoing) const {
  return all_.was_high(from, to) && (!ongoing || ongoing_.was_high(from, to));
}

void FullnessMeter::Gauge::add(Instant now, double arrived) {
  level = std::clamp(level - drain_rate * seconds(now - std::exchange(drained, now)), 0.0, kHighestLevel) + arrived;
  if (level < kHighLevel) return;
  if (spells.empty() || now - spells.back().second > limits::kQueueTime) spells.emplace_back(now, now);
  spells.back().second = std::max(spells.back().second, now + Duration(static_cast<int64_t>(arrived * 1e6)));
  if (now - spells.front().second > kSpellMemory) spells.pop_front();
}

bool FullnessMeter::Gauge::was_high(Instant from, Instant to) const {
  return std::ranges::any_of(spells, [&](const auto& spell) { return spell.first <= to && spell.second >= from; });
}

}  // namespace tallymesh::link
