#include "control/clock/timekeeper.h"

namespace tallymesh::link {
namespace {

using Claim = Challenge::Claim;

// With our own clock as one of the votes.
Duration median(std::vector<Duration> offsets) {
  offsets.emplace_back(0);
  std::ranges::sort(offsets);
  return (offsets[(offsets.size() - 1) / 2] + offsets[offsets.size() / 2]) / 2;
}

// Faulty neighbours alone cannot drag a clock this way, unless it has no others.
Duration toward_median(std::span<const ClockReading> readings, size_t max_compromised) {
  std::vector<Duration> all;
  for (const ClockReading& reading : readings) {
    if (reading.is_usable()) all.push_back(reading.offset());
  }
  const Duration target = median(all);
  const size_t agreeing = std::ranges::count_if(all, [&](Duration offset) { return (offset < 0s) == (target < 0s); });
  const bool is_credible = agreeing == all.size() || agreeing > max_compromised;
  return std::chrono::abs(target) > limits::kCloseEnough && is_credible ? target : 0s;
}

// A median leaves groups of routers as far apart as it finds them, and round a ring their differences add up. So a
// clock also yields to one neighbour that is far off. That may be a liar, so it leaves no other far behind.
std::optional<Duration> toward_outlier(std::span<const ClockReading> readings) {
  Duration ahead{};
  Duration behind{};
  for (const ClockReading& reading : readings) {
    ahead = std::max(ahead, reading.least);
    behind = std::max(behind, -reading.most);
  }
  const Duration leeway = limits::kFarOff / 2 - std::min(ahead, behind);
  if (std::max(ahead, behind) <= limits::kFarOff || leeway <= 0s) return std::nullopt;
  return ahead > behind ? leeway : -leeway;
}

// No rule on neighbours' clocks alone can undo differences that add up round a ring, or liars could move the mesh by
// it. So a clock that is well off a synchronised wall clock slews toward that, as far as its links can follow.
// If that is far away it only follows a neighbour, or a row of hosts with a wrong time server would build stairs.
std::optional<Duration> toward_wall_clock(std::span<const ClockReading> readings, const Clock& clock) {
  if (!clock.is_wall_synchronised() || std::chrono::abs(clock.adjusted()) <= limits::kFarOff / 2) return std::nullopt;
  const bool is_forward = clock.adjusted() < 0s;
  const auto leads = [&](const ClockReading& one) {
    return (is_forward ? one.least : -one.most) > limits::kCloseEnough;
  };
  if (clock.is_contradicted() && std::ranges::none_of(readings, leads)) return std::nullopt;
  Duration leeway = limits::kFarOff / 2;
  for (const ClockReading& reading : readings) {
    if (!reading.is_usable()) continue;
    const Duration left_behind = is_forward ? -reading.offset() : reading.offset();
    const Duration bearable = limits::kLargestSkew - limits::kCloseEnough - reading.round_trip() / 2;
    leeway = std::min(leeway, std::min<Duration>(limits::kFarOff / 2, bearable) - left_behind);
  }
  if (leeway <= 0s) return std::nullopt;
  return is_forward ? leeway : -leeway;
}

}  // namespace

void Timekeeper::poll() {
  if (!period_.due(clock_.now())) return hurry();  // never both at once: a clock goes back by one slew at most
  close_links_that_disagree();
  if (links_.caught_up()) slew();
  if (recent_steps_ > 0 && clock_.now() >= forget_step_at_) {
    --recent_steps_;
    forget_step_at_ = clock_.now() + limits::kLongProbation;
  }
}

// Routers that are starting have a say only among themselves. A slow link may have nothing to say.
std::optional<ClockVote> Timekeeper::vote_of(const Neighbor& link) const {
  const auto reading = link.clock_reading();
  if (!reading || (links_.caught_up() && !reading->is_caught_up)) return std::nullopt;
  const Duration offset = reading->offset() + reading->shift;
  if (!limits::is_a_time(clock_.mesh() + offset) || !limits::is_a_time(clock_.packet_time() + reading->offset()))
    return std::nullopt;
  const bool is_apart = link.state() != State::kUp && reading->is_beyond(limits::kFarOff);
  if (!is_apart && !reading->is_usable()) return std::nullopt;
  return ClockVote{offset, is_apart, reading->is_caught_up, {}, {}, reading->shift};
}

std::optional<routing::Dissent> Timekeeper::dissent() const {
  if (!links_.caught_up() || !clock_.is_confirmed()) return std::nullopt;
  for (const auto& link : links_.all()) {
    const auto vote = link->state() == State::kUp ? std::nullopt : vote_of(*link);
    if (vote && vote->is_apart) return routing::Dissent{link->neighbor(), vote->offset};
  }
  return std::nullopt;
}

bool Timekeeper::has_neighbor_across_a_step() const {
  return std::ranges::any_of(links_.all(), [](const auto& link) {
    const auto reading = link->clock_reading();
    return reading && reading->shift != 0s && std::chrono::abs(reading->offset()) <= limits::kLargestSkew;
  });
}

std::vector<ClockReading> Timekeeper::running_clocks() const {
  std::vector<ClockReading> readings;
  for (const auto& link : links_.all()) {
    if (const auto reading = link->clock_reading(); reading && reading->is_caught_up) readings.push_back(*reading);
  }
  return readings;
}

// Routers that boot together can form one partition before they see the links across which their errors add up. A liar
// gains only speed: no other neighbour is left further behind than by slew().
void Timekeeper::hurry() {
  if (!links_.caught_up() || clock_.now() > started_ + limits::kHurryTime || !hurries_.due(clock_.now())) return;
  const std::vector<ClockReading> readings = running_clocks();
  if (std::ranges::all_of(readings, &ClockReading::is_usable)) return;
  clock_.adjust(std::clamp(toward_outlier(readings).value_or(0s), -limits::kSlewPerPeriod, limits::kSlewPerPeriod));
}

void Timekeeper::slew() {
  const std::vector<ClockReading> readings = running_clocks();
  const Duration wanted = toward_outlier(readings).value_or(
      toward_wall_clock(readings, clock_).value_or(toward_median(readings, self_.certificate.max_compromised)));
  clock_.adjust(std::clamp(wanted, -limits::kSlewPerPeriod, limits::kSlewPerPeriod));
}

// Not on one sample, which may have waited in a socket during a stall. Amid stalls, all of them may have.
void Timekeeper::close_links_that_disagree() {
  if (links_.overload().has(kLagging)) return periods_apart_.clear();
  for (const auto& link : links_.all()) {
    const auto reading = link->clock_reading();
    if (link->state() < State::kHeld || !reading || reading->is_usable() ||
        (links_.overload().has(kShortage) && !reading->is_beyond(limits::kFarOff))) {
      periods_apart_.erase(link->neighbor());
    } else if (++periods_apart_[link->neighbor()] == limits::kPeriodsApart) {
      const bool is_clock = reading->is_beyond(limits::kFarOff);
      if (is_clock) on_disagreement_(link->neighbor(), reading->offset() + reading->shift);
      if (link->state() == State::kUp) link->close(is_clock ? "its clock is too far from ours" : "it is too slow");
    }
  }
}

// A liar that shows us our own time, and advertises no link to us, is never sent a packet that could give it away.
bool Timekeeper::has_kept_us_waiting(RouterId neighbor, bool is_joined) {
  constexpr Duration kLongestWait = limits::kLongestHoldDown + limits::kStepTime;
  const Duration elapsed = std::min(clock_.now() - counted_, limits::kNoticeablePause);
  Duration& unjoined = unjoined_[neighbor];
  unjoined = std::clamp<Duration>(unjoined + (is_joined ? -elapsed : elapsed), 0s, 2 * kLongestWait);
  return !is_joined && unjoined > kLongestWait;
}

std::optional<Challenge> Timekeeper::find_challenge() {
  const auto is_apart = [&](const auto& link) {
    return link->state() != State::kUp && vote_of(*link).value_or(ClockVote()).is_apart;
  };
  if (std::ranges::none_of(links_.all(), is_apart)) {
    unjoined_.clear();
    return std::nullopt;
  }
  std::vector<RouterId> voters;
  std::vector<ClockVote> votes;
  for (const auto& link : links_.all()) {
    if (const auto vote = vote_of(*link)) {
      voters.push_back(link->neighbor());
      votes.push_back(*vote);
    }
  }
  voters.push_back(self_.id());
  const std::vector<Partition> partitions = find_partitions_(voters, false);
  const std::vector<Partition> sound = find_partitions_(voters, true);
  for (size_t i = 0; i < votes.size(); ++i) {
    votes[i].partition = partitions[i];
    if (!votes[i].is_apart && has_kept_us_waiting(voters[i], sound[i].lowest == sound.back().lowest)) continue;
    if (is_sound_(voters[i])) votes[i].sound_partition = sound[i];
  }
  counted_ = clock_.now();
  const size_t f = self_.certificate.max_compromised;
  const bool is_confirmed = clock_.basis() == Clock::Basis::kSynchronised;
  const Voter voter{partitions.back(),
                    links_.caught_up(),
                    f,
                    sound.back(),
                    clock_.adjusted(),
                    is_confirmed,
                    usual_shift_() - clock_.shift()};
  auto challenge = strongest_challenge(voter, votes);
  // A running neighbour on our side may have a larger partition than we know yet. Each liar can delay its map.
  for (size_t i = 0; challenge && i < votes.size(); ++i) {
    if (votes[i].is_apart || !votes[i].is_caught_up) continue;
    const Duration wait =
        is_mapped_(voters[i]) ? limits::kStepPatience : static_cast<int64_t>(f + 1) * limits::kCertificateWait;
    challenge->wait = std::max(challenge->wait, wait);
  }
  return challenge;
}

// A tie waits for the advertisements that may break it. A liar that is the only way to a larger partition can call one
// step after another, so each doubles the patience.
Duration Timekeeper::patience(Claim claim) const {
  const Duration growing = limits::kStepPatience * ((int64_t{1} << recent_steps_) - 1);
  if (claim == Claim::kTieBreak) return growing + 3 * limits::kStepPatience;
  if (!links_.caught_up()) return growing;  // it has nothing to lose
  return growing + (claim == Claim::kMajority ? limits::kPartitionPatience : limits::kStepPatience);
}

std::optional<Step> Timekeeper::hold_vote() {
  const auto challenge = find_challenge();
  if (!challenge) {
    challenged_since_.reset();
    return std::nullopt;
  }
  const Instant now = clock_.now();
  if (std::exchange(claim_, challenge->claim) != challenge->claim || !challenged_since_) challenged_since_ = now;
  if (claim_ == Claim::kDoubt || now - *challenged_since_ < std::max(patience(claim_), challenge->wait))
    return std::nullopt;
  challenged_since_.reset();
  ++recent_steps_;
  forget_step_at_ = now + limits::kLongProbation;
  return Step{challenge->offset, challenge->shift};
}

}  // namespace tallymesh::link
