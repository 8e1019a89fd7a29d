#include "daemon/backpressure.h"

#include <algorithm>
#include <utility>

namespace tallymesh {
namespace {

constexpr double kCut = 0.8;  // of what the router can take, so that the backlog drains
constexpr Duration kDeepWait = 75ms;
constexpr double kDeepest = 4;
constexpr double kRise = 1.05;
constexpr Duration kRiseSpacing = 50ms;
constexpr int kGentleRises = 10;  // that is well past the rate that was too much, so each further one is by a quarter
constexpr int kMostRises = 30;    // then the limit is lifted

// Those that sent at least a quarter as much as the busiest. The others are not the cause.
void keep_heavy(auto& bytes_by_source) {
  size_t most = 0;
  for (const auto& [source, bytes] : bytes_by_source) most = std::max(most, bytes);
  std::erase_if(bytes_by_source, [&](const auto& one) { return 4 * one.second < most; });
}

double bps_of(const auto& bytes_by_source, Duration time) {
  size_t sum = 0;
  for (const auto& [source, bytes] : bytes_by_source) sum += bytes;
  return 8 * static_cast<double>(sum) / seconds(time);
}

}  // namespace

void Backpressure::on_emptied(Instant now) {
  sample_began_.reset();
  bytes_.clear();
  last_sample_ = {};
  discarded_.clear();
  // A router that is slow to send empties its socket in each turn, however long those become.
  const bool is_at_ease = now - std::exchange(emptied_, now) < limits::kEasyLag;
  if (limit_bps_ == 0 || !is_at_ease || now - changed_ < kRiseSpacing) return;
  changed_ = now;
  limit_bps_ *= ++rises_ > kMostRises ? 0 : rises_ > kGentleRises ? 1.25 : kRise;
}

// During a backlog the router reads all that it can. So the limit never follows from the last one, and a source that
// ignores it cannot drive it ever lower.
void Backpressure::end_sample(Instant now, Duration length, Duration wait, bool is_too_long) {
  Sample sample{bps_of(bytes_, length)};
  keep_heavy(bytes_);
  sample.heavy_bps = bps_of(bytes_, length) / static_cast<double>(std::max<size_t>(bytes_.size(), 1));
  heavy_.clear();
  for (const auto& [source, bytes] : bytes_) heavy_.push_back(source);
  const Sample before = std::exchange(last_sample_, sample);
  sample_began_ = now;
  bytes_.clear();
  if (!is_too_long || before.all_bps == 0) return;
  pressed_bps_ = std::max(sample.all_bps, before.all_bps);
  // A deep backlog must be gone before its senders give their datagrams up.
  const double depth = std::clamp(seconds(wait) / seconds(kDeepWait), 1.0, kDeepest);
  const double wanted_bps = kCut / depth * std::max(sample.heavy_bps, before.heavy_bps);
  if (limit_bps_ == 0 || wanted_bps < limit_bps_) limit_bps_ = wanted_bps;
  changed_ = now;
  rises_ = 0;
}

}  // namespace tallymesh
