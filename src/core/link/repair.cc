#include "link/repair.h"

#include "base/invariant.h"
#include "base/prefetch.h"

namespace tallymesh::link {
namespace {

// A busy link's receipts wait less, so that its silence shows sooner. They add a sixth to its datagrams at most.
constexpr uint64_t kBusyDatagrams = 6;
constexpr Duration kBusyReceiptDelay = 10ms;

constexpr Duration kSlack = 20ms;  // for a receipt, beyond all that it may take
constexpr int kTooEarly = 3;       // fewer may be one stall, or one step of a clock
// Of any link that is used.
constexpr Duration kLongestRoundTrip = 2 * limits::kLargestSkew;

}  // namespace

Outbox::~Outbox() {
  for (uint64_t number = floor_; number < next(); ++number) {
    if (flight(number).parcel.is_lent) settle(number);
  }
}

void Outbox::expect() const {
  for (size_t i = 0; i < std::min<size_t>(flights_.size(), 4); ++i) prefetch(flights_[i]);
  prefetch(missing_.data(), 1);
}

Parcel& Outbox::add(Instant now, Parcel parcel) {
  INVARIANT(has_window());
  bytes_ += parcel.bytes.size();
  return flights_.push_back(Flight{std::move(parcel), now, now}).parcel;
}

std::optional<Instant> Outbox::unreceipted_since() const {
  return receipted_ < next() ? std::optional(flights_[receipted_ - floor_].first_sent) : std::nullopt;
}

// By the rule of Inbox::tick_off.
Instant Outbox::receipt_due(uint64_t below) const {
  below = std::min(below, next());
  if (receipted_ >= below) return Instant::max();
  const auto sent = [&](uint64_t number) {
    return number < below ? flights_[number - floor_].first_sent : Instant::max();
  };
  const Instant first = sent(receipted_);
  return std::clamp(sent(receipted_ + kBusyDatagrams - 1), first + kBusyReceiptDelay, first + limits::kReceiptDelay) +
         round_trip_ + spread_;
}

std::optional<Progress> Outbox::on_receipt(Instant now, const wire::Receipt& receipt, Duration by_clocks) {
  const uint64_t covered = receipt.gaps.empty() ? receipt.next : receipt.gaps[0].from;
  if (receipt.next > next() || !cover(covered, receipt.sum)) return std::nullopt;
  if (!measured_) suppose(by_clocks);
  Progress progress;
  if (receipt.next > receipted_ && !receipt.gaps.contains(receipt.next - 1)) {
    const Flight& last = flight(receipt.next - 1);
    const Duration taken = std::max<Duration>(now - last.first_sent - receipt.held, 0s);
    last.tries == 1 ? measure(progress.round_trip = taken) : measure_anew(taken, by_clocks);
  }
  const uint64_t first_new = receipted_;
  for (; receipted_ < receipt.next; ++receipted_) missing_.push_back(receipted_);
  std::erase_if(missing_, [&](uint64_t number) {
    const bool has_arrived = number < receipt.next && !receipt.gaps.contains(number);
    progress.lost += !has_arrived && number >= first_new;
    progress.lost -= has_arrived && number < first_new && flight(number).tries == 1;
    progress.arrived += has_arrived;
    const size_t bytes = has_arrived ? flight(number).parcel.wire_bytes() : 0;
    progress.arrived_bytes += bytes;
    progress.largest_arrived = std::max(progress.largest_arrived, bytes);
    return has_arrived;
  });
  for (uint64_t number = floor_; number < covered; ++number) settle(number);
  raise_floor();
  if (receipt.received) count_received(now, *receipt.received, progress);
  progress.waiting_bytes = bytes_;
  progress.oldest_wait = oldest_wait(now);
  return progress;
}

// The count wraps, so an old one tells nothing.
void Outbox::count_received(Instant now, uint16_t received, Progress& progress) {
  if (received_at_ > now - limits::kLate / 2) {
    const auto more = static_cast<int16_t>(received - received_);
    if (more < 0) return;  // it was overtaken
    progress.received_bytes = more * wire::kReceivedUnit;
    progress.received_in = now - received_at_;
  }
  received_ = received;
  received_at_ = now;
}

// A receipt that has been overtaken, or stops short of the floor, settles nothing and so need not be checked.
bool Outbox::cover(uint64_t below, uint32_t their_sum) {
  if (below < floor_) return true;
  uint32_t sum = sum_;
  for (uint64_t number = floor_; number < below; ++number) sum += flight(number).parcel.checksum;
  if (is_in_doubt()) skipped_ = sum - their_sum;
  if (sum - skipped_ != their_sum) return false;
  covered_ = below;
  return true;
}

bool Outbox::expire(Instant now, Duration repair_time, const GiveUp& give_up) {
  return give_up_before(now - std::max(repair_time, 4 * round_trip_), give_up);
}

bool Outbox::give_up_before(Instant too_old, const GiveUp& give_up) {
  bool any = false;
  for (uint64_t number = floor_; number < next() && flight(number).first_sent < too_old; ++number) {
    if (flight(number).settled || flight(number).parcel.content == wire::Content::kChunk) continue;
    give_up(flight(number).parcel);
    settle(number);
    given_up_ = number + 1;
    any = true;
  }
  if (any) raise_floor();
  return any;
}

void Outbox::repair(Instant now, const Transmit& transmit, int most) {
  int repairs = 0;
  const auto tend = [&](uint64_t number) {
    Flight& lost = flight(number);
    if (now - lost.last_sent <= patience(lost, is_reported_missing(number)) || repairs >= most) return;
    repairs += 1 + (is_reported_missing(number) ? lost.parcel.train.pieces : 0);
    lost.last_sent = now;
    ++lost.tries;
    transmit(number, lost.parcel);
  };
  for (const uint64_t number : missing_) tend(number);
  // Its receipts are all overdue, so each datagram would have its turn at being the oldest. The last shows it any gap.
  const uint64_t first = is_peer_late_ && next() > receipted_ && !flight(next() - 1).settled ? next() - 1 : receipted_;
  for (uint64_t number = first, waiting = 0; number < next() && waiting < limits::kBlindRepairs; ++number) {
    if (flight(number).settled) continue;
    tend(number);
    ++waiting;
  }
}

// Twice by the round trip, then in quick succession: losses come in bursts, which only many tries outlast. But never
// while the last try may still wait in a queue on the way: that queue's overflow may be the loss.
Duration Outbox::patience(const Flight& flight, bool reported_missing) const {
  if (flight.tries > 1 && is_peer_late_ && !reported_missing)
    return std::min(flight.last_sent - flight.first_sent, limits::kLagMemory);
  if (flight.tries > 2 && !is_sparing_)
    return std::max<Duration>({round_trip_ / 8, 5ms, round_trip_ - least_round_trip_});
  const Duration usual = round_trip_ + (is_sparing_ ? 6 : 3) * variation_ + spread_ + 5ms;
  return flight.tries == 1 && !reported_missing ? usual + limits::kReceiptDelay + kSlack : usual;
}

void Outbox::settle(uint64_t number) {
  Flight& done = flight(number);
  if (std::exchange(done.settled, true)) return;
  bytes_ -= done.parcel.bytes.size();
  pool_->give(done.parcel);
}

void Outbox::raise_floor() {
  std::erase_if(missing_, [&](uint64_t number) { return flight(number).settled; });
  for (; !flights_.empty() && flights_.front().settled; ++floor_) sum_ += flights_.pop_front().parcel.checksum;
  receipted_ = std::max(receipted_, floor_);
  INVARIANT(receipted_ <= next() && (bytes_ == 0 || !flights_.empty()));
}

// Until the first sample. What is given up before its receipt can come gives none, so on a long way none might follow.
void Outbox::suppose(Duration by_clocks) {
  if (by_clocks <= limits::kLate) return;
  round_trip_ = std::min(by_clocks, kLongestRoundTrip);
  expect_samples_of(round_trip_);
}

void Outbox::expect_samples_of(Duration sample) {
  longest_sample_ = std::clamp<Duration>(sample + sample / 4, limits::kLate, kLongestRoundTrip);
}

// RFC 6298.
void Outbox::measure(Duration sample) {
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

// A receipt does not say which try it answers, so for a repaired datagram it only bounds the round trip. But if the way
// is longer than we wait, every datagram is repaired. The clocks tell that from loss.
void Outbox::measure_anew(Duration at_most, Duration by_clocks) {
  const Duration sample = std::min({at_most, by_clocks, kLongestRoundTrip});
  too_early_ = sample > round_trip_ + 3 * variation_ + spread_ + kSlack ? too_early_ + 1 : 0;
  if (too_early_ < (measured_ ? kTooEarly : 1)) return;
  expect_samples_of(sample);
  round_trip_ = sample;
  measure(sample);
}

std::optional<Reject> Inbox::take(Instant now, uint64_t number, uint64_t floor, std::optional<uint32_t> checksum) {
  const auto refusal = tick_off(now, number, floor);
  if (!refusal && checksum) (number < first_missing() ? sum_ : beyond_[number]) += *checksum;
  if (!refusal && !checksum) {
    gaps_.add(number);
    receipt_due_ = {};
  }
  while (!beyond_.empty() && beyond_.begin()->first < first_missing())
    sum_ += beyond_.extract(beyond_.begin()).mapped();
  return refusal;
}

std::optional<Reject> Inbox::tick_off(Instant now, uint64_t number, uint64_t floor) {
  static_assert(2 * limits::kWindowDatagrams <= UINT16_MAX, "the floor and the gaps travel as distances of 16 bits");
  if (number - floor >= 2 * limits::kWindowDatagrams || (number > next_ && number - next_ > UINT32_MAX / 4)) {
    return Reject::kOutOfWindow;
  }
  gaps_.remove_below(floor);
  if (number != next_ || number - receipted_ + pieces_ >= limits::kReceiptDatagrams) receipt_due_ = {};
  if (number < next_) return gaps_.remove(number) ? std::nullopt : std::optional(Reject::kRepeated);
  if (number > next_ && gaps_.size() >= limits::kMostGaps) return Reject::kOutOfWindow;
  gaps_.add(std::max(next_, floor), number);
  next_ = number + 1;
  last_taken_ = now;
  receipt_due_ = std::min(receipt_due_, now + limits::kReceiptDelay);
  if (next_ - receipted_ == kBusyDatagrams) receipt_due_ -= limits::kReceiptDelay - kBusyReceiptDelay;
  return std::nullopt;
}

wire::Receipt Inbox::receipt(Instant now, size_t most_gaps) {
  receipted_ = next_;
  pieces_ = 0;
  if (gaps_.size() <= most_gaps) {
    receipt_due_ = Instant::max();
    return {next_, now - last_taken_, gaps_, sum_};
  }
  // Stops short at the end of the last gap that fits.
  const uint64_t next = gaps_[most_gaps - 1].to;
  if (most_gaps >= 64) receipt_due_ = now + limits::kReceiptDelay;
  return {next, 0s, gaps_.within(0, next), sum_};
}

}  // namespace tallymesh::link
