#include "link/pace.h"

#include <utility>

namespace tallymesh::link {
namespace {

constexpr Duration kWireQueue = 15ms;  // a round trip that has grown by this much shows a queue
constexpr Duration kDrainTime = 400ms;
constexpr Duration kHarmfulQueue = limits::kLate / 2;  // without loss. A shorter one may well be other traffic's
constexpr int64_t kLeastLost = 5;      // datagrams in a round, and a tenth of them: more than a sound wire's burst
constexpr int kRises = 3;              // a way that has become longer shows in two rounds at most
constexpr double kGrowth = 0.02;       // in a calm round. It soon doubles in each, so that no rate stays far too low,
constexpr int kGentleRounds = 14;      // but only well after these have made up for the last cut: a queue shows late
constexpr double kWellPast = 1.2;      // times the wire's last rate, which takes longer after a deep cut
constexpr double kFigureShare = 0.75;  // of the pace when it is set, so that the next cut needs no new figure
constexpr double kLeastRate = limits::kLeastMeasuredBps / 8.0;

}  // namespace

void Pace::on_receipt(Instant now, const Progress& progress) {
  round_.arrived += progress.arrived;
  round_.arrived_bytes += progress.arrived_bytes;
  round_.lost += progress.lost;
  round_.round_trip = std::min(round_.round_trip, progress.round_trip);
  const Duration length = now - round_began_;
  if (length < limits::kReceiptDelay + base_ || round_.round_trip == Duration::max()) return;
  judge(now, round_, length);
  skip_round(now);
}

void Pace::on_told(Instant now, double bytes_per_second) {
  rate_ = carried_ = bytes_per_second;
  last_full_ = now;
  if (figure_bps_ == 0 || 8 * rate_ < static_cast<double>(figure_bps_)) set_figure(now, rate_);
  skip_round(now);
}

void Pace::skip_round(Instant now) {
  round_began_ = now;
  round_ = {};
  held_for_ = {};
}

void Pace::judge(Instant now, const Progress& round, Duration length) {
  const double carried = static_cast<double>(round.arrived_bytes) / seconds(length);
  base_ = std::min(base_, round.round_trip);
  const Duration queue = round.round_trip - base_ - 3 * jitter_;
  const Duration rise = round.round_trip - std::exchange(last_trip_, round.round_trip);
  rises_ = rise > 0s ? rises_ + 1 : 0;
  // Noise also rises a few times in a row, but falls by as much. And one step counts for little, however large.
  climb_ = std::max(climb_ + std::min(rise, kWireQueue), Duration{});
  const bool is_growing = rises_ >= kRises && climb_ >= kRises * kWireQueue;
  const bool is_losing = round.lost >= std::max(kLeastLost, round.arrived / 9);
  if (rate_ == 0) {
    const bool is_full =
        carried >= kLeastRate && ((is_losing && queue > kWireQueue) || (is_growing && queue > kHarmfulQueue));
    // In two rounds, as the end of a short outage looks the same in one.
    if (std::exchange(seemed_full_, is_full) && is_full) slow_down(now, carried, queue);
    if (!is_losing) jitter_ += (std::min<Duration>(std::chrono::abs(rise), kWireQueue + jitter_) - jitter_) / 16;
  } else if (queue <= kWireQueue) {
    drained_at_ = {};
    // Bursts wait for any pace, and show nothing of a higher one.
    if (held_for_ > length / 2) speed_up(now, queue);
  } else if (drained_at_ != Instant{} && now > drained_at_) {
    base_ = round.round_trip;  // that was no queue of ours
  } else if (is_losing || rise > kWireQueue + jitter_ || (held_for_ > 0s && drained_at_ == Instant{})) {
    slow_down(now, carried, queue);
  }
}

// While a wire has a queue, what it carries is its rate.
void Pace::slow_down(Instant now, double carried, Duration queue) {
  const double cut = std::clamp(seconds(queue) / seconds(kDrainTime), 0.1, 0.5);
  rate_ = std::max({(1 - cut) * carried, rate_ / 2, kLeastRate});
  growth_ = 0;
  carried_ = carried;
  last_full_ = now;
  if (drained_at_ == Instant{} || rate_ >= carried) drained_at_ = now + 2 * (kDrainTime + queue + base_);
  if (figure_bps_ == 0 || 8 * rate_ < static_cast<double>(figure_bps_)) set_figure(now, rate_);
}

void Pace::speed_up(Instant now, Duration queue) {
  const bool is_calm = queue <= kWireQueue / 3;
  if (is_calm) growth_ = std::clamp(2 * growth_, kGrowth / (1 << kGentleRounds), 0.5);
  if (rate_ < kWellPast * carried_) growth_ = std::min(growth_, kGrowth);
  rate_ *= 1 + std::max(is_calm ? growth_ : 0, kGrowth);
  if (8 * rate_ > 2 * static_cast<double>(figure_bps_) && now > figured_ + limits::kPriceLife) set_figure(now, rate_);
}

void Pace::set_figure(Instant now, double bytes_per_second) {
  figure_bps_ =
      std::max(limits::kLeastMeasuredBps, static_cast<uint64_t>(8 * kFigureShare * bytes_per_second) / 1000 * 1000);
  figured_ = now;
}

// By then its overflow has been accounted for, and to find the rate again costs one strike at most.
void Pace::poll(Instant now, bool is_held_back) {
  const Duration elapsed = now - std::exchange(polled_, now);
  if (is_held_back) held_for_ += elapsed;
  if (is_held_back) last_full_ = now;
  if (rate_ > 0 && now - last_full_ > limits::kPenaltyHalfLife) *this = {};
}

}  // namespace tallymesh::link
