#include "daemon/loop/backpressure.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tallymesh {
namespace {

constexpr double kCut = 0.8;  // of what the router can take, so that the backlog drains
constexpr Duration kDeepWait = 75ms;
constexpr double kDeepest = 4;
constexpr double kRise = 1.05;
constexpr Duration kRiseSpacing = 50ms;
constexpr Duration kWaryRiseSpacing = 500ms;  // long enough for a small excess to show
constexpr double kNear = 1.3;   // to the rate that the router could take. Further from that, each rise is by a quarter
constexpr int kMostRises = 30;  // then the limit is lifted
constexpr double kWariness = 10;  // times the work that was discarded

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
  read_ = now;
  unmeasured_until_ = Instant::never();
  sample_began_.reset();
  bytes_.clear();
  last_sample_ = {};
  discarded_.clear();
  // A router that is slow to send empties its socket in each turn, however long those become.
  const bool is_at_ease = now - std::exchange(emptied_, now) < limits::kEasyLag;
  if (now > cut_ + wary_for_) wary_for_ = 0s;
  const bool is_wary = wary_for_ > 0s && limit_bps_ > kCut * taken_bps_;
  if (limit_bps_ == 0 || !is_at_ease || now - changed_ < (is_wary ? kWaryRiseSpacing : kRiseSpacing)) return;
  const double read_bps = 8 * static_cast<double>(std::exchange(read_bytes_, 0)) / seconds(now - changed_);
  changed_ = now;
  if (is_wary && read_bps < kCut * limit_bps_) return;  // a limit that is not used shows nothing of a higher one
  const bool is_near = limit_bps_ > taken_bps_ / (kNear * kNear) && limit_bps_ < taken_bps_ * kNear;
  limit_bps_ *= ++rises_ > kMostRises ? 0 : is_near || is_wary ? kRise : 1.25;
}

// A pause, or a start, leaves the socket full of probes and handshake messages. They cost far more for each byte than
// packets do, and no limit makes them fewer. So neither they nor those that pile up behind them are measured.
bool Backpressure::is_left_by_a_pause(Instant now, Duration wait) {
  if (std::exchange(read_, now) <= now - limits::kStall) unmeasured_until_ = now + kMostWork;
  if (now - wait >= unmeasured_until_) return false;
  sample_began_.reset();
  bytes_.clear();
  last_sample_ = {};
  return true;
}

// During a backlog the router reads all that it can. So the limit never follows from the last one, and a source that
// ignores it cannot drive it ever lower.
void Backpressure::end_sample(Instant now, Duration length, Duration wait, bool is_too_long) {
  Sample sample{length, bps_of(bytes_, length)};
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
  taken_bps_ = std::max(sample.heavy_bps, before.heavy_bps);
  mean_bps_ = std::lerp(before.heavy_bps, sample.heavy_bps, seconds(length) / seconds(length + before.length));
  const double wanted_bps = kCut / depth * taken_bps_;
  if (limit_bps_ == 0 || wanted_bps < limit_bps_) limit_bps_ = wanted_bps;
  changed_ = cut_ = now;
  rises_ = 0;
  read_bytes_ = 0;
}

std::vector<Backpressure::Source> Backpressure::discard(double seconds_of_work) {
  // The better sample may have read a part of a train, and sent nothing.
  seconds_of_work *= std::exchange(taken_bps_, mean_bps_) / std::max(mean_bps_, 1.0);
  const double wary_for = std::min(kWariness * seconds_of_work, seconds(limits::kSlowdownMemory));
  wary_for_ = std::max(wary_for_, std::chrono::duration_cast<Duration>(wary_for * 1s));
  sample_began_.reset();
  last_sample_ = {};
  discards_until_ = changed_ + kSample;
  limit_bps_ = std::min(limit_bps_, kCut / kDeepest * taken_bps_);
  changed_ += limits::kRepairTime;  // until the gaps are closed, what comes is no work yet
  return discarded_ = heavy_;
}

}  // namespace tallymesh
