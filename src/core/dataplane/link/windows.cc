#include "dataplane/link/windows.h"

#include "base/invariant.h"
#include "base/prefetch.h"

namespace tallymesh::link {
namespace {

// A busy link's ACKs wait less, so that its silence shows sooner. They add a sixth to its datagrams at most.
constexpr uint64_t kBusyDatagrams = 6;
constexpr Duration kBusyAckDelay = 10ms;

constexpr Duration kSlack = 20ms;  // for an ACK, beyond all that it may take
constexpr int kTooEarly = 3;       // fewer may be one stall, or one step of a clock
// Of any link that is used.
constexpr Duration kLongestRoundTrip = 2 * limits::kLargestSkew;

}  // namespace

SendWindow::~SendWindow() {
  for (uint64_t number = base_; number < next(); ++number) {
    if (flight(number).buffer.is_lent) settle(number);
  }
}

void SendWindow::prefetch() const {
  for (size_t i = 0; i < std::min<size_t>(flights_.size(), 4); ++i) prefetch_memory(flights_[i]);
  prefetch_memory(missing_.data(), 1);
}

DatagramBuffer& SendWindow::add(Instant now, DatagramBuffer buffer) {
  INVARIANT(has_window());
  bytes_ += buffer.bytes.size();
  return flights_.push_back(Flight{std::move(buffer), now, now}).buffer;
}

std::optional<Instant> SendWindow::unacked_since() const {
  return acked_ < next() ? std::optional(flights_[acked_ - base_].first_sent) : std::nullopt;
}

// By the rule of ReceiveWindow::tick_off.
Instant SendWindow::ack_due(uint64_t below) const {
  below = std::min(below, next());
  if (acked_ >= below) return Instant::max();
  const auto sent = [&](uint64_t number) {
    return number < below ? flights_[number - base_].first_sent : Instant::max();
  };
  const Instant first = sent(acked_);
  return std::clamp(sent(acked_ + kBusyDatagrams - 1), first + kBusyAckDelay, first + limits::kAckDelay) + round_trip_ +
         spread_;
}

std::optional<Progress> SendWindow::on_ack(Instant now, const wire::Ack& ack, Duration by_clocks) {
  const uint64_t covered = ack.gaps.empty() ? ack.next : ack.gaps[0].from;
  if (ack.next > next() || !cover(covered, ack.sum)) return std::nullopt;
  if (!measured_) suppose(by_clocks);
  Progress progress;
  if (ack.next > acked_ && !ack.gaps.contains(ack.next - 1)) {
    const Flight& last = flight(ack.next - 1);
    const Duration taken = std::max<Duration>(now - last.first_sent - ack.held, 0s);
    last.tries == 1 ? measure(progress.round_trip = taken) : measure_anew(taken, by_clocks);
  }
  const uint64_t first_new = acked_;
  for (; acked_ < ack.next; ++acked_) missing_.push_back(acked_);
  std::erase_if(missing_, [&](uint64_t number) {
    const bool has_arrived = number < ack.next && !ack.gaps.contains(number);
    progress.lost += !has_arrived && number >= first_new;
    progress.lost -= has_arrived && number < first_new && flight(number).tries == 1;
    progress.arrived += has_arrived;
    const size_t bytes = has_arrived ? flight(number).buffer.wire_bytes() : 0;
    progress.arrived_bytes += bytes;
    progress.largest_arrived = std::max(progress.largest_arrived, bytes);
    return has_arrived;
  });
  for (uint64_t number = base_; number < covered; ++number) settle(number);
  raise_base();
  if (ack.received) count_received(now, *ack.received, progress);
  progress.waiting_bytes = bytes_;
  progress.oldest_wait = oldest_wait(now);
  return progress;
}

// The count wraps, so an old one tells nothing.
void SendWindow::count_received(Instant now, uint16_t received, Progress& progress) {
  if (received_at_ > now - limits::kLate / 2) {
    const auto more = static_cast<int16_t>(received - received_);
    if (more < 0) return;  // it was overtaken
    progress.received_bytes = more * wire::kReceivedUnit;
    progress.received_in = now - received_at_;
  }
  received_ = received;
  received_at_ = now;
}

// An ACK that has been overtaken, or stops short of the window base, settles nothing and so need not be checked.
bool SendWindow::cover(uint64_t below, uint32_t their_sum) {
  if (below < base_) return true;
  uint32_t sum = sum_;
  for (uint64_t number = base_; number < below; ++number) sum += flight(number).buffer.checksum;
  if (is_in_doubt()) skipped_ = sum - their_sum;
  if (sum - skipped_ != their_sum) return false;
  covered_ = below;
  return true;
}

bool SendWindow::expire(Instant now, Duration repair_time, const GiveUp& give_up) {
  return give_up_before(now - std::max(repair_time, 4 * round_trip_), give_up);
}

bool SendWindow::give_up_before(Instant too_old, const GiveUp& give_up) {
  bool any = false;
  for (uint64_t number = base_; number < next() && flight(number).first_sent < too_old; ++number) {
    if (flight(number).settled || flight(number).buffer.content == wire::Content::kChunk) continue;
    give_up(flight(number).buffer);
    settle(number);
    given_up_ = number + 1;
    any = true;
  }
  if (any) raise_base();
  return any;
}

void SendWindow::repair(Instant now, const Transmit& transmit, int most) {
  int repairs = 0;
  const auto tend = [&](uint64_t number) {
    Flight& lost = flight(number);
    if (now - lost.last_sent <= patience(lost, is_reported_missing(number)) || repairs >= most) return;
    repairs += 1 + (is_reported_missing(number) ? lost.buffer.train.pieces : 0);
    lost.last_sent = now;
    ++lost.tries;
    transmit(number, lost.buffer);
  };
  for (const uint64_t number : missing_) tend(number);
  // Its ACKs are all overdue, so each datagram would have its turn at being the oldest. The last shows it any gap.
  const uint64_t first = is_peer_late_ && next() > acked_ && !flight(next() - 1).settled ? next() - 1 : acked_;
  for (uint64_t number = first, waiting = 0; number < next() && waiting < limits::kBlindRepairs; ++number) {
    if (flight(number).settled) continue;
    tend(number);
    ++waiting;
  }
}

// Twice by the round trip, then in quick succession: losses come in bursts, which only many tries outlast. But never
// while the last try may still wait in a queue on the way: that queue's overflow may be the loss.
Duration SendWindow::patience(const Flight& flight, bool reported_missing) const {
  if (flight.tries > 1 && is_peer_late_ && !reported_missing)
    return std::min(flight.last_sent - flight.first_sent, limits::kLagMemory);
  if (flight.tries > 2 && !is_sparing_)
    return std::max<Duration>({round_trip_ / 8, 5ms, round_trip_ - least_round_trip_});
  const Duration usual = round_trip_ + (is_sparing_ ? 6 : 3) * variation_ + spread_ + 5ms;
  return flight.tries == 1 && !reported_missing ? usual + limits::kAckDelay + kSlack : usual;
}

void SendWindow::settle(uint64_t number) {
  Flight& done = flight(number);
  if (std::exchange(done.settled, true)) return;
  bytes_ -= done.buffer.bytes.size();
  pool_->give(done.buffer);
}

void SendWindow::raise_base() {
  std::erase_if(missing_, [&](uint64_t number) { return flight(number).settled; });
  for (; !flights_.empty() && flights_.front().settled; ++base_) sum_ += flights_.pop_front().buffer.checksum;
  acked_ = std::max(acked_, base_);
  INVARIANT(acked_ <= next() && (bytes_ == 0 || !flights_.empty()));
}

// Until the first sample. What is given up before its ACK can come gives none, so on a long way none might follow.
void SendWindow::suppose(Duration by_clocks) {
  if (by_clocks <= limits::kLate) return;
  round_trip_ = std::min(by_clocks, kLongestRoundTrip);
  expect_samples_of(round_trip_);
}

void SendWindow::expect_samples_of(Duration sample) {
  longest_sample_ = std::clamp<Duration>(sample + sample / 4, limits::kLate, kLongestRoundTrip);
}

// RFC 6298.
void SendWindow::measure(Duration sample) {
  too_early_ = 0;
  sample = std::min(sample, longest_sample_);
  if (!std::exchange(measured_, true)) {
    round_trip_ = least_round_trip_ = sample;
    variation_ = sample / 4;
  }
  least_round_trip_ = std::min(least_round_trip_, sample);
  variation_ += (std::chrono::abs(sample - round_trip_) - variation_) / 4;
  round_trip_ += (sample - round_trip_) / 8;
}

// An ACK does not say which try it answers, so for a repaired datagram it only bounds the round trip. But if the way
// is longer than we wait, every datagram is repaired. The clocks tell that from loss.
void SendWindow::measure_anew(Duration at_most, Duration by_clocks) {
  const Duration sample = std::min({at_most, by_clocks, kLongestRoundTrip});
  too_early_ = sample > round_trip_ + 3 * variation_ + spread_ + kSlack ? too_early_ + 1 : 0;
  if (too_early_ < (measured_ ? kTooEarly : 1)) return;
  expect_samples_of(sample);
  round_trip_ = sample;
  measure(sample);
}

std::optional<Reject> ReceiveWindow::take(Instant now, uint64_t number, uint64_t base,
                                          std::optional<uint32_t> checksum) {
  const auto refusal = tick_off(now, number, base);
  if (!refusal && checksum) (number < first_missing() ? sum_ : beyond_[number]) += *checksum;
  if (!refusal && !checksum) {
    gaps_.add(number);
    ack_due_ = {};
  }
  while (!beyond_.empty() && beyond_.begin()->first < first_missing())
    sum_ += beyond_.extract(beyond_.begin()).mapped();
  return refusal;
}

std::optional<Reject> ReceiveWindow::tick_off(Instant now, uint64_t number, uint64_t base) {
  static_assert(2 * limits::kWindowDatagrams <= UINT16_MAX, "the floor and the gaps travel as distances of 16 bits");
  if (number - base >= 2 * limits::kWindowDatagrams || (number > next_ && number - next_ > UINT32_MAX / 4)) {
    return Reject::kOutOfWindow;
  }
  gaps_.remove_below(base);
  if (number != next_ || number - acked_ + pieces_ >= limits::kAckDatagrams) ack_due_ = {};
  if (number < next_) return gaps_.remove(number) ? std::nullopt : std::optional(Reject::kRepeated);
  if (number > next_ && gaps_.size() >= limits::kMostGaps) return Reject::kOutOfWindow;
  gaps_.add(std::max(next_, base), number);
  next_ = number + 1;
  last_taken_ = now;
  ack_due_ = std::min(ack_due_, now + limits::kAckDelay);
  if (next_ - acked_ == kBusyDatagrams) ack_due_ -= limits::kAckDelay - kBusyAckDelay;
  return std::nullopt;
}

wire::Ack ReceiveWindow::ack(Instant now, size_t most_gaps) {
  acked_ = next_;
  pieces_ = 0;
  if (gaps_.size() <= most_gaps) {
    ack_due_ = Instant::max();
    return {next_, now - last_taken_, gaps_, sum_};
  }
  // Stops short at the end of the last gap that fits.
  const uint64_t next = gaps_[most_gaps - 1].to;
  if (most_gaps >= 64) ack_due_ = now + limits::kAckDelay;
  return {next, 0s, gaps_.within(0, next), sum_};
}

}  // namespace tallymesh::link
