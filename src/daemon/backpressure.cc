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

// Of the sources that sent at least a quarter as much as the busiest. The others are not the cause.
double mean_of_heavy(const auto& bytes_by_source) {
  size_t most = 0;
  for (const auto& [source, bytes] : bytes_by_source) most = std::max(most, bytes);
  size_t sum = 0;
  size_t count = 0;
  for (const auto& [source, bytes] : bytes_by_source) {
    if (4 * bytes >= most) sum += bytes, ++count;
  }
  return static_cast<double>(sum) / static_cast<double>(std::max<size_t>(count, 1));
}

}  // namespace

void Backpressure::on_emptied(Instant now) {
  sample_began_.reset();
  bytes_.clear();
  last_sample_bps_ = 0;
  if (limit_bps_ == 0 || now - changed_ < kRiseSpacing) return;
  changed_ = now;
  limit_bps_ *= ++rises_ > kMostRises ? 0 : rises_ > kGentleRises ? 1.25 : kRise;
}

// During a backlog the router reads all that it can. So the limit never follows from the last one, and a source that
// ignores it cannot drive it ever lower.
void Backpressure::end_sample(Instant now, Duration length, Duration wait, bool is_too_long) {
  const double bps = 8 * mean_of_heavy(bytes_) / seconds(length);
  const double before_bps = std::exchange(last_sample_bps_, bps);
  sample_began_ = now;
  bytes_.clear();
  if (!is_too_long || before_bps == 0) return;
  // A deep backlog must be gone before its senders give their datagrams up.
  const double depth = std::clamp(seconds(wait) / seconds(kDeepWait), 1.0, kDeepest);
  const double wanted_bps = kCut / depth * std::max(bps, before_bps);
  if (limit_bps_ == 0 || wanted_bps < limit_bps_) limit_bps_ = wanted_bps;
  changed_ = now;
  rises_ = 0;
}

}  // namespace tallymesh
