#include "dataplane/link/pace.h"

#include <utility>

#include "wire/train.h"

namespace tallymesh::link {
namespace {

constexpr Duration kWireQueue = Arrears::kWireQueue;
constexpr Duration kDrainTime = 400ms;
constexpr double kGrowth = 0.02;   // in a calm round. It soon doubles in each, so that no rate stays far too low,
constexpr int kGentleRounds = 14;  // but only well after these have made up for the last cut: a queue shows late
constexpr double kWellPast = 1.2;  // times the wire's last rate, which takes longer after a deep cut
constexpr double kFewDatagrams = 8;
constexpr double kFigureShare = 0.75;  // of the pace when it is set, so that the next cut needs no new figure
constexpr double kLeastRate = limits::kLeastMeasuredBps / 8.0;

// Where only loss shows the rate, each try for more costs some. The far end must not take that for a bad wire.
constexpr double kTolerableLoss = limits::kWireStrike / 5;
constexpr Duration kShortestRest = 2s;  // at first, as the loss may be a passing fault's
constexpr Duration kLongestRest = 30s;
constexpr double kRestingShare = 0.95;
constexpr double kCreep = 0.04;  // a second: a policer's bucket hides the excess for long
constexpr int kVainCuts = 2;     // loss that outlasts these is not for the rate

}  // namespace

void Pace::on_ack(Instant now, const Progress& progress, bool may_begin) {
  round_.add(progress);
  round_.length = now - round_began_;
  if (round_.length < limits::kAckDelay + base_) return;
  // Amid heavy loss no round trip may be measured at all.
  if (round_.round_trip == Duration::max() && round_.is_losing()) round_.round_trip = last_trip_;
  if (round_.round_trip == Duration::max()) return;
  judge(now, round_, may_begin);
  skip_round(now);
}

void Pace::on_repair(size_t bytes, bool is_first) {
  round_.repair_bytes += bytes;
  round_.smallest_repair = std::min(round_.smallest_repair, bytes);
  round_.first_repairs += is_first;
}

void Pace::on_told(Instant now, double bytes_per_second) {
  carried_ = bytes_per_second;
  set_rate(now, bytes_per_second);
  skip_round(now);
}

void Pace::skip_round(Instant now) {
  round_began_ = now;
  round_ = {};
  held_for_ = {};
}

void Pace::judge(Instant now, const Round& round, bool may_begin) {
  base_ = std::min(base_, round.round_trip);
  const Duration queue = round.round_trip - base_ - 3 * jitter_ - time_on_wire(round);
  const Duration rise = round.round_trip - std::exchange(last_trip_, round.round_trip);
  const double carried = mean_carried(round);
  lost_since_cut_ = now < settled_at_ || rate_ == 0 ? 0 : std::max<int64_t>(0, lost_since_cut_ + round.lost);
  const bool is_behind = arrears_.falls_behind(round, queue, rise) && carried >= limits::kFullRate * kLeastRate;
  if (is_behind &&
      (rate_ == 0 ? may_begin && !round.has_only_scraps() : (is_bad_ || has_buffer_) && queue <= kWireQueue)) {
    has_buffer_ = queue > 3 * kWireQueue;
    is_bad_ = false;
    slow_down(now, carried, queue);
  } else if (rate_ == 0) {
    // Noise falls as often as it rises, and a queue that fills does not.
    if (!round.is_losing() && rise <= 0s) jitter_ += (std::min<Duration>(-rise, kWireQueue + jitter_) - jitter_) / 8;
  } else if (now >= settled_at_ && overflows(now, round)) {
    back_off(now, carried);
  } else {
    follow_queue(now, round, carried, queue, rise);
  }
}

// Of one datagram. On a thin wire a large one takes long enough to pass for a queue.
Duration Pace::time_on_wire(const Round& round) const {
  if (rate_ == 0 || round.arrived == 0) return 0s;
  const double bytes = static_cast<double>(round.arrived_bytes) / static_cast<double>(round.arrived);
  return std::chrono::duration_cast<Duration>(bytes / std::max(rate_, carried_) * 1s);
}

// Over two rounds or so, and under a pace over more if they hold few datagrams.
double Pace::mean_carried(const Round& round) {
  const double weight = rate_ == 0 ? 1 : std::min(1.0, static_cast<double>(round.arrived) / kFewDatagrams);
  const double mean = lately_carried_ + weight * (round.carried() - lately_carried_) / 2;
  lately_carried_ = weight < 1 ? mean : round.carried();
  return mean;
}

// At rest it is the harder to convince, as a sound wire loses in bursts.
bool Pace::overflows(Instant now, const Round& round) {
  if (is_bad_ || has_buffer_) return false;
  const int64_t lost = std::min(round.first_repairs, lost_since_cut_);
  lost_since_cut_ -= lost;
  const double sound_loss = (now < rests_until_ ? 2 : 1) * limits::kSoundWireLoss * static_cast<double>(round.arrived);
  excess_loss_ = std::max(0.0, excess_loss_ + static_cast<double>(lost) - sound_loss);
  const bool loses_trains = round.is_losing() && round.repair_bytes > std::max(wire::kTrainBytes, round.arrived_bytes);
  return excess_loss_ > kTolerableLoss || loses_trains;
}

void Pace::follow_queue(Instant now, const Round& round, double carried, Duration queue, Duration rise) {
  // Bursts wait for any pace, and show nothing of a higher one. Nor is a short queue then likely to be ours.
  const bool is_used = held_for_ > round.length / 2;
  if (queue <= (is_used || round.is_losing() ? 1 : 3) * kWireQueue) {
    drained_at_ = {};
    has_cut_twice_ = false;
    if (is_certified_ || (is_used && now >= rests_until_)) speed_up(now, queue, round.length);
  } else if (drained_at_ != Instant{} && now > drained_at_) {
    // The first cut may have gone by too high a measure. If a second drains nothing either, it is no queue of ours.
    if (std::exchange(has_cut_twice_, true)) {
      base_ = round.round_trip;
      has_buffer_ = false;  // what is left of it may be too little to show
      return;
    }
    drained_at_ = {};
    slow_down(now, carried, queue);
  } else if (now >= settled_at_ &&
             (round.is_losing() || rise > kWireQueue + jitter_ || (held_for_ > 0s && drained_at_ == Instant{}))) {
    is_policed_ &= round.lost > 0;
    slow_down(now, carried, queue);
  }
}

// While a wire has a queue, what it carries is its rate.
void Pace::slow_down(Instant now, double carried, Duration queue) {
  const double cut = std::clamp(seconds(queue) / seconds(kDrainTime), 0.1, 0.5);
  settled_at_ = now + limits::kAckDelay + 2 * last_trip_;
  if (rate_ > 0) carried = std::min(carried, rate_);  // ACKs come in bunches
  set_rate(now, std::max({(1 - cut) * carried, rate_ / 2, kLeastRate}));
  carried_ = carried;
  if (drained_at_ == Instant{} || rate_ >= carried) drained_at_ = now + 2 * (kDrainTime + queue + base_);
}

void Pace::back_off(Instant now, double carried) {
  excess_loss_ = 0;
  cuts_ = now < rests_until_ ? cuts_ + 1 : 1;
  if (cuts_ == 1) {
    uncut_rate_ = rate_;
    rest_ = is_certified_ ? kShortestRest : std::clamp(4 * rest_, kShortestRest, kLongestRest);
  }
  is_bad_ = cuts_ > kVainCuts;
  is_policed_ = !is_bad_ && !is_certified_;
  rests_until_ = is_bad_ ? now : now + rest_;
  settled_at_ = now + limits::kAckDelay + 2 * last_trip_;
  if (is_bad_) return set_rate(now, uncut_rate_);
  carried_ = std::clamp(carried, rate_ / 4, rate_);
  set_rate(now, std::max(kRestingShare * carried_, kLeastRate));
}

void Pace::speed_up(Instant now, Duration queue, Duration length) {
  const bool is_calm = queue <= kWireQueue / 3;
  if (is_calm) growth_ = std::clamp(2 * growth_, kGrowth / (1 << kGentleRounds), 0.5);
  const bool is_near = rate_ < kWellPast * carried_;
  if (is_near) growth_ = std::min(growth_, kGrowth);
  const double creep = (kCreep + (rate_ / carried_ - 1) / 4) * seconds(length);
  const bool is_filling = !is_calm && rate_ > carried_;
  const double growth = is_filling ? kGrowth / 4 : std::max(is_calm ? growth_ : 0, kGrowth);
  rate_ *= 1 + (is_policed_ && rate_ > carried_ ? std::min(creep, growth) : growth);
  if (8 * rate_ > 2 * static_cast<double>(figure_bps_) && now > figured_ + limits::kPriceLife) set_figure(now, rate_);
}

void Pace::set_rate(Instant now, double bytes_per_second) {
  rate_ = bytes_per_second;
  growth_ = 0;
  last_full_ = now;
  if (figure_bps_ == 0 || 8 * rate_ < static_cast<double>(figure_bps_)) set_figure(now, rate_);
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
